# A restore in a cluster without nodes lost an uploaded tokenizer

**Found by.** Reading, and reproduced by the test.

**Symptom.** The metadata lost a block between its upload and the submission or update. That request succeeded without the block.

**Cause.** A cluster that has never had a node has no other copy, and the controller accepts a job whose blocks are lost.

**Fix.** After the request, the client looks the blocks up again, and uploads the missing ones. A refusal by the controller was rejected,
because after a restore it cannot tell lost blocks from those on nodes that have not joined yet.

**Cost and limits.** One more request for a job with a tokenizer. If it fails, the client still returns the accepted job, at worst after its timeout.
Clients of earlier releases do not send it.

**Test.** `test_blocks_that_a_restore_without_nodes_loses_are_uploaded_again` in `tests/controller/test_tokenizer_copies.py`.
