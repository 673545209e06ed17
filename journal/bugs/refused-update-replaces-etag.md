# A refused update caused a false conflict

**Found by.** An independent model tester, history rows and clients.

**Symptom.** After a stale update was refused, a deep copy of a current read was refused too.

**Cause.** A regression of the fix that ties an ETag to each read. The stale ETag replaced the thread's own permanently.

**Fix.** A failed update restores the thread's ETags.

**Cost.** None.

**Test.** `test_a_refused_update_keeps_the_etag_of_the_last_read` in `tests/jobs/test_job_updates.py`.
