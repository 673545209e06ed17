# The second holder of many owners exceeded its memory

**Found by.** An independent model tester, resources: `many_writers_exceed_memory`.

**Symptom.** One node stored the second copies of 24 others. It reached 430 MiB of a predicted 383, and the job failed.

**Cause.** Each concurrent writer took 5 MiB of the store, and kept 1 MiB while its connection lasted. Each reader beyond four took 512 KiB. No plan counted either.

**Fix.** Reads and writes borrow from pools of one kind, which lend a few buffers of 4 MiB, then eight of 256 KiB, and then any number of 32 KiB.
`spec/store_buffers.py` has the sizes and their sum, and every plan counts that sum for a transfer of each of its nodes.

**Rejected.** Making writers wait for a buffer deadlocks: an owner sends each piece to both stores in turn, so two owners can each hold the buffer that the other needs.
Counting a node's real writers in the plan fails when a loss changes the pairs without a new plan.

**Cost.** A store's further writers make smaller direct writes. Two owners and one copy keep their large buffers.

**Test.** `tests/storage/test_buffers.py`.
