# Tokens, rotary tables and kept steps exceeded the planned memory

**Found by.** Independent model testers: `researcher/batch_tokens_not_planned`, `researcher/rotary_table_not_planned`
and `stress/kept_steps_exceed_memory`.

**How it showed.** Accepted jobs failed at their memory limit: in a phase of 2M tokens a step, with `sequence_length =
131072`, and with 512 layers and `keep_every = 1`.

**Cause.** A worker read all its tokens of two steps at once. The plan counted neither those, nor rotary tables, nor the
stores' catalogs.

**Fix.** Micro-batches are read through a window of 32,768 tokens, and released after their last action. A rotary table
covers only the longest sample. The plan counts the window, the micro-batches in flight, the sample lists of the largest
phase, the tables, and objects per owned and stored chunk.

**Rejected or failed.** Planning 80 bytes for each token of the largest step would have refused jobs that now run.

**Cost and limits.** Jobs close to the memory limit may be refused. Tokens beyond the window are read during their step.
The catalog entries of users' pins and of other jobs are not planned.

**Tests.** `tests/planner/test_job_memory.py`, `tests/runtime/test_batches.py`.

**K42.** A pipeline of 2,048 layers on four nodes now peaks at 457 MB, against a predicted 493 MB (one run).
