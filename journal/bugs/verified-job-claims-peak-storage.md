# A cancelled job claimed its peak storage during `verify`

- **Found by:** an independent model tester, operator's tools: `verify_is_charged_at_admission`.
- **Symptom:** A submission was refused because other jobs "take 9.6 MiB" of the quota, while `usage` showed 0.8 MiB. The removal of
  an account said that a finished job "has not ended".
- **Cause:** `admission._count_claimed_bytes` and `accounts.remove_account` read `state`, which a recomputation changes.
- **Fix:** The first reads `visible_state`. The second still refuses, because the job holds nodes, and names the recomputation.
- **Cost:** None.
- **Test:** `test_a_cancelled_job_claims_only_its_stored_steps_during_a_verification` and the next, in
  `tests/simulation/test_storage_quota.py`.
