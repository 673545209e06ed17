# A member with an old disk outvoted the current one

**Found by** an independent model tester, operator's tools (`operator/stale_etcd_member_outvotes`).

**Symptom.** One member had been frozen, and continued alone. A second started at once with an old disk, and the two elected a leader without an acknowledged job.
The current member came 15 s later, well within the promised 60 s.

**Cause.** The gate took any running member for one that had passed the gate with the newest log. A frozen member has passed it long ago, with any log.

**Fix.** Without a leader, a member starts at once only when every member is running or has published its position. Otherwise it waits the 60 s.

**Cost.** With one dead member, the restart of a second one stops etcd for 60 s instead of about 2.

**What remains (K16).** After 60 s a stale majority still starts, because waiting for ever would turn one dead member and one reboot into an outage that
needs an operator. That is now an ordinary rollback: commands are acknowledged only once nodes store them, and `known/k16_stale_etcd_majority` keeps its job.

**Test.** `test_the_first_majority_starts_in_the_order_of_its_logs` in `tests/operations/test_etcd_gate.py`. One of its cases had required the early start.
