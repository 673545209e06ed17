# A commit dropped a deferred pin with its own digest

- **Found by:** an independent model tester, core, as a regression of 9d0fc0b.
- **Symptom:** After a restore and a `rebuild`, a holder without the early rows returned first. The job trained past a pinned step
  with the same digest, and the acknowledged pin and its state were lost.
- **Cause:** `commit_step` discarded the deferred pins up to its step without comparing digests, and no store offered them again.
- **Fix:** One with the committed digest becomes a pin of the new state. That exposed a second mistake: checking a pin whose
  step was not durable yet requested an empty range of history, which failed the job in simulation. The check now waits for that step.
- **Cost:** None.
- **Test:** `test_a_deferred_pin_applies_to_a_step_that_is_trained_again_with_its_digest` in `tests/simulation/test_repeated_restores.py`.
