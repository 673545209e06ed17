# A restore lost history rows after the disks had been replaced

**Found by** the seeded restores, when more than one node of a schedule lost its disk.

**How it showed.** After each node's disk had been replaced in turn, a restore left a gap in the history.

**Cause.** A store logged only the rows of the commits that it was told of. Chunks were copied to a new disk, but rows were not.

**Fix.** In each generation, `RowPublisher` asks three of the job's hosts for their first missing row, and sends the rest from the metadata
a page at a time. Archiving and `drain --wait` wait for it. Jobs of earlier releases get their rows in the same way. The seeded restores now
erase any node's disk.

**Cost.** Three small requests for each job and generation, and one read of the history for each new host among the three.

**Test.** `test_the_history_survives_a_restore_after_each_disk_was_replaced` in `tests/simulation/test_restore_copies.py`, and
`test_copied_rows_fill_the_gap_before_the_logged_ones` in `tests/storage/test_restore_files.py`.
