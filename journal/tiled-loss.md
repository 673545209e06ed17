# The loss in tiles

## Problem

The logits of 4,096 tokens over a vocabulary of 151,936 take 2.5 GB, and a plan may cut the vocabulary. So the
head, the loss and both gradient products run on one tile of tokens at a time, in the forward phase. The
products are the linear operator's own passes.

## Tile size

Each tile packs the weights again and reads and writes the int64 accumulator again. GFLOP/s of the whole
operator on 4 threads of a shared Zen 5 virtual machine, medians of 5 alternating runs:

| Vocabulary x hidden size | 256 tokens | 512 | 1,024 | 2,048 |
|---|---|---|---|---|
| 49,152 x 576 | 424 | 534 | 571 | 564 |
| 16,000 x 2,048 | 576 | 605 | 584 | 583 |

1,024 gained 7% on one shape and lost 3% on the other, and needs twice the memory, so the tile first had 512.

More threads change that. The input gradient of a tile is only 512 x 576, and each thread packs its own
columns of all 49,152 weight rows for few tokens. Milliseconds for 6,144 tokens on 6 threads, as forward +
input gradient + weight gradient, medians of 5 alternating runs:

| 49,152 x 576 | 512 tokens | 1,024 | 2,048 |
|---|---|---|---|
| float32 | 467 + 515 + 530 | 394 + 428 + 475 | 419 + 432 + 489 |
| bfloat16 | 224 + 370 + 257 | 223 + 263 + 274 | 221 + 292 + 270 |

That is 11 to 14% of the operator, and 2 to 3% of the 135M model's step. The tile has 1,024 tokens; a smaller
micro-batch still needs only its own logits.

## Row passes

A cut vocabulary needs three passes over the logits, with an exchange after the first two: maximum, sum and
gradient. The sum pass does not store its exponentials: computing them again saves a write of all logits.
An uncut vocabulary runs the same three functions on each row while it is in the cache.

Milliseconds for 512 tokens on 4 threads, two alternating runs:

| Vocabulary | Three passes | Fused |
|---|---|---|
| 32,000 | 6.2, 6.1 | 3.3, 3.7 |
| 49,152 | 8.6, 7.3 | 4.1, 5.6 |
| 151,936 | 22.4, 25.9 | 12.9, 14.9 |

The fused pass moves 36 to 49 GB/s, about the rate of a copy. The gain is only 1 to 2% of the operator on 4
threads, because the products dominate.

## A micro-batch of one tile

All three products in the forward phase made the head the one stage that could defer nothing. Its last forward task came late, and the
input gradient then still had to cross the pipeline. A single tile has all its logits anyway, so its weight gradient is now an ordinary one, and a slot keeps the logits' gradient until then.
That shortened simulated steps by 1.4 s of 67 and of 38 on 128 and 480 nodes, and by 4.7 s with [overlapping groups](staggering.md). Two searched plans for 32 machines gained nothing:
they already gave the head spare nodes. A stage with few slots runs it early, as before.
