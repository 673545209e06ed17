"""Learning-rate schedules."""

import math

from soapstone.kernels.elementary import compute_cos
from soapstone.spec.job import Job

_DEFAULT_WSD_DECAY_DIVISOR = 5


def get_learning_rate(job: Job, step: int) -> float:
    """Return the learning rate of `step`, counted from 1.

    The rate rises linearly to its peak over `warmup_steps` steps. A decay of `decay_steps` steps
    starts at the peak and reaches `min_learning_rate` in the first step after it.
    """
    settings = job.optimizer
    peak = settings.learning_rate
    floor = settings.min_learning_rate
    if step <= job.last_warmup_step:
        return peak * ((step - job.warmup_start_step) / settings.warmup_steps)
    decay = _get_decay_steps(job)
    if settings.schedule == "constant" or step <= decay.start:
        return peak
    if step >= decay.stop:
        return floor
    progress = (step - decay.start) / len(decay)
    if settings.schedule == "cosine":
        return floor + (peak - floor) * 0.5 * (1.0 + float(compute_cos(math.pi * progress)))
    return floor + (peak - floor) * (1.0 - progress)


def _get_decay_steps(job: Job) -> range:
    """Return the steps of the decay: the last ones for `wsd`, otherwise those after the warmup."""
    settings = job.optimizer
    start = job.last_warmup_step + 1
    stop = job.last_step + 1
    if settings.schedule != "wsd":
        return range(start, stop if settings.decay_steps is None else start + settings.decay_steps)
    default_count = job.last_step // _DEFAULT_WSD_DECAY_DIVISOR
    count = default_count if settings.decay_steps is None else settings.decay_steps
    return range(max(start, stop - count), stop)
