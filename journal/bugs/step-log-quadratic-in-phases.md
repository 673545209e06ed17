# A line of the step log took quadratic time in the number of phases

**Found by** an independent model tester, by reading.

**Symptom.** Appending one step took 28, 101 and 336 ms with 250, 500 and 1,000 phases of different weights. `reference` paid that at every step.

**Cause.** Each append built the sample schedule again, which summed all phases to find the start of each one.

**Fix.** The starts are one running sum. The step log and the JSON display keep their schedule. With 1,000 phases, an append takes 1.4 ms.

**Cost.** None. The sample order is the same.

**Test.** `tests/outputs/test_step_log.py::test_a_line_takes_few_passes_over_the_phases`.
