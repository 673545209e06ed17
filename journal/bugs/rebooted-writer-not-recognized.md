# A backup's writer was not recognized after a reboot

**Found by.** An independent model tester, backups.

**Symptom.** A host without the mount returned under another node name, and confirmed its own copy. The reboot of a host with the mount caused a false warning.

**Cause.** Two regressions of [naming the writer](unmounted-hosts-confirm-each-other.md). Only node names identified it, and its old host id stayed among the unconfirmed writers.

**Fix.** `writer_nodes` also has the disk ids. No host that has reported the shared copy is warned about.

**Cost and limits.** 32 characters for each node in `state.json`. A host whose nodes all get new names and new directories counts as another host.

**Test.** `test_a_renamed_host_does_not_confirm_its_own_backup` and `test_a_reboot_causes_no_warning_of_a_shared_backup`
in `tests/simulation/test_backup_visibility.py`.
