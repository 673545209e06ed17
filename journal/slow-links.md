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
After two such steps and 30 s, the job leaves the node out like a slow CPU, if the step exceeds its prediction by more than the node contributes.

A link that is slow only in the outgoing direction is still seen only by the writes.

## Measured

Five one-core nodes of a busy Zen 4 trained four layers of the 135M model as replicas, in a network namespace. After step 4, `tc` capped the traffic to one node's ports at 80 Mb/s. This is one run.

| Steps | Seconds between commits | `status` |
|---|---|---|
| 3 and 4 | 5.8, 6.0 | |
| 5 to 7 | 26.7, 18.9, 18.9 | "the link of node2 carries 5.17 MB/s", and then "leaving out the slow node node2" |
| 8 to 15, on four nodes | 8.4, and then 5.6 to 7.6 | |

On 32 separate machines, the job left out the right node, but that [lost time](where-time-goes.md#other-findings).
