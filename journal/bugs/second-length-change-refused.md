# A second change of `sequence_length` left "nothing to train"

**Found by** an independent model tester, data: `data/second_length_change_refused`.

**How it showed.** With `epochs = 1`, the second of two resumes that each raised `sequence_length` within the epoch exited with 2.

**Cause.** A new epoch replaces an interrupted last one, but the job remembered only the latest interrupted epoch. After the second change that was
epoch 1, so epoch 0 counted as finished.

**Fix.** `Mixture.earlier_interrupted_count` has the length of the run of interrupted epochs. Treating every epoch up to the interrupted one as
replaced needs no field, but would train a further epoch after a finished one.

**Cost.** One field with a default, so stored jobs keep their fingerprints.

**Test.** The last of `tests/jobs/test_repeated_samples.py`.
