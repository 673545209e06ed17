# The final independent check of the fourth release

A reviewer who wrote none of the code listed the promises, read the changes since 095310ed, except most of the planner's, and recorded what clients sent and received while real processes failed.

The check found no loss and no wrong answer: 47 clusters had 1,014 faults and 583 flips, in 5,085 steps and 71,840 requests. Fifteen of them ran the final code, which 3617d2c2, 4c2a7943 and e4946dc0 share.
Two weakened tests were tightened, and two more are [listed below](#later-changes).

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

## Later changes

Each was read when it landed, again without most of the planner's search and simulator.

| Change | Aimed at it |
|---|---|
| A pipeline becomes one stage under frequent losses | Forced at random repairs of a campaign: 5 times |
| Leaving out a slow worker in mid-step | Forced for random workers of a campaign: 29 times |
| Faster lowering; joint weight gradients; routing by urgent work | Random plans on threads, with losses |
| Branch-free kernels; checksums by tile | The reference shares the kernels, so its digests were compared with the earlier code's. Flipped bits. |
| Unequal shares of chunks | The campaigns from 8a623773 on, which count the copies in the nodes' files |
| Epochs above every promise | Simulated restores |
| Backups at the lowest priority; `tokenize` reading ahead | Forced for every backup of a campaign; a comparison of outputs |

No test of a promise became weaker. Three tests of speed changed:

| Change | Judgement |
|---|---|
| The test of a slow link waits up to 10 s for the restart | Needed, since a node is now left out in mid-step. It still fails with a threshold of 0 or 80 s instead of 20. |
| A slow CPU's "short delay" is 3 s instead of 10 s | **Weaker, and not needed:** the final code passes with 10 s. With either value the case passes without the threshold, which only two other cases then notice. `SlowWorkerDetector` needs a test of its own. |
| Two brute-force cases of the search became one expected failure | **Weaker:** a regression of 2.1%, which the manual lists. The case with the full state has no test left. |

After the review, the case got its 10 s back, the detector got its own tests, and the expected failure got its case with the full state.

From reading: a declined comparison of a slow worker is not repeated in that run unless the worker slows further. One short step at that moment declines it. That costs only time.

## Runs

All used eight cores of a Zen 5 virtual machine whose other cores were busy, with default timeouts and seeds that no one had used.

### Campaigns

`python -m benchmarks.fault_campaign`. Flips include read errors, and count only if they took place.

| Commit | Options | Seeds | Faults | Flips | Steps | Requests | Violations |
|---|---|---|---|---|---|---|---|
| 57944700 | `--mixed` | 71000-71005 | 177 | 93 | 531 | 13,192 | 0 |
| 57944700 | `--corruption`, int8, two sparse families and Llama | 72000-72002 | 27 | 81 | 536 | 2,670 | 0 |
| 5ddffd71 | None | 73000-73003 | 128 | | 397 | 5,145 | 0 |
| 5ddffd71 | `--mixed` | 71010-71012 | 75 | 66 | 239 | 5,496 | 0 |
| 5ddffd71 | `--shared` | 74000 | 28 | | 491 | 2,571 | 0 |
| a0d0ce6c, patched | `--mixed` | 71020-71023 | 101 | 68 | 300 | 6,595 | 0 |
| 8a623773 | `--phases` | 76000-76003 | 64 | | 309 | 5,397 | 0 |
| 8a623773 | `--corruption` | 72010-72012 | 29 | 74 | 509 | 4,188 | 0 |
| 8a623773 | `--slow`, int8, OLMoE | 77000 | 21 | | 60 | 605 | 0 |
| 8a623773, patched | Only searched plans | 78000-78002 | 52 | | 194 | 1,203 | 0 |
| 4c2a7943 | `--mixed` | 71030-71032 | 96 | 61 | 324 | 5,003 | 0 |
| e4946dc0 | `--mixed` | 71040-71044 | 113 | 88 | 467 | 11,265 | 0 |
| e4946dc0 | None | 73010-73011 | 43 | | 159 | 1,458 | 0 |
| e4946dc0 | `--corruption`, int8, Mixtral and Qwen2 | 72020-72021 | 13 | 52 | 258 | 3,825 | 0 |
| e4946dc0 | `--shared` | 74010 | 19 | | 195 | 1,430 | 0 |
| e4946dc0 | `--phases` | 76010-76011 | 28 | | 116 | 1,797 | 0 |

The runs on e4946dc0 shared their cores with the whole test suite. The longest stall of any run was 8 s.

Tiny jobs never reach several new paths. So the patched runs read every list of files on demand, committed in pieces of 8 KiB, ran every backup at the lowest priority,
and changed to one stage at random. The second also left out random workers.

### Large jobs

`python -m benchmarks.node_loss` kills nodes of `train` after step 2, deletes their directories, and compares each row with the reference's. The ten nodes die one after another, within one recovery.

| Commit | Job | Lost | Result |
|---|---|---|---|
| 95254ed6 | 1,000 nodes, a tiny Llama in float32, batch 1,000 | 10 | All 7 steps equal the reference's; the last 5 ran on 987 nodes. None of 288 replies went back. |
| 70521de4 | The same in int8 | 10 | All 5 steps equal; the last 3 ran on 984 nodes. None of 285 replies went back. |
| 7e256882 | 1.1B in int8 on 4 nodes | 1 | The job paused with its reason: three nodes' shares of the disk were 0.7 GiB too small. Nothing was compared. |
| 8c78468d | The same on 8 nodes | 1 | Steps 1 to 4 equal, of which 3 and 4 ran on the survivors. Stopped in step 5 of 5, at 52 GB of disk. |
| 3617d2c2 | The same with 4 steps | 1 | Stopped before step 3 was committed, at 51 GB. Resumed on 8 nodes, the lost one with an empty directory and two with theirs on tmpfs: all 4 steps equal. |

The last two runs had a limit of 50 GB, for a state of 26 GB in two copies. While they wrote, their controller left some requests unanswered. At one such time, a fault test on
the same disk saw an export take 23.5 s. A stalled disk is the likely cause, but that is not proved.

### Directed checks

| Commit | Check | Result |
|---|---|---|
| 57944700 | Jobs of 1,000 token files on real processes. After each of 20 failovers, another command or a lost disk was the first to need the unread list. | Equal digests, exports and backups; no traceback |
| 57944700 to e4946dc0 | 224 random plans on threads, 25 on the last commit, each with up to four losses: 123 sliced, and at least 91 sparse, 59 masked and 56 in int8 | Equal digests; 139 built on kept work |
| The same | A flip in weights or their quantized form, just after an early preparation | All 216 detected |
| 5ddffd71 | 500 simulated schedules from seed 7,500,000, with 1,063 restores | No violation |
| 5ddffd71 | `tokenize` on 10 inputs in four formats, against the previous code, and with five kills | Equal bytes |
| a0d0ce6c, e4946dc0 | The reference for five families in three precisions, against 57944700 | Equal digests |

## Not covered

Separate machines, so power losses and partitions were emulated in the processes. Nodes of several cores under random faults, faulty cores, clock jumps, upgrades, and TLS under faults.
The client's retries ran in every campaign, but its TLS and redirects were only read. No link was really slow enough to be left out.
