# Under Slurm, a lost task lost the kept steps, and the committed step was saved last

**Found by.** An independent model tester, operator's tools: `slurm_crash_loses_kept_step`. The order of the last saves, and the deletion of stores
with suspect steps, came from a model's review of the design.

**Symptom.** After task 0 was killed, the job finished without a save or a copy of its `keep_steps`, and reported nothing. At a time limit, the kept
steps could use up the time before the committed step was saved.

**Cause.** Kept steps were saved only at the orderly end of an allocation, in ascending order, within a margin of two saves.

**Fix.** `train` requests the save of a step as soon as it is kept. Saves are written in order, so a kept step without a save is later than the newest
save, and the next allocation's rebuild restores it. At the end, the steps that a user has named go first, then the committed one, then the other kept
ones. The margin counts the pending saves. A kept step with neither a save nor a copy is listed as missing. The stores are deleted only if every kept
step is saved and no step is suspect.

**A regression.** A periodic save waited for all pending ones, so a `keep_every` that outpaced the saves delayed it without a bound
(`slurm_kept_saves_starve_periodic_save`, from a tester of this fix). It now overtakes two or more pending saves, unless one is of a named step.

**Rejected.** Saving the committed step before the named ones. If the time then ran out, the next allocation would start after them, and nothing would
recompute them. The other order costs only time.

**What remains.** Steps since the last save are recomputed if their machines are absent. To avoid that, every commit would have to wait for the shared
file system, with 12 bytes a parameter. No step is lost by it: the metadata keeps each digest, and the rebuild checks them. The metadata and both
witnesses are on the shared file system, because it is the only storage that the next allocation is sure to have. A kept step of `keep_every` or of a
spike can still be lost if an allocation ends before its save, and is then listed as missing.

**Test.** `tests/local/test_saves.py`.
