"""Warnings about job-file keys that are valid, but have no effect or only a partial one."""

import math
from collections.abc import Iterator

from soapstone.data.fingerprints import get_content_hash, has_full_fingerprint
from soapstone.data.sources import get_mixture
from soapstone.optimizer.resolution import MIN_EPSILON_RATIO, TokenCounts, estimate_rounding_error
from soapstone.spec.checkpoint_steps import MAX_KEPT_COUNT, get_kept_interval
from soapstone.spec.errors import warn_user
from soapstone.spec.job import InputFile, Job
from soapstone.spec.job_file import DEFAULT_SOURCE_WEIGHT, JobFile
from soapstone.spec.settings import format_setting
from soapstone.spec.step_sizes import apply_planned_size

_Finding = tuple[str, object, str]
"""A key, its value, and what the job does instead."""


def warn_of_ineffective_keys(job: Job) -> None:
    """Issue an InputWarning for each key of `job` that cannot take its full effect."""
    for find_keys in (
        _find_ineffective_schedule,
        _find_ineffective_epsilon,
        _find_ineffective_intervals,
        _find_ineffective_eos_token,
        _find_ineffective_phases,
    ):
        for key, value, effect in find_keys(job):
            warn_user(f"{format_setting(key, value)}: {effect}")


def warn_of_overridden_changes(file: JobFile, origin: Job, step: int) -> None:
    """Warn of keys that differ from those of `origin`, but that a phase up to `step + 1` sets."""
    first, *later = file.list_phases()
    current = next((item for item in reversed(later) if item.start_step <= step + 1), first)
    mixture = get_mixture(origin)
    old_weights: dict[str, float] = {}
    if mixture.phases and mixture.phases[0].start_step == 1:
        old_weights = dict(zip(mixture.list_names(), mixture.phases[0].weights, strict=False))
    batch_sizes = first.global_batch_size, current.global_batch_size, origin.global_batch_size
    values: dict[str, tuple[float, float, float | None]] = {
        "training.global_batch_size": batch_sizes
    }
    for name, weight in first.weights.items():
        values[f"data.sources.{name}.weight"] = weight, current.weights[name], old_weights.get(name)
    for key, (value, current_value, old_value) in values.items():
        if value not in (current_value, old_value):
            warn_user(
                f"{format_setting(key, value)}: no step uses it, because a phase has set it to "
                f"{current_value} by step {step + 1}; change that phase, or add one"
            )


def warn_of_replaced_settings(file: JobFile) -> None:
    """Warn of keys to which a phase with `start_step = 1` gives another value."""
    first = file.list_phases()[0]
    values: dict[str, tuple[float, float]] = {
        "training.global_batch_size": (file.training.global_batch_size, first.global_batch_size)
    }
    for source in file.data.sources:
        if source.weight != DEFAULT_SOURCE_WEIGHT:
            values[f"data.sources.{source.name}.weight"] = source.weight, first.weights[source.name]
    for key, (value, phase_value) in values.items():
        if value != phase_value:
            warn_user(
                f"{format_setting(key, value)}: no step uses it, because the phase with "
                f"start_step = 1 sets it to {phase_value}"
            )


def warn_of_unused_weights(job: Job, origin: Job) -> None:
    """Warn if `job` resumes from `origin`, but names other initial weights."""
    old = origin.model.weights
    new = job.model.weights
    if new and (len(old) != len(new) or any(map(_has_other_content, old, new))):
        warn_user(
            f"{format_setting('model.init_from', job.model.sources.get('init_from'))}: no step "
            "uses its weights, because --resume-from supplies them; omit that option to start "
            "from these"
        )


def _has_other_content(old: InputFile, new: InputFile) -> bool:
    if get_content_hash(old) and get_content_hash(new):
        return get_content_hash(old) != get_content_hash(new)
    is_comparable = has_full_fingerprint(old) == has_full_fingerprint(new)
    return old.size_bytes != new.size_bytes or (
        is_comparable and old.fingerprint != new.fingerprint
    )


def _find_ineffective_schedule(job: Job) -> Iterator[_Finding]:
    settings = job.optimizer
    remaining_count = job.last_step - job.last_warmup_step
    if remaining_count < 0:
        fraction = (job.last_step - job.warmup_start_step) / settings.warmup_steps
        effect = f"the job ends at step {job.last_step}, at {fraction:.0%} of learning_rate"
        yield "optimizer.warmup_steps", settings.warmup_steps, effect
    if settings.schedule == "constant" or remaining_count <= 0:
        cause = "no step follows the warm-up" if remaining_count <= 0 else 'schedule = "constant"'
        for name in ("decay_steps", "min_learning_rate"):
            if value := getattr(settings, name):
                yield f"optimizer.{name}", value, f"the learning rate never decays, because {cause}"
    elif settings.decay_steps and (mismatch := _describe_decay(job, settings.decay_steps)):
        yield "optimizer.decay_steps", settings.decay_steps, mismatch


