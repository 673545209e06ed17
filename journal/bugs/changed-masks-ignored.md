# A rerun or a resume silently trained without masks

- **Found by:** independent model testers, connectors and clients.
- **Symptom:** A job that started with `loss_masks = false` ignored a later `true`. A resume on files that were copied without their masks trained on
  the prompts.
- **Cause:** The job did not record the key, so every started job without masks was treated like one from before masks existed. Files were matched by
  their tokens alone.
- **Fix:** `Dataset.unmasked_parts` records the key. A rerun looks for masks as a new job does, and a difference is refused as `data.loss_masks`. Only
  a job without that record keeps its files, with a warning. A resume and `eval` refuse a known file that has lost its mask.
- **Found in that fix:** It missed validation files, and those of a source that returns. Merging the two ways to freeze data also dropped
  the one part of a validation set that sources share, which would have changed stored fingerprints. I found that by reading. The resolved data of 64
  generated jobs now equals the fourth release's.
- **Tests:** `tests/data/test_masks.py::test_a_job_that_started_without_masks_gains_none`, and the test after it.
