# A change of packing hides a moved file, or reports an unmoved one (open)

- **Found by:** an independent model tester, clients.
- **Symptom:** A file that leaves a repacked source for a new one repeats 12 of its 13 trained samples in epoch 0. Conversely,
  since fe83e7b, repacking an unused source that shares a file with a dropped one is refused as a move.
- **Cause:** `find_repeated_files` in `jobs/repeated_files.py` skips the abandoned files of `restarted_names`, although their
  destination starts no epoch. It also calls `match_files` across two layouts, so a source's own files count as added.
- **Fix:** No fix has been tried.
- **Test:** In `tests/known_issues/test_resumes.py`, expected to fail.
