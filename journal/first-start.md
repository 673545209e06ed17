# From a submission to the first task

## Problem

[Qwen3-30B-A3B on 480 machines](where-time-goes.md) began to compute 116 s after its submission: 42 s of sizing, 48 s of search, and 26 s until the last worker was ready.
For the first 90 s, one core worked and 1,920 idled. The target is 45 s.

Times here are CPU seconds on one core of a shared AMD EPYC (Zen 4), from single runs. Step times are **simulated**. The run on separate machines is in [where-time-goes](where-time-goes.md).

## Where the time went

| Part | Seconds | Of which |
|---|---|---|
| Sizing | 17.4 | 12.2 to find that the job needs 63 nodes, and not 64 |
| Search | 46.9 | 16.5 for the first estimates, whose best improved by 0.1% in their last three quarters. 24 for three simulations, of which the first was the best. |
| A worker's program | 2.1 to 3.0 | 70% to slice the templates of the 48 stages that it does not run |

## What changed

| Change | Gain by itself |
|---|---|
| A job that needs over 8 nodes is admitted with the power of two on which it fits, and the bisection follows while it starts. A user with a quota still waits for the exact count. | Sizing takes 3.2 s instead of 25.8, side by side on a busier machine. Of that difference, about 1 s is the next row's. |
| The planner answers before it collects garbage | 1 to 2.5 s a request |
| The cutter builds its tables with one matrix product, and squares instead of calling `pow` | The first estimates take 13.4 s instead of 19.5, and find the same layouts |
| On 128 or more nodes, the first search ends once it stalls: its estimates after 2 counted seconds without a gain of 1%, and its simulations after 10 | 22.8 s instead of 45.1 |
| A worker slices only its own stages | 1.8 s instead of 4.5, under the profiler |

Until the exact sizing arrives, the queue takes the job to need up to twice the nodes that it does. That can delay its start by no more than the bisection did before.

## What a shorter search costs

I first made the stall end every default search, with a limit of 15 s. For jobs of 10,000 steps, it lost:

| Job | Whole search: step, and its CPU time | Ended at the stall | Loss |
|---|---|---|---|
| Qwen3-30B-A3B, 480 x 4 cores | 131.9 s, 45 s | 133.7 s, 23 s | 1.3% |
| The same on 480 servers, batch 4,096 | 29.8, 33 | 30.6, 26 | 2.9% |
| Dense 30B on 480 servers, batch 256 | 67.9, 30 | 71.0, 22 | 4.6% |
| 7B at 128 x 32,768 tokens | 182.9, 66 | 190.6, 50 | 4.2% |
| 2B OLMoE, 440 x 1 core | 32.3, 53 | 32.4, 40 | 0.2% |
| The same on 96 | 30.4, 52 | 30.6, 25 | 0.6% |
| 1.1B, 440 x 1 core | 55.6, 47 | 55.6, 49 | None |

A running job changes its plan only for 5% plus the prediction's error, so these losses would have lasted: up to a day of a three-week job, for half a minute gained.
So the stall ends only the search for which many nodes wait. Its plan is marked as preliminary, the whole search runs beside the first steps, and a gain of 2% replaces it if the remaining steps repay the restart.
A long job thus loses at most 2%, and may pay for one more start. `soapstone plan` still shows the whole search's plan.

## Not built

- **Simulations in forked processes.** They would keep the whole search and save about 16 s. But an assembly cannot be pickled, so the winner would be lowered twice, and a killed planner's children would hold its pipe open.
- **Touching memory during the search.** A worker spends most of its start on the first touch of its arena, about 2 s a GB on fresh virtual machines. A standby could do that earlier, but the plan's size is not known yet,
  and a guess that is too high exceeds the predicted memory. Touching it during the first step would only move the time, and would distort the speeds that this step measures.
