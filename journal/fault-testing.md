# Testing the promises on real processes

The controller had a seeded simulator, but its workers, disks, HTTP routes, planner and etcd are models.
Its "no fsync" and "status from memory" mutants change those models, so they say nothing about the real
store or routes. These tests were written separately from the system, against its documented promises.

## What is promised, and what checks it

| Promise | Source | Check |
|---|---|---|
| A commit is durable on two hosts, and never mixed | P1 | Digests recomputed from exported files; copies counted in the nodes' files; power loss; a wiped disk |
| The visible step never decreases | P2 | Real-time order of all replies, with one client per controller |
| Each sample once per epoch; changed data stops, missing data pauses | P3 | Contiguous history, token counts, digests; `test_data.py` |
| Bitwise equality with the reference | P4 | Every row that any client saw |
| A pause that names nodes and chunks, and resumes by itself; `rebuild` | P5 | `test_outages.py`, `test_disks.py` |
| Every wait has a timeout on progress | Design | Frozen and hung threads, workers, zygotes and planners |
| Paused and finished jobs are re-replicated; stores are scrubbed | Design | Files of paused and finished jobs |
| A member with an old or empty disk catches up before it votes or answers | Design | Old and empty node disks; wiped etcd members; restored SQLite |
| A submission is idempotent; export works during training and faults | API | Racing submitters; an exporter that never stops |

Not checked here: partitions, packet loss and clock skew (they need separate machines), unsynced writes of
etcd and SQLite.

## Decisions

- **Breakpoints, not random timing.** Each phase lasts a few milliseconds with a tiny model. A thread
  claims a file by renaming it and waits, the test injects the fault, and then releases it. Nothing in
  `src/` knows of this.
- **A fork server, not `soapstone local`.** `local` restarts no member, and a node's start loads the
  kernels. `test_local.py` and the recovery benchmark use the unpatched commands.
- **Default timeouts.** Shorter ones would make the tests faster and unreliable under load. Most of the
  suite's time is therefore idle.
- **The exporter runs in every test.** That was meant as load. It exposed bug 3.

## Bugs found

1. **A frozen planner hung its job for ever** in "planning for 3 nodes". The request had no timeout, and
   the controller kept its term. The pool now kills a process that uses no CPU time for 30 s.
   Test: `test_planner_process_fails[freeze]`.
2. **`local --controllers 3` lost committed metadata after a wipe of one etcd member.** It started the
   member under its old identity. With a second member behind, the two elected a leader without the last
   commits. The stores restored the step, so P2 held, but the history went from step 21 to 26. The
   launcher now removes and adds the member first. Test: `test_everything_is_killed_and_started_again`.
3. **Exports hid a hung worker for ever.** Any pending write of the job record restarted the stall
   timeout, and an export writes a pin. With an export every 2 s the job showed "running" at step 2 for
   180 s. Only a pending commit counts now. Test: `test_thread_hangs_while_its_process_reports[compute]`.
4. **A worker that polled during set-up never stalled**, because each microsecond of CPU time was progress.
   I first took this failure for bug 3; it remained after that fix. Only whole seconds count now. A busy
   loop during set-up is still not detected. Test: the same, `[load]`.
5. **A crash loop blocked re-replication.** Jobs without workers waited until no node at all had left for
   5 s, so a node that restarted every 2 s kept a paused job on one copy for the whole 180 s. The wait now
   covers at most half of the time. Test: `test_paused_job_is_repaired_while_another_node_keeps_crashing`.
6. **A planner that outlived its killed controller printed a traceback** (broken pipe). No promise was
   broken, but seeds 20, 23 and 29 failed the check for tracebacks in logs. It now ends on SIGPIPE. Test:
   `tests/control/test_planners.py`.

I guessed 1, 2 and 5 from reading the code, and wrote the tests to confirm them. The tests at each
phase found no bug, and the random campaigns only 6: short faults end before a missing timeout matters.

## Where a test was wrong

- `test_restored_metadata_never_shows_an_earlier_step` first demanded no violation at all. Restoring
  metadata loses the history rows and pins since the backup, which is a documented limit. The test now
  allows exactly a history gap before the adopted step and an export that lost its pin. This is weaker than
  its first form. Stores would have to keep history rows to close the gap.
