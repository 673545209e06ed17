# Which speeds a plan relies on

## Problem

On separate machines only 0.57 of a difference in the speeds at join was real, and stage cuts followed all of it.
On one machine, the same 135M job was predicted at 3.8 to 8.4 s, and identical nodes got unequal shares.

## Separate machines

One traced run of the 1.1B model on 32 two-core machines gave 83 to 210 GFLOP/s at join, with a slope of 0.47. In the
steps most nodes ran at 120 to 150. The errors are not symmetric. Two nodes ran at 180 to 190 for two steps and then at
124, which took the step from 55 to 67 s. We assume that their cores' other hardware threads had been idle. The slowest
node at join did stay slow. The costs are not symmetric either: a step waits for its most overrated node, while an
underrated one wastes only a part of itself.

**Simulated**: plans for changed speeds at join, with their first schedule, at each step's measured speeds. For the
plan that ran, that method gives 49.8, 51.8 and 63.8 s, against a measured 52.3, 55.0 and 66.9 s. That plan stored full
state and the others use the log, which accounts for a part of their gain.

| Speeds for the search | Step 1 | Step 2 | Step 3 |
|---|---|---|---|
| As measured at join | 49.8 | 51.8 | 63.8 |
| All at the median | 47.3 | 55.9 | 56.8 |
| 0.45 of each difference | 45.6 | 49.6 | 52.8 |
| Each difference less 0.48 if above the median, and 0.16 if below | 47.1 | 53.3 | 53.7 |
| **Less three deviations if above; d - deviation² / d if below** | 44.4 | 48.0 | 53.6 |

The rule was chosen on this one run. In three runs on other machines the slope of the remaining differences was 0.70,
0.50 and 0.68, and the speeds were still off by 12 to 13% (standard deviation), against 14.5%. So the rule removes the
large errors, and the probe says little more about a node. A longer probe was not tried: speeds change by 4 to 11%
from one step to the next, so it would have to outlast the job. [separate-machines.md](separate-machines.md) has the times.

Measured speeds get the same treatment, with each node's jitter as the deviation. On 12 pairs of traced steps, a
schedule from the discounted speeds gave the next step 49.0 s on average, and one from the plain speeds 49.0 s too
(simulated). So the discount gains nothing for schedules. It is there for new cuts, which cost a restart to undo, and
for the first samples.

## The prediction at join

Searched plans of the 1.1B model were then predicted 6% too fast to 33% too slow. We blamed the lowered speeds, but their mean
is within 5% of the median. The error followed the probe's deviation, which ranged from 0.10 to 0.25 between joins, while
the real error of the shrunk speeds stayed at 0.12 to 0.17. Probably the start of the node disturbs some windows; alone, they gave
0.09. The probe's deviation still decides the shrinking, but the drift term now gets at most 0.12.

| Probe's deviation | Measured step | Predicted | With the limit |
|---|---|---|---|
| 0.10 | 57.1 s | 53.6 | 53.6 |
| 0.13 | 73.8 | 83.4 | 82.2 |
| 0.18 | 54.1 | 62.4 | 55.6 |
| 0.20 | 54.0 | 66.0 | 56.8 |
| 0.25 | 81.1 | 107.9 | 86.6 |

That is -6 to +11%, on the runs from which the limit was chosen. One new run on 29 machines was predicted at 85.7 s and took
82.5 and 81.7 s, with the reference's digests. Its probe gave 0.08, so it did not test the limit. Two errors cancel here: on these
machines the probe is 6 to 18% slower than the steps, and the drift term is too small for deep pipelines.

## One machine

Local nodes share one compute probe, so we had blamed the wrong one. From 90 to 180 GFLOP/s it changed no plan of
the 135M model, and it only moved the 350M model between two micro-batch sizes.

- **The disk probe** was one cold write of 4 MiB. It gave 456 to 850 MB/s in 12 tries, and the best of four writes gave
  953 to 1,434, where the store sustains 0.9 to 1.8 GB/s. When the disk seemed to bound the step, all plans tied, and
  the one with the fewest tasks won: one micro-batch, with one of two nodes idle. A tenth of the cost is now the
  compute time in that case.
- **Unequal shares** came from the first sample. A node's jitter started at 0, so any difference of 4% got a new
  schedule. It now starts at 8%. In the closed-loop model a node at 0.88 keeps its share for the first steps.
- **The compute probe** is now the best of five short windows. With eight, on a busy machine, 24 results ranged from 84
  to 155 GFLOP/s, against 75 to 141 for the mean. That is hardly better: these cores really change that much.

## A slow join that lasted

On 37 machines, two nodes that had measured slow at their join stayed 80% idle. One way to get there shows in a constructed step: the
plan gives such a node little compute, so traffic hides its rate, and a hidden rate could raise a speed only up to the node's own profile.
A node that joined at a quarter of its speed stayed there. The limit is now the median profile of the job, and that node is
corrected by one sample. Whether this was the cause on those machines is not known. A node that the plan leaves out has no
work to measure. It now repeats its probe while it is idle, after 120 s and then at doubling intervals. Letting its slow speed expire instead would
need no message, but a machine that really is slow would cost the job two restarts each time.
