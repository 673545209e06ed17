# A rollback of the store during a restore lost pages

**Found by** the restore schedules, 1 of 240 (K9). They had left the case out since, because a real store's revision also falls.

**Symptom.** The store was rolled back while the controller copied a replica into it, and was served without the pages in between.

**Cause.** The copy's writes were conditional on a head that none of them changed.

**Fix.** Each raises a counter in the head. One that has timed out is repeated as it was, before any other. The schedules include the case again.

**Test.** `test_a_rollback_during_a_restore_ends_the_term` in `tests/controller/log/test_replica_copies.py`.
