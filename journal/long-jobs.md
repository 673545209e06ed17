# Whether a job's age costs time or memory

## Problem

No run had had more than 20,000 steps, and none of those lost a node. A tester had seen a repair of 187 stored steps grow with their square.

## Method

`python -m benchmarks.long_job --directory DIR` trains a tiny model for 50,000 steps on one of three one-core nodes, and keeps every 195th step. From step 12,480 it stores 64 of them,
so later growth can come only from its age. At step 47,500 the worker's node is killed and its disk deleted. These figures are from one run on four cores of an
AMD EPYC (Zen 4) that also ran tests, with the directory on tmpfs.

The first attempt used `snapshot_every = 32` on a shared disk. It made one step a second, with 32 segments to fsync in each. The long run therefore has no redo log, and
the log's costs were [measured on the ledger alone](bugs/ledger-scans-every-stored-step.md).

## Result

Times are for the 5,000 steps that end at each column. Memory is anonymous RSS.

| Step | 5,000 | 15,000 | 25,000 | 35,000 | 45,000 |
|---|---|---|---|---|---|
| Seconds | 210 | 224 | 216 | 195 | 199 |
| Controller, CPU seconds | 44 | 54 | 57 | 53 | 52 |
| Worker, CPU seconds | 138 | 142 | 139 | 141 | 134 |
| Its agent, CPU seconds | 26 | 28 | 28 | 28 | 28 |
| Controller, MiB | 61.0 | 62.2 | 63.2 | 63.9 | 63.9 |
| Worker and zygote, MiB | 287.8 | 289.7 | 289.9 | 289.9 | 289.9 |
| Its agent, MiB | 50.9 | 51.9 | 51.9 | 52.1 | 52.1 |
| Controller's directory, MiB | 4.7 | 5.5 | 6.3 | 7.1 | 7.9 |

Threads and descriptors stayed level. The history takes 80 bytes a step, and reading all of it took 1.6 s. The controller's time rose by a fifth while the kept steps went from 25 to 64, because
each commit rewrites the record with all its pins. Its memory rose by another 1.7 MiB until step 35,000, and not after that; the cause was not looked for.

| Repair, until every stored step has two copies | 16 kept steps | 32 | 64 | 64, at step 47,500 |
|---|---|---|---|---|
| Seconds | 0.5 | 0.9 | 1.7 | 1.5 |
| CPU seconds of the two agents | 0.3 | 0.8 | 1.7 | 1.7 |

The first three jobs had 768 steps, and ran at the same time. The last was polled only every 0.5 s. The repair is linear in the kept steps, and independent of the age.

The digests of the long run's first 37,994 steps, and all of the short runs', equal the reference's. A timeout of 600 s, since removed, ended the long run's reference there.

## Not measured

A long run with the redo log, with etcd, or with a failover near its end. The repair of 187 stored steps with users' pins was not repeated on real processes.
