# The search could not give an idle node a part of a stage

**Found by.** The developers, by comparing the search with an enumeration.

**Symptom.** With one sample, a slow node and a fast one, the plan was 2.1% slower than the optimum, in which the slow node computes only the embedding.

**Cause.** The best plan used one node, and no move started a stage on idle nodes. We had blamed the estimator, but the optimum was never among the candidates.

**Fix.** The move that divides a stage can give one end to idle nodes.

**Test.** `test_the_search_finds_the_brute_force_optimum` has both cases again.
