# A `rebuild` replaced an earlier verdict

**Found by.** An independent model tester, runtime (`runtime2/rebuild_replaces_earlier_verdict`).

**Symptom.** Steps 5 and 25 were wrong, and `verify` had found step 5. A rebuild from kept step 20 met step 25. That became the first wrong step, the pin
`verified-4` was deleted, and step 20 was exported without a warning.

**Cause.** A verdict replaced the previous one without comparing their steps. Only `verify` limited itself to the earlier steps.

**Fix.** A verdict replaces another only if its step is earlier. Otherwise the recomputation ends with an error, and the job keeps its reason and pin.

**Test.** `tests/simulation/test_commands_during_recomputation.py::test_a_rebuild_replaces_no_earlier_verdict`.
