# A finished job kept the old location of its corpus

**Found by** independent model testers (data, researcher): `data/samples_ignores_new_location` and `researcher/moved_tokens_not_stored`.

**How it showed.** `train` accepted the moved token files of a finished job and wrote the new paths to `job.json`, but `samples` and `verify`
failed on the old ones, and no command could change that.

**Cause.** `train` updated a finished job only if its model or checkpoint settings differed.

**Fix.** It also updates the job if its training or validation data differs.

**Cost.** None.

**Test.** `tests/end_to_end/test_rerun_inputs.py`.
