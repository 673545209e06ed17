# Documents that share a sample

## Problem

With `packing = "concatenate"`, a token attends to the unrelated documents before it in its sample. `packing = "document"` avoids
that, but its steps have varying token counts. The goal was fixed-size samples in which each document has the loss that it would have alone.

## No new kernel

Attention already runs on a list of boundaries, and its order of sums starts anew at each. So the documents are passed as its samples, and masked tiles are never
visited. A mask inside the kernel would have counted tiles from the sample's start, and a document's bits would have depended on its neighbours' lengths. The kernels accept
a token cut at any row of a sample, so it does not matter that documents ignore token blocks.

Samples stay the unit of everything else: token blocks, coverage, the keys of random numbers and the experts' balancing loss. Making documents real samples was
rejected, because token blocks would then depend on the data, and a concatenated plan cuts at fixed rows.

Two details decide whether the loss equals that of the documents alone. Positions start again, which learned positions need and rotary ones need for equal rounding. And
the first token of a document is no target, since nothing of its own document precedes it. That is a loss mask, with its extra sum in each step.

## Finding the ends

| Option | Verdict |
|---|---|
| Always by `eos_token_id` | Wrong for chats, in which that token also ends each turn |
| Tables of segments at submission, as for document packing | Reads every index or token at submission, and adds to each job's record |
| **The rule of document packing, applied to each sample as it is read** | Chosen |

With an index, that is a search by token offset. Each read is verified in whole blocks, so reads cost more than comparisons. Interpolation over windows of 4,096 documents takes 2.3 reads
a sample for 4 million lognormal lengths, where bisection would take about 11. If the documents are sorted by length it takes 8.7, because every fourth attempt bisects. A sample can still
cost those reads on every stage, as its tokens do.

## Measurements

Loss and gradient match Transformers on the separate documents within 1e-6 and 1e-5, for rotary, windowed and learned positions. One step of two layers of the 135M model on one sample of 8,192 tokens, with a
vocabulary of 8,192, in seconds of one core of a heavily shared Zen 5, three alternating runs:

| | Fastest step of each run |
|---|---|
| One document | 8.5, 9.0, 7.9 |
| Eight documents | 6.4, 7.4, 5.5 |

The planner does not know the documents' lengths, so it overestimates attention, and a worker's measured speed varies with its samples.
