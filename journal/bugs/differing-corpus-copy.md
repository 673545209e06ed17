# A differing copy of a large corpus trained without a message

**Found by** the developers' own list of limits (K4), and reproduced by an independent model tester: `known/k04_different_corpus_copy` and
`known/k04_server_without_version`.

**How it showed.** The nodes' copies of a 2.3 GiB corpus differed from the client's in one sample, with equal size and modification time. The
job finished with other digests than `reference`. An edit on a server without an ETag did the same.

**Cause.** Above 2 GiB, submission read five probes of each file by default, and nodes trusted the file's metadata. With `full_hash`, a corpus
above 16 GiB had each block verified once or, with unchanged metadata, never. Initial weights had no block checksums.

**Fix.** No sample of the bytes proves equality, so `full_hash` is the default. Every read verifies its blocks at every size, which removed the
bookkeeping of verified blocks. It also covers writes that NFS has not reported yet, and a copy on a cloned disk image, which has the original's
inode and change time. `init_from` has block checksums too. `plan` does not hash, and the memory estimate derives the checksums' size from the
files' sizes, so that its plan fits the hashed job.

**Cost.** Each `submit`, `train` and `reference` reads the whole corpus: 150 s for 100 GB of sparse files on 2 cores of a busy machine. Each
sample reads a block: 0.23 to 0.25 ms for 100 GB, where an idle machine had measured 0.03 to 0.04 ms. For 2 TB that is 4 MiB of traffic for each
sample, which was not timed. `full_hash = false` restores the old behaviour, and jobs that a cluster already has stay without hashes.

**Test.** The `large` cases of `tests/data/test_hidden_edits.py`, which now use the default settings.

**What remains.** With `full_hash = false`, nothing records the bytes between the probes, so no reader can compare them.
Nor can a job of an earlier release gain hashes that prove anything: they would describe one copy as it is now. A comparison of the nodes'
copies, which has not been tried, could show that two differ, but neither which is right nor that all differ from the client's. Refusing every copy but the
submitted inode would stop running jobs with local copies at the upgrade, and would still accept a cloned disk image. Its only remedy would be
the user's word that the copies are equal, which `full_hash = false` already is. `tests/known_issues/test_data.py` shows it.
