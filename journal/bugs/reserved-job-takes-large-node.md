# A small reserved job takes the large node, and another user's job starves

**Found by.** An independent model tester, operator's tools.

**Symptom.** Of a large and a small node, one is reserved. The reserved job, which fits both, takes the large one. A second user keeps the small one,
and a third user's large model gets no turn in 200 s.

**Cause.** The small node counted as uncontested because the large model cannot use it, although the reserved job could move there. Nobody gained excess.

**Fix.** While another user's reserved job holds a job's required node without requiring it, nodes of any size are contested. The longest wait is now about 25 s.
In 1,250 generated workloads of modelled jobs, no job newly starved or restarted in a loop, and no quota or reservation was newly violated.
The rule was later [limited to jobs that can move](immovable-reserved-job-charges-third-user.md).

**Failed attempt.** Applying the rule to unreserved holders too took all turns from a later job in 4 of 1,100 workloads.

**Cost.** The reserved job restarts to move. The generated workloads have about 2% more starts.

**Test.** `test_a_reserved_job_that_fits_any_node_does_not_starve_a_large_model` in `tests/controller/queue/test_turns.py`.
