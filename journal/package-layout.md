# Packages by layer, and a fingerprint that survives new fields

## Moves

`protocol/`, `planner/` and `kernels/` were flat, with 35 to 40 files each, and most of `protocol/` was the controller's
logic. One script moved the modules and rewrote the imports. Three things had to move down by hand, because lower layers
use them: `Speed` and `Calibration` (in API responses), the registry, and the intervals of kept steps (the snapshot schedule).

One mistake got through. The two files known to find sources by their own location were corrected, but `jit/compiler.py`
and `threadpool/pool.py` also compared module names with `__package__`. No kernel was cached any more, and every process
compiled all of them. Results stayed right: only 4 of 2,070 tests failed, and the visible symptom was the suite's 766 s.
Searching for `__file__` alone was the error.

## The job fingerprint

Stores and checkpoints record a hash of the job. It covered every field, so any new field would have made running jobs
foreign to their own stores.

| Option | Why not |
|---|---|
| `omit_defaults` on the structs | Version 1 hashed its defaults, so every old fingerprint would change |
| A fingerprint version in each job | Two hash functions for good, and a resubmitted job would differ from its stored twin |
| A fixed table of version 1's optional fields; later fields count only away from their defaults | Chosen |

The test compares with two values that the first release computed. Its cost: a new field's default can never change.
