# A resume on merged or converted files repeated samples

**Found by** an independent model tester, clients: `merged_numpy_repeats_samples`.

**How it showed.** `--resume-from` in mid-epoch accepted merged `.npy` shards, a `.bin` saved as `.npy`, and a small
file cut in two, and trained their samples again.

**Cause.** Files were compared by hashes of their bytes, including a header that has the token count. A file under two
blocks matched only as a whole.

**Fix.** `jobs/file_prefixes.py` compares up to 16,384 first token ids if the old file is still readable and unchanged.
Otherwise it encodes the new tokens with the old file's dtype and a rebuilt header, and compares the stored hashes. A part
under two blocks, and a NumPy array of several dimensions, are found by [excerpts](shuffled-corpus-repeats-samples.md).

**Cost.** A resume that both removes and adds files reads the start of each removed one. It hashes the start of each
added file once for each distinct header of the deleted ones. This was not timed.

**Test.** `tests/jobs/test_file_prefixes.py`.

**Later.** [One rule](../resume-rules.md) has replaced this mechanism and its tests.
