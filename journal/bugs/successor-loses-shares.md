# The successor of a sealed job was not shared with its readers

**Found by.** An independent model tester, operator's tools: `successor_loses_shares`.

**Symptom.** After `recover --accept-loss`, users with whom a job was shared could not export its successor.

**Cause.** The successor's record was built from a list of the fields to copy, and the list predated sharing. It also lacked the loss trend and the
last validation loss.

**Fix.** The successor copies the whole record, except for a list of the fields that belong to one job id. A new field is inherited by default.

**Test.** `test_a_successor_inherits_every_field_that_is_not_about_the_sealed_job` in `tests/simulation/test_succession.py`.
