# Loss spikes

## Problem

A loss went from 6.6 to 12.7 without a warning. The 30B job's default checkpoints are 6.7 days apart, so a rollback could lose a week.

## Detection

The controller keeps an exponential mean of the loss and of its absolute deviation in the job's record, which is three numbers. So a
failover changes no verdict, and no history is read. A spike needs all of 8 deviations, 10% and 0.1: the first alone fires on a smooth curve,
the second on small noisy batches, and both on a loss near zero. The mean stands still during a spike, so that a slow recovery is not
taken for the new normal. Exceedances within 20 steps are one spike, and after 200 steps the level is accepted.

Synthetic curves of 2,500 steps with log-normal noise of 0 to 15% have no spike (`tests/controller/test_loss_spikes.py`). The thresholds are
reasoned, and were not fitted to the [real runs](#healthy-runs-on-real-text).

| Option | Verdict |
|---|---|
| Roll back automatically | No. Many spikes heal, and the result would depend on more than the job. |
| Require two consecutive steps | No. One bad batch is worth a line, and its pin is cheap. |
| Detect in the client | No. Nobody follows a three-week job, and the step must be pinned in the same commit. |

## Which step

The loss of step s is that of the weights after s - 1, so those may be bad already. The pin takes the newest stored step before them, and s - 1 only if there
is none. A first version took any older stored step, and so kept the step from before the first spike for all later ones. That step is now
the second choice: see [the bug](bugs/spike-rollback-keeps-diverged-step.md).

Recent steps are pinned by training time, every 25 minutes, and two stay. The older is then at most 50 minutes and a step behind. An interval
in steps would have to come from the plan, and would change with it. The price is that the workers do not know these steps in advance, so with
a redo log a recent step keeps its chain of gradients instead of getting a snapshot.

## Healthy runs on real text

`train` ran the demo's Llama with a vocabulary of 4,096 (1.3M parameters) for 2,500 steps, at 0da197d6 on one Zen 5 core, with default retention. The text was 13.9M tokens of
Debian's manuals, a dictionary and fortunes, in samples of 128 tokens. The learning rate was 2e-3, with 100 steps of warm-up.

| Samples a step | Loss | Spikes reported | The three largest rises, as parts of the threshold |
|---|---|---|---|
| 16 | 8.33 to 4.05 | None | 0.51, 0.49, 0.47 |
| 4 | 8.37 to 5.01 | One, at step 151 | 1.06, 0.98, 0.98 |

With 2,048 tokens a step, the threshold is twice the largest rise. With 512 it is not enough: step 151 had 8.07 against a mean of 6.91, and the run went on normally.
The thresholds stay. A false report costs a line and one kept step, and a job with four samples a step is a test. Requiring two steps in a row would hide a spike of one step.
