# `status` and `checkpoints` did not name a lost last step

**Found by.** An independent model tester, researcher: `researcher/lost_last_step_not_reported`.

**How it showed.** A finished job without any copy of its last step showed `finished 12/12` and no warning.

**Cause.** `describe_lost_steps` read only `kept_copy_counts`, which omits the committed step.

**Fix.** It also names the committed step if `copy_count` is 0.

**Tests.** `tests/simulation/test_copies.py::test_a_kept_step_is_listed_only_while_it_has_a_copy`, which had expected
the message without the last step.
