# `reference` left files of two runs

**Found by** independent model testers (known issues; clients and connectors): `known/k09_killed_reference_mixes_outputs`,
`clients/reference_keeps_other_summary`.

**How it showed.** A kill between two renames left the new model beside the old `job.json` and `steps.jsonl`. Without any fault, the
`summary.json`, `plan.json` and timelines of an earlier cluster job stayed beside the new results.

**Cause.** The model was replaced first, then the logs one by one, and only those that `reference` writes.

**Fix.** Once the new model is staged, all earlier files move to `.reference-replaced`, with `job.json` last. The new ones arrive after the
model, with `job.json` first. An error before the model is replaced moves the earlier files back. Deleting them instead, as the report
suggested, would have left a model without `job.json`, which the next run refuses as a user's; the hidden directory marks it as an output.

**Cost.** After a kill in that window, the model may lack its logs until the command runs again.

**Test.** `test_reference_never_has_files_of_two_runs` in `tests/outputs/test_one_history.py`.
