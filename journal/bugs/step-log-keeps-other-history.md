# `steps.jsonl` and `job.json` were never compared with the job

**Found by** independent model testers (researcher; clients; clients and connectors): `researcher/steps_log_keeps_other_history`,
`clients/wait_output_has_stale_job`, `clients/output_keeps_log_of_other_corpus`.

**How it showed.** After a restore of `state/` and a new `skip_steps` entry, about 30 lines kept the losses and digests of the discarded
run. A second job on a corrected corpus left the first job's lines beside its own model. After an `update`, the `job.json` of
`submit --wait` lacked the skipped step that its log and model had.

**Cause.** The follower kept every intact line, and wrote `job.json` once. It relied on a comparison of two job descriptions to predict
that the histories would be equal.

**Fix.** The follower already reads the whole history, and now compares each digest with the file's before it writes anything. `train` owns
its log, and removes lines from the first difference, or after the committed step. `submit` and `logs` refuse the directory, since the lines
may be another job's only record; they also refuse one with `state/`. `job.json` is compared with the stored job at each new generation and at the end.

Removing lines had a hazard of its own: with an emptied `state/`, `train` started a new job, which would have erased the whole log. That is
now refused, as it already was without `state/`.

**Cost.** 8 bytes of memory a step, and one request for the specification at each restart of a job that is followed into a directory.

**Tests.** The tests of `train`, `logs` and the job file in `tests/outputs/test_one_history.py`.
