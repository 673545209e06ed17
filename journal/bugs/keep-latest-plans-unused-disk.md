# `keep_latest` required disk for steps that a job never keeps

- **Found by:** a model developer, from a lead of an independent model tester, core.
- **Symptom:** A job of 100 steps with `keep_latest = 64`, which keeps none, was refused as needing 34.6 GiB of disk. It fits in 2
  GiB.
- **Cause:** `count_required_checkpoints` ignored the number of periodic steps.
- **Failed attempt:** Taking the smaller number. An independent model tester, storage, then raised `keep_every` and `keep_latest` of a
  running job. The steps of the earlier interval were not counted, so the update was accepted, and filled both disks. That is worse than a
  refusal with an easy remedy, so we undid it. A fix needs the job's stored steps as an input of the planner.
- **Fix:** When an update changes `keep_every`, the controller counts the kept steps that the new interval does not explain, and stores that
  number in the job before admission. The planner and the quotas cap `keep_latest` by it plus the periodic steps.
- **Test:** `tests/planner/test_planning.py`, and `tests/controller/test_status.py`.
