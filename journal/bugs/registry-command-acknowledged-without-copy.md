# Commands on the registry were acknowledged without a copy during a restore

**Found by.** Reading, in search of the mistake behind [the tokenizer's copies](acknowledged-tokenizer-has-no-copy.md). Reproduced in the simulation.

**Symptom.** A second restore undid a `drain` from the wait for nodes, although two hosts could store it. A new account was acknowledged
one metadata write before its copies were sent, if a node with forgotten changes had just joined.

**Cause.** No copy was sent while nodes were awaited, so that empty disks stayed empty. While an adoption delayed the copies, `is_stored` counted those of the previous registry.

**Fix.** During the wait, nodes that have a valid copy get the new one, and the command waits for them. That copy names no node that is new since the wait began.
A registry whose copies are delayed is not stored.

**Cost and limits.** Such a `drain` waits for an fsync on up to two hosts.

**Test.** `test_a_drain_during_the_wait_...` in `tests/simulation/test_restore_copies.py`, and `test_a_command_is_not_acknowledged_...` in
`tests/controller/test_registry_mirror.py`.
