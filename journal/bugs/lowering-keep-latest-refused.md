# Above the storage quota, an update that freed space was refused

**Found by.** An independent model tester, operator: `lowering_keep_latest_is_refused`.

**How it showed.** After a quota was lowered, each of a user's two jobs was refused a lower `keep_latest` because of the other.

**Cause.** An update was checked like a submission, whatever the job had claimed before.

**Fix.** An update of an unfinished job that does not raise its claim passes the storage check.

**Cost and limits.** None.

**Tests.** `tests/simulation/test_storage_quota.py::test_an_update_that_needs_no_more_space_is_accepted_above_the_quota`.
