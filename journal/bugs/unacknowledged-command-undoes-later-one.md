# A command that got only status 503 undid a later one after a restore

**Found by.** An independent model tester, core (`late_node_undoes_later_command`).

**Symptom.** A `delete` reached one node only. The metadata was restored while that node was absent, and a `resume` was acknowledged. When the node
returned, the running job was deleted. An `unpin` undid a later `pin` in the same way, and a `resume` a later `cancel`.

**Cause.** A deletion was repeated whatever the record had accepted since. A command that changed nothing added no version, so the node's manifest
counted as the record's descendant. Removing an absent account or reservation, and setting an equal reservation, had the same mistake.

**Fix.** Those commands always add a version. Commands that need the job also set `retained_at`, and no earlier deletion is repeated. Such a deletion stays in the
registry, so deletions now wait for the manifests, and a later deletion of the job replaces it.

**Failed attempt.** With the versions in `commands.py`, a refused update got one too. The simulation also gained writes that the routes make anyway, and one
schedule test reached 18 of its 20 verifications (171 instead of 184 in 800 seeds, without a broken promise). The routes now add the version after the command.

**Cost.** A repeated command writes a manifest. A job whose deletion was acknowledged stays too, if it was used again while all nodes that knew of that were
absent. `cancel`, `unpin`, `verify` and exports keep no job. The comparison uses the controllers' clocks. Version 3 of the metadata has one more field.

**Test.** `tests/simulation/test_unacknowledged_commands.py` and `tests/controller/test_command_versions.py`.
