# The lab's load, all at once

## The question

Each limit had been tested alone: 50 real nodes, 11,752 waiting jobs, 50,000 ended ones, one list of 100,000 files. Does the controller hold when they meet,
on 480 real nodes, through a failover and the loss of a rack? No healthy node may be lost, no job may fail, the event loop may not block for a second, and
the slowest 1% of `status` and of a small `submit` must take under 1 s and 10 s.

One shared machine cannot answer that. 336 workers with a list of 100,000 files need more than its memory, and with 24 nodes on five of its cores,
`status` took 1.8 s in the median, of which nearly all was the wait for a core. The smallest cluster that separates the controller from the nodes' load has one
machine for the controllers, etcd and the users, and one for each rack of 60 node processes. `benchmarks/lab_load` runs on either.
