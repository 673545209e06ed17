# Efficiency on 16 to 480 nodes

One 32-core machine cannot answer these questions, because on loopback a byte costs a tenth of the CPU time, all cores have one speed,
and no link or disk can be slowed. Only one job had been timed on separate machines with the task executor ([cluster-runs.md](cluster-runs.md)).

| Question | Smallest cluster that answers it |
|---|---|
| Is the 1.1B job 2.5 times as fast as durable PyTorch on the same machines, and 3 times in int8? | 32 two-core machines |
| Does a shape that nobody tuned on, with a vocabulary of 150,000, come within 5 points of it? | The same |
| What does a CPU, disk, link or uplink cost that becomes ten times slower, and how soon does the job recover? | The same, in four racks |
| At a context of 8,192 and through capped uplinks, is the searched plan the fastest of six? | 16 two-core machines in two racks |
| Do machines of one to eight cores reach 60%? | 30 of them |
| Does a dense 3B model reach 58%, and a sparse one 70% in int8, with the reference's digests through the loss of several nodes? | 128 two-core machines |
| Do 480 nodes reach 54% at batch 256 and 75% at 2,048, within 10% of the prediction and within the predicted memory? | 120 four-core machines |

All machines are Zen 5 virtual machines with 4 GiB a core. Their traffic passes tunnels on their own cores. Several experiments ran at once, and may have shared hosts.

## Slow nodes

The 1.1B model at batch 64 on 32 two-core machines in four racks, at ba4f14d7. Normal steps took 39 to 45 s.

| Ten times slower | Steps while slow, s | Steps after the recovery, s |
|---|---|---|
| One CPU: the node's processes ran for 10 of every 100 ms | 207, 108, 117 | 39, 45, 43 |

No new plan came in those seven minutes. The trigger waits ten start-up times, doubled with each search. It also waits for a search that is running, and a background search takes 90 s or more.
Routing cannot help enough, because the node still owns chunks and stores copies.

| Option | Verdict |
|---|---|
| Search sooner | The search alone outlasts two steps. |
| Repair with the measured speeds, and compare predictions | A repair keeps the owners, so the slow node would keep its chunks. |
| Avoid the node like a slow disk, and restart at that commit | Chosen. It needs no prediction, and reuses the rules for `min_nodes`, redundancy and retries. |

My first injection was a real-time process that took 90% of both cores. The tunnel and the machine's own services have priority over a worker, which was left with 2%. That step took 368 s, until I ended the process.
