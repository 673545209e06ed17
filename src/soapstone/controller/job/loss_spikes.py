"""Detects loss spikes in committed steps. journal/loss-spikes.md explains the thresholds."""

from msgspec.structs import replace

from soapstone.protocol.record import LossSpike, LossTrend

MEAN_WINDOW_STEPS = 16
CHANGE_WINDOW_STEPS = 64
MIN_TREND_STEPS = 4
CHANGE_FACTOR = 6.0
MIN_RELATIVE_RISE = 0.1
MIN_RISE = 0.1
MIN_EARLY_RISE = 3.0
# A loss that stays high for this long is the new baseline.
MAX_SPIKE_STEPS = 100
MAX_LISTED_SPIKES = 8

Spikes = tuple[LossSpike, ...]


def observe_loss(
    trend: LossTrend | None, spikes: Spikes, step: int, loss: float
) -> tuple[LossTrend, Spikes]:
    """Return `trend` and `spikes` after `step`. The steps of a spike do not enter the trend."""
    if trend is None:
        return LossTrend(1, loss, loss, 0.0), spikes
    rise = loss - trend.mean_loss
    if trend.is_in_spike:
        *earlier, spike = spikes
        if rise < _compute_min_rise(trend) / 2:
            return _extend_trend(trend, loss), (*earlier, replace(spike, recovery_step=step))
        spikes = (*earlier, replace(spike, peak_loss=max(spike.peak_loss, loss)))
        is_baseline = step - spike.step >= MAX_SPIKE_STEPS
        return observe_loss(None, spikes, step, loss) if is_baseline else (trend, spikes)
    if rise < _compute_min_rise(trend):
        return _extend_trend(trend, loss), spikes
    spikes = (*spikes, LossSpike(step, trend.mean_loss, loss))
    listed = {*select_notable_spikes(spikes), *spikes[1 - MAX_LISTED_SPIKES :]}
    return replace(trend, is_in_spike=True), tuple(item for item in spikes if item in listed)


def select_notable_spikes(spikes: Spikes) -> Spikes:
    """Return the first spike without a recovery, or else the last but one, and the last spike."""
    unrecovered = [spike for spike in spikes[:-1] if spike.recovery_step is None]
    return (*(unrecovered[:1] or spikes[-2:-1]), *spikes[-1:])


def _compute_min_rise(trend: LossTrend) -> float:
    """The factor is higher while few steps make `mean_change` uncertain."""
    if trend.step_count < MIN_TREND_STEPS:
        return max(trend.mean_loss, MIN_EARLY_RISE)
    factor = CHANGE_FACTOR * (1 + MIN_TREND_STEPS / trend.step_count)
    return max(factor * trend.mean_change, MIN_RELATIVE_RISE * trend.mean_loss, MIN_RISE)


def _extend_trend(trend: LossTrend, loss: float) -> LossTrend:
    step_count = trend.step_count + 1
    change = abs(loss - trend.last_loss)
    return LossTrend(
        step_count,
        loss,
        trend.mean_loss + (loss - trend.mean_loss) / min(step_count, MEAN_WINDOW_STEPS),
        trend.mean_change + (change - trend.mean_change) / min(step_count - 1, CHANGE_WINDOW_STEPS),
    )
