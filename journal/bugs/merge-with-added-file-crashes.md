# A resume that merged sources and added a file crashed

- **Found by:** an independent model tester, clients.
- **Symptom:** One source took the former `data.paths`, a former source and a new file. The resume ended with
  `ValueError: the sources with one name must be adjacent`.
- **Cause:** `_merge_groups` in `jobs/renaming.py` kept the old names, so a named source stood between two unnamed ones.
- **Fix:** A merged group's sources have one name. Their orders still depend on `original_name`.
- **Cost:** None.
- **Test:** `test_a_merge_with_an_added_file_continues_the_epoch` in `tests/jobs/test_repeated_samples.py`.
