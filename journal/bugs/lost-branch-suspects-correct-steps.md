# Correct steps after a branch point stay suspect

- **Found by:** an independent model tester, restores: `earlier_quarantine_suspects_lost_steps` and `retrained_step_suspects_child`.
- **Symptom:** After a restore with a stale holder, a job that started from a lost step stays suspect, and `export` recommends a
  `verify` that has passed. That happens if the step was trained again with its digest, or after an unrelated, earlier quarantine.
- **Cause:** A regression of [covering those steps](stale-holder-hides-lost-steps.md). Only the steps up to the branch point are
  retained, and an ancestor has no digest. Once that point's step is no longer stored, the loss is dated from the submission.
- **Fix:** None was tried. It needs a digest in `Ancestor` and a time in `BranchPoint`. The regression was kept, because a wrong
  step without suspicion is worse.
- **Test:** `test_a_verified_step_with_the_lost_digest_clears_its_earlier_exports` and the next, in `tests/known_issues/test_verdicts.py`.

**Later.** [The metadata log](../metadata-log.md) has replaced the merging of restored metadata. A lost step is suspect until a successor commits its digest (`tests/simulation/test_succession.py`).
