# `eval` read a job's files with other settings than the job

- **Found by:** independent model testers, connectors and clients.
- **Symptom:** On the job's validation files, `eval` used masks that were off, the packing of the first source, and all samples despite
  `validation_samples`. It printed 0.563 for a logged 3.370, and 2.672 for 1.326.
- **Cause:** It built one dataset from the defaults of the first part, through another function than training uses.
- **Fix:** Each file is matched with the job's, by content, and goes through `freeze_sources` with its source's settings and order. The
  parts are summed as the log sums them. For an unknown file, a packing in which the sources differ must be stated.
- **Found in that fix:** It took the same path for the same file, and so ignored the mask of a new file there, a regression. Only the content counts now.
- **Cost:** A file of the same size as one of the job's is fingerprinted once more.
- **Tests:** `tests/jobs/test_evaluation.py` compares the losses exactly, for generated sources, formats, masks, packings, document attention and
  sample counts, also after a move.
