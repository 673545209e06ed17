# An upgrade with two retired hosts blocked every job that had never run

**Found by.** An independent model tester, restores (`restore3/upgrade_blocks_unstarted_jobs`).

**Symptom.** After the upgrade from the first release and its `drain`, queued jobs and all listings got status 503 until each such job was cancelled.

**Cause.** [An earlier fix](first-release-directory-trusted.md) treats the upgrade as a restore, after which a node must confirm every job. Version 1 stored nothing
on a node for a job that had not run.

**Fix.** Two hosts with directories of version 1 and no registry, and no node with one, show that it is an upgrade. Then drained nodes are not awaited, and the
wait ends as after a restart. A restored copy passes for that only if two hosts missed the whole later release, and the others are drained or on one host.

**Test.** `tests/simulation/test_restore_wait.py::test_an_upgrade_with_retired_hosts_serves_a_job_that_never_ran`.
