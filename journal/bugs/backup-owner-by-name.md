# A backup belonged to a name, or to everyone

**Found by** independent model testers (known bugs, operator): `known/k15_namesake_uses_old_backup` and `operator/first_release_backup_has_no_owner`.

**How it showed.** After a restore had forgotten a deleted job, a new account `alice` trained from the removed `alice`'s backup. A backup of the first
release was open to every user.

**Cause.** For an unknown job, the owner was the user name in `state.json`, and a missing name matched everyone.

**Fix.** `state.json` also has the account's id. A backup of an unknown job that names no current account is for operators.

**Cost.** For backups that 61a24c2 wrote, a user needs an operator once the cluster has forgotten the job. So does one on another cluster.

**Test.** `tests/controller/test_backup_accounts.py`.
