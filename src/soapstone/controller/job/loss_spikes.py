"""Detects loss spikes, and keeps the steps from which a job can be rolled back. All is pure.

See journal/loss-spikes.md.
"""

from msgspec.structs import replace

from soapstone.controller.replication.retention import RECENT_PREFIX, SPIKE_PREFIX
from soapstone.protocol.record import JobRecord, LossSpike, LossTrend, Pin, StoredCheckpoint
from soapstone.spec.job import Job

RECENT_INTERVAL_SECONDS = 1500.0
RECENT_PIN_COUNT = 2
SPIKE_PIN_COUNT = 2

_WINDOW_STEPS = 20
_MIN_DEVIATIONS = 8.0
_MIN_RELATIVE_RISE = 0.1
_MIN_RISE = 0.1
_MIN_EARLY_RISE = 1.0
_MAX_SPIKE_STEPS = 200  # After these, the loss has a new level.


def observe_loss(job: Job, record: JobRecord, latest: StoredCheckpoint) -> JobRecord:
    """Return `record`, which precedes `latest`, with the trend, spike and pins after it."""
    loss = latest.checkpoint.row.metrics.loss
    trend = record.loss_trend
    phases = job.mixture.phases if job.mixture else ()
    if any(phase.start_step == latest.step for phase in phases):
        trend = LossTrend()  # Other data has another loss.
    if loss is None:
        return replace(record, loss_trend=trend)
    min_rise = max(_MIN_DEVIATIONS * trend.deviation, _MIN_RELATIVE_RISE * trend.mean, _MIN_RISE)
    if trend.step_count < _WINDOW_STEPS:  # As after a rollback. The deviation is not known yet.
        min_rise = max(min_rise, trend.mean, _MIN_EARLY_RISE)
    if trend.step_count == 0 or loss <= trend.mean + min_rise:
        return replace(record, loss_trend=_add_loss(trend, loss))
    spike = record.loss_spike
    if spike is None or latest.step - spike.last_step > _WINDOW_STEPS:
        return _begin_spike(job, record, latest.step, loss)
    spike = replace(spike, last_step=latest.step, peak_loss=max(spike.peak_loss, loss))
    is_lasting = spike.last_step - spike.first_step >= _MAX_SPIKE_STEPS
    return replace(record, loss_spike=spike, loss_trend=LossTrend() if is_lasting else trend)


def keep_recent_step(
    job: Job, record: JobRecord, latest: StoredCheckpoint, has_disk: bool
) -> tuple[Pin, ...]:
    """Return the record's pins with one on `latest` if it `is_recent_step_due`.

    Their number does not grow without `has_disk`. A finished job has none.
    """
    count = sum(pin.name.startswith(RECENT_PREFIX) for pin in record.pins)
    if latest.step == job.last_step or not _has_default_retention(job):
        return _limit_pins(record.pins, RECENT_PREFIX, 0)
    if not is_recent_step_due(record, latest.checkpoint.row.step_seconds):
        return record.pins
    pins = (*record.pins, Pin(f"{RECENT_PREFIX}{latest.step}", latest))
    return _limit_pins(pins, RECENT_PREFIX, RECENT_PIN_COUNT if has_disk else count)


def is_recent_step_due(record: JobRecord, step_seconds: float) -> bool:
    """Return whether a step of `step_seconds` ends another interval of the job's training."""
    seconds = record.trained_seconds
    return (seconds + step_seconds) // RECENT_INTERVAL_SECONDS > seconds // RECENT_INTERVAL_SECONDS


def _has_default_retention(job: Job) -> bool:
    return job.checkpoint.keep_every is None and job.checkpoint.keep_latest is None


def _add_loss(trend: LossTrend, loss: float) -> LossTrend:
    """Return exponential averages, which are plain means during the first window."""
    step_count = min(trend.step_count + 1, _WINDOW_STEPS)
    error = loss - trend.mean
    deviation = trend.deviation + (abs(error) - trend.deviation) / step_count
    return LossTrend(step_count, trend.mean + error / step_count, deviation * (step_count > 1))


def _begin_spike(job: Job, record: JobRecord, step: int, loss: float) -> JobRecord:
    """Keep the newest stored step whose weights have given a normal loss, or else the latest one.

    The loss of `step` is that of the latest weights, so they undo only a bad batch.
    """
    previous = record.loss_spike
    min_step = previous.last_step if previous else 0
    previous_step = previous.rollback_step if previous else None
    stored = record.list_checkpoints()
    pins = record.pins
    normal = (s for s in stored if min_step <= s.step < step - 1 or s.step == previous_step)
    kept = next(normal, record.latest)
    if kept is not None and job.checkpoint.keep_latest != 0:
        pins = _limit_pins(
            (*pins, Pin(f"{SPIKE_PREFIX}{step}", kept)), SPIKE_PREFIX, SPIKE_PIN_COUNT
        )
    spike = LossSpike(
        number=record.loss_spike.number + 1 if record.loss_spike else 1,
        first_step=step,
        last_step=step,
        peak_loss=loss,
        previous_loss=record.loss_trend.mean,
        kept_step=kept.step if kept and pins != record.pins else None,
    )
    return replace(record, loss_spike=spike, pins=pins)


def decline_further_step(previous: JobRecord, record: JobRecord) -> JobRecord:
    """Return `record` without the pin of a spike that would keep more steps than `previous`."""
    if record.pins == previous.pins or record.loss_spike is None:
        return record
    old_count, new_count = (len({p.stored.step for p in item.pins}) for item in (previous, record))
    if new_count <= old_count:
        return record
    spike = replace(record.loss_spike, kept_step=None)
    return replace(record, loss_spike=spike, pins=previous.pins)


def _limit_pins(pins: tuple[Pin, ...], prefix: str, count: int) -> tuple[Pin, ...]:
    surplus = [pin for pin in pins if pin.name.startswith(prefix)][: -count or None]
    return tuple(pin for pin in pins if pin not in surplus) if surplus else pins
