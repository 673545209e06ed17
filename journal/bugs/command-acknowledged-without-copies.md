# Commands were acknowledged without copies while the nodes were away

**Found by.** The README listed it as a known issue.

**Symptom.** A job that was submitted while no node was connected was acknowledged, and a restore of the metadata lost it.

**Cause.** A command waited only for the hosts that could store it at the time.

**Fix.** If the cluster has two hosts that are not drained, a command waits for two. It takes effect at once, and gets status 503, which names the
unavailable nodes, until they have stored it. The client repeats the request, which applies once.

**What remains.** `cancel`, `delete`, an unpin, `drain`, an export, `verify` and `rebuild` must work on a cluster that has lost its nodes or filled its disks.
They are acknowledged with the copies that are possible, and so is every command before a second host has ever joined. No waiting rule fixes that: the
metadata is then the only place for the command, and the restore replaces it. A log of commands in the controllers' directories could, and has not been tried.
Undoing those commands deletes nothing. `train` and `local` never wait, because their nodes share the metadata's disk.

**Cost.** With fewer than two hosts that can store, `submit`, `update`, `pause`, `resume`, a lasting pin and changes of accounts, reservations and quarantines
end with an error, although they have taken effect.

**Test.** `tests/controller/test_command_copies.py`, `test_a_submission_waits_for_absent_hosts` in `tests/simulation/test_restore_copies.py`, and for what remains
`tests/known_issues/test_restore.py`.
