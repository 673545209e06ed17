# A new account was charged for a removed user's job

**Found by.** An independent model tester, clients: `clients/namesake_charged_for_old_job`.

**How it showed.** An operator resumed a removed user's job. It used up the node quota of a new account with that name.

**Cause.** The job's demand named `record.user`. The storage check and the deferred admission had the same mistake.

**Fix.** All three use `get_charged_user`.

**Tests.** `tests/simulation/test_unequal_nodes.py::test_a_removed_users_job_is_not_charged_to_a_namesake`.
