# A lowered node quota blocked a job that fitted on newer nodes

- **Found by:** a model developer, from a lead of an independent model tester, core.
- **Symptom:** The job stayed queued, or its `resume` was refused, although a larger node had joined on which it fitted within the
  quota.
- **Cause:** `sizing.min_nodes` was that of the submission.
- **Fix:** A job above its node quota is sized again for each set of node sizes, and at `resume`. Only a smaller node count is
  recorded, and a failure changes nothing.
- **Cost:** One run of the planner each time. A job within its quota keeps its sizing until an update.
- **Test:** `test_a_job_above_a_lowered_node_quota_is_sized_again_when_a_node_joins` in `tests/simulation/test_queue.py`, and
  `tests/simulation/test_resume_sizing.py`.
