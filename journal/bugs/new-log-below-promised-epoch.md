# After the clock was set back, a new log got no witnesses

**Found by** seeds 102,300 and 104,576 of `benchmarks/restore_schedules.py`.

**Symptom.** After `recover --accept-loss` without any witness, on a controller whose clock was set back, every request got status 503.

**Cause.** The new log's epoch came from the clock, and was below what the nodes had promised to the lost log. They refused its copy. The controller ignored the
promises of replicas of another log, so it neither ended its term nor drew a higher epoch.

**Fix.** One rule: a term's epoch exceeds every promise that its controller knows at the start, and the term ends if a selected witness has a higher one. Witness sessions outlast
a term, so the next term knows that promise. A foreign node that is not selected still ends no term. The simulator's sessions end with their term, so it passes the promises on by itself.

**Rejected.** Letting a replica accept a lower epoch from another log would let a deposed controller replace it. Raising the epoch within a term would skip the fence.

**Not changed.** `steps.jsonl` still lacks the rows that the accepted metadata lacks. Rows are stored only in the metadata, so only recomputing those steps could restore them.

**Test.** `test_an_override_gets_witnesses_after_the_clock_was_set_back` in `tests/controller/test_accepted_loss.py` runs a real controller, and hangs without either half of the rule.
`tests/simulation/test_histories.py` has the shortest history.
