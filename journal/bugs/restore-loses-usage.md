# A restore lost the usage since the snapshot

**Found by** the manual, which named it as a limit.

**How it showed.** After a restore in the simulation, a user whose job had run had no node-seconds.

**Cause.** The nodes' copy of the registry omitted the usage, because that changes every 2 s and the copy goes to every node.

**Fix.** The copy has the usage. A change of the usage alone goes to three hosts, and a joining node's copy is compared without it. Each
user's higher total applies, decayed to the later time, unless the account was removed or created again.

**Cost.** While jobs hold nodes, three nodes write the registry every 2 s. The controller decodes the copy of every joining node.

**Test.** `test_usage_survives_a_restore` in `tests/simulation/test_restore_copies.py`, and `tests/protocol/test_merge_usages.py`.
