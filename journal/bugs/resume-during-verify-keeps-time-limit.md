# `resume` during a `verify` did not renew the time limit

**Found by** independent model testers: clients (`clients/resume_during_verify_keeps_time_limit`) and history (`history/time_limit_not_renewed`).

**Symptom.** A job that its limit had cancelled was resumed while it was being verified. It trained one step and was cancelled again.

**Cause.** `resume` has two paths. The one for a recomputing job only cleared the state to return to, and left `used_seconds`.

**Fix.** It resets the time too. It costs nothing.

**Test.** `test_a_resume_during_a_verification_renews_the_time_limit` in `tests/simulation/test_recomputation_faults.py`.
