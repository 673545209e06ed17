# A slow etcd member was never abandoned

**Found by** an independent model tester, leads: `leads/slow_etcd_member_is_kept`.

**How it showed.** The first of three endpoints answered 1.8 s late, just within the timeout. The job committed 0.5 steps a second, and two thirds
of status requests got 503.

**Cause.** Members were ordered only by their last failure.

**Fix.** A member's own request that takes over 0.2 s moves it to the end of the order. Timing the store's whole call was rejected: the call includes the
wait for a slow witness, so the healthy members would be demoted in turn.

**Cost.** None measured. If etcd's leader is slow, every member is, and [only another leader helps](slow-etcd-leader.md).

**Test.** `tests/controller/metadata/test_slow_member.py`.
