# A host without the mount reported existing backups as missing

**Found by.** Reading, and reproduced by the test.

**Symptom.** An ended job of the first release listed all six backups as missing, of which five existed.

**Cause.** The audit recorded the answer of the first node.

**Fix.** For a path, it asks one host after another, and records only the steps that none has found. A host that does not answer discards no other answer.

**Failed attempt.** Asking at most three hosts. The report was still false if those three lacked the mount.

**Cost and limits.** For each such job with an absent backup, one child process on every host, one at a time in the cluster, at each takeover or load.
Hosts that are disconnected or cannot store are not asked until the next audit.

**Still open.** The report is false if only one of four or more hosts has the mount: see [the opposite case](audit-counts-local-backups.md).
`test_an_audit_counts_the_backups_of_the_only_mounted_host` in `tests/known_issues/test_storage.py` is expected to fail.

**Test.** The audit's tests in `tests/simulation/test_backup_visibility.py`.
