# An unedited output of the second release is refused (open)

- **Found by:** an independent model tester, clients.
- **Symptom:** The second release writes an output, and another job starts from it. After the upgrade, `logs JOB --output` to the
  same directory exits 2.
- **Cause:** `_is_same_export` in `outputs/export.py` also compares `soapstone_files.json`, which that release did not write.
- **Fix:** No fix has been tried.
- **Test:** In `tests/known_issues/test_older_exports.py`, expected to fail.
