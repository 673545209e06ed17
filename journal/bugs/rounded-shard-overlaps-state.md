# An owner's weights overlapped in a bfloat16 job with experts

**Found by.** A model developer, who timed one layer of experts on one node with `python -m benchmarks.step`. The first update raised `CorruptionError`. No release had the bug.

**Cause.** 65634571 made the resident copies of experts bfloat16. A shard that holds its owner's weights stays float32, but `StateLayout` reserved it with the copy's encoding, and so at half its size.
Existing tests failed on it, but the commit was pushed before they had ended.

**Fix.** 942a81e4 reserves float32 for those shards. The other uses of `Parameter.encoding` size only copies.

**Tests.** `test_rounded_shards_that_hold_their_owners_weights_do_not_overlap` and `test_a_node_keeps_rounded_experts_in_the_encoding_that_needs_less_memory` in `tests/runtime/test_experts.py`.