- The mutant without fencing went undetected, or was detected as P2 instead of P1, in both runs on a loaded
  machine. SIGSTOP is asynchronous: the thread left its breakpoint and committed before its process
  stopped, so there was no late write to detect. A freeze now returns only when the process has stopped.
- At a load average of 700, a restarted controller once found its directory locked. The test had taken a
  zombie for an ended process, but its other threads still held the lock: in a separate experiment 40 of 40
  times, and 0 of 40 when it also waited for the thread count to reach one. It does that now.

## Mutants of the real code

| Mutant | Fault | Reported |
|---|---|---|
| No `fsync` | Power loss of all members | P1, hang |
| One copy | One wiped disk | P1, hang |
| No fencing | The old controller wakes in a commit | P1: a step has two rows |
| Status from memory | The same | P2 |

The simulator catches its own versions of all four.

## Weaknesses that remain

- A node that restarts twice within 30 s is avoided for 30 s, which is most of the time of
  `test_node_returns_with_another_disk`.

## Campaigns

The machine had 32 cores and was shared, at load averages of 30 to 500. The campaigns had 4 to 6 cores.

| Seeds | Code | Faults | Jobs | Steps | Requests | Longest stall | Violations |
|---|---|---|---|---|---|---|---|
| 1-6 | Full state, before fixes 2 to 5 | 273 | 6 | 1,270 | 9,198 | 9.7 s | 0 |
| 7-18 | Redo log, before fixes 3 to 5 | 551 | 55 | 2,104 | 21,639 | 11.9 s | 0 |
| 19-30 | Both formats, after fixes 1 to 5 | 548 | 49 | 1,912 | 62,517 | 99 s | 0; bug 6 failed 3 seeds |
| 20, 23, 29 | After all fixes, 3 clusters at once | 136 | 45 | 1,800 | 4,501 | 6.9 s | 0 |

No job of 300 steps finished in the first campaign, so later ones use 40 steps. Seeds from 19 on add faults of
23 s and paused jobs. I ran 12 of them at once, with 180 runnable threads on 4 cores. That
overload is my explanation of the stall of 99 s; I did not trace it.

## Recovery times

One run of a 135M-parameter model on 8 local nodes that shared 6 cores of a busy machine
(`--cores-per-node 1`). A step took 4.4 to 5.6 s, and all 18 digests equalled the reference's.

| Fault | Overhead | Next commit | Target |
|---|---|---|---|
| A node is killed | 1.4 s | 8.6 s | Overhead of 3 s |
| A node freezes | 6.7 s | 13.4 s | Overhead of 10 s |
| The active controller freezes | 9.4 s | 15.6 s | Overhead of 10 s |
| Both holders start again | 3.7 s | 11.3 s | Next commit in 10 s: missed |

- Kill: 0.3 s to notice and repair the plan, 1.0 s to load.
- Freeze: 5.0 s of silence, 0.3 s to plan, 1.3 s to load.
- Failover: 6.1 s until the standby starts workers, 3.2 s to load.
- Return: 1.6 s until a restarted holder has joined and a plan exists, 2.1 s to load, 7.7 s for the step.
  The job started on 7 nodes, and switched to 8 in the write of its first commit. My first timer missed that
  commit and reported 20.5 s; 11.3 s is the switch in the same run's timeline.

The first step after a recovery took 6.2 to 7.7 s. Probably it is slower because its write overlaps no
computation. With the tiny model on 2 overloaded cores, one kill cost 6.2 s, of which 4.9 s were planning.

## Cost of the suite

120 tests, when their cores were shared with other work: 7 min 54 s with 8 processes on 4 cores, and 24 min
39 s with 2 processes on 2 cores. Their only failures are under "Where a test was wrong". Not measured on
32 idle cores. Only tests that depend on the durable format run in both; doubling all was too slow.

## The recovery benchmark measured the wrong interval

It first called the time until the workers compute again the overhead, and so met the 3 s target after a
kill with 1.4 s. The target is defined up to the next commit, minus one normal step, which is 4.1 to 7.3 s.
The benchmark now prints that. What is left to gain is the first step after a recovery: it could extend
the surviving redo chains instead of writing a full snapshot, and delay the copying of lost chunks, which
that snapshot makes redundant anyway.

## The second check: concurrent jobs

After the changes to recovery, plan repair, relays and etcd reads, the check was repeated separately from
that work. The earlier campaigns (1,465 local faults, and 203 on 23 machines) had these gaps:

