# One job's value stopped the controller, or every job

**Found by** independent model testers (clients, storage, metadata, follow-up): `clients/long_path_blocks_all_jobs`,
`clients/backup_message_stops_controllers`, `clients/large_submission_freezes_controller`, `storage/record_slot_overflow` and
`metadata/batch_write_never_settles`.

**How it showed.** A path of 2 million characters came back as the job's `reason`, and etcd refused that record for ever, in the one task
that writes all batched records. A 48 MiB config made the backup's message too large, and every controller exited at each start.
A config of 30 million zeros froze the event loop for 6 to 11 s. With 500 validated sources no validation step ever committed.
After one late etcd response, a batch of 127 records could never be settled.

**Cause.** Each fixed size (a message, a transaction's bytes and operations, a store's slot) was checked only where it was used, in a task
that all jobs share. Nobody had multiplied the documented limits out against them.

**Fix.**

| Size | Now |
|---|---|
| The job | `spec/size_limits.py` bounds URLs, configs, `skip_steps` and the whole job at admission. A config's size is checked before it is decoded. |
| A message, 64 MiB | The outbox fails the message's job, and goes on. |
| A transaction, 1.5 MiB with the old and the new value | Reasons are cut to 4,000 characters. Pins omit per-source losses beyond 16 sources. A record or registry above 128 KiB is compressed. |
| A transaction, 128 operations | The store splits a read of 128 keys, which the migration could also cause. Surplus deletions of blobs follow the record's write. |
| A store's slot, 4 KiB | Two slots of 32 KiB are appended at the first large record. A store answers after any exception. |

Multiplying the limits out found three more failures, which the tests reproduce on etcd: 201 pins with 256 skipped ranges each,
releasing more than 127 pins at once, and a registry with 1,000 accounts, 100 reservations and 1,000 quarantines.

Failing a job whose record is too large does not work: the failure is written in the same record. So the record is bounded instead.
Leaving the losses out of the store's record was rejected, because a step that is adopted after a restore would lose them.

**Cost.** New limits. `checkpoints` shows no per-source losses for kept steps of a job with more than 16 validated sources; the history has them.
A crash between a record's write and its surplus deletions leaves some placements in etcd until the job is deleted.

**Tests.** `tests/controller/test_job_sizes.py`, `tests/controller/metadata/test_size_limits.py`, `tests/storage/test_request_limits.py`.
