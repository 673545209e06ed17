# A backup to the old URL counted for the new one

**Found by.** An independent model tester, operator: `operator/new_backup_url_race`.

**How it showed.** A backup that completed within 50 ms after an `update` of `backup_url` released its pin. The new URL
got no backup, and none was reported as missing.

**Cause.** The message handler released the pin, while only `Backups.advance` compared the URLs.

**Fix.** The handler only keeps the result. `advance` applies it after the comparison.

**Cost and limits.** A backup's pin is released one advance later.

**Tests.**
`tests/simulation/test_kept_steps.py::test_a_backup_that_ends_just_after_an_update_is_repeated_at_the_new_url`.
