# A job that resumed from a private backup exported no tokenizer

**Found by** an independent model tester, the operator's tools.

**How it showed.** The tokenizer's source was deleted, and the cluster had no blocks of it. The backup had it, but the export
did not.

**Cause.** Only the client looked for missing blocks in the backup, which it normally may not read.

**Fix.** After the check of the backup's owner, the controller reads the blocks that a submitted job lacks in a child
process, and stores them.

**Cost.** One process for a submission that resumes from a backup and lacks blocks.

**Test.** `test_a_submission_stores_the_tokenizer_of_its_backup` in `tests/controller/test_private_backups.py`.
