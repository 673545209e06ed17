# A spike that recurred after a rollback was not reported

**Found by.** An independent model tester, clients: `spike_after_rollback_not_reported`.

**Symptom.** A job that was resumed three steps before a spike met it again, without a message or a kept step.

**Cause.** A new job's trend is empty, and no spike was reported before it had 20 steps.

**Fix.** From the second step on, a loss that has doubled and risen by 1.0 is a spike.

**What remains.** A smaller spike in those 20 steps is not reported. The origin's trend cannot be reused: the record has it only for its latest step,
and a resumed job may have other data.

**Test.** `test_a_large_spike_is_reported_before_the_trend_has_20_steps` in `tests/controller/test_loss_spikes.py`.
