# A step committed after the report that one of its copies was lost

**Found by.** A model's review of the design, with a forced order of messages.

**Symptom.** If the last `StepStored` arrived between a `ChunksLost` and the next advance, the step committed with one copy, and its predecessor was released.

**Cause.** The loss only recorded a fault for the next advance, and not even that if the run had another. For a recomputed step it recorded nothing.

**Fix.** The job remembers the loss of any step that its run has not committed, and such a step ends the run when it completes.

**Test.** `test_a_step_does_not_commit_after_the_report_of_a_lost_copy` in `tests/simulation/test_stale_counts.py`.
