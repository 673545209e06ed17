# A resume changed the batch size of a begun phase without a report

**Found by.** An independent model tester, jobs.

**Symptom.** A job of the third release had `--set phases[0].global_batch_size=8`. Its resume inside that phase trained the file's 6, without a refusal or a `changed:` line.

**Cause.** The comparison had the batch sizes of the first step and of later phases, but not that of the phase in effect.

**Fix.** A resume compares the batch size of its first step in both jobs.

**Test.** `tests/jobs/test_kept_settings.py`.
