# A restore gave a lasting pin its earlier lifetime

**Found by.** An independent model tester, core (`restore_expires_lasting_pin`).

**Symptom.** A pin had a lifetime in the snapshot, and was then renewed without one. After a restore it expired, and its step was deleted.
If the name had moved to a later step, that pin was renamed.

**Cause.** A manifest released only the record's lasting pins. The expiring pin stayed, and won against the manifest's pin of the same name.

**Fix.** A manifest's lasting pin replaces an expiring pin of its name, if the manifest is the later one or both have the same step.

**Test.** `tests/simulation/test_restore_order.py::test_a_pin_does_not_get_its_earlier_lifetime_again`.
