# Requests reached a slow witness faster than its disk served them

**Found by** an independent model tester, history (`history/slow_witness_backlog`, `history/slow_fsync_diverges`).

**Symptom.** A witness with 0.2 s for an fsync fell behind for 40 s, and the loss of another one then stopped all commands for over 100 s. With 1.5 s on all
witnesses, each command took 1.5 s longer than the one before.

**Cause.** Each transaction was sent at once and fsynced alone. A late witness was also probed each second with a promise, which it fsynced although it changed nothing.

**Fix.** At most four appends are in flight to a witness. Once they are confirmed, it gets all later transactions as one, from the journal. An unchanged promise is
not written. A witness that is only late counts as present for 5 s, so disks that are all slow cause no replacements. The first script's command now takes 0.9 s.

**Cost.** Each catch-up reads etcd on the log's thread; [the design](../witness-liveness.md) has the measurement.

**Test.** `slow_witness_becomes_necessary` and `slow_disks_everywhere` in `tests/simulation/test_log_liveness.py`.
