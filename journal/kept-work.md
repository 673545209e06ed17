# Finishing a step on the survivors

## Problem

Any loss killed all workers and discarded the step in flight. With a kill every two steps, 12 local nodes had 0.56 of their
fault-free goodput, and 0.45 with one every step. A token block's integer gradient depends only on the block, the state and the
step's scale, so finished sums stay valid. The targets were 0.85 and 0.75 on 24 nodes.

## What is kept, and who knows

| Option | Verdict |
|---|---|
| The old plan runs on with a dead node in it | Not built. Routers, relays, the tree of sums and the owners' memory all name that node, and growth would need a second mechanism. |
| The controller collects the finished units and hands out the rest | Not built. It needs a round trip and a record, and gains nothing: the controller cannot check a sum. |
| **A new engine in the old process; the workers agree among themselves** | The controller only keeps processes and asks for the same stages. Growth and a change of plan use the same path. |

A *unit* is one micro-batch on one **rank** of one stage. I had planned to keep or drop whole replicas, which needs their ranks to stop at the
same piece. But each rank can skip its own sums, whatever the others do. So the ranks of a broken replica keep their work if a spare node
completes it, and a rank that stops in the middle of a unit drops only its own.

Accumulators have an allocation of their own, which the next engine takes as it is. The program is reused. Resident weights are copied
4 MiB at a time, while their old pages are freed, so no node exceeds the larger of its two plans. Their owners then send only checksums.
Owned chunks are loaded again: that is the one path that also works if the update was applied and not committed, and it took 0.1 s.

## Proof

Coverage already showed that a sum has each block once, and it moves with the accumulators. The harder part was corruption. A node
checks its weights and activations at the end of a step, and a lost node never gets there, while the survivors have used what it sent.

- **Activations.** Each micro-batch that the lost node touched runs again anyway. My first design stored the checksums that each unit had received,
  and compared them with the repetition's. A second loss can interrupt that comparison. Instead each counted unit adds the checksums that it sent and
  subtracts those that it received. One sum over all nodes is zero exactly if producers and consumers agree, from whichever generations they come.
- **Weights.** The ledger has a checksum of each resident shard, which the next engine compares with the confirmed or refetched one. It must be of the
  rounded values in a bfloat16 job, because a node that becomes an owner holds exact ones.
- A difference repeats the step in place. Raising a corruption would have blamed a healthy survivor.
- The sums of the activation check were shared by all slots, so an abandoned micro-batch hid the others' flips. Each now has its own.

The first random test failed because I had taken all sums to be made in backward passes. The head adds its gradient in the forward task.

## The two windows

Sending zeroed an accumulator, and owners summed inside their own. So a loss during the exchange cost the whole step, and one before the
commit cost two. With `retains_gradients`, owners have separate sums, and an accumulator is cleared only by the next step's first
pass that adds to it. The commit usually ends before that, since such workers do not pace it. A relay adds to its own accumulator, so
only direct exchanges retain. It costs memory and a pass over the accumulators, so only a plan after a loss has it, for 50 steps.

## When to switch

Three single runs of `benchmarks/churn.py` with timers in each worker: 24 one-core nodes on a 32-core AMD EPYC (Zen 3) virtual machine, 28M
parameters, 120 samples a step. Their digests were not compared, and the search chose another plan each time, so they guided the work and prove little.

| | Switch at once; 2 groups of 12 | The same, with program and weights kept; data parallel | Switch when idle; 4 stages of 6 |
|---|---|---|---|
| Step without a loss | 5.4 s | 6.9 s | 5.7 s |
| From the kill until the new plan arrives | 0.2 s | 0.2 s | 0.25 s |
| From the last worker's stop until all compute | 0.5 s | 0.4 s | 0.4 s |
| Steps with one kill | 8.2, 8.3 s | 7.7, 8.7 s | 8.0, 8.9 s |
| Steps with two or three | 9.3, 9.3, 10.9 s | 10.5, 12.9 s | 9.4, 10.8, 11.9, 14.0 s |
| Units kept after a late kill | 362 to 454 of 480 | 113 of 120 | 416 to 457 of 480 |

