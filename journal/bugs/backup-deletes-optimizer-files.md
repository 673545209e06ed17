# A second full-state export deleted a user's file in `optimizer/`

**Found by** a model, as a lead from reading the code.

**How it showed.** `export --full-state` over a backup of the same job removed any file that had been added in or below
`optimizer/`.

**Cause.** That directory is replaced as a whole. Its entries were checked only if there was no backup yet, and only at
its first level.

**Fix.** Every full-state export refuses an entry at either level that no backup writes.

**Cost.** None.

**Test.** `test_a_backup_keeps_a_file_that_was_added_to_its_optimizer_directory` in `tests/outputs/test_user_files.py`.
