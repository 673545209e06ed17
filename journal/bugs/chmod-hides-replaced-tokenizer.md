# A `chmod` hid a replaced tokenizer

- **Found by:** an independent model tester, clients.
- **Symptom:** Another project was renamed to the path of a first-release job and gained an entry, and its corpus directory got
  another mode. The export had the other project's tokenizer, with a warning. So it had if the project held no input of the job.
- **Cause:** `models/unrecorded_tokenizer.py` trusted the source unless a differing input proved a rename, and a `chmod` discarded
  that proof.
- **Fix:** A directory whose times allow a rename now counts only if it holds the job's first token or weights file, and no other
  file at their paths. A corpus directory may have been exchanged with a sibling. The targets of symbolic links are examined too.
- **Still undetected:** A replacement with the same token or weights file (`tests/known_issues/test_models.py`). Refusing it would
  refuse every project that gained an entry, as did its parent, which was [a bug](switched-corpus-drops-tokenizer.md) too.
- **Cost:** An untouched source in such a directory without those files no longer counts. The export takes the tokenizer of the
  job's earlier export, or has none and says so.
- **Test:** `test_a_chmod_of_the_corpus_directory_hides_no_replaced_tokenizer` and
  `test_a_replaced_project_without_a_job_input_is_no_source` in `tests/models/test_unrecorded_tokenizer.py`.
