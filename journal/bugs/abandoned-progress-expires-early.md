# The progress of a long rebuild was deleted at once when copies returned

**Found by.** An independent model tester, core, by reading; reproduced in the simulation.

**Symptom.** A rebuild that ends because copies return keeps its progress for 600 s, in case they are corrupt. After a longer rebuild it kept none.

**Cause.** The pin's lifetime counted from its creation, when it had none.

**Fix.** The end of the rebuild renews the pin.

**Test.** `tests/simulation/test_commands_during_recomputation.py::test_abandoned_progress_stays_for_its_lifetime`.
