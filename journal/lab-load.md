# The lab's load, all at once

## The question

Each limit had been tested alone: 50 real nodes, 11,752 waiting jobs, 50,000 ended ones, one list of 100,000 files. Does the controller hold when they meet,
on 480 real nodes, through a failover and the loss of a rack? No healthy node may be lost, no job may fail, the event loop may not block for a second, and
the slowest 1% of `status` and of a small `submit` must take under 1 s and 10 s.

One shared machine cannot answer that. 336 workers with a list of 100,000 files need more than its memory, and with 24 nodes on five of its cores,
`status` took 1.8 s in the median, of which nearly all was the wait for a core. The smallest cluster that separates the controller from the nodes' load has one
machine for the controllers, etcd and the users, and one for each rack of 60 node processes. `benchmarks/lab_load` runs on either.

## The load

Three controllers and three etcd members share one machine, and all connections are encrypted. A job of 336 workers and a sweep of 32 one-node jobs read 100,000 files.
200 jobs are paused, a quarter of them with 10,000 files, and 20,000 have ended, with copies on the nodes. 40 users, weighted by 1/rank², run two `status` commands a second and a
`submit` every 2 s, at random times, and keep ten pages open. Each command is a process, whose start is included. The model is tiny, so jobs commit far more often than a lab's would.

## What the first runs found

These ran on AMD EPYC (Zen 5) machines.

| Finding | Size | Fix |
|---|---|---|
| A submission of 100,000 files took 14 s, blocked the loop for up to 0.95 s, and delayed `status` by 3.5 s | 40 nodes | [Only threads traverse the list](bugs/large-submission-blocks-controller.md) |
| Waiting nodes saturated all three controllers, with blocks of 1.9 s | 480 | [A standby holds the request](bugs/polling-nodes-starve-takeover.md) |
| The wide job was never accepted, since each repetition uploaded it again | 480 | The controller repeats it |
| The page's summary scanned 20,000 jobs: over 20% of the CPU, and blocks of 1.17 s | 480 | An index of the failed jobs. An idle job's status is reused |
| The choice of witnesses passed over all nodes too often | 480 | Its interval grows with their number |

The interpreter's switch interval is now 0.1 ms, since the loop waits that long for a busy thread after each system call. The last two rows and this change were not timed separately.

Two runs measured the benchmark itself. In one, the users' commands saturated the controllers' machine, so they now have their own. In another, up to 67% of the CPU time was stolen,
and each command compiled its modules again. The benchmark now prints the stolen share.

## Results

Both runs had 44 cores of AMD EPYC (Zen 4): 8 for the controllers and etcd, 4 for the users, and 4 for each rack. The options were `--remote --seconds 20`, with a `--timeout`
of 120 and 240 s. The second run skips three scans that had each taken 6 to 8% of the loop's time during the repair. It also stayed longer in that phase. Bold figures miss a requirement.

| | First run | Second run |
|---|---|---|
| Stolen CPU time | 7 to 21% | 0 to 11% |
| Healthy nodes lost, jobs failed | 0, 0 | 0, 0 |
| Jobs whose digests differ from the reference | 0 of 454 | 0 of 501 |
| Longest block of an event loop | 0.62 s | **1.21 s**, once |
| `status`: median, slowest 1% outside the failover | 1.18 s, **5.85 s** | 1.05 s, **7.69 s** |
| `submit`: the same | 4.35 s, **12.95 s** | 3.16 s, **16.48 s** |
| A standby answers after | 7.9 s | 6.7 s |
| All jobs have committed twice, after the failover and after the rack's loss | 21 s, 68 s | 24 s, 68 s |
| The ended jobs have two copies again | Not within 210 s | After 330 to 350 s |

The start of a process alone takes 0.5 s of each command. With 60 nodes on four cores, jobs left slow CPUs about 200 times in each run, which adds load that a lab would not have.

## What remains

The controller uses 86% of a core or more while it runs jobs, so each request waits for several long iterations of the loop. The latencies were not recorded by phase.

- The repair of ended jobs ranks every node for each of them. Planning copies took a quarter of the loop's time, in the first run.
- The summary builds a status for each job in memory, which includes the ended jobs under repair. The four longest blocks of the second run were there, all during the repair.
- The client uploads the whole list of files for each job of a sweep, so the 33 large submissions took 111 to 130 s.

The next steps are a sample of the targets for a repair, a summary that counts without building statuses, and a list that is sent once and then named by its hash. None was built.
