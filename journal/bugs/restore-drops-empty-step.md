# A restore stepped back over a step without samples

## Found by

An independent model tester, follow-up (`followup/restore_steps_back_over_empty_step`).

## Symptom

Clients saw step 42, the nodes lost power before they heard of its commit, and after a restore the job was at step 41.

## Cause

A prepared step is adopted only if it agrees with the job's `skip_steps`. The check took every step without a loss for a listed one, but a step
whose samples were all in removed files has no loss either.

## Fix

The prepared checkpoint says whether its own step was listed. A first attempt asked `Job.get_positions` for an empty range, and the script still
failed: such a step has positions, and they hold no samples.

## Cost

None.

## Test

`tests/simulation/test_restore_order.py::test_a_commit_without_samples_that_no_store_has_heard_of_survives`.
