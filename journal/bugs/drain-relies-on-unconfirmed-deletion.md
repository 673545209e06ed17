# `drain --wait` relied on a deletion that a failover could undo

**Found by.** An independent model tester, core, by reading; reproduced in the simulation.

**Symptom.** A node counted as drained as soon as a job's deletion was requested, before the metadata had it.

**Cause.** The check read the desired records.

**Fix.** It waits until deletions and releases of pins are confirmed.

**Test.** `tests/simulation/test_restore_effects.py::test_no_drain_relies_on_a_deletion_that_a_failover_could_undo`.
