# `eval`, and norms for each layer

## An evaluation is a job

A model that needs a cluster for training needs one for evaluation.

| Option | Result |
|---|---|
| Export, and evaluate in one process | Used for local input. The reference's memory limits it. |
| A forward-only kind of job | The least memory and no stored state, but a second path through the planner, the commit and recovery. Not built. |
| A job of one skipped step, whose last step is validated | Chosen. It needs no change to the controller or the workers, and gets the queue, data roots and recovery. |

The cost is that an evaluation is planned and stored like a training step. `tests/end_to_end/test_rollback.py` shows that
its loss equals the job's `validation_loss` exactly.

## Norms

The conversion of gradients already gives each chunk's sum of squares, and chunks do not depend on the plan. Summing these by layer
as integers makes the norms the same on every plan. They travel as digits of one integer in the step's existing all-reduce.

Weights need one more read. Fusing it into AdamW would save that, but the result would come after the all-reduce, and the
first step after a load would need another path. `python -m benchmarks.layer_norms` (32M parameters, 1,024 tokens a step, CPU time of
one thread on a loaded machine) gave 6.1, 4.7 and 6.5 ms for steps of 1.81, 1.90 and 1.32 s: 0.25% to 0.5% of a step that has norms.

The history is the tighter limit. A row takes 80 bytes, and 60 layers add about 1,800 before compression. So norms thin out to
every 100th step, and pins drop them, because each commit writes all pins.
