# A reboot made one witness count as two hosts

**Found by.** An independent model tester, core: `reboot_counts_witness_twice`.

**Symptom.** One of two hosts with two nodes each rebooted. One replica stayed in the witness set under both names of its host, and was then a quorum alone.
A command was acknowledged with the other host down, and a restore from that other host waited for ever.

**Cause.** A host's default name includes its boot id, and the selection compared whole entries. The entry with the old name was kept as an absent third host.

**Fix.** The selection identifies a witness by its replica. Every entry first gets the host on which its node has joined, or else the one on which a member of its
recorded host has. A sibling that is still starting thus moves with its host.

**Test.** `test_a_host_that_reboots_under_a_new_name_stays_one_witness` in `tests/simulation/test_log_liveness.py`. 11 of its 12 cases failed before.