| Gap | Now |
|---|---|
| One job at a time, in float32, with one node to a host | `--shared`: two or three recorders, both precisions and formats, hosts and racks |
| Nothing showed which plans had run | The record has each plan's exchange and format |
| Copies were counted by node, and data was lost on one node | Both by host |
| No kept step or backup was ever read | Each is exported or read, and its digest recomputed |
| Nothing checked that an answered pause or cancellation holds, or that a node serves one job | The campaign and the label `queue` do |
| No drain, update or killed planner during other faults | Drawn like faults |

### Bugs found

I found 1 to 4 by reading, and confirmed each with a test that failed first. None gave a wrong digest or
lost a step.

1. **A job failed where P5 promises a pause.** "No plan fits" was final if all nodes were connected, which
   includes drained ones, or if the job had its `max_nodes`, even with a smaller replacement node. By the
   code, it was also final after losses in a cluster that had grown beyond `--expected-nodes`. Tests:
   `test_a_job_that_does_not_fit_during_a_drain_pauses` and the next one in `test_scenarios.py`.
2. **An admitted job could fail on mixed hardware.** Sizing assumes the largest nodes, but the queue granted
   them by name. It now grants the largest first.
3. **A forward jump of the controller's clock starved a user.** The jump was charged as use of nodes. In the
   simulator, after a jump of a day, one job reached step 272 while the other stayed at step 4.
4. **Planners that died while idle each failed a later request**, and the third failure fails a job.
5. **My fix of 4 crashed controllers.** It rebound the list of idle processes while a concurrent request
   was awaiting a new process for the old list. My test had only one request. Seed 312 found it, and it
   crashed two controllers on the separate machines, where standbys took over. It was on main for 18 minutes.
6. **A planner that was killed while it sized a job failed the submission** with status 500, and the error
   was cached for 5 s. Sizing now gets three attempts, like a plan. Seed 311 found it.

Tasks were also timed by the system clock, which a jump would have turned into wrong speeds; they now use
the monotonic one.

I expected bugs in the relays and in regrouping, and found none. A script repaired 78 random jobs' plans
four times each for changing node sets, and validated and rebalanced each plan. For 35 tiny jobs it also
ran the plans against the reference; for the other 43, memory was tight, and no repair failed where a new
search fitted.

### Campaigns

Locally, 16 shared cores had load averages of 50 to 330, so a cluster managed only 1 to 10 faults a minute.

| Campaign | Commit | Faults | Steps | Longest stall | Result |
|---|---|---|---|---|---|
| Seeds 200-202, one job | 0319e96 or just after | 121 | 321 | 14 s | Passed |
| 300-303, shared | The same | 60 | 1,971 | 111 s | Passed |
| 311, shared, twice | Before and after fix 4 | 3 and 12 | 85 and 448 | 84 s | Exceeded 180 s, see below |
| 310, 312, shared | With bug 5 | 60 | 1,175 | 92 s | 310 passed; 312 found bug 5 |
| 312, 313, shared | 8d3487b | 61 | 1,408 | 63 s | Passed |
| 311, shared, at a lower load | 8d3487b | 31 | 822 | | No hang; found bug 6 |
| 311, 312, shared, after all fixes | 186c06b | 62 | 2,836 | 18 s | Passed |
| 35 separate machines, four jobs | 9181a0b; controllers on 8d3487b from their restarts, all after 6 minutes | 99 | 6,913 | 44 s | No violation; bug 5 |

Several more runs were stopped unchecked, to move to newer code or other cores.

**Seed 311** twice missed three steps in 180 s. Its job was running, with steps of 62 and 81 s. I took the
second plan from etcd and ran it alone: a random plan with 15,076 messages and 3.9 s of CPU time a step,
against 1,412 messages for the other job's plan. On the same overloaded cores it took 24 s. So I attribute
both failures to overload, and changed neither the limit nor the seed. At a load average near 60, the seed had
no hang.

On the separate machines, a controller that is cut off from etcd keeps its nodes for up to 10 s. Its
successor then shows every job as paused for lack of copies until they have joined it, once for 4 s. That
costs time, and its reason can alarm a user.

## The third check: chains across generations, the job ring and small disks

This check followed the redo chains that span generations, the files per snapshot group, the native job ring,
standby workers and the controller's outbox. It was made separately from that work. Earlier checks had only
one-core nodes, so the thread pool had never run under faults, and every disk was either huge or broken.

