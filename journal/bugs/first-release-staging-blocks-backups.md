# A leftover of the first release blocked every backup of its job

**Found by.** An independent model tester, operator: `operator/upgrade_blocks_backups`.

**How it showed.** After an upgrade, each attempt failed with "optimizer/.export-... is not part of a backup", and later
steps waited behind it.

**Cause.** The first release staged the moments in `step-N/optimizer/`. The writer cleaned only the job's directory and
`step-N` itself.

**Fix.** It removes staging directories in `step-N/optimizer/` too, by the same test of name, mode and entries.

**Tests.** `tests/node/test_agent_backups.py::test_a_staging_directory_of_the_first_release_is_removed`.