def _describe_decay(job: Job, decay_steps: int) -> str | None:
    """Return the effect of `decay_steps` that do not end with `job`, or None if they do."""
    settings = job.optimizer
    remaining_count = job.last_step - job.last_warmup_step
    is_wsd = settings.schedule == "wsd"
    if decay_steps > remaining_count:
        cause = f"only {remaining_count} steps follow the warm-up"
        if is_wsd:
            return f"{cause}, so the decay takes all of them and no step has a constant rate"
        return f"{cause}, so the job ends before the rate reaches min_learning_rate"
    if decay_steps < remaining_count and not is_wsd and not settings.min_learning_rate:
        first_step = job.last_warmup_step + decay_steps + 1
        return f"steps {first_step} to {job.last_step} have learning rate 0, and change no weight"
    return None


def _find_ineffective_epsilon(job: Job) -> Iterator[_Finding]:
    """Yield a finding if `epsilon` is small against the mean gradient's rounding error."""
    job = apply_planned_size(job)
    token_count = job.global_batch_size * job.data.mean_sample_tokens
    rounding_error = estimate_rounding_error(job, TokenCounts(token_count, token_count))
    min_epsilon = MIN_EPSILON_RATIO * rounding_error
    if job.optimizer.epsilon < min_epsilon:
        effect = (
            f"at {token_count:,.0f} tokens a step, fixed-point sums round the mean gradient by "
            f"about {rounding_error:.0e} where large gradients permit no larger scale, so weights "
            "with gradients near that can get other updates than in PyTorch, or none; "
            f"use at least {10.0 ** math.ceil(math.log10(min_epsilon)):g}"
        )
        yield "optimizer.epsilon", job.optimizer.epsilon, effect


def _find_ineffective_intervals(job: Job) -> Iterator[_Finding]:
    def count_multiples(interval: int) -> int:
        return job.last_step // interval - job.start_step // interval

    settings = job.checkpoint
    steps = f"steps {job.start_step + 1} to {job.last_step}"
    for key, interval, action in (
        ("training.validate_every", job.validate_every, "validated"),
        ("checkpoint.keep_every", settings.keep_every, "kept"),
        ("checkpoint.backup_every", settings.backup_every, "backed up"),
    ):
        if interval and not count_multiples(interval):
            yield key, interval, f"{steps} include no multiple, so only the last is {action}"
    if late_steps := [step for step in job.skip_steps if step > job.last_step]:
        yield "training.skip_steps", late_steps, f"the job ends at step {job.last_step}"
    trained_steps = range(job.start_step + 1, job.last_step + 1)
    if other_steps := [step for step in settings.keep_steps if step not in trained_steps]:
        yield "checkpoint.keep_steps", other_steps, f"the job trains only {steps}"
    kept_interval = get_kept_interval(job)
    due_count = count_multiples(kept_interval)
    if settings.keep_latest and settings.keep_every is None and settings.keep_latest > due_count:
        effect = f"keep_every defaults to {kept_interval}, which divides {due_count} of {steps}"
        yield "checkpoint.keep_latest", settings.keep_latest, effect
    if settings.keep_every and settings.keep_latest == 0:
        effect = "only the last step is kept, because keep_latest = 0"
        yield "checkpoint.keep_every", settings.keep_every, effect
    if settings.keep_every and settings.keep_latest is None and due_count > MAX_KEPT_COUNT:
        effect = f"only the latest {MAX_KEPT_COUNT} of these {due_count} steps stay stored"
        yield "checkpoint.keep_every", settings.keep_every, effect


def _find_ineffective_eos_token(job: Job) -> Iterator[_Finding]:
    """Yield a finding if `eos_token_id` is set, but no source uses it."""
    parts = [
        (part, data.files[part.start_file : part.stop_file])
        for data in (job.data, job.validation)
        if data is not None
        for part in data.list_parts()
        if part.eos_token_id is not None
    ]
    packed_files = [
        file for part, files in parts if job.separates_documents(part) for file in files
    ]
    if not parts or not all(file.index for file in packed_files):
        return
    effect = 'samples cross document boundaries, because packing = "concatenate"'
    if packed_files:
        effect = "the files' indexes define the documents"
    yield "data.eos_token_id", parts[0][0].eos_token_id, effect


def _find_ineffective_phases(job: Job) -> Iterator[_Finding]:
    phases = job.mixture.phases if job.mixture else ()
    if steps := [phase.start_step for phase in phases if phase.start_step > job.last_step]:
        yield "phases.start_step", steps[0], f"the job ends at step {job.last_step}"
