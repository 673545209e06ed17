# A run on 1,000 emulated nodes did not end

**Found by.** Known from one earlier run of `benchmarks/controller_scale.py`, whose output was lost.

**How it showed.** With `search` on four overloaded cores, the benchmark hung again. The search ended after 149 s.

**Cause.** In this run, 628 nodes were disconnected instead of 10. One process emulates all nodes, and they never join
again, so the job paused for lost chunks, as it should. The benchmark waited for it forever. The earlier run's cause cannot be
confirmed.

**Fix.** The benchmark ends with the job's reason.

**Tests.** None: the product is unchanged.
