# An update in another thread undid a concurrent update

- **Found by:** an independent model tester, clients: `threaded_update_undoes_update`.
- **Symptom:** One thread read a specification, and another passed it to `update_job`. That undid a change of `keep_latest` from
  the meantime, which freed three kept steps.
- **Cause:** ETags were kept by thread, and a thread without one sent no `If-Match`.
- **Fix:** Such a thread sends the ETag of the threads that have read the specification, and gets a conflict if theirs differ.
- **Rejected:** The client's latest ETag would let a stale specification undo a third thread's update.
- **Cost:** One thread's outdated read gives a conflict to every thread without an ETag. `modify_job` is not affected.
- **Test:** `test_an_update_from_a_stale_read_of_another_thread_is_refused` in `tests/jobs/test_job_updates.py`.
