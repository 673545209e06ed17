# The store's rules, case by case

[The manual](../docs/storage.md) explains the design. This entry records the individual rules, thresholds and measured rates of a node's store at 095310ed.

## The node's directory

```
identity.json     storage version, random disk id and node name
cluster_identity.json   the ids of the cluster and its metadata log, and a hash of its secret
capacity.json     the last disk capacity, for a start on a nearly full disk
lock              held by the running agent
backup_destinations/    the paths of unfinished backups; cleaned at start-up
temporary/        backups on their way to a URL; emptied at start-up
replica/          on a witness: all of the cluster's metadata
jobs/JOB_ID/
  record                              fenced generation and highest confirmed step
  compacting                          exists until the links that a full disk's snapshots replace are freed
  corrupt_chunks                      chunks that are verified at start-up before they are listed
  STEP-GENERATION-SEQUENCE.segment    one group of an owner's chunks at one step, or a copy
```

A node refuses a directory that is locked or has another storage version, and changes nothing in it.
It removes unfinished files, and upgrades the directory of an earlier release, only once a controller has accepted the directory.
On a full or read-only disk it starts, and serves reads. It also writes backups.

| The directory has jobs, and | Result |
|---|---|
| This cluster's id, or no `cluster_identity.json` | It is used, so the secret may change |
| Another id | The node joins, but nothing in the directory is counted, replaced or deleted. `nodes` and `doctor` say why. Each new connection offers the directory again. To adopt that cluster's directories, delete `cluster_identity.json` in one, and restart the nodes. |
| A different job, or other skipped steps, under the id of one that has committed a step | That job is renamed to `jobs/JOB_ID.foreign-*` |

A node never deletes files of another history: `jobs/JOB_ID.foreign-*` and `replica.diverged-*`. `doctor` names them until you delete them.

## The replica

Up to five nodes are witnesses, and keep all of the metadata in `replica/database.sqlite`. Every node has a
witness session with every controller, standbys too. A witness fsyncs each transaction, and each promise to refuse older controllers, before it answers.
A copy to a new or lagging witness is stored beside its replica, and replaces that in one transaction once it is complete.

| Fault | Result |
|---|---|
| The disk is full | The replica uses `replica/reserve`, which has 16 MiB or 1% of the disk, whichever is less. So commands such as `delete` still work. |
| A write fails | The witness acknowledges nothing until a write succeeds, and `doctor` shows the error. |
| The replica cannot be opened | The witness counts as absent. |
| A file is deleted or corrupt | The node draws a new replica id, so it counts as having a new disk. The files move to `replica.damaged`, which the next such fault replaces. |
| The replica is of another history | It is saved as `replica.diverged-EPOCH-SEQUENCE`, and gets a new copy. |

Every entry has a checksum, and their sum reveals a lost entry. The scrub verifies both at 4 MiB/s, as does every read for a restore.

## The redo log

A plan's `snapshot_interval` selects the durable format. With 1, every step stores the full state. With
K above 1, a step stores a snapshot of one of K groups of each owner's chunks. For the others it stores the
gradient that AdamW used, AdamW's scalars and the hash of the resulting state. A snapshot and
the gradients after it are a chunk's **chain**. The state digest is the same in both formats. Each group
has its own segments, which are deleted when its next snapshot commits.

A gradient is packed without loss if that saves a tenth of its float32 bytes. That applies to the matrices of an int8 job, whose
sums have about 10 bits, and to an embedding, whose unused rows are zero. The table is for gradients that are not packed.

| Bytes per parameter and copy | K = 1 | 4 | 8 |
|---|---|---|---|
| Written in a step | 12 | 6 | 5 |
| Read back and replayed in a step, by one of the two holders | 0 | 15 | 24.5 |
| Peak disk space, without kept steps | 24 | 30 | 38 |
| Read in a recovery, on average | 12 | 18 | 26 |

A job's first and last step, and kept or backed-up steps, are full snapshots, so a kept step takes 12
bytes. Any other pinned step keeps its chains.

