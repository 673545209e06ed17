# Packing deleted rows that returned at the same time

- **Found by:** an independent model tester, restores, by reading. It was reproduced only on the metadata stores.
- **Symptom:** A row that a late holder returned between the read and the transaction of `pack_block` was deleted.
- **Cause:** The transaction deleted the block's rows by prefix. Since [abandoned rows can return](drained-holder-deletes-missing-rows.md),
  a block with gaps can gain rows.
- **Fix:** For a block with gaps, it deletes only the keys that it has read.
- **Cost:** Up to 100 deletions in such a transaction instead of 10.
- **Test:** `test_rows_that_return_during_the_packing_of_their_block_stay` in `tests/controller/metadata/test_history.py`.
