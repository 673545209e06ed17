# Owned experts of a bfloat16 job overlapped other state

**Found by.** The developers, minutes after 65634571. No release had it.

**Symptom.** A node that owned most of a resident shard of experts stopped in its first update with `CorruptionError: the weights of chunk ... changed in memory`.

**Cause.** `StateLayout` keeps such a shard in float32, but reserved the bytes of its parameter's encoding, which had become bfloat16. Existing tests failed on it, but the commit was pushed before they had ended.

**Fix.** It reserves float32. The other uses of `Parameter.encoding` size only copies.

**Test.** `tests/runtime/test_experts.py`: `test_a_node_keeps_rounded_experts_in_the_encoding_that_needs_less_memory`, and the random strategies in bfloat16.
