# A `chmod` hid a replaced tokenizer

- **Found by:** an independent model tester, clients.
- **Symptom:** Another project was renamed to the path of a first-release job and gained an entry, and its corpus directory got
  another mode. The export had the other project's tokenizer, with a warning.
- **Cause:** In `models/unrecorded_tokenizer.py`, an older, differing input proves a rename, unless its own directory was renamed.
  A `chmod` counted as that rename.
- **Fix:** It does not if the parent's change time is earlier, or if the job's original file is in a renamed sibling of the project.
  The targets of symbolic links are examined too.
- **Failed attempt:** 71080b8 trusted a directory whose times allow a rename only if it held an input of the job. A new file in a
  project and one in its parent give the same times, so plain use lost an untouched tokenizer whenever the corpus was elsewhere,
  rewritten or deleted (an independent model tester, clients: `untouched_tokenizer_dropped`). That rule is undone, and the three test
  cases that it had weakened are restored.
- **Still undetected:** A replacement without an input of the job, or with the same one (`tests/known_issues/test_models.py`). The
  job stored no inode. Also a `chmod` that an entry of the project follows, or precedes by under 0.1 s, once the old project is gone.
- **Cost:** Another listing and fingerprint, only if an input differs.
- **Test:** `test_a_chmod_of_the_corpus_directory_hides_no_replaced_tokenizer` and
  `test_a_project_without_a_job_input_is_a_source_until_it_is_replaced` in `tests/models/test_unrecorded_tokenizer.py`.
