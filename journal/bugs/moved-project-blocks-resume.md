# A further shard blocked `train` under another path of the job file

**Found by** an independent model tester, clients: `respelled_job_path_blocks_resume`.

**How it showed.** As `train ../job.toml`, or in a moved project, the resume was refused: `changed mathematics:
data.paths`.

**Cause.** The job identifies its patterns by a hash of their absolute spelling.

**Fix.** `..` is resolved before hashing. If the hash still differs, each directory above the job file is tried as the
new name of each directory above the stored files. Hashing the relative patterns would have taken another project's
files for the stored ones.

**Cost.** A job of an earlier release has no such hash, and is still refused after both a move and a further match.

**Test.** `tests/jobs/test_stored_files.py::test_a_further_match_is_not_used_under_another_path`.
