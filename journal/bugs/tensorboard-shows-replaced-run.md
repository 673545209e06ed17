# A running TensorBoard showed the replaced run

**Found by** an independent model tester, outside programs: `outside/tensorboard_shows_replaced_run`.

**How it showed.** After a second `reference` in a directory, TensorBoard kept the old losses, or joined steps 1 to 3 of the old run and
4 to 6 of the new one into one curve.

**Cause.** Every run's file was `events.out.tfevents.0`, and TensorBoard keeps a read position for each name.

**Fix.** The name has its time of creation and a hash of the run's first line, so a resume keeps it. Each file begins with a session start,
at which TensorBoard discards earlier events.

The first attempt deleted the earlier file. TensorBoard's default reader followed, but its Python reader (`--load_fast=false`) fails on the
missing file at every reload, and never advances. Earlier files are emptied instead. If the user deletes them, that reader needs a restart.

**Cost.** One empty file for each replaced run.

**Test.** `test_a_running_tensorboard_shows_the_run_that_replaced_another` in `tests/outputs/test_one_history.py`.
