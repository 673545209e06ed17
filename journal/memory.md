# Memory: the prediction, long runs and the reference

All figures are from a shared Zen 5 machine with a load of 35 to 300. Load changes times, not sizes.

## The prediction was exceeded only on fresh machines

Sixteen random local cases were all 69 to 84 MB under the prediction, with 2 nodes or 32. Separate
machines were 20 to 25 MB *over* it in several runs. I suspected terms that grow with the cluster:
peers, relay buffers, the link measurement's threads, chunk objects. None was it: 32 local nodes had
the same margin as 2, and a 30B graph with its chunks is 3.9 MB.

What separate machines have in common is a cold kernel cache. The same 2-node job, with 727 MB
predicted:

| Cache | Zygote, anonymous | Worker, mapped files | Node's peak |
|---|---|---|---|
| Warm | 71 MB | 22 MB | 655 MB |
| Cold | 93 MB | 67 MB | 732 MB |
| Cold, after the fix | 71 MB | 12 MB | 646 MB |

Kernels were compiled in subprocesses, but the pool's own functions were not, and each worker
compiled `compute_power` in its first step, which maps most of LLVM. The timestamps of the cache's
files showed which. Both are now loaded like kernels.

Two more errors:

- A job that followed a larger one on the same nodes reported the larger one's peak. The meter was
  reset at the fork, but heartbeats name the new worker from the request on.
- The sample reader was not counted: 11 MB for 10,000 files, and up to 16 MiB of document boundaries.

The remaining margin is a constant of about 80 MB, so it is below 10% from 1 GiB on. I kept it: a
store can borrow about ten buffers of 4 MiB during a recovery, and a normal step uses two.

## Long runs

RSS in MiB, as medians of the second and the last tenth of a run of a tiny job with document packing:

| Process | 20,000 steps, before | 40,000 steps | 20,000 steps, last run |
|---|---|---|---|
| `train` | 77.2 to 84.2 | 76.2 to 76.6 | 76.5 to 76.9 |
| Worker | 97.2 to 100.2 | 98.1 to 98.4 | 91.3 to 91.6 |
| Agent | 77.3 to 79.2 | 78.2 to 84.0 | 81.6 to 85.6 |
| Controller | 64.5 to 66.5 | 65.1 to 67.6 | 65.1 to 68.7 |

- `train` kept every history row for the summary, 400 bytes a step. It now keeps 8.
- Workers fill bounded caches of kernel schedules, one entry for each shape.
- Agents rise in steps of 2 MiB. I feared a leak in the scrubber, but a run with a scrub every second
  stayed flat. A scrub that overlaps two writes adds a buffer to the store's pool. The pool is now
  released after each scrub; the three runs above precede that change.
- The controller's rise stopped after 24,000 steps in the long run. `tracemalloc` found no Python
  object that keeps growing; SQLite's page cache is a guess that I did not check.

The agents and the controller exceed the script's limit of 2 MiB, so it exited with status 1.

### The real causes

| Growth from step 3,000 to 19,000, MiB | With the pool released | With both fixes below |
|---|---|---|
| Agent | 1.9 | 0.1 |
| Controller | 3.1 | 0.9 |

Each column is one run whose digests equal the reference's; the second ran on a quiet four-core machine.

**The buffer pool was a wrong guess.** Sampling `smaps` showed one thread's malloc heap growing by 1,872 KiB at
once. That is the size of a dictionary with 2^17 slots: Python's table of interned strings. `pathlib` interns
every segment's name, each deleted name leaves a dummy entry, and so the table is reallocated every few thousand
steps by whichever thread fills it. glibc raises its `mmap` threshold once it has freed a large block, so each
thread's heap kept up to two tables. The agent now fixes the threshold at 1 MiB. In a loop of 400,000 paths on
three threads, RSS rose by 4.7 MiB without that and by 1.0 MiB with it.

**SQLite's page cache was half of the controller's growth.** In a loop of commits, `sqlite3_memory_used` rose by
87 bytes a step and stopped at 2,091 KiB after 24,000 steps, where the long run had stopped too. With a cache of
256 KiB it stays at 292 KiB, and the loop took 2.8 CPU seconds instead of 3.1.

The other half is in the main thread's heap, and I did not find its cause. It stopped at step 15,000 in the first
run, and the second gained 0.1 MiB in its last 6,000 steps. 24,000 API requests add 48 KiB, so they do not leak.

## The reference

A 1.1B model has 24.6 GiB of state, and 4,096 tokens of activations made it 35.3 GiB, so Linux killed
it on a 32 GiB machine. The micro-batch changes no bit, so it is now halved until the estimate fits:
27.7 GiB with 1,024 tokens and 26.4 GiB with 512 (estimates; I ran only the 135M model).

The estimate walks the graph without running kernels, so it needs no second model of buffer lifetimes.
My first version was 0.56 GB too low at 135M. Each of about a thousand parameter arrays was rounded up
to a 2 MiB huge page. One allocation for each field removed that waste, instead of modelling it:

| 135M, tokens | Before | After | Estimate |
|---|---|---|---|
| 512 | 4.62 GiB | 4.03 GiB | 4.26 GiB |
| 2,048 | 6.15 GiB | 5.57 GiB | 5.80 GiB |

## A recovery that exceeded its prediction by 7%

The journal does not describe that run. Twelve runs of `train`, with random models and strategies on 3 to 6 local nodes, lost one or two nodes
each. No reported peak exceeded the largest prediction of its job. The least margin was 34 MiB, against about 68 MiB before a loss,
because an agent's proportional size grew from about 25 to as much as 54 MiB.

Two comparisons do show an excess that is none:

- `summary.json` has the peak over all plans, and `plan.json` the last prediction. One job's three plans were predicted at 526, 642 and
  561 MiB, so its peak of 580 MiB seemed 3% too high.
- `plan.json` can change after the new workers have allocated their memory. Samples from outside then seemed up to 5% too high. In
  a repeat of those two runs that assigned each sample to its worker's plan, they were 37 to 69 MiB below it.

Either could explain the figure, but that is not shown.

## Kept workers exceeded their prediction by 0.5%

On separate machines, two jobs were 30 MB below their predictions until a node was killed, and 33 and 56 MB above them afterwards, at 7 and 14 GB. The constant margin of 80 MB had shrunk as the program grew.

Two local jobs on seven nodes of 2.1 to 2.3 GiB showed the same. The largest node was 12 and 1 MiB below its prediction before the kill, and 6 and 19 MiB above it afterwards. A kept worker's heap grew by up to 13 MiB,
and an agent that served chunks by up to 10 MiB. Moving the resident weights to the new arena left no higher peak. I did not find what else grows on separate machines.

Each node's prediction now includes 2% for a recovery. That lies within the 3% that slots leave free, so few plans change. With a limit of 128 MiB on that term, Qwen3-30B-A3B on 480 machines
peaked at 14,070 MB of a predicted 14,325, and after the loss of three nodes at 14,328 of 14,332. So I raised the limit to 256 MiB.