### Bugs found

1. **Restoring copies could stop a job for good (P5).** The planner budgets a disk for the committed step
   and the next one. Re-replication added whole shards to one target, and only a commit deletes them. The
   next step filled that disk, a full disk is no reliable holder, and so its chunks were copied too. I
   suspected the larger redo log, but full state failed in the same way. Bytes on the 8 nodes' disks per
   owned parameter, 45 s after the killed node had returned:

   | Format | Plan's peak | Disk | Stored | Commits since the kill |
   |---|---|---|---|---|
   | Full state | 48 | 58 | 48 on two nodes, 24 on the others | None |
   | K = 4 | 60 | 72 | 60 to 65 on six nodes, 30 on two | None |

   | Option | Verdict |
   |---|---|
   | Delete surplus copies when a node returns | No help if it returns empty, and one more path that deletes data |
   | Always spread copies over all nodes | More sets of nodes whose loss destroys a chunk, also on large disks |
   | The controller counts the space | It knows no chunk's size, and free space only from old heartbeats |
   | The store ends a copy at a reserve, and the rest goes to the next target | Chosen |

   The reserve is 1.5 mean shares of a step, or the most that any plan may write to that disk. It has a cost:
   a chunk that fits nowhere keeps one copy. The first form of my test hit that, with chunks of half a node's
   spare space, and I gave it smaller ones. Test: `test_small_disks.py`, which fails in both formats without
   the fix.
2. **The default log could take the space of a recovery.** By arithmetic, on 4 nodes with 66 bytes a parameter,
   K = 4 leaves 30 free, and the 3 survivors each write 32, although full state fits them. The choice now
   allows for the loss of one node. Limiting the log to half of the spare space would cover any loss, but
   deny it to two nodes with a small disk. Test: `tests/planner/test_durability.py`.

The index's `base_generation` and the `Ping`'s time were added without raising the storage or protocol version,
because nothing has been released. Code from before 8f94823 must not open newer node directories: it would
take chains that span generations for broken.

I expected a bug in `yield_ticket`, and found none by reading. The reference gave the same digests with 1 to
16 threads on 4 busy cores.

### The changed tests

| Change | Verdict |
|---|---|
| The simulated disk and checker, and `tests/support/faults/disks.py`, follow a link to an earlier generation | As strict. The simulated gradient names its previous state apart from the ledger, and real files are replayed to their hashes. Deletions are now checked across generations too |
| The simulated worker writes a segment for each group | As strict: it awaits each, and a crash can now fall between them |
| Mutants follow renamed functions; one is new | The simulator catches each |
| Concurrent recorders, hosts and kept steps (3c11910) | Stricter, with the same limits and draws. A seed's later jobs now have other search seeds. Cancellations follow the last fault, so the campaign does not show that they are durable |

### Campaigns

| Campaign | Commit | Faults | Steps | Longest stall | Result |
|---|---|---|---|---|---|
| Seeds 400, 401, redo log | 89316bc | 62 | 274 | 17 s | Passed |
| 410-415 | a698bde | 248 | 2,217 | 28 s | Passed |
| 420-422, shared | a698bde | 95 | 4,949 | 23 s | Passed |
| 33 separate machines, five jobs | 7d3dd25 | 149 | 4,999 | 39 s | No violation |

On the separate machines, about 4,000 of the steps had a four-core node. Three copies logged a missing source.
Each came within 0.2 s after the commit that made its step obsolete.

## Failures that appear in one run of many

`test_fault_at_each_phase[kill-agent-5-recovery]` once found a traceback in a node's log. Linux closes a killed
process's sockets before it signals the children, and the signal reaches a worker only through the zygote. A standby
worker that waited for `StartWorker` saw the closed connection first. No result was affected. The link's receiving
thread handled that case, but the first two reads, every send and the zygote did not. All now exit without output.
`tests/node/test_zygote.py` closes the connection at three points, and fails at each without the fix.

### A search for the others

Ordinary runs found nothing, so I read each process for what a peer's end can do to it, and forced each suspected
timing. I also ran the process-level tests with pauses: a thread in every Python process, the tests' own included, held
the GIL at exponential intervals, for a log-uniform time between 1% and 100% of a limit. The switch interval was 0.1 ms.

