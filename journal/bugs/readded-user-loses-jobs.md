# Users who were added again after a restore had lost their jobs

**Found by** independent model testers, operator's tools and history (`operator/restore_with_new_token_orphans_jobs`).

**Symptom.** After a restore under a new operator's token, each job belonged to a removed account.

**Cause.** Accounts that the new token has not signed are dropped, because a node could have forged them. `user add` then drew a new account id.

**Fix.** The registry keeps the names and ids as `revoked_users`, which grant nothing. `user add` reuses the id, and `user remove` drops it.
Keeping the accounts without tokens was rejected: the documented `user add` would then be refused.

**Test.** `test_users_who_are_added_again_after_a_restore_keep_their_jobs` in `tests/controller/test_accepted_loss.py`.
