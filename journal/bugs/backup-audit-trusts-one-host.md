# A host without the mount reported existing backups as missing

**Found by.** Reading, and reproduced by the test.

**Symptom.** An ended job of the first release listed all six backups as missing, of which five existed.

**Cause.** The audit recorded the answer of the first node.

**Fix.** For a path, it asks up to three hosts, and records only the steps that none has found. A host that does not answer discards no other answer.

**Cost and limits.** Up to two more child processes for a job with an absent backup. If all three hosts lack the mount, the report is still false.
Asking every host would start a process on each, for each such job, at every takeover.

**Test.** The audit's tests in `tests/simulation/test_backup_visibility.py`. `test_three_unmounted_hosts_report_no_existing_backup_as_missing`
in `tests/known_issues/test_storage.py` is expected to fail.
