# Local backups counted while the hosts with the mount were disconnected

**Found by.** An independent model tester, operator's tools, as a lead. Reproduced by the test.

**Symptom.** Two hosts without the mount each wrote a copy, and the backup counted. The shared file system never got it.

**Cause.** A backup waited for disconnected hosts only if it had exactly one writer. Also, any host's local copy took a step off the list of missing ones.

**Fix.** It waits with any number of writers. While the job trains, waiting steps become missing instead of displacing later ones. A step leaves that
list only if the confirming host has it, or every host.

**Cost.** If no two hosts share the path, a disconnected host leaves backups pending or missing until it returns or is drained. They are still written.

**Test.** `test_local_backups_do_not_count_while_the_mounted_hosts_are_disconnected` in `tests/simulation/test_backup_visibility.py`.
