# `update_job` wrote a stale value after a second read

- **Found by:** the journal of the previous fix, and an independent model tester, leads.
- **Symptom:** A client extended `keep_steps` from an old read, read the job again, and wrote. Another client's step was gone.
- **Cause:** The edited job was compared only with the latest read.
- **Fix:** The client also knows which read the job came from, by the identity of its `Optimizer`, which no update can change and which `replace` and
  `deepcopy` keep. A key that somebody else has changed since that read is a conflict. Identity alone was once the rule, and failed for mixtures of
  reads; the comparison of values still covers those.
- **Rejected:** A revision field would make equal specifications unequal. Refusing every key whose reads have differed would fail a correct update
  from a fresh read.
- **Limit:** A value that is computed from an old read and put into a fresh one is the same call as a deliberate change, so it is written.
  `modify_job` is for that.
- **Tests:** `tests/jobs/test_job_updates.py::test_a_value_from_a_stale_read_is_refused_after_a_later_read`.
