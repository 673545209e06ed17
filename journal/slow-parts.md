# One rule for the slow parts of a node

## Problem

Three detectors watched workers' CPUs, workers' incoming payloads and holders' disk writes, each with its own thresholds and its own reaction.
[Five other slowdowns](bugs/slow-part-stalls-every-step.md) made every step about ten times as long, without end. The aim: whichever single part of a node becomes ten times slower, the job is within 10% of its speed on
the healthy nodes after five steps, and noise causes no flapping.

## Options

| Option | Verdict |
|---|---|
| A further detector for each part | Six sets of thresholds, and `status` had its own copy of three. |
| Blame the node whose report arrives last | The barrier and the commit make all nodes wait alike, and a holder without a worker sends no report. |
| Probe suspects and idle nodes | It would end every doubt below, but needs a probe for each part, and an answer that outlives a failover. Not built. |
| **Time each part where it works, and bound its excess by what the step waited** | Chosen. |

## The rule

`stragglers/delays.py` turns a step's reports into delays. Each part has a time and an amount: tasks and their modelled work, a copy and its bytes, a replay and its bytes, token reads and their count.
It is slow at three times both the other nodes' median time and their time for that amount. Its delay is the excess, but no more than the step's wait for the commit or for samples.
`status` names the longest delay. `stragglers/detector.py` says which delays last, and `job/slow_nodes.py` reacts to all of them in one way.

Two cases have no peer. A job's only worker is compared with its own last 21 normal steps. One slow copy has two ends, of which either can be slow. The job then tries it: it leaves out one node, the holder
if that has no worker. If the delay follows, that node returns, and the other end is left out after one more step. If nothing helps, the new time becomes the baseline, and trials pause for two minutes, which double.

A node returns after ten times the time that it has cost, so trying a node that stays slow costs a tenth at first, and then ever less. The earlier fixed two minutes are less than one slow step of a large job.

## Measured

Single runs of a model of 2 layers and width 256, on one-core nodes that shared two cores of a Zen 4 with a load average of 45 to 160. Links were limited with `tc`, disks with the cgroup I/O controller, and CPUs with signals.
"Steps" were committed between the fault and the last restart. Later steps are the median of 14.

| Slow part | Workers of nodes, strategy | Steps | Healthy, slow and later steps, s |
|---|---|---|---|
| CPU, 10% of the time | 1 of 3, search | 3 | 0.64, 5.7, 0.65 |
| | 2 of 3, plan file | 3 | 0.62, 2.4, 0.64 |
| | 3 of 4, data | 3 | 0.65, 3.6, 0.62 |
| | 3 of 3, search | 3 | 0.71, 4.1, 0.73 |
| | 4 of 4, data | 3 | 0.65, 2.6, 0.61 |
| Link, 500 to 50 Mbit/s | 1 of 3, search | 4, with a wrong trial | 0.64, 1.3, 0.64 |
| | 2 of 3, pipeline | 4, with a wrong trial | 0.69, 1.7, **0.99** |
| | 4 of 5, data | 4, with a wrong trial | 0.87, 2.4, 0.83 |
| | 3 of 3, data | 3 | 0.96, 2.4, 1.03 |
| Disk writes, 4 MB/s | 3 of 4, search | 3 | 0.71, 3.0, 0.74 |
| Token reads, 20 to 200 ms | 3 of 3, search | 4 | 0.82, 3.5, 0.86 |

That pipeline missed the aim in two further runs too, with 1.24 s after 0.54 and 0.94 s after 0.67. The right node was out, but the repair chose micro-batches of 128 tokens instead of 1,024. Its nodes had charged
the whole shared machine's load to their traffic, at 308 s a GB, and predicted 5 s a step. A replacement that keeps the whole plan would avoid that; I did not try it.
The CPU rows without a plan file are of the last versions of the rule, and the others of earlier ones.

- A corpus server that was ten times slower for all nodes moved no job of two workers. A job of one worker moved once, and released its first node four steps later.
- Stopping a random node for 0.1 to 1.5 s, about every 2 s, caused no restart of three workers in 180 s.
- A recovered node computed again 123 s after it had been left out.
- In 65 process tests that ran on two cores, seven steps had a delay, none above 0.25 s, and none lasted.
- Measuring a step of 480 workers takes the controller 21 ms.

## What failed

| Attempt | Result |
|---|---|
| A CPU's rate alone | The embedding's stage of a tiny pipeline ran at 30% on any node. Without preemption, only time beyond half of the median worker's now counts. |
| The planner's speed of a CPU | It excuses as much preemption as the step's traffic can cause, so a node with a tenth of its core seemed to have 30%. Routing then took its share away, which ended the evidence. It stayed for 10 to over 20 steps. The share of its core by the clock, and the idle probe, now count. |
| The simulation as the only judge | It predicted 6.7 s with an idle node and 4.1 s with the slow link, where steps took 0.7 and 1.5 s. The costs of traffic had been measured under load. It also expected routing to hide a CPU that doubled the step. The measured delay now counts too. |
| A factor of five, and 3 s of lost time | A link that was ten times slower took five steps before its first trial. A step of 1.5 times the usual length now suffices too, and 1.5 s. |
| One slow step of 20 s suffices for a CPU | One stall of a job with steps of 2 s evicted a node in the simulation. The step must be long without the delay. |
| Trials that pause only after a failure | Bursts of load on all nodes moved a job of one worker twice in 25 s. Three trials in a few minutes now pause too. |
| Letting the search react first | It dropped a slow node and took no idle one instead. Its plan now waits for the verdict. |

The simulation of noise also found that [all speeds of a small job drifted](bugs/speeds-drift-on-part-of-cluster.md).

## Limits

- Steps that lose under 0.3 s each take more than five steps, because a restart costs as much.
- A slowdown that many nodes share, such as a rack's uplink, marks none. Nor is a node left out for its disk or link if the copies need its host or rack.
- A worker that is alone from its first step has no baseline for slow token reads, and nor has a single replaying holder.
- Each job judges for itself, and a new controller measures again.
- None of this has run on separate machines, so the slow nodes that [stayed in a job of 480](where-time-goes.md#other-findings) have not been tried again.
