# A resume that merged sources of two packings could not train

**Found by** an independent model tester, clients: `merged_sources_fail_job`.

**Symptom.** With the files of a document source and of a concatenated one in `data.paths`, the job failed at its first step:
"sample_count = 93 exceeds the samples". If the second source had begun, its file was refused as rewritten.

**Cause.** A merged group counted as packed by document if any of its files was.

**Fix.** Each of its sources is compared, and another packing of any starts a new epoch. So does another `eos_token_id` of a
renamed source, which was not compared either.

**Cost.** None.

**Test.** `test_merged_sources_of_two_packings_start_a_new_epoch` and
`test_a_renamed_source_with_another_eos_token_id_starts_a_new_epoch` in `tests/jobs/test_repeated_samples.py`.
