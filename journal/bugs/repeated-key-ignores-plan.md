# A repeated idempotency key accepted another `[plan]`

- **Found by:** an independent model tester, clients.
- **Symptom:** The first job was returned, and the table was dropped without a message.
- **Cause:** `hash_submission` omitted `job.plan`.
- **Fix:** It includes it. The hash of an earlier release is accepted only with the job's present table, or with none. An empty key, as from an unset
  shell variable, is refused.
- **Tests:** `tests/controller/test_repeated_submission.py`.
