# A later `backup_url` missed a returning pin

- **Found by:** an independent model tester, restores (`later_backup_url_misses_returning_pin`).
- **Symptom:** A due step returned after the job had trained past it, and stayed missing.
- **Cause:** `reschedule_backups` takes only steps after that of the updated record.
- **Fix:** Once a history row has confirmed a pin's digest, `schedule_missing_backup` backs up its step if that is listed as missing.
- **Cost:** None. A step that is not listed, as after a change from another `backup_url`, gets no backup.
- **Test:** `test_a_later_backup_url_gets_a_returning_pin` in `tests/simulation/test_adopted_steps.py`.
