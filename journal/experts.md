# Mixtures of experts

**Problem.** Passes are recorded before the routing exists, plans need static regions, memory is a hard bound, and no bit may
depend on a shard or a micro-batch. An expert of Qwen3-30B-A3B gets about 128 rows of a sample, so its products are small.

## Layout

| Option | Result |
|---|---|
| Rows sorted by expert, as in most trainers | Not built. An address depends on other tokens, so token slices, sampled recomputation and cuts inside a sample would each need new code. |
| A dense matrix of routing weights | Not built. Each work item would scan 512 bytes a token to find its rows. |
| **Fixed slots for each token** | Private tensors are ordinary matrices with a row for each token. Lowering changed by one line. |

A work item scans the routes for its own rows, so the only table is that of the items: 0.1 to 0.5 core-µs a token and launch.
Slots are found by position, so corrupt routes cannot cause an access out of bounds. That matters: after an overflow, other
nodes skip their kernels and send whatever their buffers hold.

A layer has two stacked parameters, not 384. The 30B model has 531 parameters and 5,265 chunks. Its graph takes 0.15 s, its
18,867 checkpoint names 0.08 s, and lowering a 480-server plan 0.75 s. The int8 weight packer needed no change.

A gradient block spans four token blocks; one would give 32 rows for each rounding. Plans may still cut anywhere: the shard in
which a span starts reads all of it. The integrity check cannot cut such a pass by experts, because slots depend on the shard,
so the pass offers a rectangle of one matrix (`choose_part`).

## The balancing loss

Transformers pools counts over all layers. Counts therefore travel forward for each token, and each sample's fractions return in
place of their gradient. In bfloat16 that adds 256 bytes to a residual of 4,096. One vector for each sample would be smaller,
but needs later tokens in the forward pass, which excludes token slices.

Samples are weighted by length. With a plain mean, a document of 2 tokens would weigh as much as one of 2,048.

The log has each layer's largest and smallest load. All loads would add 6,144 integers to the metadata of each step.

## Kernels

The float32 and bfloat16 products gather up to 288 rows and stream the weights through the dense tiles, which pack the next
block as they run. Gating is a separate kernel: it costs 2% of the time in int8, and leaves one product kernel for four uses.

Ablations on 4 cores of a busy Zen 5, alternating in one process. Times are core-µs a token for a layer of the 30B model, with
trained routes. Compare within a row: the FMA peak was 150 to 216 GFLOP/s between rows.

| Kernels | As built | Variants |
|---|---|---|
| int8 forward and input gradient | 366 | Cached weights 335; no gather 350; no wide rows 360; **no output stores 312** |
| The same | 367 | Streaming 128, 512 or 1,024 bytes a row: 334, 329, 331; prefetched plain stores 330 |
| bfloat16 forward and input gradient | 681 | No weight packing 572; no gather 685; no output stores 662 |
| The same, after the fix below | 517 | Items of 192 rows 516; of 384 rows 517 |
| int8 weight gradients | 166 | No quantization 141; cached sources 149; no rounding and adding 136 |
| bfloat16 weight gradients | 265 | No packing 249; cached accumulators 241 |

**Wrong guess:** that scattered stores of 128 bytes were slow in DRAM or the TLB. Longer runs changed nothing, while a bare
streaming loop gained 9% (18% for the 1B model): the cost was in the general copy routine. It is now inlined, and its alignment
test is inside the intrinsic, with barriers so that LLVM cannot merge the streaming store with the ordinary one. The machine code
was not inspected, so which of the two mattered is unknown.

**Left:** bfloat16 experts still pack float32 weights in every call, which takes 16% of those two passes at 2,048 tokens.
The weight gradients do not overlap their gather with the products.

## Routing skew

No published checkpoint could be downloaded. A model of hidden size 128 with the 30B model's router was trained on 2.7M
tokens instead. Within a sample, the busiest expert of its four layers had 4.2, 6.3, 8.1 and 11.5 times the mean load, with
entropies of 4.63, 4.05, 4.01 and 3.79. Benchmarks use the third layer. Even routing was not timed.

## Agreement with Transformers

Six variants are within 7.7e-8 to 3.2e-7 after ten steps. Two failed at first:

- `olmoe` differed by 2e-3. Its default `pad_token_id` has a zero embedding, so a sample that starts with it has exactly equal
  logits, and `torch.topk` does not choose the lowest indices. The variant now has no padding id.
- `mixtral` with GELU and samples of 200 tokens differed by 1.01e-5 at a learning rate of 1e-3. Its smallest gap between logits
  was 9e-6. At 3e-4, which the test now uses, it differs by 7.7e-8. The cause was not traced.

After 150 steps, each family's export generated the same 24 tokens in Transformers 4.57.1 and 5.27.1.

## The PyTorch peer

Tokens/s in steps 2 and 3, for a fifth of the 1B model at batch 16 x 2,048 on 8 cores. One run each, compiled, with tcmalloc:

| Layout | Processes x samples a micro-batch: tokens/s |
|---|---|
| FSDP2 | 4 x 4: 2,324 |
| ZeRO with autocast | 4 x 4: 2,573 |
| Shared memory, bfloat16 weights | 1 x 4: 2,107; 2 x 4: 2,594; 2 x 8: 3,057; 4 x 2: 3,101; 4 x 4: 2,989; 8 x 1: 3,216; 8 x 2: 3,120 |

With 4 or 8 processes, step 3 took 9.8 to 9.9 s in every set-up, so the comparison uses 4 x 4. Its rate counts steps 3 and 4. With
step 2 as well, our ratios would be 1.41 and 2.11 instead of 1.37 and 2.05. The targets were 1.4 and 2.2.

## 480 servers (simulated)

With 8M tokens a step, the search gives 26.9 s, and three times its budget found nothing better. Forcing a width of 2 or 4 gave
30.4 and 39.6 s. With `int8_speedup` 2.87 and a slightly older search, forcing 48 or 49 stages gave 30.0 and 31.4 s against 27.7.
The search is uneven here: with 170 GFLOP/s a core it finds a plan that idles 14% instead of 20%.

The rates are from 8 threads. The one attempt with 32 ran beside 36 other runnable threads, and was stopped after 115 s.

## Campaigns

| Check | Families | Result |
|---|---|---|
| Equality matrix, float32 | With experts: 10 cases. Mostly the five newer dense ones: 6. | Equal |
| Equality matrix, int8 | With experts: 16 cases | Equal |
| Equality matrix, bfloat16 | Both kinds: 22 cases | Equal digests; one lost a node |
| Faults, int8 | With experts: 6 clusters, 173 faults, 80 of them corruptions | Passed |
| Faults, float32 and bfloat16 | One cluster for each of the eight: 180 faults, 134 corruptions | Passed |
| `memory_prediction --same-experts` | `olmoe` and `qwen3_moe`: 12 cases | Predicted 2.2 to 7.3% above the peak |

No matrix ran to its end, and no case had 8 nodes. The lost node was in a pipeline of `smollm3`, whose head is tied: a payload had
twice the size of its buffers. That reproduced on the tested code, and no longer does since 2697268.
