# Stale witnesses that answered first moved the visible step back

**Found by** an audit of the tests. The metadata log had dropped the earlier design's wait, together with its tests. K4 to K6 were known from the log's model.

**Symptom.** etcd and the controllers' directories were rolled back under the same cluster id. Two witnesses that had been down since then started 0.5 s before
the others, and step 3 was shown after step 20.

**Cause.** Without evidence of a rollback, two answers sufficed at once. And a witness that was replaced while absent kept its old replica for ever, so
such replicas accumulated.

**Fix.**

- A controller that has not seen a serving term in the last 60 s waits for every witness, from the moment that a quorum has answered: 15 s, or 120 s after a reboot.
  Those are the times of 5d4d714. A file `position` that this boot wrote, and whose change time shows that it was not copied back, spares an ordinary restart the wait.
- A returning witness that has missed its own replacement is brought up to date once, so that it names its successors.

**Cost.** A cold start with a dead witness takes that much longer, unless it is drained. A former witness may need one whole copy.

**What remains.** Each of these states equals one in which the cluster must continue, so only waiting for ever would close it. That would turn one dead witness into an outage.

| Case | Equal state |
|---|---|
| K4: the newer witnesses answer after the wait | They died while the cluster was switched off. |
| K5: one holder has an old disk, and the other answers after the wait | The other died, and the first is current. |
| K6: retired witnesses first return during the restore, before any successor | The snapshot and all its witnesses agree, and nothing names a successor. |

**Test.** `tests/simulation/test_late_witnesses.py` and `tests/controller/log/test_state_file.py`. `tests/known_issues/test_restore.py` has the three cases.
