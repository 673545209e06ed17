# A standby of the previous release took over migrated metadata

**Found by** an independent model tester, operator's tools, within minutes of the commit that introduced version 3. No release had this bug.

**Symptom.** An upgrade missed one standby. When the active controller later restarted, the old standby became active, rewrote records without the
new fields, and refused every node.

**Cause.** The migration from version 2 changed only the key `version`. A controller reads that key before it waits for an election, and no write is
conditional on it. The migration from version 1 had been safe by accident, because it also rewrote `term`.

**Fix.** The term has the field `metadata_version`, which the migration adds in the same transaction. A released controller compares the stored
term with its own encoding of it, which lacks that field, so its writes and takeovers all fail. This release checks the field's value, for the next upgrade.

**Cost.** None.

**Test.** `test_no_running_controller_of_version_2_writes_after_the_migration` in `tests/controller/metadata/test_checksums.py`.
