# Nodes exceeded their prediction after recoveries and after other jobs

**Found by.** The project's own runs, and an independent model tester, the web page.

**Symptom.** Peaks were up to 9% above the prediction on nodes that had run other jobs, although three terms of slack had been added. `plan --cluster` assumed 45 MB
of idle memory, and a real node had 160 MiB.

**Cause and fix.** See [the terms](../memory-terms.md): the zygote had outgrown a constant, the meter counted shared pages twice, each thread kept a heap, and the
checks of redo logs ran in an unplanned interpreter.

**Test.** `tests/node/test_memory.py`, and `python -m benchmarks.memory_sweep`.
