# A `drain` during a restore was undone

**Found by.** An independent model tester, core (`drain_during_restore_is_undone`).

**Symptom.** A node was drained in the snapshot, then undrained, and drained again while the nodes were awaited. It was in service once they had joined.

**Cause.** The command changed nothing in the old registry, so it got no version, and the nodes' `undrain` outranked it.

**Fix.** Every `drain` and `undrain` gets a version. No other command is accepted before the nodes' registries are merged.

**Test.** `tests/simulation/test_restore_effects.py::test_a_repeated_drain_outranks_the_undrain_that_the_snapshot_lacks`.
