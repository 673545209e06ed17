# Counting only copies that can be read

Random crashes never made the count of copies wrong. Directed faults did, in both directions.

| Fault | What happened |
|---|---|
| Every read of one disk fails with EIO | Each failed read dropped one chunk, and the repair sent it to the least loaded node: the same one. `doctor` reported two copies. |
| Reads fail for 5 s on both holders | The scrub listed the chunks again, but no message told the controller. The job stayed paused. |
| A logged gradient matches its checksum and replays to a wrong state | Only readers replay, and they told nobody. The job retried without end. |
| A holder returns after a repair | Nothing deleted the third copy. |

## Read errors

| Option | Verdict |
|---|---|
| Any EIO fails the disk | One bad sector would pause a job on two hosts, where rewriting the chunk cures it. |
| Treat EIO as transient, and keep the copy listed | The unreadable copy counts for ever. |
| Clear the failure when no unreadable chunk is left | A running job's next `Retain` deletes them all, and the disk would get the next step. |
| Unlist the chunk and retry it; fail the disk only if a new file cannot be read back | Chosen. |

Nobody reads a running job's steps, so the scrub would have taken up to 10 minutes to notice. Each store now
reads one block a second, for 0.17 ms of CPU time. A copy is read back before it counts: 0.16 to 0.19 s of
1.1 to 1.2 s for 315 MB (three runs, four cores of a busy machine, ext4). After both holders had been restarted
with failing reads, a finished job had two copies again 0.6 s after the errors ended (one run).

Found chunks are reported with two heartbeats, not one. An inventory that was built just before the chunk
returned can arrive after the first report, and replaces what the controller knows.

## Logs that fail replay

Trusting the reader is one message, but a reader with a bad core would then destroy both good copies. So the
holder replays the chain itself, twice, in a child process, and removes the first wrong link from the segment's
index. A mark in memory was not enough: the scrub would list the link again, as would the restart between `train`
and `rebuild DIR`. The first release reads such an index, because it is appended like a restored one.

The two holders reject their copies about a second apart. A repair in between would copy the second bad chain to
a third node, and so on without end. After one rejection, copies of that step therefore ask their source to
replay first. The scrub still replays nothing, so a wrong log counts until somebody reads it.

## Surplus copies

| Question | Choice | Why |
|---|---|---|
| Which copy goes? | That of the shortest session | A returning node loses whole segments, so little is rewritten. |
| May the others be trusted? | No: both are read first, with the message that repairs use | The surplus copy may be the only intact one. |
| A segment with other chunks | Rewritten | Punched holes would need a new index format, and are not available everywhere. |
| A chain that a worker may extend | Never trimmed | A link could be acknowledged just before its base is deleted. |

After five rounds in which two of six nodes were down for 12 s, the stores held 0.99 times the bytes that they
held before. The first version did not forget a verification whose node had disconnected; four batches of seeded
schedules raised `KeyError` on it.

## Steps without a copy, and full disks

`drain --wait` took every chunk to concern a disconnected node, so one lost kept step blocked all such drains.
It now asks the recorded placement. An archived job lost that placement when it was archived again after a
repair, which a test with an empty resident set found.

On a disk without a free byte, SQLite cannot record the pause, so the status said `running`. `train` therefore
looks at the disk itself. To export from such a disk, the embedded cluster runs on a temporary copy of the
metadata, with links to the stores. A reader that opens the files directly would have duplicated the choice
of the committed step.
