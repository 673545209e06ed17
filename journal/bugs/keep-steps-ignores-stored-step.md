# Adding a stored step to `keep_steps` did not keep it

**Found by.** Independent model testers, storage and researcher: `storage/keep_steps_ignores_stored_step`,
`researcher/keep_steps_ignores_stored_step`.

**How it showed.** `update --set checkpoint.keep_steps=[100]` succeeded while step 100 was stored. `keep_latest` later
deleted the step.

**Cause.** Only the commit of a step created its pin.

**Fix.** An update pins each newly listed step that is stored, before it applies a lower `keep_latest`. If a newly
listed step is committed and no longer stored, the update is refused and names the stored steps.

**Cost and limits.** A step that an earlier release had accepted into the list without a pin gets none by itself,
because a user may have removed its pin on purpose. Remove it from the list and add it again.

**Tests.** `tests/simulation/test_kept_steps.py`, the first two.
