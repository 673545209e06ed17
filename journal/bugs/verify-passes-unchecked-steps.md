# `verify` exited with 0 for steps that it had not compared

**Found by** independent model testers: history (`history/verify_passes_without_digests`), storage
(`storage/second_verify_skips_steps`) and the follow-up of leads (`leads/killed_verify_stays_active`).

**Symptoms.** After a restore, `verify --to-step 30` passed although the history had no digest of any of those steps. `verify JOB`
passed after 300 of 600 steps, because a narrower verification was running. After `kill -9` of `verify DIR --to-step 400`, the next
`verify DIR` passed at step 400.

**Cause.** Success meant "a verification has ended without an error", and nothing tied it to the request. A step without a digest
counted as no mismatch. A request without `to_step` counted as a repetition of any active verification. A directory kept the
verification of its killed command, which the next one then joined.

**Fix.**
- A verification whose last step has no digest continues until a step has one. Each digest depends on all earlier steps, so that
  confirms the gap. The digests of the latest and the pinned steps are also taken from the record, so there always is one.
- A request joins an active verification only if that includes its range.
- On a stopped directory the command first ends a user's verification, whose command cannot be alive.
- The command checks the result's range against its request.

**Cost.** A verification inside a gap recomputes to the end of the gap.

**Tests.** `tests/simulation/test_verified_range.py`, and `test_the_verification_of_a_killed_command_is_not_continued` in
`tests/end_to_end/test_verify.py`.
