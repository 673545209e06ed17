# A resume was refused for an `init_from` that no node reads

- **Found by:** an independent model tester, clients: `resume_refused_for_unused_init_from`.
- **Symptom:** A full-state export of `train` could not continue on a cluster, because its deleted `init_from` was outside the data roots.
- **Cause:** `iterate_job_urls` listed the initial weights of every job.
- **Fix:** It omits those of a resumed job, unless a backup would look beside them for a tokenizer or generation config that is not stored.
- **Cost:** None.
- **Test:** `test_a_resumed_job_names_its_init_from_only_if_a_backup_reads_it` in `tests/controller/test_resume_admission.py`.
