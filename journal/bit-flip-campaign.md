# A campaign of flipped bits

## The problem

Each integrity check came with tests that flip a bit where its author expected one. They cannot show a gap
between two checks, or what a check does during a recovery. This campaign was written apart from the checks, and
judges only what clients record.

## The promises, and how the record is checked

| Promise | Check | Violations |
|---|---|---|
| P1: a committed step is whole, and on two hosts | One row for each step; every export has the reference's digest; the nodes' files replay to two copies | 0 |
| No kept step is lost | Up to four kept steps and the last step of every job export with the reference's digests | 0 |
| P2: the visible step never goes back | Every reply against all that arrived before its request, with one client for each controller | 0 |
| P3: each sample counts once | Histories without gaps or repeats, and the reference's token counts | 0 |
| P4: the reference's bits | Every row's digest, loss, norm and gradient exponents | 0 |
| A false overflow changes no digest | The same, also for jobs with real overflows | 0 |
| P5: a job pauses with a reason, and resumes | No job fails; no stall of 180 s after the faults end | 0 |
| No healthy node is quarantined | Every status, and the final list of nodes | 0 |
| One key gives one job; pauses and cancellations last | Racing submitters; statuses after later faults | 0 |
| A complete backup is a committed step; a finished job has its last | Digests of the backups' files | 0 |

Not covered: the pause at the loss of all copies (`test_outages.py` has it), concurrent jobs (`--shared`, without
flips), clock jumps, faulty cores (`benchmarks/faulty_core.py`), nodes with several cores, and the failures at scale.

## Design

- **A fault counts when its process has logged it.** Counting requests would include resident weights in plans that
  have none, and unreadable disks that nobody read.
- **Overlapping and isolated faults.** A kill can discard a flip before a check must find it. So six isolated
  attempts follow each episode, with three commits after each.
- **Random times and failpoints.** A thread in each worker flips its memory at any time. But a mean gradient is dead
  for most of a step, so the logged gradient and the state are also flipped on their way to the stores.
- **Flips of activations only make huge values or NaN.** Other ones are documented as undetected.

## Result

Seeds 20 to 33 at 637a933, one cluster at a time on 5 cores of a busy machine, in 18 minutes: 341 flips and read
errors among 79 other faults, in 62 jobs with 3,605 steps, 234 recoveries and 598 exports. The longest stall was 18 s.

| Kind | Count |
|---|---|
| Frames: mesh header, mesh payload, control, store header, store payload, export | 16, 11, 14, 17, 11, 7 |
| At random times: owned weights, first moment, second moment, mean gradient | 11, 9, 15, 7 |
| At random times: resident weights, owned accumulator, resident accumulator, message buffer | 13, 13, 12, 13 |
| Loaded state, state being stored, logged gradient | 16, 8, 9 |
| Rounded, gathered, arrived resident weights | 6, 5, 8 |
| Sent, received, summed gradient; update checksum | 8, 10, 9; 14 |
| NaN activation; huge activation gradient, without effect in this run (below) | 12; 10 |
| etcd: a key or value; its own fields | 6; 3 |
| A flip in a disk read; one read error; an unreadable disk | 15; 13; 20 |
| Kills, freezes, power losses | 23, 21, 6 |
| Empty, corrupted, full, failing, stuck disks; replacements of an etcd member | 11, 3, 2, 2, 2; 9 |

Workers reported 183 corruptions, and repeated 9 steps after an unconfirmed overflow. A flip in dead memory counts
too, and so does a "logged gradient" under the full-state format, which logs none.

Four earlier, interrupted runs passed 531 more in 21 clusters, and failed in three (below). Seeds 34 to 40 at
f44e21e passed 192. Nine etcd flips were too few, so every episode now draws one. Seeds 41 to 46 then passed
166, of which 18 were in etcd.

**The campaign can fail.** With one check removed, four isolated flips of its kind gave a wrong exported digest, for
each of the owners' checksums, the accumulators' sums, the weight copies' checksums and the confirmation of an
overflow. With the confirmation, 25 huge gradients in a row changed nothing.

## Failures

| Where | Failure | Fix |
|---|---|---|
| Product | A flip in the revision of one etcd member's last key inflated that member's revision at its restart, such as from 26 to 65,562. The store kept it as the high-water mark. When the member stopped, the intact ones counted as restored metadata: 4 of 4 trials. | The mark rises only to a revision that two members report, or by one for an applied write. After a gap of 16, a read confirms it, so without reads the mark can lag by that much. `test_one_members_inflated_revision_causes_no_rollback` |
| Product | Seed 20: a corrupt frame from an agent ended its worker with a traceback. Later frames, and those from the worker, gave a crash without a cause. | Both directions report a corruption. `test_corrupt_frame_between_agent_and_worker_is_no_crash` |
| Harness | Seed 9: a kill of a worker also killed the zygote, and so the node. The harness took the agent's first child for the zygote, but backups run in children too. | Workers are the agent's grandchildren. |
| Harness | The campaign passed without the confirmation of overflows. A worker reaches `embedding.gradient` while it captures launches, so the kernels overwrote the flip. | Flip the output of a norm's backward pass at `pass.computed`. The next 10 flips of activations gave 9 false overflows. |
| Unknown | Seed 2: an intact etcd member ended while it was frozen, without a log line. The job went on, and the campaign waited for that member. | None. It did not recur. An episode now fails at once if a member has ended. |

The inflated revision was found by reading, after 25 random flips of etcd's own fields under a bare store had all
passed: 5 crashed the member, 17 got it excluded, and 3 had no visible effect. Those flips changed every revision of a
key, which hid the case of a single one.

## After the last fixes

Seeds 200 to 214, which no one had debugged on, passed at 3e5921a: 376 flips and read errors, 86 other faults and 36
replacements of an etcd member, with 2,998 steps and 570 exports. The longest stall was 18.5 s.

Local power losses are emulated, so `PrepareCommit` and the manifests also met real ones, on 16 two-core machines whose
power losses drop unsynced writes. Two Qwen3 jobs ran at once for six minutes, as a pipeline with a redo log and as `fsdp`. There
were 5 power losses of all nodes, 5 of one, 8 freezes and 1 partition; the controller was not hit. All 805 steps had the
reference's digests, none of 6,126 statuses went back, and all 15 kept steps exported with the right digest. One node ended
up excluded for repeated disconnections, which two power losses within 23 s had caused.

## Changed fault tests

Every fault test that changed since the first release was compared with its old version. No limit, timeout or seed was
relaxed. Five tests had lost a case:

| Test | Lost | Now |
|---|---|---|
| `test_a_missing_file_is_unavailable_until_it_returns` | It renamed the directory instead of the file | Both. An unhashed file that returns needs `--accept-timestamps`. |
| `test_a_copy_that_keeps_the_modification_time_is_the_same_data` | The unhashed corpus | `test_an_unhashed_copy_needs_confirmation` |
| `test_stored_state_of_another_job_with_the_same_id_is_neither_adopted_nor_deleted` | The submission after the nodes had joined | `test_another_job_with_the_key_of_a_restored_job_is_refused` |
| `test_backup_to_a_url_leaves_no_staged_files` | The test removed the staged files itself | It also runs the agent's side. |
| `test_a_deposed_writer_does_not_damage_its_successors_backup` | The agent's cleanup | `test_a_deposed_agents_cleanup_keeps_its_successors_backup` |
