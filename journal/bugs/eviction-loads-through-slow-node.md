# Leaving out a slow node loaded its chunks from that node

**Found by.** [Two runs on 32 machines](../slow-links.md#deciding-by-simulation), whose restarts took 32 s with a slow link and 12 s with a slow CPU.

**Cause.** Workers read each chunk from its first holder, although the second was healthy.

**Fix.** A run reads from the nodes that its job avoids last.

**Cost and limits.** None. The restart has not been timed again on separate machines.

**Test.** `test_the_restart_loads_no_chunk_from_the_slow_node` in `tests/simulation/test_slow_parts.py`.
