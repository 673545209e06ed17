# The 101st waiting job that resumed from one step was refused

**Found by** an independent model tester, clients (`clients/sweep_from_one_step_refused`).

**Symptom.** A sweep of 130 jobs from one checkpoint was refused at the 101st, although a user may have 1,000 unfinished jobs.

**Cause.** Each child had a pin of its own, with a copy of the checkpoint's metadata, so their number had to be small.

**Fix.** The children of one checkpoint share a pin, which lists their names. The limit of 100 now counts different steps, and 5,000 children bound the record.
Raising the old limit was rejected: a running parent writes its record at every commit, and a name takes 25 bytes where a pin takes hundreds.

**Test.** `test_a_sweep_shares_one_pin_until_its_last_job_has_a_step_or_is_deleted` in `tests/simulation/test_kept_steps.py`.
