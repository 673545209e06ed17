# The counts of 4,096 experts exceeded the predicted memory

**Found by.** An independent model tester, limits.

**Symptom.** A node peaked at 1,299 MB against a prediction of 1,202 MB.

**Cause.** Each work item had its own row of counts, outside the arena: 32 MiB for a pass over 2,048 tokens.

**Fix.** The items share 32 rows through atomic additions, which take at most 1 MiB. The additions were not timed.

**Test.** `test_the_counts_of_many_experts_take_at_most_1_mib`.
