# While a link was down, backups went to nodes that could not read the step

**Found by.** An independent model tester, who attacked the fix of failed links: `failed_link_starves_backups`.

**Symptom.** A job trained in one rack, and no backup appeared in 120 s, although its own nodes could have written one.

**Cause.** Idle nodes are tried first, and those were in the other rack. Each failed attempt doubled the next one's timeout.

**Fix.** A leader or a follower needs a working link to a holder of each chunk, and a follower one to its leader.

**Test.** `test_a_backup_goes_to_nodes_that_reach_its_holders` in `tests/simulation/test_backup_sources.py`.
