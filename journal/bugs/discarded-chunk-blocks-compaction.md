# A discarded chunk excluded its segment from the compaction

**Found by.** A lead of an independent model tester, operator. Reproduced on one store.

**Symptom.** After one surplus chunk of a copied redo log had become a hole, a full disk kept the other chunks' whole chains.

**Cause.** The compaction skipped each segment with an unavailable chunk.

**Fix.** It leaves out chunks that are neither listed nor waiting for a read error to end.

**Cost and limits.** None measured.

**Test.** `test_a_copy_with_a_discarded_chunk_is_compacted` in `tests/storage/test_compaction.py`.
