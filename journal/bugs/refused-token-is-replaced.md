# With an idle node's disk full, a failed `user token` took effect

**Found by.** An independent model tester, operator: `refused_token_is_replaced`.

**Symptom.** One of two idle nodes had a full disk. `user token` and `user add` failed, but took effect, and the error named no node.

**Cause.** The check for two hosts counted each node without a store error, and only a job's writes cause one.

**Fix.** The check leaves out nodes with under 32 KiB free, and those whose last write of the registry failed. The error names them.

**Rejected.** A store error for these writes would restart the node's job and copy all its chunks.

**Cost and limits.** None measured. A disk that first fails during the command still leaves it in effect without an acknowledgement. The error then says so, and has the new token.

**Test.** `test_a_command_changes_nothing_while_one_of_two_disks_is_full` in `tests/faults/test_full_idle_disks.py`.
