# Loss spikes, and steps to roll back to

## Problem

A loss went from 5.1 to 36.6 without a warning. The default checkpoints of the 30B job are 6.6 days apart, on nearly empty disks.

## Detection

The controller folds each committed loss into a few numbers in the job's record, so a failover changes no verdict and no
history is read. A client could detect spikes too, but none may be attached when the earlier step has to be pinned.

Noise is the mean absolute change between consecutive steps. A deviation from the moving average would count the steep descent of
the first steps as noise. Six mean changes are 6.8 standard deviations of Gaussian noise. The floors of 10% and 0.1 are for large
batches, whose noise is so low that harmless rises would pass. All thresholds were chosen by reasoning, not fitted.

`python benchmarks/loss_spikes.py DIR`, for `examples/demo` on Tiny Shakespeare with 2,500 steps, one run each:

| Batch | Command | Largest rise, in mean changes | Spikes |
|---|---|---|---|
| 16 | `train` | 3.6 | 0 |
| 1 | `reference` | 4.6 | 0 |

The first version did not judge a job's first four steps. That misses the simplest divergence, a resume with too high a learning
rate, so those steps now have a coarse threshold.

## Which steps to keep

| Option | Result |
|---|---|
| Only the step before the spike, which is still stored | Right for one bad batch. After a bad update its weights are already damaged. Kept as the fallback before step 32. |
| A denser default `keep_every` | Workers must know such steps from the job alone, to write full snapshots, so it cannot follow time. Quotas would reserve the space. |
| Pins that expire | No manifest has them, so after a rollback of the metadata the record would list steps that the stores have deleted. |
| Lasting pins that the controller may reclaim | Chosen. Such a step keeps its redo log, so workers write nothing more. |

Reclaimable steps count towards no quota, since they could otherwise pause their owner's jobs. Archived jobs have no state
machine that could reclaim space, so the recent steps of a cancelled job expire after a day, and only then is it archived. Up to two
steps before spikes stay in the archive, where nothing reclaims them.

Three of the 20 seeded metadata-rollback schedules failed at first. In the two that were examined, a job had finished and released
`recent-32`, which the test took for a lost pin. Those jobs keep every eighth step, so the pin added nothing. Jobs with a
`keep_every` up to 32 now get no recent pins, and the test is unchanged. `test_loss_spikes.py` covers a rollback with them.
