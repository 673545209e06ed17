# `status` and `checkpoints` did not name a lost last step

**Found by.** An independent model tester, researcher: `researcher/lost_last_step_not_reported`.

**How it showed.** A finished job without any copy of its last step showed `finished 12/12` and no warning.

**Cause.** `describe_lost_steps` read only `kept_copy_counts`, which omits the committed step.

**Fix.** It also names the committed step if `copy_count` is 0.

**Tests.** `tests/simulation/test_copies.py::test_a_kept_step_is_listed_only_while_it_has_a_copy`, which had expected
the message without the last step.

## While a new store was being fenced

**Found by.** A rerun of the same script under load, in which `status` showed no warning.

**Cause.** A job that is on too few hosts fences further stores for its manifest, at the moment when it is first served. Until
they answered, the survey was incomplete, so the status had no copy counts and `checkpoints` could list a lost step.

**Fix.** The counts wait only for stores that had the job when they joined.

**Tests.** `tests/simulation/test_copies.py::test_lost_steps_are_named_while_a_new_store_is_being_fenced`.