| Tests | Mean interval, longest pause | Test processes / cores | Result |
|---|---|---|---|
| All, before these fixes | None | 7 / 18 | 2,037 passed; three logged bug 3 |
| `faults` | 0.25 s, 0.3 s | 14 / 11 | 125 of 127; see "A wrong lead" |
| Other process-level | 0.25 s, 0.3 s | 6 / 7 | 365 of 366: assumption 2 |
| `faults`, on tmpfs | 1.5 s, 2.5 s | 11 / 8 | 125 of 127: bug 7 |
| `faults`, on tmpfs | None | 6 / 6 | 127 passed |
| Other process-level | 1 s, 1.2 s | 5 / 4 | 215 passed |
| `faults`, after all fixes | 1 s, 1.5 s | 13 / 10 | 127 passed |
| `faults`, on tmpfs | 0.1 s, 0.1 s | 7 / 6 | 127 passed |
| Other process-level | 0.25 s, 0.3 s | 6 / 4 | 215 passed |
| All | None | 8 / 10 | 2,055 passed |
| `faults`, on tmpfs | 1.5 s, 2.5 s | 8 / 7 | 127 passed |
| Nodes and threaded tests, on tmpfs | 0.25 s, 0.3 s | 4 / 3 | 220 passed |

No bug gave a wrong digest or lost a step. Each has a deterministic test.

| | Bug | Effect | Test |
|---|---|---|---|
| 1 | A client left before the controller read its request's body, as when the controller is frozen | Traceback | `control/test_server.py` |
| 2 | A takeover lost etcd while it loaded the jobs, and nothing awaited the failed load | Traceback | `control/test_takeover.py` |
| 3 | SIGTERM cancelled the handler of a node that had connected but not joined | Traceback | `control/test_server.py` |
| 4 | A killed controller left half a request in its planner's pipe | Traceback | `control/test_planners.py` |
| 5 | The fix above took an invalid message for a closed connection | A worker ended without a reason | `node/test_zygote.py` |
| 6 | A start went to a dead standby that was still being reaped | One more recovery | `node/test_supervisor.py` |
| 7 | A controller's start counted as a departure, so a node that left 5 to 10 s later was not waited for | Needless copies, which could finish between a test's kills of two holders | `protocol/test_decisions.py` |

Four tests assumed a timing. Each failed when I forced the other one, and passes under it now.

| | Test | Assumption | Forced by | Now |
|---|---|---|---|---|
| 1 | `node/test_agent.py` | Two workers stop at the same instant | 0.1 s after each message: 4 of 15 failed | Only a "peer" failure of a generation that the test has stopped is skipped |
| 2 | The same | Both nodes get samples | One measured speed divided by 5 | Its plans use one profile for both |
| 3 | `test_fault_at_each_phase`, at `copy` | A computing node holds chunks | A kill just after the node joined the plan: 4 of 4 waited for a copy until the timeout | It first waits for a commit of that generation |
| 4 | `runtime/test_arena.py` | No garbage is freed while it measures the resident set | A collection of 32 MiB | It collects first |

**A wrong lead.** Two frozen members ended without output at the same moment. That was when the shell that had started
the run exited, and a stopped child of a plain script died of SIGHUP in the same way. I also suspected that the
simulator depends on string hashes, but 160 schedules ended at the same times under three hash seeds.

**Suspected from reading, but neither seen nor changed:**

- At the phases `fence` and `plan`, a switch of plans may pass the breakpoint just before it is set. The test would
  then kill only a standby, and wait for a recovery that never starts.
- `test_restored_metadata_never_shows_an_earlier_step` may kill the controller in the milliseconds between its survey
  and its `Retain`.
- A frozen backup process keeps one of its node's four copy slots. The controller repeats the backup.
- A killed speed probe, or a launcher that is killed just as a member starts or ends, leaves a traceback in the log of
  a process that then ends.

### Time and disk of the suite

The engine tests run up to seven engines on the threads of one process, and passing the GIL between CPUs dominated
them. Three groups of random strategies at once took 39, 43 and 29 s, against 19, 17 and 18 s with each process on one
CPU, measured alternately. One CPU hides races between kernels, so a quarter of the groups and the named strategies
still use all.

pytest now deletes the directories of passed tests. It then gives a later test the same path, so the tests that name
`memory://` URLs after it clear that file system.

## The fourth check: tile locks and the single node

