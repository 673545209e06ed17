# Finding the slow resource

## Problem

Link and disk speeds were inferred from the time that a worker waited for each store. A disk limited to 3 MiB/s
showed as `disk 0%` and still doubled every step: the planner gave its node few chunks, but the node held all of its
partner's. Eight steps of congestion between two racks were charged to the links of ten nodes. Those were evicted, and an
evicted node was never measured, only forgotten after 40 samples. The next job took 32 s a step instead of 16.

## Options

| Option | Verdict |
|---|---|
| More rules on the waits for stores | A wait has four possible causes, and says nothing of a node that owns no chunk |
| The kernel's TCP counters for each peer | Exact, but a rate is a capacity only while the sender is blocked. Not built |
| Downloads beside the running job, judged by interface counters | Traffic within a rack hides a slow uplink. Judged by their own bytes, a busy healthy uplink looks slow. Not built |
| Downloads while the job's workers are stopped | Chosen. It costs up to 3.6 s, so it runs only after the job has lost about as much |

A recovery needs no pause: a download beside the job is a lower bound, which is the safe side there. The pause is
a `SIGSTOP` from the agent, so the executor knows nothing of it.

With two racks nothing tells which side of the link is at fault, so both are marked. Second copies are the largest traffic
of a step, and at first stayed within their rack until it recovered. That was [reversed](copies-across-congested-uplinks.md).

## What separate machines showed

Twelve two-core virtual machines in two racks, the 135M model at 36 x 512 tokens, `benchmarks/adaptation.py`. The seeded
simulation passed each time before the machines found the next error.

- **The disk probe had false alarms** in every one of the first run's rounds, up to three healthy disks of 12. It ran beside the
  downloads, which saturate two cores, and like disks measure 1.1 to 4.7 GB/s anyway. Each alarm's end cancelled the
  search for a real slow link, so that job never switched in 70 s. Disks now have a round of their own, a slow result is
  measured twice, and a disk that outruns its link is never slow. The second run had no such alarm.
- **One delay for all returns** let those alarms keep a recovered uplink unused for minutes. Each resource now has its own.
- **Busy loops were blamed on the disk,** whose probe they delayed, before a step's report showed the CPU. The cores of
  a suspect are now probed too, and a slow CPU takes the blame.
- **Judging the running plan only by its measured slowdown failed.** Steps had varied from 11 to 19 s without a fault, so a link
  at 100 Mb/s (17 s) seemed normal, although steps took 13 to 14.5 s after it. The larger of the measured and the predicted
  time now counts.
- **Waiting until the loss equalled two starts** delayed a switch by 20 s after a start of 15 s. It is now one start.
- **A recovery cost two restarts** when the earlier plan was a repair: the rule that drops unused repairs dropped it.

## Long searches

A search exploits the model's errors, which is why a new plan must be predicted 5 to 30% faster. That margin would discard
nearly all that a longer search finds. Such a plan needs only 1%, and is then measured for eight steps against the eight before.
That is tested in simulation only.

## Removed

The delays for stores, the gradual rise of an idle worker's estimate, the doubling retry of evicted nodes, and the provisional
speeds for new schedules ([stragglers.md](stragglers.md) has their figures). The code did not become shorter: the
probes are longer than what they replace.

## Results

[adaptation.md](../docs/adaptation.md#figures) has the times. The disk and uplink rows are from the second run, before the last four
corrections above, and the others from the third. The first two digests equalled the reference's, and the later ones those of the first run.

Within 5% of a new job was not shown: the uplink case was 13% slower, and the CPU case 49% slower than a single step. The same plan
on healthy nodes varied by more than 25%. After a slowdown the plans were also predicted at 9 to 10 s and took 16 to 18 s, so the calibration during
a slow step, or the search of half a step, may choose worse plans. I did not separate these causes. The slow link cost three
steps before the restart, at 16 to 18 s each.

## A CPU that keeps changing

A CPU that changes between full speed and a tenth every 200 s, 100 times, caused 25 restarts in the seeded simulation, above the
limit of 24 that the earlier adaptation met. While the node awaited its return delay, it looked normal to the long search, which
took it back and thereby reset the delay. It now stays slow in every search until the delay ends.
