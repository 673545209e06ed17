# A moved directory could not be verified or rebuilt

**Found by** an independent model tester, researcher: `researcher/moved_directory_loses_origin`.

**How it showed.** After `mv` of a directory that `train --resume-from` had written, `verify` and `rebuild` exited 1 with
`cannot read OLD/state/initial-...`, although the copy had moved too.

**Cause.** The job names its initial state by absolute paths.

**Fix.** `relocate_initial_state` rewrites them if the directory has that copy. `train`, `verify` and `rebuild` store the result before a
worker starts. Locations are not part of a job's fingerprint.

**Cost.** None.

**Test.** The end of the first test of `tests/end_to_end/test_train_directory.py`.
