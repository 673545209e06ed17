# Written backups stayed on the list of missing ones

**Found by.** An existing simulation test, after a change of timing. It also showed in 2 of 120 further runs.

**Symptom.** After a mount was repaired, three complete backups remained missing until the next update or failover.

**Cause.** Unconfirmed steps were given up just before the next check began. That took its steps from the confirmed record, which did not list them yet.

**Fix.** It takes them from the desired record.

**Cost.** None.

**Test.** `test_unconfirmed_backups_displace_no_later_one` in `tests/simulation/test_backup_visibility.py`.
