# The rollback of a loss spike offered the diverged weights

**Found by.** An independent model tester, models: `spike_rollback_keeps_diverged_step`.

**Symptom.** "Loss spike 1 at step 228 ...; `--step 227` rolls it back", but the weights of step 227 had given the spike's loss. It happened before a job's
first kept step, and for a second spike before the next kept step.

**Cause.** Without a stored step since the previous spike, the job kept its latest step, and the message called any kept step a rollback.

**Fix.** A step is offered only if its weights have given a normal loss. A second spike falls back to the step from before the first. Before the first kept
step, the last state with such weights is the initial one, and the message says to start again. With default settings that loses less than an hour, like
any other rollback. The latest step is still kept in that case, since it undoes a bad batch.

| Other option | Why not |
|---|---|
| Keep an early step of every job | It must precede step 20, the first that can be followed by a spike. It would take a full state on the disks of every job, to save 19 steps over a new start. |
| Always keep the step before the latest | A third state on every disk for the whole job, and it is right only if a single update was the cause. |
| Offer the latest step if the next loss is normal again | The report would come a step late, and weights can recover from a bad update in one step. |

**Test.** `test_a_rollback_never_offers_weights_that_gave_the_loss_of_a_spike` and its neighbour in `tests/controller/test_loss_spikes.py`.
