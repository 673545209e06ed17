# An archived job kept one copy when a node returned with as many, but other chunks

- **Found by:** an independent model reviewer, in the simulator (seed 108 of the deletion schedules). It was not shown on real processes.
- **Symptom:** A node returned with an old disk that had five chunks of step 6 in place of five of step 3. Step 3 kept one copy for good, unreported.
- **Cause:** The audit of a joining node compared only its total number of chunks with the job's archive entry.
- **Fix:** Each group of holders has a checksum of its steps and chunks. It is a sum of differences of hashed range boundaries, so it does not depend on how
  the ranges are divided among groups and holdings.
- **Cost:** Up to 9 bytes for each group of an entry.
- **Limit:** Entries of release 4 have only the count, until their job is next restored.
- **Test:** `test_a_disk_that_returns_with_as_many_but_other_chunks_is_repaired`.
