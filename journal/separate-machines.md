# First runs on separate machines

Virtual machines with Zen 5 cores of 90 to 235 GFLOP/s and 4 GiB a core. Their traffic goes through
tunnels that use their own cores ([link-measurement.md](link-measurement.md)). Every figure is one
run. The model is `benchmarks/models/llama_1b.json`, with samples of 512 OpenWebText tokens.

## Predictions

| Machines | Batch | Plan | Predicted | Measured | Error |
|---|---|---|---|---|---|
| 16 x 1 core | 16 | search, 8 stages | 118 s | 120 s | -1% |
| 29, of 1 or 2 cores | 64 | search, 9 stages | 76 s | 96 s | -21% |
| The same | 64 | 3d and pipeline, both 29 stages | 136 s | 153 s, 152 s | -11% |
| The same | 64 | fsdp (first step only) | 328 s | 414 s | -21% |
| 32 x 2 cores | 64 | search, 14 stages | 44 s | 73, 61, 55 s | -28% |
| 120 x 4 nodes | 256 | search, widths 1 and 2 | 57 s | 68 s | -17% |
| The same, after two re-plans on measured speeds | 256 | 24 stages | 46 s | 56 s | -18% |

The first row was luck, or the effect of a plan with so much idle time that no error could show:
every later prediction is too low. The run on 32 machines shared its first steps with a large file
transfer to them, and a repeat without it took 63 to 66 s. Recalibration does not close the gap,
because it removes the error that all nodes have in common on purpose. Suspects, none tested: the
simulator's 2% jitter is too small for these machines; kernels lose more than their share of a core
when a tunnel evicts their caches; the speed at join is that of an idle host.

The measured peak memory was 0.7 to 2.1% below the prediction in five runs, and 8 MB (0.2%) above it
on 480 nodes. The prediction has since gained a term for peers and for schedules; it has not been
measured on 480 nodes again.

## Scaling

Tokens/s per core were 8.4 on 32 two-core nodes at batch 64, and 4.0 rising to 4.9 on 480 one-core
nodes at batch 256. That is 59%, against a target of 75%. The larger run had half as many samples
per core, a step of one minute, and half the memory per node, so pipeline fill and weight traffic
weigh more. A batch of 512 or more was not tried.

At batch 16 the same 480 nodes changed plan after step 3, after the loss of ten nodes and after step
4, and steps stayed between 29 and 35 s throughout. Those switches cost 8 to 12 s each and gained
nothing that we could measure: the threshold trusts predictions that differ by less than their error.

## PyTorch on the same 32 machines

One layout ran: 8 pipeline stages x 4 ZeRO replicas, oneDNN, fused projections, no `torch.compile`,
two local copies of each step. Its steps took 229 and 220 s, or 146 tokens/s, against our 500 to 535.
We do not claim that ratio: no other layout was tried, and its cores looked idle much of the time.

## Faults

The first campaign (207 faults, 2,922 steps, 76 recoveries, at the baseline commit; it also destroyed and
replaced two machines, and cut the power of all at once twice) broke none of the
five promises, but the checker reported one error. A two-hour jump of the active controller's clock
expired the pin of a running export, which then failed with "step 381 is not stored". Pins are now
timed on the monotonic clock. Read credentials still expire by the wall clock, so a store whose clock
is an hour ahead refuses an export, which then uses the other holder.

That campaign also stalled for 256 s, which looked like a hang of all three controllers. It was our
restart script: it skipped etcd if a process of that name existed, and half a second after a power
loss the dead one sometimes still did. Two of three members were down, so standing by was right. The
job committed again within 10 s of their start. The last ten faults of that campaign hit a cluster
without a quorum, and say little. A second campaign of 203 faults, after the fix, had no violation.

## The reference needs memory

`soapstone reference` for this model at 4,096-token micro-batches needs about 40 GB, and was killed
on a 32 GiB machine without a message. The digests here come from runs with 1,024-token micro-batches
or with swap; neither changes a bit.

## The searched plan against the baselines, again

29 machines, 14 of one core and 15 of two, with the 1.1B model at batch 64. Each row is one run. The first six
digits of every step's digest were compared with the reference's, and were equal.

| Code | Plan | Predicted at join | Steps after the first |
|---|---|---|---|
| Before the folded schedules | `search`, 12 stages | 75 s | 95, 101 s |
| The same | `pipeline`, 29 stages | 233 s, from speeds that earlier jobs had distorted | 169, 147 s |
| With them, and with the drift term | `search`, 12 stages | 77 s | 83, 88, 88 s |
| The same | `3d`, 14 stages x 2 | 118 s, calibrated by the run above | 124 s (first step 137 s) |

That is 1.4 times `3d`. It is 1.6 times `pipeline` with equal code, and 1.8 times with the newer search; 2 was
not reached, and `fsdp` was not run again. The machines' total speed allows 39 s, so they are not the limit.
In the searched plan, weighted by speed, a node computed for 39 s, lost 7 s of its tasks to traffic, and
waited 40 s. In the simulation the last stage starts after 14 s and ends 11 s before the first, because 64
micro-batches must pass 12 stages whose weights arrive at about 1 Gb/s. With each node's measured speed and
1.4 times the cost of traffic at join, it gives 83 s for the measured 86 s. The causes of the prediction
errors above are in [simulator.md](simulator.md).
