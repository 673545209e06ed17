# A read error during compression deleted a page of history rows

- **Found by:** an independent model tester, storage: `read_error_empties_compressed_page`.
- **Symptom:** One EIO at step 999 emptied a store's log. A restore without the other node then lacked about 997 rows.
- **Cause:** `compress_log` took an unreadable file for an empty one, and replaced it.
- **Fix:** It raises the error, and the page stays uncompressed.
- **Cost:** The disk space of that page.
- **Test:** `test_a_read_error_during_compression_loses_no_value` in `tests/storage/test_restore_files.py`.
