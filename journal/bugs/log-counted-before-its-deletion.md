# A log of history rows was counted as complete just before its deletion

**Found by.** Code review. A model developer reproduced it with a store's service.

**Symptom.** A store reported a [marked log](returning-node-deletes-missing-rows.md) as complete, and then deleted it.
The history had one copy fewer than the controller counted, until the job's next generation.

**Cause.** The controller counts the logs after it has sent the `Retain` that deletes them. `storage/service.py` skips a `Retain` if a later one
is queued, and repeats one that has failed, so the deletion could follow the `StoreRows`.

**Fix.** While the deletion is pending, `StoreRows` is queued again behind the last `Retain`. If that has failed, `StoreRows` fails too, and the controller repeats it.

**Test.** `test_a_log_is_not_counted_before_the_deletion_of_a_superseded_retain` and `test_a_log_is_not_counted_after_its_deletion_has_failed`
in `tests/storage/test_restore_files.py`.
