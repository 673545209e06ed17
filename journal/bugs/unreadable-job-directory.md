# One unreadable job stopped a node, and an unreadable record reset its generation

**Found by.** An independent model tester, storage: `storage/one_bad_directory_stops_node`. The record was found by reading.

**How it showed.** One corrupt ext4 directory block of an old job made the node exit at each start, so an intact job
could not be exported. A read error on `record` made the store accept a deposed controller's fence and overwrite the record.

**Cause.** The sum of stored bytes and the opening of the store let one job's error through, and `read_record` took any
error for an absent file.

**Fix.** Such a job opens as incomplete: it serves the chunks that can be listed, and records no fence. Each fence reads it
again. If the rest of the disk works and the job is still unreadable `--io-timeout-seconds` after the start, a directory is
renamed to `JOB_ID.damaged-*`, and a record is replaced, from the highest generation of the job's segments.

**Cost and limits.** The controller avoids the node until then. If the file system also refuses the rename, it does so
until the job is deleted or the file system is repaired.

**Tests.** `test_a_read_error_at_the_start_...` and `test_a_lasting_read_error_...` in `tests/storage/test_recovery.py`.
