# Returning holders replaced steps that had been trained again

**Found by.** An independent model tester, core (`returned_step_replaces_verified_step`).

**Symptom.** A restore lost the miscomputed steps of a finished job, which then finished again, correctly. When the old holders returned, their wrong last step and kept steps
replaced the right ones. The history kept the right digests, so `verify` passed, and `export` wrote the wrong weights.

**Cause.** States of one step were ordered by generation, as if the later were a rebuilt copy. The lost history's generation can be higher. Nothing compared an adopted pin with the history.

**Fix.** Of two last states with one step and different digests, the one that was committed later applies, with its history row. A store whose last step is the other one moves
the job aside. Adopted pins of steps that the record already had are compared with the history before the job is served again, and dropped if they differ.

**Cost.** A pin of the lost history is lost if its step was trained again with another result. The order uses the controllers' clocks. Version 3 of the metadata has one more field.
A lost history that is longer than the new one is still adopted from the next step on; `verify` finds that step wrong.

**Test.** `tests/simulation/test_lost_history.py`.
