# The final independent check of the fourth release

A reviewer who wrote none of the code listed the promises, read every change since 095310ed, and recorded what clients sent and received while real processes failed.

## Promises

| Promise | Source | Checked by |
|---|---|---|
| A commit is on two hosts, and is never mixed | P1 | Digests of exports; copies in the nodes' files; power loss, and empty, old and corrupt disks |
| The visible step never decreases, also after a failover or a restore | P2 | Each reply against all replies that ended before its request, with a client for each controller |
| Each sample counts once | P3 | Histories without gaps or repeats; the samples that workers logged |
| Every step has the reference's bits | P4 | Every row that any client saw, in three precisions, with experts, masks and routing |
| Without a copy a job pauses, and it resumes by itself | P5 | No job fails, pauses without a reason or stalls after the faults end |
| One key gives one job; an answered pause, cancellation or update lasts; a node serves one job | Other guarantees | Racing submitters; every listing |
| An export or a complete backup is one committed step; a finished job gets its last backup | Other guarantees | Digests of their files, as soon as they appear |
| A flipped bit is detected before the commit, and no healthy node is quarantined | Corruption | Flips in memory, frames, disk reads and etcd |
| A node that gets SIGTERM hands over its copies | Faults | Its disk is deleted after the handover |

## Reading 095310ed to 18b9bb13

Mechanical commits were compared as syntax trees, without docstrings, imports and annotations. An assignment of a tuple counted as equal to its split form only if no value read an earlier target.
That reduced 15 commits to 150 kB, of which 99 kB are the controller's restructuring.

| Change | Looked for | Result |
|---|---|---|
| Restructuring, renames, one assignment a line | Swapped arguments, dropped statements, a split swap, state copied where it was shared | None |
| Lists of token files that are read on demand | A reader of the specification that does not wait for its list | None: every route waits in `load_job` |
| Trimming in an adopted generation | Two controllers that delete different copies of one step | None: their steps are disjoint |
| The client on `requests` | Retries inside the library, redirects, proxies, lost TLS checks, a new request id for a retry | None |
| Replays on their own connection; pieces of 1 MiB | An acknowledgement before the replay's result; a reused buffer | None |
| Token slices with experts; weights prepared early | Weights of another step; a copy that no checksum covers | None |
| Leaving out slow links | A division by zero; an eviction below `min_nodes` | None |
| The node's exit | A child that inherits the signal pipe; an exit before the handover | None |

## Changed fault tests

| Change | Judgement |
|---|---|
| A node ends with status 0 three seconds after its last signal | **Weaker:** every test of an exit passed even if that exit blocked. The scripted controller's nodes now have no such timer, and `test_stop_signals.py` tests it. |
| Three SIGTERM tests expect a handover, or shorten its grace period | As strict. An exit without a controller has its own test. |
| The interrupted batch lost its activation case (50b32599) | Activations are now verified for each unit, not for the batch. `test_sums_with_a_unit_whose_activations_are_unverified_are_not_kept` replaces the case, and adds a flip. |
| The memory tests | Renames, and stricter: the kill must name the limit, and the node must survive. |
| `test_snapshot_restore.py` waits for the nodes (68504cb9) | **Weaker:** the first replies after the restore were no longer checked. They now are again, except that they may omit kept steps whose holders have not joined. |
| Simulated commands are skipped while a job's list of files is unread | As the routes, which wait. Only schedules with long lists are affected. |
| Two expected failures became passing tests; the other changes | Moves and renames |

## Runs

All used eight cores of a Zen 5 virtual machine whose other cores were busy, with default timeouts and seeds that no one had used.

### Large jobs

`python -m benchmarks.node_loss` kills nodes of `train` after step 2, deletes their directories, and compares each row with the reference's.

| Commit | Job | Lost | Result |
|---|---|---|---|
| 95254ed6 | 1,000 nodes, a Llama of 0.3M parameters, batch 1,000 | 10, one after another within one recovery | All 7 steps equal the reference's; the last 5 ran on 987 nodes. None of 288 replies went back. |
| 7e256882 | 1.1B in int8 on 4 nodes | 1 | The job paused with its reason: three nodes' shares of the disk were 0.7 GiB too small. |
| 8c78468d | The same on 8 nodes | 1 | Steps 1 to 4 equal the reference's, 3 and 4 on 7 nodes. The run was stopped in step 5 of 5, because it had filled its 50 GB of disk. |

### Directed checks

| Commit | Check | Result |
|---|---|---|
| 57944700 | Jobs of 1,000 token files on real processes. After each of 20 failovers, another command or a lost disk was the first to need the unread list. | Equal digests, exports and backups; no traceback |
| 5ddffd71 | `tokenize` reading ahead: 10 inputs in four formats, against the previous code, and with five kills | Equal bytes |
