# The forecast kept a light user's job urgent after its first commit

**Found by.** A model developer, in generated workloads of modelled jobs.

**Symptom.** With overlapping reservations, a modelled job ran for 20% of the time, and only once it was starved. The estimated starts of `queue`
and `benchmarks/queue_replay.py` use that model. The controller's decisions do not.

**Cause.** `ModelledJob` stayed new until its first run ended, instead of until its first commit.

**Fix.** Its demand counts the commits of the current run.

**Cost.** None measured.

**Test.** `tests/controller/queue/test_turns.py::test_a_modelled_job_is_new_only_until_its_first_commit`.
