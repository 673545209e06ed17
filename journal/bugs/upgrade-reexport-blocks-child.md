# After the upgrade, a repeated export blocked the job that starts from it

**Found by** an independent model tester, clients: `upgrade_reexport_blocks_child`.

**Symptom.** Running a finished `train` with the `bytes` tokenizer again made the resume of a job with that `init_from` fail with
"tokenizer_config.json has changed".

**Cause.** This release wrote the same keys in another order, and the stored job has the file's hash.

**Fix.** The order is that of the previous release.

**Cost.** None.

**Test.** `tests/models/test_export_tokenizer.py::test_the_bytes_tokenizer_has_the_files_of_the_second_release`.
