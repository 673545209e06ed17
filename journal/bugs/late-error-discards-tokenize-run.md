# A late error deleted a whole `tokenize` run

- **Found by:** an independent model tester, clients.
- **Symptom:** A README in the output directory, or one changed input, cost all finished shards.
- **Cause:** The checkpoint was deleted before the last index was written and the output was checked, and after any change of an input.
- **Fix:** It is deleted after those, directly before the renames. A second checkpoint, from before the present input, serves if that input changes.
- **Rejected:** Publishing hard links would keep the checkpoint to the end, but a rerun after a kill would then append to the published files.
- **Tests:** `tests/data/test_tokenize_shards.py`, the last two.