After a restart, a chunk continues its chain if both of its holders have the loaded step, and if that is
true of at least half of its owner's chunks. The index of that segment names the loaded step's generation.
Other chunks begin with a snapshot. Pairs of holders stay together where they can.

`checkpoint.snapshot_every` sets K, for example with `--set checkpoint.snapshot_every=1`. Otherwise the
planner considers 1; the highest of 2 to 4 whose log takes at most three quarters of the space that full
state leaves free on the smallest disk, and none that full state would need after the loss of a node;
and 8 if it needs at most half of that disk. It omits each one, except the highest, that would cause more than one drive write a day and ten in the whole job.
Of the rest it takes the lowest that meets these limits, or else the one that exceeds them least. A state below 8 MiB a node is always stored in full.

| Storing steps may take | Limit |
|---|---|
| Core time | 1% of a step |
| Disk or link time | Half of a step |

The log saves wear and network traffic, but its replay costs more core and disk time than that saves. For 135M parameters,
`python -m benchmarks.durable_formats` measured in two runs on four cores of a heavily loaded AMD EPYC virtual machine:

| In each step | K = 1 | 4 | 8 |
|---|---|---|---|
| CPU seconds of the owner and both stores | 2.7, 2.9 | 3.3, 3.5 | 4.1, 4.3 |
| Seconds until the step can be reported | 2.6, 2.7 | 5.0, 5.5 | 6.3, 7.2 |

A store whose disk is full replaces its chains by snapshots of the same steps, where those are smaller. With room for less than one group, it
replaces a few chunks at a time, and punches their links out of the segments. That needs room for one chunk, and a file system
with sparse files, such as ext4, XFS or tmpfs. Once the disk has recovered, the store starts no further job's snapshots, and still
frees the links that it has replaced, also after a restart.

The scrub replays each chain that it finds in two passes, such as those of a paused job.

**Limit.** Corruption of the owner's own copy that no read or scrub has found yet weakens a running job for up to K steps, until
that chunk's next snapshot. With full state it does so for one step.

## Writing a step

An owner pauses this work while it or its partner exchanges the next step's weights or runs that step's first forward task, since later stages wait
for both. That delays a commit by at most a fifth of a step or half of `node --io-timeout-seconds`, and not at all if storing takes
half of a step anyway.

1. For each group, the owner sends its links from live memory to its own store and its partner's, then their checksum.
2. Each store hashes what it receives and writes it with direct I/O to a `.partial` file. Where the
   file system has no direct I/O, it writes through the page cache. On tmpfs nothing is durable.
3. If the checksums agree, the store fsyncs the file, renames it and fsyncs the directory.
4. If the store is still fenced at the owner's generation, it lists the segment, and acknowledges each
   chunk whose chain is unbroken.
5. The partner reads each extended chain from its disk, replays it and compares the state hash. If a chain twice gives another hash,
   the step is repeated, as after a flipped bit in the owner.
6. The owner sends snapshots of the chunks whose chains are broken or unreadable, and then reports the step.

Any failure deletes the file. A store deletes an acknowledged segment only after it has fsynced a
confirmed step. It never deletes that step, a pinned step, a later step of the current generation, or a
link of any of them, except as a surplus copy.
A deletion that fails, or takes over a second, continues in the background. With under 256 MiB free, a step's writes first wait
for the deletions of the previous commit, for at most half of `node --io-timeout-seconds`.

## Where copies go

