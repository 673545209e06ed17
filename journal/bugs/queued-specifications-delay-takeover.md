# Large specifications delayed takeovers, or made them fail

## Found by

An independent model tester, stress (`stress/queued_specifications_delay_takeover`).

## Symptom

With 100 queued jobs of 25,000 files, a restarted controller served after 38 s and 7 failed takeovers.

## Cause

Each job stored its own list of files. A term read the blobs of 100 jobs in one etcd request with a timeout of 2 s, and
decoded each waiting job before it served.

## Fix

A request reads at most 32 values, or 16 MiB, so the total size no longer fails a takeover.

A list of at least 64 KiB is an independently compressed segment of the specification's blob
(`protocol/specification_blobs.py`). The metadata stores each segment once, with a count of references
(`controller/metadata/file_lists.py`), and a controller reads, holds and decodes it once. The script's takeover takes 7 s, like
its control, instead of 21 s on the same four cores.

Jobs with different lists share nothing. So a standby reads and decodes large specifications while it waits
(`controller/term/prefetch.py`).

## Failed attempts

Bounded and concurrent requests alone gave no failed takeover, but took 15 to 21 s. The archive's form of sharing does not
help, because it compresses each whole specification again when it is read.

## Cost

A submission with such a list takes three more reads and one more write, and these submissions are written one at a time.
The list of a deleted job is freed up to 2 s later. A corrupt list affects all its jobs, until one of them returns from a node.

A standby needs as much memory for large specifications as the active controller, and reads all unarchived records in up to 5% of its time.

A controller that had just started still read all distinct lists before it served, which took 25 s for 100 lists of 25,000 files.
It now [reads a waiting job's list when that is needed](../controller-structure.md#lists-of-token-files-at-a-restart).

## Test

`tests/controller/metadata/test_blob_reads.py` and `test_file_lists.py`, and `tests/controller/test_prefetch.py` and `test_unread_file_lists.py`.
