# The repair after a loss grew with the square of the stored steps

- **Found by:** an independent model tester, limits, as an observation without a script (H5 of 77115ddf).
- **Symptom:** Of 187 stored steps, 79 still had one copy after 4 minutes.
- **Cause:** Each copy first checked the index of every segment of its job.
- **Fix:** It checks the segments of the chains that it relies on. The scrub still checks all.
- **Test:** `test_a_copy_reads_only_the_indexes_of_its_own_step`. The repair of 187 steps was not timed again.
