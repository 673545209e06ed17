# The first new host got a manifest of every job

**Found by** `leads/restore_drops_settings_of_slow_parent`, whose set-up failed in one of two runs because both of its jobs were on the same
nodes.

**How it showed.** Two nodes joined a cluster of two. One got the third manifest of each job, and the other none.

**Cause.** The third host was chosen at the first join.

**Fix.** It is chosen once the joins have settled, among the nodes with the fewest jobs.

**Cost.** The third copy is stored about 1 s later after a join.

**Test.** `test_third_manifests_are_spread_over_new_hosts` in `tests/simulation/test_restore_copies.py`.
