# A stale update got the ETag of a later read

- **Found by:** an independent model tester, clients.
- **Symptom:** a program read a specification, someone raised `keep_latest` to 8, and the program called `get_job` and then
  `update_job` with the first specification. There was no conflict, and 7 of 8 stored steps were deleted.
  A second thread also got the ETag of the first one's write.
- **Cause:** `client._EtagCache` kept an ETag for each thread and path, and not for the specification that is sent.
- **Fix:** the client returns one `optimizer` object for each ETag. No update may change that field, so its identity survives
  `replace` and names the read. A thread can still undo its own writes.
- **Rejected:** an ETag field or a subclass of `Specification` would change its equality and encoding for existing programs.
- **Cost:** one small object for each version that a client reads. A deep copy keeps the thread's ETag, as before.
- **Test:** `test_a_later_read_does_not_validate_a_stale_specification` and the two after it, in `tests/jobs/test_job_updates.py`.
