# One write that etcd refused stopped the cluster for good

**Found by** an independent model tester, history (`history/archived_job_blocks_log`).

**Symptom.** A job that had dropped a source of 32,000 files was archived. No job committed again, also after a restart of the controller.

**Cause.** The compaction put the rest of the specification into one value of over 1.5 MiB. etcd's refusal was reported as an outage, and the log repeats
a write that may have been applied, ahead of all others.

**Fix.** The log refuses a transaction beyond etcd's limits before it writes, on SQLite too. If etcd itself refuses a batch, its requests are repeated singly.
Only the caller gets the `WriteRefusedError`:

| Caller | Reaction |
|---|---|
| Compaction, and packing of history | Values above 512 KiB are not written. The job keeps its parts and rows. |
| A job's record that is too large to be replaced later, or that would not decode | The job fails from its last stored record, and a new term begins. |
| The registry | A new term begins without the change. |

A new term is needed because the state machine has already built on the refused record. Undoing that in place would need an inverse of each of its changes.
It costs a failover without the detection. No input is known that reaches the last two rows.

**Cost.** Each record is decoded once after it is encoded.

**Test.** `tests/controller/log/test_refused_writes.py`.