| Case | Result |
|---|---|
| A run starts | Each owner's partner is on another host. Disks that are large enough come first, then nodes in service, then disks with free space, then other racks. |
| Better partners become available | The job restarts at a commit. The delay before another such restart is 30 s, and doubles. |
| A kept step, or the last step of a stopped job, is in one rack | It is copied to another rack, onto a disk that is half free, or has 20% free and is about as full as a holder's. A stopped job's last step may take the space of that job's next step. |
| Two hosts are the only holders of a chunk of the newest kept step, and of a chunk of the kept step before it (without one, of the committed step) | One copy of the newest moves to another host, in as many racks. Its disk must be as free as above, and keep room for three more steps. Two lost hosts then leave one of the two steps complete. |
| A copy is missing | The new one leaves 2% of its disk free, at most 64 MiB. It takes the space of the job's next step only if the job is stopped and no other disk has room. A stopped job treats the next steps of running jobs likewise. |
| A disk holds the last step of another job that is paused or preempted | A copy takes the space of that job's next step only if no other disk has room, or none that adds a second rack |
| A holder has no room for the next step | Before the run starts, holders with under two steps free pass the chunks that they need not hold to the run's other holders, as far as those have room, in up to 8 passes |
| A holder's disk is full | Its chunks are copied, but not into the space of the next step. Of three copies on too few other disks, the fullest disk deletes its own. |

## Surplus copies

A holder that returns after its chunks were copied leaves three copies. After 5 s, two reliable holders
on different hosts read and verify theirs, and then the others are deleted. A segment with other chunks
is rewritten, if that takes at most half of the free space. Otherwise the surplus chunks become holes, unless the segment extends other segments' chains. Copies that a later step's chain needs
stay until that chain ends. The first step of a job that stopped before its first commit is deleted too.

## Reading

The store sends a chunk's chain and verifies every link, also if only the weights are requested. The
reader (a worker, an export or a backup) replays the chain and checks the result against the stored state
hash. On a failure it tries the chunk's other holder. A copy between stores replays nothing: it writes
whole chains, starts a new segment where their length changes, and reads everything back before it counts.

## Faults

| Fault | Detected by | Result |
|---|---|---|
| Flipped byte, truncated or deleted segment | A read, or the scrub | That state of the chunk and all later ones in its chain leave the inventory, and the controller restores them from the other copy |
| Read error | A read, or a read of one block every second | The same, but the store tries again after 1 to 16 s, and lists the chunk again once it is readable |
| Every read fails | A probe file that cannot be read back | All chunks leave the inventory, and the node gets no work and no copies until the probe succeeds |
| A chain matches its checksums, and replays to a wrong hash | A reader or the scrub, and the store's own replay in a child process | The link is removed from its segment's index. Other copies of that step are replayed before they are copied. |
| Corrupt index | The scrub, or a copy | The store appends the index from memory |
| Corrupt index | Start-up | The segment's chunks are not listed |
| Torn or corrupt record slot | Start-up | The other slot is used; without one, the store is unfenced until the next fence |
| Unreadable record or job directory | Start-up | The other jobs are served. That job is unfenced until it can be read. After `node --io-timeout-seconds`, its record is replaced, or its directory is renamed to `JOB_ID.damaged-*`, which is deleted with the job |
| Job's directory or record deleted under a running node | The next write | It is created again, and the missing segments leave the inventory |
| Node's directory deleted | A check every second | It is created again with a new disk id, and the node joins again. If its file system was unmounted, the node waits for it |
| Corrupt `identity.json` | Start-up | A new identity; the segments stay available |
| Failed write or fsync | The write | No acknowledgement. The node serves only reads until a probe write succeeds |
| Full disk | The write | The same, until the failed segment would fit, half of the disk is free or 10 minutes have passed |
| Stuck disk | A system call that exceeds `node --io-timeout-seconds` | The same, until the call returns. Heartbeats and inventories continue |
| Unreachable store or worker | No progress for `node --io-timeout-seconds` | The worker fails and names that node |
| Memory over the node's limit | Each heartbeat | The worker is killed and reported |

The scrub verifies every chunk at 32 MiB/s, at start-up and again 10 minutes after each
pass. Until a returning node's first pass ends, its inventory can list a newly corrupt chunk; such a chunk
is never served as valid.

## The profile at join

