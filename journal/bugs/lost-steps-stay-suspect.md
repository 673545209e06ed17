# Verified steps stayed suspect for descendants after a restore

**Found by.** An independent model tester, core (`verified_steps_stay_suspect_after_restore`).

**Symptom.** A restore lost suspect steps. They returned or were trained again, and `verify` passed. Every job that resumed from them was still
suspect, and no command changed that. It was a regression of the fix in [restore-erases-verdict.md](restore-erases-verdict.md).

**Cause.** The lost range is stored under the job's sort key, and matched every ancestor with that job and step. Removing it at a `verify` would be
wrong: after the steps were trained again, an old export may still be wrong.

**Fix.** The range has the time of the loss, `lost_at`. An ancestor has `confirmed_at`: the commit of its state, or the time of a
resume from the job's latest step. The range does not apply to an ancestor that was confirmed after the loss. The job's own verdict covers that one.

That left backups, exports and earlier descendants of returned steps suspect, and after a second restore also those of the steps in its snapshot. So the verdict has `retained_steps`:
for each of the last 4 intervals between losses, the step up to which the record has that interval's history. The time of the record's last commit identifies the interval.
Exports of lost steps that the job has trained again, instead of adopting them, stay suspect: nothing compares their digests.

**Cost.** Version 3 of the metadata, the messages and the full-state export has these fields. The comparison uses the controllers' clocks.

**Test.** `test_a_resume_from_a_returned_and_verified_step_is_not_suspect`, `test_a_resume_before_a_restore_stays_suspect_for_the_lost_steps` and
`test_only_a_backup_of_the_lost_steps_is_suspect_after_they_are_trained_again` in `tests/simulation/test_descendants.py`.
`test_the_verdict_on_returned_steps_applies_to_an_earlier_descendant` there, and `test_a_second_loss_does_not_cover_the_steps_in_its_snapshot` in `tests/simulation/test_lost_history.py`.
