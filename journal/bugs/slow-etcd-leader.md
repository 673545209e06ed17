# One slow disk, under etcd's leader, stopped all commits

**Found by** an independent model tester, core (`slow_etcd_leader_stops_cluster`).

**Symptom.** Each fsync of the leader took 0.8 s, just below etcd's election timeout. Controllers took and lost the term in turn, and blamed the witnesses.

**Cause.** Every read and write waits for the leader's disk several times, against fixed timeouts.

**Fix.** After a slow request, each controller samples the members' fsync times from etcd's metrics. A leader with over 50 ms, and four times the fastest
member's, hands over to that member. The timeouts of requests, pulses and elections grow with the fsync time that a write waits for. `doctor` names slow members,
and a failing store is reported instead of the witnesses. The script's job committed 346 steps in 60 s instead of none.

**Rejected.** Doubling the timeouts after failures would slow the recovery from every outage. Moving the leadership by the requests' latency would
also react to a controller that is short of CPU time.

With all three members at 0.5 s, no request fitted into the 2.5 s of an attempt. A status 503 now says how much longer the next attempt may take.
That job then committed 16 steps in about two minutes, and `pause` was acknowledged.

**What remains.** A leader with a slow network is not replaced. etcd itself gives up on a request after 7 s.

**Test.** `tests/controller/metadata/test_slow_disks.py`.
