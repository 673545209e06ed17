# A paused job kept one copy, to reserve space for a step that could not run

**Found by.** Known from the documents; reproduced by an independent model tester: `known/k21_step_stays_on_one_copy`.

**How it showed.** After the loss of one of three nodes, a paused job had `copy_count=1` although each survivor had room
for a whole copy. A second loss destroyed the step.

**Cause.** Repair left space for the next step of every job that had not finished.

**Fix.** Only a starting or running job reserves space. That alone would trade the loss for a hang: when the third node
returns, the survivors have no room for the next step, and copies are deleted only after a commit. So before a run
starts, a holder without room for its part of the next step gives up the chunks that the run assigns to other nodes
(`Trimming.free_disk_space`). This is a round of trimming whose keepers first copy what they lack, so no chunk falls
below two verified copies.

**Rejected or failed.** Deleting the extra copies when the job can run again: it returns the step to one copy on
purpose.

**Cost and limits.** On such disks, the start waits for one round of copies for each stored step. Space is estimated
from chunk counts, as if chunks were equal in size.

**Tests.** `tests/simulation/test_copy_placement.py`: `test_a_paused_job_reserves_no_space_...` and
`test_copies_that_took_the_space_...`.
