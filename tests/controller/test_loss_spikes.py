"""Which losses are spikes, and which steps are kept for a rollback."""

import numpy as np
import pytest

from tests.support.loss_spikes import commit_losses


def draw_losses(noise, seed=0):
    steps = np.arange(2500)
    factors = np.random.default_rng(seed).lognormal(0, noise, len(steps))
    return list((2 + 9 * np.exp(-steps / 150)) * factors)


@pytest.mark.parametrize("noise", [0.0, 0.01, 0.05, 0.15])
@pytest.mark.parametrize("seed", range(3))
def test_a_noisy_run_has_no_spike(noise, seed):
    assert commit_losses(draw_losses(noise, seed)).loss_spike is None


@pytest.mark.parametrize("step_seconds", [10.0, 60.0, 480.0])
@pytest.mark.parametrize("step", range(900, 907))
def test_a_rollback_loses_at_most_an_hour(step_seconds, step):
    losses = [*draw_losses(0.01)[: step - 1], 4.0, None, 2.0, 6.0, *[2.0] * 600]
    record = commit_losses(losses, step_seconds)
    spike = record.loss_spike
    assert (spike.number, spike.first_step, spike.peak_loss) == (1, step, 6.0)
    assert 2 <= step - spike.kept_step <= 3600 / step_seconds
    assert record.find_checkpoint(spike.kept_step) is not None
    assert len(record.pins) == 3


def test_a_lasting_rise_is_one_spike_and_only_two_spikes_keep_steps():
    assert commit_losses([2.0] * 50 + [4.0] * 1000).loss_spike.number == 1
    record = commit_losses(([2.0] * 49 + [9.0]) * 3)
    assert [(pin.name, pin.stored.step) for pin in record.pins] == [
        ("before-spike-100", 99),
        ("before-spike-150", 149),
    ]


@pytest.mark.parametrize("step_seconds", [1.0, 10.0, 1500 / 49, 35.0, 100.0, 1500.0])
@pytest.mark.parametrize("spike_count", [1, 2, 3])
def test_a_rollback_never_offers_weights_that_gave_the_loss_of_a_spike(step_seconds, spike_count):
    losses = [2.0] * 19 + ([2.0] * 30 + [9.0] * 3) * spike_count
    record = commit_losses(losses, step_seconds)
    spike = record.loss_spike
    assert spike.number == spike_count
    assert record.find_checkpoint(spike.kept_step) is not None
    if "rolls it back" in spike.describe():
        assert losses[spike.kept_step] == 2.0  # That is the loss of the next step.
    else:  # A new start loses less than an hour.
        assert "starting the job again" in spike.describe()
        assert spike.first_step * step_seconds < 3600


def test_a_second_spike_without_a_later_step_keeps_the_step_from_before_the_first():
    spike = commit_losses([2.0] * 159 + [9.0] + [2.0] * 30 + [9.0], step_seconds=10.0).loss_spike
    assert (spike.number, spike.kept_step) == (2, 150)


@pytest.mark.parametrize(
    "options", [{"has_disk": False}, {"keep_every": 10**5}, {"keep_latest": 1}, {"last_step": 100}]
)
def test_recent_steps_need_disk_and_default_settings_and_end_with_the_job(options):
    assert len(commit_losses([2.0] * 100, 600.0).pins) == 2
    assert commit_losses([2.0] * 100, 600.0, **options).pins == ()


def test_a_large_spike_is_reported_before_the_trend_has_20_steps():
    assert commit_losses([2.3, 2.3, 6.9]).loss_spike.first_step == 3
    assert commit_losses([2.3, 2.3, 3.5, 1.8, 3.9]).loss_spike is None
