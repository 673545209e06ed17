# A drain released the only copies of a tokenizer

**Found by.** An independent model tester, storage (`drain_releases_tokenizer_copies`).

**Symptom.** `drain --wait` returned while only the drained hosts had a tokenizer's blocks. After a restore of the metadata, the job's export had no tokenizer.

**Cause.** A drain did not check blocks, which are copied at the next heartbeat interval.

**Fix.** It waits until two other hosts, or all that can store, have completed their writes of the node's blocks. For a disconnected node it checks every block.
A synchronization is repeated if a holder has not answered a read, so that this wait ends.

**Cost and limits.** A drain takes up to a heartbeat interval and those writes longer. It also waits for blocks of deleted jobs that have not expired yet.

**Test.** `test_a_drain_waits_for_two_completed_copies_of_each_block` and `test_synchronization_is_repeated_after_an_unanswered_read` in `tests/controller/test_tokenizer_copies.py`.
