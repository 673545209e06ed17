# After a quarantine, a resumed job left suspect steps unverified although a backup preceded them

**Found by.** An independent model tester, operator's tools: `quarantine_ignores_backups`.

**Symptom.** Steps 237 to 619 were suspect, and step 200 had a backup. The verification began at step 601, and advised resuming from step 618.

**Cause.** Without its origin, an automatic verification chose the oldest stored step. Backups were searched only among later steps.

**Fix.** If the record lists a backup before the suspect steps, no workers start until the search for it has answered, also after a failover. The oldest stored step is the
fallback if no backup is usable.

**Test.** `test_an_automatic_verification_without_an_origin_prefers_a_backup_to_a_suspect_step` in `tests/simulation/test_backup_sources.py`.
