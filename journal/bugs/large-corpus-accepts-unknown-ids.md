# A large corpus with an id outside the vocabulary stopped its job in mid-run

**Found by.** It was a documented limit.

**Symptom.** Above 256 MiB, submission checked only the first ids of each file. A job failed at the step that read a wrong one, perhaps after weeks.

**Cause.** The hashing reads every byte, but its result is cached for all jobs, and so knows neither the dtype nor the vocabulary.

**Fix.** The hashes include a file's largest 16-bit and 32-bit word. If that exceeds a job's vocabulary, submission scans the file and names the id.
A file that an earlier release has hashed is read once more, unless the cache describes it for the same vocabulary.

**Cost.** Hashing 1 GiB from the page cache took 0.46 to 0.96 CPU seconds, against 0.41 to 0.86 before, in six runs each on a busy AMD EPYC (Zen 4).

**What remains.** Ids are not checked in files that submission does not read: with `full_hash = false` above 2 GiB, or with the hashes of another job on the cluster.

**Test.** `test_hashing_finds_an_id_outside_the_vocabulary` in `tests/data/test_file_cache.py`.