The promises are those of [docs/promises.md](../docs/promises.md). No run gave a wrong digest or lost a committed step.

| Campaign | Commit | Faults | Steps | Longest stall | Result |
|---|---|---|---|---|---|
| Seeds 510-515, 35 faults each | 0efafc9 | 213 | 1,575 | 18 s | Passed |
| 520-522, shared, 30 each | 0efafc9 | 92 | 9,210 | 28 s | Passed |
| 530-541 | 0efafc9 | 547 | 4,992 | 33 s | Passed |
| 550-552, shared, 30 each | 6c405b1 | 92 | 1,800 | 28 s | Passed |
| 560-565 | 6c405b1 | 278 | 2,063 | 47 s | Passed |
| 33 separate machines, five jobs | 0efafc9, then 6c405b1 | 102 | 5,098 | 30 s | No violation |

The separate machines changed to the fixed code at a power loss of all of them, after 9 of 15 minutes.

**Tile locks.** I compared 9,760 accumulated products on 2 to 64 threads with one thread's, on 2, 6 and 16 busy cores.
They had random shapes, blocks of 0 to 1,024 tokens, both precisions and some non-finite values; 3,870 used locks, and
4,000 ran AVX2 code. All bits and overflow flags were equal. So were 268 steps of `train` with two to four threads to a
core and micro-batches of 9,216 or 16,384 tokens. Blocks that span groups of steps never use locks.

**One computing node.** `train` kept the reference's rows and model through kills and freezes of the worker, either
node and the command, a wiped or corrupted directory, wiped metadata, and changes between 1, 2 and 4 nodes. It kept the
digests on disks from 10% above the plan's peak, and on one that was full for 12 s. An overflow fails at the
reference's step, after a pause of 1 s whose reason misleadingly begins with the number of stores.

### Bugs found

1. **A job directory that was deleted under a running node paused the job until that node restarted.** The store
   overwrites its record in place, so every fence failed. A third store hides this, but the default has two. Creating
   the record on any write would have let gradients extend deleted chains. So that write still fails, and the next fence
   creates the directory, keeps the generation and drops the missing segments. Test: `storage/test_store.py`. A node whose
   whole directory was deleted lacks its lock and identity files until it restarts.
2. **`train` and `plan` refused `resources.min_nodes = 2`** once the default was one node, and refused a `--plan` for four
   nodes. The default now follows both, up to one node for each CPU, so a job file for 400 servers is still refused.
   Tests: `node/test_machine.py`, `end_to_end/test_train.py`.

### The changed tests

| Change | Verdict | Mutants that it fails on |
|---|---|---|
| `test_phases.py` waits for a commit before `copy` | As strict: the same faults, limits and checks, and the wait has a timeout | No copy is sent |
| The simulated worker reads `groups` | A rename | |
| The scripted controller skips "peer" failures of stopped generations; plans use one profile | As strict, except that such a failure may also follow the fence's answer | A stopped worker reports a crash; a live peer failure is dropped |
| `test_arena.py` collects garbage first | As strict | Pages are not freed; pages are not moved |
| Engine tests on one CPU | The same results as on eight CPUs for three mutants | No wait for a send, or for a flush: 24 of 24 groups |

The third mutant adds received gradients without the accumulator's lock. It passed all 240 strategies, pinned or not.
`test_engine.py` now checks that the lock is held, for owners and relays. The test of tile locks fails without them.

## The stalls of 99 and 180 s, again

Seeds 9100 to 9105, and 9200 with `--shared --slow`, injected 130 faults. Four clusters and other jobs shared four cores, with about
80 runnable threads. `check_record` found no violation in any of them.

The longest stall before a job's cancellation was 38 s, so neither figure was reproduced, and both stay unexplained. One of 36 s had
8 s without a status, 19 s of planning, 4 s of loading and a step of 5 s. Single steps of the tiny jobs took up to 21 s.

| Seed | Failure after `check_record` | Cause |
|---|---|---|
| 9100, 9200 | `check_host_loss` waited 180 s for dozens of steps | Overload: the jobs were running. So the CI's campaign omits that check. |
| 9103 | `check_availability` | [The checker](bugs/checker-misjudges-availability.md) |

The reported longest stall also counted the time after the recorder had cancelled its job: up to 24 s of final reads, and 77 s
until the loss of two hosts. The figure of 99 s may include such reads. Its record is not in the repository.
