# `train` named existing backups as missing

**Found by.** An independent model tester, backups.

**Symptom.** After `backup_url` was unset and set again, a finished `train` printed "backups are missing" for complete ones.

**Cause.** It printed the first status, before the pending backup had checked the list.

**Fix.** For a finished job, it prints the list once the pending backups have ended or failed.

**Cost.** None.

**Test.** `tests/outputs/test_missing_backups.py`.
