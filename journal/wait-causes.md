# Why machines wait between tasks

## Questions for separate machines

The smallest cluster that answers them is that of the earlier failures, 32 two-core machines.

- Does the job still leave out a node with a link of 300 Mb/s, and does that now gain time?
- Is the peak memory after a kill within its prediction?
