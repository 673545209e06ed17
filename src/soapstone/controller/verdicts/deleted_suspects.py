"""Finds the deleted jobs whose steps are wrong or suspect, for their descendants' sake."""

from collections.abc import Iterable, Iterator, Mapping
from math import inf

from msgspec.structs import replace

from soapstone.protocol.archive import ArchiveEntry, parse_submission_time
from soapstone.protocol.record import DeletedSteps
from soapstone.protocol.registry import Registry, Verdict


def judge_deleted_jobs(
    registry: Registry, verdicts: Mapping[str, Verdict], tombstones: Iterable[ArchiveEntry]
) -> dict[str, Verdict]:
    """Return the verdicts on `tombstones` that differ from `verdicts`. Nothing can verify these."""
    changes = {}
    quarantines = registry.list_quarantines(0.0)
    listed_ids = {steps.job_id for _, item in quarantines for steps in item.suspect_steps}
    times = (item.unchecked_since for _, item in quarantines)
    min_time = min((time for time in times if time is not None), default=inf)
    for entry in tombstones:
        steps = entry.deleted_steps or DeletedSteps(1, 2**62, inf, None)  # A blob was corrupt.
        is_possible = steps.committed_at >= min_time or entry.job_id in listed_ids
        bounds = list(_iterate_bounds(entry, steps, registry)) if is_possible else []
        if bounds or entry.wrong_step or entry.suspect_steps:
            known = verdicts.get(entry.job_id, Verdict(parse_submission_time(entry.sort_key)))
            bounds += (*(entry.suspect_steps or ()), *(known.suspect_steps or ()))
            verdict = replace(
                known,
                wrong_step=entry.wrong_step or known.wrong_step,
                suspect_steps=(min(bounds), max(bounds)) if bounds else None,
            )
            if verdict != known:
                changes[entry.job_id] = verdict
    return changes


def _iterate_bounds(entry: ArchiveEntry, steps: DeletedSteps, registry: Registry) -> Iterator[int]:
    """Yield the first and last suspect step of each quarantine that the job has not examined."""
    for name, quarantine in registry.list_quarantines(parse_submission_time(entry.sort_key)):
        is_examined = (name, quarantine.started_at) in entry.examined_quarantine_ids
        if is_examined or not quarantine.may_concern(entry.job_id, steps.committed_at):
            continue
        if (listed := quarantine.find_suspect_steps(entry.job_id)) is not None:
            yield from (listed.first_step, listed.last_step)
        is_unlisted = steps.nodes is None or (listed is None and name in steps.nodes)
        if is_unlisted and quarantine.is_unchecked(steps.committed_at):
            yield from (steps.first_step, steps.last_step)
