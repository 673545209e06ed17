# The guide's upgrade restarted a cancelled job

**Found by** an independent model tester, operator's tools.

**Symptom.** A cancelled job that was being verified trained on after the upgrade.

**Cause.** The guide paused every listed job and resumed the same ids afterwards. `resume` also restarts cancelled jobs, so it undid any `cancel` in between too, and renewed every time limit.

**Fix.** The guide pauses nothing. Stopping the controllers stops the jobs at a committed step, and the snapshot is taken after that. It costs nothing.

**Test.** `test_an_upgrade_gives_no_command_to_any_job` in `tests/operations/test_guide.py`.
