# No command gave a job's files a new location

- **Found by:** an independent model tester, clients.
- **Symptom:** After a move, or once a signed URL had expired, `update --set data.paths=...` was refused and the job stayed paused.
- **Cause:** All of `[data]` counted as fixed.
- **Fix:** `jobs/relocation.py` freezes the new paths with the job's settings, and accepts them if their content is the job's.
- **Found in that fix:** It applied one key at a time, and so read the other sources at their old locations. All keys now apply together.
- **Tests:** `tests/jobs/test_kept_settings.py::test_an_update_gives_unchanged_files_another_location`.
