# `doctor` and a second `export` downloaded every job's specification

- **Found by:** independent model testers, limits and clients: `limits/commands_fetch_every_job` (H5 of 77115ddf).
- **Symptom:** With 150 jobs of 20,000 files, `doctor` took 20 s and the export 41 s. The export also restored every archived job.
- **Cause:** Each needed one setting of every job, which the listing lacked.
- **Fix:** A job's status has its `backup_url` and the directories of its initial weights. `export` fetches a job only if one of those directories has a file,
  or a link to one, that it would replace.
- **Limit:** A job that an earlier release archived is fetched once more.
- **Tests:** `test_an_export_fetches_only_the_jobs_that_may_start_from_its_directory` and `test_the_listing_has_what_doctor_and_export_need_of_each_job`.
