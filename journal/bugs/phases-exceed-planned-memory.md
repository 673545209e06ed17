# Many phases of many sources exceeded the planned memory

**Found by.** An independent model tester: `phases_exceed_planned_memory`.

**How it showed.** With 1,000 sources and 700 phases, a worker grew with each phase, beyond its prediction and its limit.

**Cause.** The interleaving kept the Huffman tree of every phase that it had visited. The plan counted neither those, nor the
phases' weights and counts.

**Fix.** Two trees are kept, and the plan counts 128 bytes for each source in each phase. That job then peaked at 202 MiB, of a
predicted 310 MiB (one run).

**Cost and limits.** The prediction allows for phases whose counts are large integers, and is too high for short ones.

**Tests.** `tests/planner/test_phase_memory.py`.

**1,000 phases.** A job of 1,005 steps, with three sources and a new batch size and new weights in each of 1,000 phases, kept the
reference's digests and samples through a killed node and a killed `train`. The reference ran with its interleaving cached: the step
log builds it again for each write, which made a step take 0.7 CPU seconds.
