# A sample of millions of tokens kept the planner busy

**Found by.** A model, while following a tester's lead.

**How it showed.** With `sequence_length = 2^24` on four nodes of 16 GiB, admission had not answered after 30 s. Nor had
a search after 25 s with 2^20, or with 2^22 and a tiny model.

**Cause.** The loss had one tile for each 1,024 tokens, and estimates and lowering compare all pairs of tiles.
`TokenBudget` also listed every token block, for each estimated operator.

**Fix.** A micro-batch has at most 256 tiles, and block boundaries are computed. A job is refused at once if one
activation of one sample exceeds the memory of all nodes.

A whole search on those nodes, one run each, on loaded cores:

| Tokens | 0.6M parameters | 23M parameters |
|---|---|---|
| 2^20 | Planned in 1 s | Refused in 26 s |
| 2^22 | Planned in 9 s | Refused in 11 s |
| 2^24 | Refused in 26 s | Refused at once |

**Cost and limits.** Above 262,144 tokens in a micro-batch, a tile's logits take more memory. No bit changes.

**Tests.** `tests/planner/test_job_memory.py`.
