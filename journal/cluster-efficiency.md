# Measuring cluster efficiency

A cluster of 32 machines committed 43% of what its machines compute alone. Finding out why took an instrumented copy of
the product, and every comparison of two designs needs the same account. So workers now keep it in every step.

## What a wait was for

Every wait of the executor passes one condition variable, so the caller names its reason there. That does not suffice for a
wait for input, because an executor that chooses tasks at run time does not know what it waits for.

| Option | Verdict |
|---|---|
| The task policy names the reason | It would repeat the logic in each policy, and is wrong when another input comes first. |
| Log each send's time, and join the logs afterwards | Exact, but it needs common clocks and all nodes' logs of every step. |
| Name the wait after what ended it | Chosen. The next task's phase gives fill, upstream or downstream; no next task means drain. |

The sender reports how long it held the data for a credit, and the receiver notes the first byte's time. That splits off the
time of slots and transfers without a common clock. Latency and the sender's queue count as the sender's compute. Only the
controller knows when the job's last task ended, so it moves the earlier part of each barrier wait to the drain.

## The stand-alone rate

Two layers and the whole head of the 1.1B model have 219M parameters, about 4.4 GB in the engine, which a one-core node lacks. It would
also need separate times for layers and head. The benchmark therefore trains two layers with the same fraction of the vocabulary.
The whole model is then a multiple of that, except for the embedding, the last norm and the loss.

| Tokens/s of the whole model at the best size; alternating on a busy Zen 5 | Two layers | More layers |
|---|---|---|
| 135M on one core, against all 30 layers and the whole head | 172, 165, 158 | 173, 161 |
| 1.1B on two cores, against 6 layers | 49.4, 44.2, 46.2 | 49.0, 48.7 |

The first pair agrees. In the second, two layers are 5% slower, which is within the drift, but would overstate an efficiency as much.

My first version tried micro-batches of 512 to 2,048 tokens on every node. Nodes of 16 and 32 cores then had "efficiencies" of 96 to 116%,
since their plans used 8,192 and 16,384 tokens. The sizes now grow with the threads, from 8 on. That has not been timed on such nodes.

The best size is chosen for the sum of all nodes: each node's own best would select its noise. The job's last step is not
timed, because its commit has idle machines, and would shorten the interval.

## The cause in `status`

The prediction is one number, so a slow step cannot be compared with it part by part. Instead, each node's compute rate, each
disk's write time and each link's write time are compared with the median's, and converted to seconds. The largest delay is named if it explains a third of
the excess. The thresholds are judgement, not fitted. The rules are tested on constructed reports. Two busy loops on the core of one of three
pipeline nodes got that node named; a real slow disk or link was not tried. The peak is only as good as the probe at join: a node that
joins while its cores are busy gets too high a share of it.
