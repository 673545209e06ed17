# Slow links

## Problem

A link that became ten times slower [cost a job 12%](large-clusters.md#slow-nodes), went unnoticed, and `status` named another node. The only evidence was the time of the state's writes. That counts only from a
quarter of a step, and it marks both nodes of a pair.

## Options

| Option | Verdict |
|---|---|
| A lower threshold for the writes | It would still mark both partners. |
| Let repeated link measurements lower a rate | They run every 20 minutes, beside a job that uses the cores. |
| The interface's peak rate between heartbeats | A node with little traffic looks slow. |
| Each node's best rate from any one peer | A node that receives from ten peers at once looks slow. |
| **The larger of that and its rate from all peers together** | Chosen. |

The mesh times each read that continues a payload, so an idle sender lowers no rate. A slow sender lowers only its own connection's. A node with fewer than two senders reports no rate.

A link is slow if its rate is below a third of the median worker's, and if that costs a quarter of a step of receiving. The expected rate is lower for a slower CPU, or for a slower link in the node's profile.
After 20 s of such steps, the planner [decides](#deciding-by-simulation) whether the job leaves the node out. At first, two steps above their prediction sufficed.

A link that is slow only in the outgoing direction is still seen only by the writes.

## Measured

Five one-core nodes of a busy Zen 4 trained four layers of the 135M model as replicas, in a network namespace. After step 4, `tc` capped the traffic to one node's ports at 80 Mb/s. This is one run.

| Steps | Seconds between commits | `status` |
|---|---|---|
| 3 and 4 | 5.8, 6.0 | |
| 5 to 7 | 26.7, 18.9, 18.9 | "the link of node2 carries 5.17 MB/s", and then "leaving out the slow node node2" |
| 8 to 15, on four nodes | 8.4, and then 5.6 to 7.6 | |

On 32 separate machines, the job left out the right node, but that [lost time](where-time-goes.md#other-findings).

## Deciding by simulation

That rule lost time on a link, and the rule for CPUs kept a machine at 0.17 of the usual speed, because its step was under 1.5 times the prediction. One rule now replaces both. If a worker's CPU or link has been below a third
of its usual speed for 20 s, the planner simulates the running plan and its repair without that worker, at the measured speeds. The job restarts at once, with its finished work, if the repair saves 5%.

| **Simulated** step, s | Keeping the node | The old rule's repair | The repair that keeps the stages |
|---|---|---|---|
| 1.1B on 32 machines, three choices of the node: a link of 300 Mb/s | 39.9 to 42.1 | 43.5 to 44.0 | 39.8 to 41.2 |
| A CPU at 0.3 | 40.9 to 42.8 | The same | The same |
| A CPU at 0.1 | 59.8 to 62.1 | The same | The same |
| 30B on 480 machines, two choices: a CPU at 0.17 | 142, 148 | 126, 121 | 126, 125 |

So the simulator reproduces the lost time, and shows its second cause: the old restart ended the workers, and its repair therefore dissolved the overlapping groups. A comparison takes 3 s for 32 machines, and about 20 s for 480.

**Measured** in two runs on 32 two-core Zen 5 machines, with equal digests. Times are between barriers, and omit the steps that began with kept work.

| Code | Fault | With the node, s | Without it | Restart, s |
|---|---|---|---|---|
| 8a623773 | A link of 300 Mb/s | 35.8, 36.8; 36.9 and 37.6 before the fault | No whole step | 32 |
| | A CPU at 0.09 | 89.2, and a second slow step | 35.9, on 30 nodes | 12 |
| 3617d2c2 | A link of 300 Mb/s | 36.6, or 43.3 between commits; 33.4 before the fault | 35.3, 34.0 | 32 |

- The first run left out a link that cost nothing, so the simulator can overrate one. The running plan now counts as no slower than its last measured step.
- In that run, the return of another node came at the same commit as the slow CPU's comparison, and voided it. That cost the second slow step. Other plans now wait for the comparison; only a test has checked that.
- In the second run, the steps without the node were no slower, and 2 to 6% above the healthy one. But the restart loaded the node's chunks through its slow link, which the rule does not foresee.
  After two minutes the job tried the node again, and left it out again, for 11 s of restarts. **Over those six steps, keeping it would probably have been faster.**
