# One account of each disk

## The problem

Six places counted disk space, each in its own way: admission (totals over the cluster), updates, the planner (capacities), the choice of partners, the decision to keep a step,
and copies. None checked a run against the disks that it would really write to. So accepted jobs filled a disk, which then served no job, and
[a first attempt](bugs/optional-steps-take-next-step-space.md) to release kept steps deleted them on passing conditions.

## The rule

`nodes/disk_account.py` has, for each file system, the reported free space and what each run may yet write. A run starts, and goes on after a kept step, only if every
holder has room for two steps and their log, less the step that the first replaces. A shortage is met by the cheapest measure that ends it, and deletion comes last.

| Decision | Choice | Rejected |
|---|---|---|
| Late heartbeats | A release needs a shortage at every check for 240 s, and uses the least one of the last 30 s. No figure is carried forward. | Reporting each job's bytes with the free space. Open segments and pending deletions would have to be measured at the same instant. |
| The delay | 240 s, which outlasts a reboot and leaves two rounds within the 10 minutes of a recovery. It is 30 s if the job's own next kept step has taken what was just released. | A short delay if the stores have filled the disk, and a long one for other data. The controller cannot tell them apart, and users could not predict it. |
| How much | The fewest steps that end the shortage, or none if all would not | Releasing for the job's later kept steps too, which it may never write |
| Whose steps | Only those of the job that waits | Any job's: built and undone, see below |
| Moves | Only if they end the shortage, or just before a release | Moving whatever fits, which fills the disks that leaving out the short one needs |
| Nothing helps | The run tries anyway, unless another run uses the disk or two steps exceed its capacity | Always waiting. The estimate is high for packed gradients and compressing file systems. |
| Rotation on short disks | A new kept step replaces the oldest one whose release leaves room | Always the oldest: after a shrink it frees a sixth of what the new one takes, so each costs a restart and a move |
| When disks count as short for keeping | Only if no other disk can take the short ones' part of the step | If any holder is short. Moves then kept a job on a full disk, whose rotation deleted two kept steps beside three empty disks (`one_full_disk_deletes_kept_steps`). |
| A disk's identity | Host and device number | The host alone, which charges two nodes' steps to each of their two disks |

The controller does not know the sizes of single chunks, and gives each the mean of its owner's. If a disk fills although the account saw room, the job asks for a quarter more.

## Checks

`DiskSchedule` runs two to four jobs of unequal size on two to six small disks, with other data that come and go, resizes, pauses, crashes and failovers. Its disks refuse writes
as a store does. Every job that fits on the two large disks must commit within 10 minutes without an operator. Each release is checked against the true disks: no named step goes, the job has waited for the whole
delay, no two disks had room for a whole run, and no released step could have stayed.

The first 400 schedules found one flaw, twice: the estimate for leaving out a disk forgot that the first step frees the one before, so a job that fitted on two disks waited for ever.

## Undone: releases for other jobs

At first any job's optional steps yielded, also an archived job's, since the first job of a sweep can otherwise fill the disks. The schedules passed. Within half an hour, an
independent model tester found three flaws on real processes:

- While a disk was full, every queued job asked for room on it, so 12 of 14 steps were deleted for a job that stayed queued (`queued_job_releases_kept_steps`).
  The check had required only that some job was waiting.
- A second job's release followed the first within a second, before the deletions showed.
- 450 archived jobs were read in batches and archived again, for ever, and meanwhile the job could not leave out the disk (`archived_jobs_block_short_disk`).

db0299b0 patched these, but releases had now regressed twice, so those for other jobs were removed. A job releases only its own steps, only while it has its nodes or a fault has
interrupted its run, and not within 30 s of the last confirmed release on that disk. A later job can still wait for space. Releasing for it would need the queue to say which job
gets a full disk's nodes.

On the final code, 800 new schedules had no violation. 272 of them released steps, 826 in all. They cancelled 668 jobs that did not fit beside the other data and jobs, and say nothing
about those. Five mutants are caught: no delay, too many steps, named steps, no other measure, and no release. On disks with about one step free, a job can need a release,
and so 240 s, for each kept step.
