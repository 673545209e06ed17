# A change of packing hid a moved file, or reported an unmoved one

**Found by** an independent model tester, clients: `split_from_repacked_source_repeats` and `unused_source_repacking_refused`.

**Symptom.** A file that left a repacked source for a new one repeated 12 of its 13 trained samples in epoch 0. Conversely,
repacking an unused source that shared a file with a dropped one was refused as a move.

**Cause.** The check exempted whole sources, although the epoch of a moved file depends on both of its sources. It also compared
files across two layouts, so a source's own files counted as gained.

**Failed attempt.** [Exempting fewer sources](move-to-unused-source-repeats.md) caused the false refusal.

**Fix.** `jobs/repeated_files.py` has one invariant: a source that gains a file which another has abandoned within an epoch
starts a later epoch, and the resume is refused only if it cannot. Four related faults are fixed with it:

- A source that was split off with a new `sequence_length` or packing started in epoch 0.
- A removed source could not be added again if it had shared a begun file with another removed one.
- A file that the whole epoch had dropped counted as begun after the removal of a second file.
- In a merge, an unused source that was listed first took a shared file from the begun one, and repeated its samples.

**Cost.** A resume with a new layout that removes and adds files reads the start of each. The split and the merge above give
new jobs another order than before. Stored jobs keep theirs.

**Test.** `tests/jobs/test_repeated_samples.py` has each case. `tests/jobs/test_resume_oracle.py` records every trained token of
generated chains of 8 resumes, and runs each refused resume without the check to see that a token would repeat. It has 100 chains,
and passed once with 2,400.
