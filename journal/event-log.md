# The event log

## Problem

After a node was killed, no screen said which job it had hit, or when. A job's `reason` was overwritten within a second,
`recovery_count` only counted, and the controller's own log is on one machine and changes with every failover.

## Where events are stored

| Option | Verdict |
|---|---|
| A file of the controller | Lost at a failover, which is when it is needed |
| A list in the job's record | Every commit writes the record, so every commit would pay. Idle nodes have no record. |
| One key for each event, in the transaction of its record | Nothing could be lost. But jobs write concurrently, so a follower would need a low-water mark over all writes in flight, and 100,000 keys would enter each witness's copy. Not built. |
| Compressed blocks of 100, in transactions of their own | Chosen. A commit without an event writes nothing more. The price: a crash can lose the events of the last write. |

One write is in flight at a time, so bursts batch themselves. All events are in memory, read in the background after a takeover.
Each block has the sets of its jobs and nodes, so a query skips most blocks.

The bound is one count for the cluster. A bound for each job would protect a quiet job from a flapping node, but a listing would
have to merge 12,600 jobs a year. A job without faults has three events, so the log covers about two years of that load. If a node were lost
every ten seconds, it would cover under four days.

| With 100,000 generated events, on SQLite and a busy Zen 5 core (one run) | |
|---|---|
| Recording one | 11 us |
| Stored | 2.9 MB |
| Loading after a takeover, in the background | 0.36 s |
| The last 1,000; all of one job; all of one node | 0.3, 2.2 and 2.2 ms |

## When an event may be shown

- A job's event waits for the record write that it belongs to. Otherwise `finished` could show a step that a failover takes back.
- Changes of state are derived from two consecutive confirmed records, in one place. Calls at each transition would have touched eight files.
- The first design showed only stored events. Killing two of three nodes blocks all writes, so `events` would have hung when it mattered most.
  Now `node_lost` is recorded from the confirmed record at once, and is shown unstored while the log reports a problem.
- A counter would then be reused by the next controller, and a follower would skip events. So a number is the time in microseconds,
  raised if necessary. That fits a JavaScript number.
- Credentials are removed before a message is shortened. The API's own redaction would miss a URL whose `@` was cut off.

Two nodes that die together are noticed one after the other, and the first loss has already ended the run. The second event therefore asks the
queue's view of the job, not the run. A node that dies together with the controller was in no event at all, so the next controller records `node_missing`.

## Ended jobs by their end

The archive's keys are in order of submission, and cursors rely on that: a job that is resumed between two pages keeps its key. Keys by end
would make `list_jobs(None)` skip jobs. So the order by end is a second sorted list in memory, and waits for the whole index after a failover.

## A job whose file has returned

Only an attempt shows that a file is back, and a paused job kept its fault as its reason until then, even through hours in the queue. That was
deliberate for one case, in which it avoids the idle nodes on which it failed. In every other case it is now `queued`.

## Which events a crash can lose

A crash between a record's write and the log's lost the event of a change that had been acknowledged: a job was `finished` or `cancelled` for good, without the event.

| Option | Verdict |
|---|---|
| Acknowledge a command only after its event | It adds a write to each command, and covers no change that `status` shows by itself. |
| Let the next controller compare each record with its last event | It restores the last state, but not `updated`, `deleted` or a pause that has ended. |
| A key for each event in the record's transaction | The log must delete up to 400 keys with a write, and a transaction has 128 operations. |
| The record carries the job's events that the log lacks (chosen) | No further key or write. The next controller adds those that it does not find. An ended job keeps its last event, about 150 bytes. |

Events are therefore derived when a write begins, and shown once it is released. A record has at most eight, which only a log that lags by more of one job's events exceeds.

An event that belongs to no write begins in the memory of the controller that notices it, so a crash can lose it in every design. `node_lost` has no write when it matters most:
while too few witnesses are connected, none can be released. Such an event can be hidden, which the first design did and which made `events` hang, or shown and possibly lost.
The next controller records `node_missing` for a node that is still absent. The events of a drain or a quarantine follow the registry's write as before, since one write can have a thousand.
