# A restored copy of a first-release controller's directory was served at once

**Found by.** An independent model tester, operator (`operator/first_release_directory_is_trusted`).

**Symptom.** On SQLite, a copy from before the upgrade was restored, and started before the nodes. A revoked token read step 39 after 185, and deleted the job.

**Cause.** A directory with a name and no revision was [taken for an upgrade](first-release-snapshot-trusted.md), and so is its copy. Waiting had been rejected,
because the first release's idle nodes looked like empty disks.

A second gap had the same effect: a controller with any new or restored directory forgot its suspicion if it restarted before it had taken over.

**Fix.** An upgrade from the first release waits for the nodes like any new directory. A node's identity records that version 1 created its directory. Such a
node is no empty disk, and its lack of manifests is no loss. The file `revision` keeps the suspicion until the metadata has it, or another controller is active.

**Cost.** If two hosts that are not drained are absent at that upgrade, it needs `drain`.

**Test.** `test_metadata_of_version_1_may_be_a_copy` in `tests/controller/metadata/test_rollback.py`, `test_high_water_mark.py` beside it, and
`test_an_upgrade_waits_for_no_idle_node_and_for_no_single_host` in `tests/simulation/test_restore_wait.py`.
