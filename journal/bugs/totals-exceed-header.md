# A step's totals exceeded a message's header

**Found by.** An independent model tester, limits.

**Symptom.** A model with 260,000 experts failed in step 1 on more than one node, in every attempt.

**Cause.** Each expert's count is a string in the header of one message, which has at most 1 MiB.

**Fix.** The sums are divided into messages of 256 KiB. Ordinary jobs still send one.

**Test.** `tests/runtime/test_all_reduce.py`.
