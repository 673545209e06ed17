# A restore without manifests deleted steps of `keep_steps`

- **Found by:** a model developer, from a lead of an independent model tester, core.
- **Symptom:** In simulation, a listed step was deleted if it was the adopted last step, preceded another stored step, or was periodic and beyond `keep_latest`.
- **Cause:** Neither the adoption of the last step nor `UnlistedSteps` read `keep_steps`.
- **Fix:** Both give a listed step its `keep-step-` pin, unless a user has unpinned it.
- **Cost:** None.
- **Test:** `test_listed_steps_without_a_manifest_are_kept` in `tests/simulation/test_adopted_steps.py`.
