# A sealed job that adopted its last step got no backup

**Found by.** An independent model tester, operator's tools: `adopted_last_step_gets_no_backup`.

**Symptom.** The job was finished, had no backup of its last step, and showed none as pending or missing.

**Cause.** Only a commit scheduled backups, and an adoption is no commit.

**Fix.** An adopted step is backed up if it is due. The due steps that the adoption has jumped over are listed as missing, until the next backup's
check finds them.

**Test.** `test_adopted_steps_are_backed_up_or_reported` in `tests/simulation/test_succession.py`.
