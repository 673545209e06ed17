# A resume trained samples twice in one epoch

**Found by** the developers' own list of limits (K6), and independent model testers (known bugs, follow-up, data):
`known/k06_resume_repeats_samples`, `followup/renamed_source_repeats_samples` and `data/unused_eos_key_restarts_epoch`.

**How it showed.** After two files became two sources, 15 of the next 40 samples had already been trained in that epoch; after a file was
extended, 3. A source that lost a file and returned under a new name repeated 7 of 35. Setting `eos_token_id` for an added headerless file
restarted the epoch of the indexed ones.

**Cause.** Whatever the order could not follow became new data, at best with a warning. Two changes that it can follow were misjudged: the lost
file counted as a second target of the renaming, and `eos_token_id` counted as layout although indexes divided every old file.

**Fix.** Those two now continue the order. For the rest, `jobs/repeated_files.py` pairs the files that the current epoch has begun and that their
source no longer has with the files that are new to a source. It pairs them by location, by content, or by the new file's start: the hash of a
small old file, or two block checksums. One checksum of 32 bits would refuse about two unrelated files when 100,000 replace 100,000. Any pair
refuses the resume, unless `--new-epoch` ends every source's epoch. The new epoch has its own number and order.

A later tester (clients, `clients/renamed_source_restarts_at_epoch_0`) found that a source that was renamed together with a new `sequence_length`
returned to epoch 0, because its files were matched by their sample counts too. Renamings now match by content alone
(`tests/jobs/test_ignored_changes.py`).

Continuing a split source with a filter was rejected: each part would keep the whole old source's positions, so steps would stay partly empty in
every later epoch.

Old tokens in a file with another name and another start are found by [excerpts](shuffled-corpus-repeats-samples.md).

**Cost.** Resumes that used to warn are refused. One that both removes and adds files reads up to two blocks, or 8 MiB, of each added file again.

**Test.** `tests/jobs/test_repeated_samples.py`, with random chains of moves, renamings and rewrites, and
`test_an_extended_file_needs_a_new_epoch` in `tests/end_to_end/test_resume_changes.py`.
