# The step of a failing backup filled the disks and stopped training

**Found by.** An independent model tester, operator: `operator/failing_backup_fills_disk`.

**How it showed.** With room for 2.8 steps and an unwritable destination, the job paused at step 41 with "No space left
on device".

**Cause.** One step always waited for its backup, however short the disks were, and nothing gave it up later.

**Fix.** While backups fail, an unfinished job gives up each step that is stored only for a backup and lies on a disk
that reports no space. It is listed as missing. The last step of an ended job always stays.

**Cost and limits.** The job takes one fault before the step is given up. A backup that is only slow keeps its step, so
on such disks training waits until it is written.

**Tests.** `tests/simulation/test_kept_steps.py::test_a_failing_backup_is_given_up_when_its_step_fills_a_disk`.
