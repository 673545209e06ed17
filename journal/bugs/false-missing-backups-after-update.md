# A job of the first release listed steps that were never due as missing backups

**Found by** an independent model tester, the operator's tools.

**How it showed.** After `backup_every` went from 100 to 40, the earlier steps 40, 80 and 120 were reported as missing.

**Cause.** The search for the backups that the first release had skipped applied the present interval to the whole history.

**Fix.** The first update of such a job stores the range of the steps that were due until then, and the search uses that. An
interval that an earlier release has replaced is recorded nowhere, so the one at the upgrade applies to all steps before it.

**Cost.** The field `unrecorded_backups` in the job's record.

**Test.** `test_a_new_interval_does_not_apply_to_the_steps_of_the_first_release` in `tests/simulation/test_kept_steps.py`.