I had expected the set-up to dominate. It is a fifth of the cost. In a pipeline, a switch drops the micro-batches in flight, which here are 40% of a step, and
then fills and drains the pipeline again. So the survivors now compute on in their old mesh, until each has been idle for half a task. The pipeline then drains
where it would anyway, and further losses in that step share the switch. **These runs do not show that it gains:** the second pass still took 1.4 to 1.9 s, since a
node of a stage of 6 touches 20 micro-batches, and the last of them needs 0.8 s to cross the pipeline.

After one kill at the start of a step, the old mesh had finished only 224 units after 4.3 s. Micro-batches that wait for the lost node hold their slots, in
earlier and in later stages. So workers switch at once in the first 30% of a step, or with fewer than four replicas in a stage. Freeing those slots is the next thing to try.

The data-parallel run also paused for 17 s, because both holders of some chunks were killed 1.1 s apart. Copies had waited until the workers computed again.
They now start with the new generation.

Without faults, the added work is a check for each micro-batch, and the garbage collections that `gc.freeze` used to avoid: 0.007% and 0.06% of a worker's CPU time (Zen 5).
A worker's memory, threads and descriptors were constant from the tenth to the seventieth generation, and the peak stayed below the prediction.

## Result

[Fault testing](fault-results.md#goodput-with-a-kill-every-step) has three seeds, alternating with 5d4d714: means of 0.78, 0.66 and 0.38 at gaps of 2, 1 and 0.5 steps,
against 0.27 for that release at 0.5. **All three targets are missed.** Only 96%, 92% and 85% of the nodes were connected on average, which bounds the goodput.
The search chose 6 or 7 stages, with 4 or 6 replicas, where a loss is dearest, and its rate of losses needs three of them first. Each seed ran its
three periods on one cluster, the old release only the last. Empty disks ran only on 8 nodes that shared 4 cores, with equal digests.

The first loss of a job finds no retained gradients. The likely next gains are fewer stages once losses are frequent, and the blocked slots.
[The profile](churn-profile.md) has later figures, the first of those changes, and a refitted cost of a loss.

## Weighing the rate of losses

A search multiplies each candidate by 1 + (losses a step) x (the part of a step that one costs). That part is a half without resident stages.
Otherwise it is two thirds of: half the share of the micro-batches that one node touches, plus the time of one micro-batch. On 8 simulated nodes with
two losses a step, the search halved the micro-batches: 3.53 s a step instead of 3.45 s, and 4.73 s instead of 5.17 s with the expected losses.
Those figures come from the same model, and no run has confirmed them.

## Not built

| Idea | Most that it could gain | Why not |
|---|---|---|
| Keeping the owned chunks | 0.1 s a switch on 24 nodes | The chains' lengths would have to move too |
| Moving the slots' pages with `mremap` | 0.1 s | It fails on a range of several mappings, which earlier moves leave |
| Keeping activations at stage boundaries | Most of the second pass | Memory for a whole step's boundaries |
| Retaining sums behind relays | The two windows, on hosts with several nodes | A second buffer for each relayed piece |

## Details at 095310ed

### Which work survives a loss

When a node or a worker is killed, freezes or is cut off, the other workers keep their processes and their finished work.
The job gets a plan with the same stages, in which free nodes replace lost ones. Only the micro-batches that
the lost node took part in run again, and each stage adds only the gradients that it lacks. Meanwhile the status is `starting`.

No token block can count twice or be missed: each owner checks the number and a hash of the blocks in its sum. Kept work has passed
the checks of its own node. A lost node has not passed its own, so the checksums of the weights and activations
that it sent must equal those of the second computation. Otherwise the step is computed again from its start.

| Lost | When |
|---|---|
| A node's work | It was in a stage that is not resident, as under `fsdp`, or it moves to another stage, or the job pauses for 30 s |
| All work on the step | No plan with the same stages fits, or reaches 70% of the previous speed for each node |
| All work, and the processes | After any other fault, and after the third broken connection, crash or freeze of a worker in one step |
| The work that has been sent to the owners, which near the end of a step is all of it | Unless the plan has `retains_gradients` |
| The previous step too | It was not yet committed. With `retains_gradients`, only if the workers have already begun to sum the next gradient. |

The plan after a loss has `retains_gradients` if it exchanges gradients directly and has the memory: up to 8 more bytes for each parameter
that a node owns. For 50 steps, its workers then keep their sums until the next step needs the memory, and do not delay commits.
