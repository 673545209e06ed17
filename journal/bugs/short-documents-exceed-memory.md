# Short documents in a large corpus took more memory than predicted

- **Found by:** an independent model tester, limits.
- **Symptom:** With documents of 4 tokens in a corpus of 300 GiB, a node used over 420 MB of a predicted 279 MB, and the job failed.
- **Cause:** A segment has up to 2^24 tokens, however many documents that is. The prediction counted only the cache of 16 MiB, not the arrays that
  build one segment's table, or the last table, which stays even if it is larger.
- **Fix:** The prediction has that term: 80 bytes for each document of the largest segment, as `tracemalloc` measures for all three formats.
- **Rejected:** Limiting a segment's documents would use less memory, but segments are part of a stored job's fingerprint.
- **Cost:** Such a job is planned with 320 MiB more a node for documents of 4 tokens, and with 1.3 MiB more for those of 1,000.
- **Second fix:** Without an index, a job knows only a segment's samples. Documents of one token, as in a long run of EOS, give none, so they were not counted.
  A table now has only the documents with samples, and is built from windows of 65,536 tokens.
- **Tests:** `tests/data/test_reader_memory.py`.
