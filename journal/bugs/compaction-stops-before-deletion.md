# The compaction stopped between writing snapshots and deleting their logs

**Found by.** An independent model tester, storage: `compaction_stops_before_deletion`.

**Symptom.** 14 paused jobs had redo logs, and another file filled a disk for a second. 40 MB of free space became under 0.1 MB and
stayed so, and a new job waited for disk space. Nothing was lost.

**Cause.** One round of [the compaction](redo-log-blocks-recovery.md) writes snapshots, and the next deletes their logs. Rounds ran only while
the disk counted as full, so the last one's snapshots stayed beside their logs. That condition was checked once for all jobs.

**Fix.** The condition is checked before each job. A job that had a round gets further ones without snapshots, until one deletes no segment
and has therefore punched the holes. The rules for what may be deleted are unchanged.

**Cost.** None measured.

**After a restart.** The list of those jobs was at first in memory, and a round for an outdated generation did nothing and ended them. A restart
of the node or the job between two rounds thus left the log. Now the empty file `compacting` in the job's directory precedes the first snapshot,
and only a last round under the store's current generation and commit removes it. Deleting at every start was rejected, because it
would run on all healthy stores. The rounds need the controller's list of retained steps, so inventories report the file,
and the controller then loads an archived job.

**Test.** `test_replaced_links_are_freed_after_the_disk_has_recovered`, `test_replaced_links_are_freed_after_a_restart` and
`test_a_recovered_disk_gets_no_more_snapshots` in `tests/storage/test_compaction.py`;
`test_a_store_that_restarts_during_a_compaction_...` in `tests/simulation/test_archive.py`.
