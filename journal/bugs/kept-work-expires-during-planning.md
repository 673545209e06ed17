# Kept work expired after 30 s of planning

**Found by.** A model's review of the design.

**Symptom.** If the plan after a node's loss took over 30 s, as when a rack's loss makes many jobs plan at once, the survivors began the step again.

**Cause.** The agent killed a kept worker after a fixed time, since it cannot know whether the job has paused.

**Fix.** The job repeats its request every 10 s while it is starting. Without a controller, the time does not run.

**Test.** `test_workers_are_kept_for_as_long_as_the_job_is_planned` and `test_the_workers_of_a_job_that_cannot_start_are_not_kept_for_ever` in
`tests/simulation/test_kept_work.py`.
