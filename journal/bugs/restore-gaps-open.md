# Three ways around the fixes for restores (open)

**Found by.** An independent model tester, operator. The causes are from reading. No fix has been tried.

| How it showed | Cause | Test in `tests/known_issues/` |
|---|---|---|
| On SQLite, a copy of the controller's directory from before the upgrade from 5c11f5c was restored, and started before the nodes. A revoked token read step 39 after 185, and deleted the job. | `is_upgrade` in `prepare_cold_start` is also true for the copy, so no node is awaited. | `test_unconfirmed_steps.py` |
