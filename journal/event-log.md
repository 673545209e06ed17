# The event log

After a node was killed, the page said "disconnected" and the job's `recovery_count` rose by one. The link between the two
was only in the log file of whichever controller had been active, and a re-plan's cause was overwritten with the job's next `reason`.

## Where events are stored

Only the last option was built; the costs of the others are counted, not measured.

| Option | Cost | |
|---|---|---|
| A file beside the controller | Lost at a failover | No |
| In the job's record | Every commit sends the record twice, as condition and as value. Nodes have no record. | No |
| A key for each event | 1,000 keys for 1,000 lost nodes, while the jobs' recoveries wait for etcd | No |
| Merged in memory, a key for each batch, at most every 0.25 s, on a thread of its own | A crash loses the last batch | Yes |

A reader waits for the pending batch, so nobody sees an event that a failover then loses. Sequence numbers follow the clock in
microseconds. With a counter, `--follow` would skip the first events after a restored snapshot.

`python -m benchmarks.event_log`, three runs with three local etcd members, on four CPUs that also ran another cluster:

| | Result |
|---|---|
| 1,000 stub nodes without a job, killed at once | 1 event, 1 transaction, 1,985 to 1,988 bytes |
| Loading 20,000 events, each in its own key | 2.9 to 3.1 s |
| A search of all of them | 7 to 14 ms |

Because of those 3 s, the log is loaded after the takeover and not as part of it. The latency of commits during a burst was not measured.

## What was not obvious

- The first of several lost nodes ends the job's run, so the others would belong to no job. The job therefore remembers its last run's nodes.
- A node that fails together with the controller never disconnects from the next one, which compares the stored plan with its members.
- `events DIR` starts a cluster on the directory, and each call added "0 nodes can compute" to the log that it was printing. I had
  assumed that such a cluster has `may_start_workers` off. It is recognized by its nodes, which all join as draining.
- A job's end is recorded from the confirmed record. Otherwise the log could say "finished" for a step that a failover then repeats.
