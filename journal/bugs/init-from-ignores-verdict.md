# `init_from` and `train` continued from a wrong step

**Found by** the developers' own list of limits.

**Symptom.** A job whose `model.init_from` was an export of a step that `verify` had proved wrong, or proved wrong later, finished and
exported as good. `train` and `reference` with `--resume-from DIRECTORY --step N` of a wrong step only warned.

**Cause.** Only backups named their [ancestors](descendants-of-wrong-steps.md), and only a controller refused a wrong one.

**Fix.** A model export lists its ancestors in `soapstone_ancestors.json`. The weight files cannot hold them, because their hashes identify
`init_from`. Submission copies the list, or that of a backup's `state.json`, into `Model.ancestors`, outside the fingerprint, and verdicts apply
as to a resumed job. Such a job starts after step 0, so its `wrong_step` is 1. `train` and `reference` read the verdict of the job that they resume.

An independent model tester (core, `train_rerun_ignores_verdict`) then found that a repeated `train` read no verdict, because it no longer
opens its origin. It now asks for the status at every start, and warns if the cluster does not answer within 30 s. `reference` passes its
ancestors on too.

**What remains.** `train` and other clusters have no connection to the cluster that holds a verdict, and an export is a copy that it cannot
find or change. `tests/known_issues/test_verdicts.py` shows it. Model exports of earlier releases, and hub downloads, name no ancestors.

**Cost.** An export has one more file, which differs between jobs with equal weights. A job from a suspect export is suspect too.

**Test.** The `init_from` tests of `tests/simulation/test_descendants.py`, `tests/models/test_ancestor_file.py`, and the first test of
`tests/end_to_end/test_verify.py`.
