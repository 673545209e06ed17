# Tokenizer blocks that a full disk had refused counted as copies

**Found by.** An independent model tester, operator: `full_disk_loses_tokenizer_copies`.

**Symptom.** A job was submitted while the idle nodes' disks were full. No node ever stored its tokenizer, and after a restore of the metadata the export had none.

**Cause.** `StoreBlock` had no answer, and a block counted as stored from when it was sent.

**Fix.** Stores answer with `BlockStored`. After a failure another host gets the block, and that node is tried again after 5 s. The requests that upload or look up
a submission's blocks wait for the answers, and get status 503 while failures leave fewer than two copies.

**Cost and limits.** Each uploaded block waits for two fsyncs. Blocks that are uploaded while no second host is connected needed [a further fix](acknowledged-tokenizer-has-no-copy.md).

**Test.** `test_a_job_is_acknowledged_only_with_two_copies_of_its_tokenizer` in `tests/faults/test_full_idle_disks.py`.
