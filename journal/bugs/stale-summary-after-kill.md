# A kill left an earlier command's `summary.json`

**Found by** a model, as a lead from reading the code.

**How it showed.** If `train` was killed after its last step, the next one exported the job and kept the summary of an
invocation before both. `reference` also kept the `plan.json` of a killed `submit --wait --output`, because only a
summary shows that a cluster wrote that file.

**Cause.** The summary was written only when a command ended.

**Fix.** It is also written before the command's first and last logged steps, and once a minute. A `plan.json` beside a
job without any logged step still stays, because `plan --output` may have written it.

**Cost.** One small file write a minute.

**Test.** `test_a_kill_leaves_no_summary_of_an_earlier_command` and `test_reference_removes_the_plan_of_a_killed_command`
in `tests/outputs/test_one_history.py`.
