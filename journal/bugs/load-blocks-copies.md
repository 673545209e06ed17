# No chunk was copied while a job's workers loaded

**Found by.** An independent model tester, core: `loading_job_blocks_handover`.

**Symptom.** While `rebuild` read a slow backup, both holders of a kept step got SIGTERM, waited out their grace period, and took the step with them.

**Cause.** Repairs yielded the network to a load, however long that took.

**Fix.** A load delays them for at most the stall timeout. While a node is leaving, neither a load nor the wait for a returning node does.

**Test.** `test_chunks_are_copied_during_a_long_load` in `tests/simulation/test_departures.py`.
