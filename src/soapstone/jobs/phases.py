"""Give a job the weights and batch sizes that its file sets for the steps that it trains."""

from collections.abc import Sequence
from itertools import groupby

from msgspec.structs import replace

from soapstone.data.sources import get_mixture
from soapstone.spec.job import Job, MixturePhase
from soapstone.spec.job_file import PhaseSettings


def apply_phases(job: Job, settings: Sequence[PhaseSettings]) -> Job:
    """Return `job` with the phases of `settings` after `start_step`. Its earlier phases stay."""
    mixture = get_mixture(job)
    if not (job.data.parts or mixture.phases or len(settings) > 1):
        return job
    first_step = job.start_step + 1
    names = mixture.list_names() if job.data.parts else []
    phases = {phase.start_step: phase for phase in mixture.phases if phase.start_step < first_step}
    for item in settings:
        step = max(item.start_step, first_step)
        weights = tuple(item.weights.get(name, 0.0) for name in names)
        phases[step] = MixturePhase(step, item.global_batch_size, weights)
    groups = groupby(phases.values(), key=lambda phase: (phase.global_batch_size, phase.weights))
    return replace(job, mixture=replace(mixture, phases=tuple(next(group) for _, group in groups)))


def list_phase_settings(job: Job) -> list[PhaseSettings]:
    """Return the settings of the first step of `job` and of later phases, if it has phases."""
    mixture = get_mixture(job)
    names = mixture.list_names()
    settings = {}
    for phase in mixture.phases:
        step = max(phase.start_step, job.start_step + 1)
        weights = dict(zip(names, phase.weights, strict=False))
        present = {part.name: weights.get(part.name, 0.0) for part in job.data.parts}
        settings[step] = PhaseSettings(step, phase.global_batch_size, present)
    return list(settings.values())
