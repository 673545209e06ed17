# `eval` gave two sources one mask setting

**Found by.** An independent model tester, clients.

**Symptom.** Two sources validated on one file, one with `loss_masks = false`. The job logged 4.07, and `eval` printed 3.57.

**Cause.** `eval` mapped a URL to one stored file, whichever source it evaluated.

**Fix.** Each source looks the file up among its own.

**Test.** `tests/jobs/test_evaluation.py`.
