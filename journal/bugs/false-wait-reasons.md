# The reason for a wait was often false

**Found by** an independent model tester, the web page.

**Symptom.** A job that a reservation blocked was told that its user's earlier jobs used her share, although she had none, or that other users had their turn,
although none came. A resumed job blamed earlier jobs for a later one. A job that needed absent nodes blamed other jobs.

**Cause.** The reason was guessed from the users' totals after the decision, without the order of jobs, the leases or the guarantee.

**Fix.** `queue/wait_reasons.py` walks each user's jobs in the decision's order, with its counts, its leases and the reservations' guarantee, and names the most lasting
constraint. Only a user's first job that can run is told to wait for a turn.

**Failed attempts.** Generated workloads rejected two simpler rules, in 31 of 400 seeds together. One promised a turn to every job that aging counts as passed; a second
job of a user may never get one. The other used the decision's own guarantee, which includes leases, so a blocked job alternated between "reserved" and "turn".
Reasons now use the guarantee without leases.

**What remains.** In 2 of 400 seeds, the guarantee of overlapping reservations changes with their users' excess. In seed 244, "turn" is shown until the excess has settled, and "reserved" from then on.
In seed 52, a user's earlier job alternates between the two, and her next job reads "turn" in a quarter of the decisions although it never gets one. `tests/known_issues/test_queue.py` has that case.

**Test.** `tests/controller/queue/test_wait_reasons.py` checks the facts of every reason after every decision, and that an announced turn comes.
