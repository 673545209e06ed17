# Returning steps undo a later update of `skip_steps`

- **Found by:** a model developer, from a lead of an independent model tester, core.
- **Symptom:** In simulation, a restored job at step 12 was updated to skip step 20. Holders returned with step 25, which the job adopted, and 20 left its list.
- **Cause:** Both are acknowledged, and they conflict. Adoption compares only the digest of the job's last step, and `restore_skip_steps` follows the adopted state.
- **Failed attempt:** The controller treated such steps as diverged. The skip then applied, but the stores, which compare only digests, kept step 25:
  one still had it as its last after the job had finished, and a second restore adopted it and undid the skip. The acknowledged pin of step 25 was
  dropped, too. A fix needs the skipped steps and the time of their update in fences, and deletes committed steps by a comparison of clocks.
- **Test:** `test_a_later_update_skips_a_step_although_lost_steps_return` in `tests/known_issues/test_adopted_steps.py`, expected to fail.

**Later.** [The metadata log](../metadata-log.md) has replaced the merging of restored metadata. Only a sealed job adopts steps from the stores, and it never trains.
