# Placing nodes, threads and arenas

A default node was one thread for each logical CPU. `--count 2` cut the sorted CPU numbers in half, and Linux numbers all first
siblings before all second ones, so both nodes got the same physical cores. Only the root of the control group tree was read,
so the limits of Slurm jobs and systemd slices were missed, and CPU quotas were ignored.

No machine with several sockets or visible SMT was available. These choices are reasoned, and tested on modelled topologies only.

| Choice | Alternative | Reason |
|---|---|---|
| A node for each socket | One for each NUMA domain | With four domains a socket, 480 servers would be 3,840 nodes, above the limit of 1,000. Fewer, larger workers also share weights and shorten the fill. |
| Interleaved pages in a node of several domains | First touch | Threads take work items dynamically, so no page belongs to one thread. First touch put whole tensors on one memory controller. |
| A thread for each physical core | One for each sibling | One thread nearly fills the vector units, and a second halves its L1 and L2 cache. The siblings are left to the network and disk threads. |
| Threads within the CPU quota, unpinned | Ignoring it | The pool's threads spin while they wait for each other, and would spend the quota on that. |
| A used directory keeps its node count | The new default | Its chunks would be in `DIR`, while the new nodes looked in `DIR/node0` and `DIR/node1`. |
