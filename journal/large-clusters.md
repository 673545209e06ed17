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
