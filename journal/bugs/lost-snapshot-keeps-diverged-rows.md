# A snapshot's diverged rows stayed under the current history's last step

**Found by.** A model developer, with random schedules of restores in the simulation.

**Symptom.** After the restore of a snapshot of an abandoned history, the job adopted the current last step, but kept the snapshot's rows. It could drop a correct kept step that they contradicted.

**Cause.** The rows were checked only if the first store to report had a differing row of the snapshot's step. That store may have no such row.

**Fix.** Without the row, they are checked if a restore may lie between the two checkpoints.

**Cost.** All rows are then read from all stores, and any node counts as having computed the steps.

**Test.** `test_random_restores_of_several_snapshots_change_nothing` in `tests/simulation/test_repeated_restores.py`.
