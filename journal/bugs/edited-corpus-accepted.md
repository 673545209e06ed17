# A stored job accepted an edited corpus

**Found by** an independent model tester, data: `data/edited_corpus_accepted_without_step_log`. The hole in the API was found by reading, and at the same
time by another tester (clients): `clients/update_accepts_other_corpus`. `clients/output_keeps_log_of_other_corpus` has the same cause.

**How it showed.** After `steps.jsonl` had lost its rows, `train` resumed after step 6 on a corpus in which 60 MiB had been overwritten, and
replaced the stored hashes.

**Cause.** Above 256 MiB a file's fingerprint covers only probes, and its hash is outside the job's fingerprint. The hashes were compared with
`job.json`, and only if `steps.jsonl` had rows. The comparison with the controller's job used fingerprints alone. So did `PUT` of a specification,
so a program that resolved its job file again after an edit could replace the hashes of a running job.

**Fix.** `train` compares the files with those of the stored job whenever that has a committed step. `find_edited_file` compares the hashes in
`list_changes`, so that a job without a committed step is replaced, and in the controller's update, which refuses by name.

**Cost.** None.

**Test.** `tests/end_to_end/test_rerun_inputs.py` and `tests/controller/test_edited_inputs.py`.
