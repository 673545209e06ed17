# A step that committed on two leaving nodes replaced the one that was handed over

**Found by.** An independent model tester, core: `commit_on_leaving_nodes_loses_step`.

**Symptom.** A pair of holders had 30 s of notice. Step 5 was on the staying hosts after 3 s. At 27.6 s, step 6 committed with a shard only on the pair, and the staying
hosts deleted step 5. Both steps were lost.

**Cause.** A run with leaving holders went on to its commit, although the controller does not know when a notice ends.

**Fix.** A step is not committed while only leaving nodes have one of its chunks, unless all nodes leave (`replication/step_handover.py`). The committed step is copied first,
then the stored one. If that copy fails, the step is computed again. Stopping the run at once would be simpler, but discards work that the notice usually has time to save.
Keeping the previous step after the commit would still lose a committed step.

**Cost.** When both holders of a shard leave, the job waits for up to two copies of that shard.

**Test.** `test_a_step_that_only_leaving_nodes_have_is_not_committed` in `tests/simulation/test_departures.py`.
