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
| Whose steps | Any job's, also an archived one's. Those of the job with the most go first. | Sparing ended jobs: the first job of a sweep then fills the disks, and the third never starts. The archive entries of earlier releases name no optional steps, so those jobs are not read for a release. |
| Moves | Only if they end the shortage, or just before a release | Moving whatever fits, which fills the disks that leaving out the short one needs |
| Nothing helps | The run tries anyway, unless another run uses the disk or two steps exceed its capacity | Always waiting. The estimate is high for packed gradients and compressing file systems. |
| Rotation on short disks | A new kept step replaces the oldest one whose release leaves room | Always the oldest: after a shrink it frees a sixth of what the new one takes, so each costs a restart and a move |
| When disks count as short for keeping | Only if no other disk can take the short ones' part of the step | If any holder is short. Moves then kept a job on a full disk, whose rotation deleted two kept steps beside three empty disks (`one_full_disk_deletes_kept_steps`). |
| A disk's identity | Host and device number | The host alone, which charges two nodes' steps to each of their two disks |

The controller does not know the sizes of single chunks, and gives each the mean of its owner's. If a disk fills although the account saw room, the job asks for a quarter more.

## Checks

`DiskSchedule` runs two to four jobs of unequal size on two to six small disks, with other data that come and go, resizes, pauses, crashes and failovers. Its disks refuse writes
as a store does. Every job must commit within 10 minutes without an operator. Each release is checked against the true disks: no named step goes, a job has waited for the whole
delay, no two disks had room for a whole run, and no released step could have stayed.

The first 400 schedules found one flaw, twice: the estimate for leaving out a disk forgot that the first step frees the one before, so a job that fitted on two disks waited for ever.

An independent model tester then found three more on real processes:

| Script | Flaw | Fix |
|---|---|---|
| `queued_job_releases_kept_steps` | While a disk was full, every queued job asked for room on it, so 12 of 14 steps were deleted for a job that stayed queued. | One job asks: the one that a fault has interrupted, or else the smallest. |
| The same | A second job's release followed the first within a second, before the deletions showed. | No release on a disk until 30 s after the last one was confirmed |
| `archived_jobs_block_short_disk` | 450 archived jobs were read in batches and archived again, for ever, and meanwhile the job could not leave out the disk. | They are read only if they can free enough and the job has not left the disk, and then stay resident. |