| Figure | Source |
|---|---|
| GFLOP/s per core, its deviation, bfloat16 speedup | 2 s of matrix products on all cores of the node, in 20 windows. On loopback: the best of five short windows on one thread |
| Disk capacity | The free space plus the store's size. It rises later, when other files are deleted. With under 10% of the disk free, it is at least the previous one |
| Disk write rate | The fastest of up to four direct writes of 4 MiB, each with its fsync |
| CPU time per byte | The host's busy and stolen time over its bytes, while the node downloads for 2 s from up to three stores on other hosts, in its own rack if possible. Behind a limited uplink, the mean of that and the cost between racks |
| Link rate | The larger direction of the interface's counters in that interval, or their sum if the cores were the limit |
| Rack uplink | 2 s of downloads from other racks, times the rack's measuring hosts, if at least half of the nodes get under 65% of their rate within the rack |
| Round trip | The fastest of three requests to each of those stores, within and between racks |

Nodes that join together measure their links at the same time, and planning waits for them. Until then,
and if the measurement fails, a node has its interface's reported speed, or 1 Gb/s if it reports none.
Loopback is not measured, and counts as 20 Gb/s. Nodes with equal core counts share their median link
rate, unless a node's own differs by a factor of 2.5. An uplink shows only if a rack's nodes join
together; `controller --rack-uplink-gbit-s` overrides it. An idle node with under 40% of the median rate measures
again after 120 s, doubled each time. Every 20 minutes all nodes measure again together, for up to 4 s, also beside
running jobs. A repeated measurement replaces a link's or an uplink's rate only by at least twice that rate, and then
starts a search.
An idle node with under 80% of the median speed also measures its cores again, at the same intervals. A result that is a quarter higher replaces its speed, up to the median.

## Memory

A node's memory is the worker's resident set plus the proportional set size of the agent, the
zygote and its replayers. The limit leaves out the worker's mapped files. The store uses one 4 MiB buffer for each
write in progress, at most four for nodes' reads and four for exports.
Further reads get 256 KiB each, so no reader waits for another. A transfer holds up to 256 KiB of ciphertext, and a
worker's blocked connections share about 2 MiB.

## Connections

Every connection between members starts with a mutual HMAC-SHA256 challenge and response on the
cluster secret. Worker connections are also bound to the job, the generation and the receiving node.
Every later byte is encrypted with AES-256-GCM, under a key of its connection and direction, and a changed, inserted or repeated
message ends the connection. The keys derive from the secret, so whoever learns it can decrypt recorded traffic. Every frame also has
checksums of its plaintext, against bits that flip in either machine.

The store listens on the node's port, and each worker on a port that the system chooses. Both use the
interface that reaches the controller unless a bind address is given, so a node that reaches its
controller over loopback is reachable only from its own machine. If that interface's address changes, the node
listens at the new one when it joins again.

| Limit | Value |
|---|---|
| Control or store message | 64 MiB |
| Header of a worker message | 1 MiB |
| Handshake | 30 s |
| Unfinished handshakes of a store | 2,048; a further one ends the oldest |
| Connections with read credentials to a store | 256; a further one ends the least recently used of the user who has the most |
| A request with a read credential | 1 MiB |

## Measured speed

Four cores of a busy 32-core AMD EPYC virtual machine, ext4, loopback. The store ran once, and the ranges cover nine runs.

`python benchmarks/chunk_store.py DIRECTORY` writes one owner's state to two stores on one disk:

| State | Both copies durable, median | CPU seconds per GB on disk: owner, store | Verified read |
|---|---|---|---|
| 0.4 MB | 2.8 ms | | |
| 50 MB | 52 ms | 0.38, 0.46 | 1.0 GB/s |
| 1.6 GB | 1.7 s | 0.40, 0.47 | 1.0 GB/s |

`python benchmarks/transport.py` sends between two workers' meshes, with checksums and encryption:

| Payload | Rate | CPU seconds per GB: sender, receiver |
|---|---|---|
| None | 45,000 to 94,000 messages/s | |
| 16 KiB | 0.4 to 0.6 GB/s | 1.7 to 2.5, 1.5 to 2.3 |
| 256 KiB | 1.0 to 1.7 GB/s | 0.7 to 1.0, 0.4 to 0.9 |
| 4 MiB | 1.2 to 2.6 GB/s | 0.4 to 0.8, 0.3 to 0.7 |

Scaling has the cost of an idle node and the time that many take to join.
