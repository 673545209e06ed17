# A `chmod` hides a replaced tokenizer (open)

- **Found by:** an independent model tester, clients.
- **Symptom:** Another project is renamed to the path of a first-release job and gains an entry, and its corpus directory gets
  another mode. The export has the other project's tokenizer, with a warning.
- **Cause:** `_was_renamed` in `models/unrecorded_tokenizer.py` is true after any change of the inode, so `_shows_renamed_parent`
  discards its evidence (3890feb).
- **Fix:** No fix has been tried.
- **Test:** In `tests/known_issues/test_older_exports.py`, expected to fail.
