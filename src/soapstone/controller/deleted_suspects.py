"""Finds the deleted jobs whose steps a quarantine makes suspect, for their descendants' sake."""

from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from soapstone.protocol.archive import ArchiveEntry, parse_submission_time
from soapstone.protocol.record import DeletedSteps
from soapstone.protocol.registry import Quarantine, Registry, Verdict, limit_verdicts

_UNKNOWN_STEPS = (1, 2**62)


def suspect_deleted_jobs(
    registry: Registry, tombstones: Iterable[ArchiveEntry]
) -> dict[str, Verdict]:
    """Return the verdicts of `registry` with those for `tombstones`, which nothing can verify."""
    verdicts = dict(registry.verdicts)
    quarantines = registry.list_quarantines(0.0)
    deletion_times = {item.job_id: item.deleted_at for item in registry.deleted_jobs}
    oldest_time = min(deletion_times.values(), default=0.0)
    listed_ids = {steps.job_id for _, item in quarantines for steps in item.suspect_steps}
    times = (item.unchecked_since for _, item in quarantines)
    min_time = min((time for time in times if time is not None), default=float("inf"))
    for entry in tombstones:
        # Without a summary, the last commit is only known to precede the deletion.
        steps = entry.deleted_steps or DeletedSteps(
            *_UNKNOWN_STEPS, deletion_times.get(entry.job_id, oldest_time), None
        )
        is_possible = steps.committed_at >= min_time or entry.job_id in listed_ids
        if is_possible and (bounds := list(_iterate_bounds(entry, steps, quarantines))):
            verdict = verdicts.get(entry.job_id, Verdict(parse_submission_time(entry.sort_key)))
            bounds += verdict.suspect_steps or ()
            verdicts[entry.job_id] = replace(verdict, suspect_steps=(min(bounds), max(bounds)))
    return verdicts if verdicts == registry.verdicts else limit_verdicts(verdicts)


def _iterate_bounds(
    entry: ArchiveEntry, steps: DeletedSteps, quarantines: list[tuple[str, Quarantine]]
) -> Iterator[int]:
    """Yield the first and last suspect step of each quarantine that the job has not examined."""
    for name, quarantine in quarantines:
        is_examined = (name, quarantine.started_at) in entry.examined_quarantine_ids
        is_examined |= entry.deleted_steps is None and steps.committed_at > quarantine.started_at
        if is_examined or not quarantine.may_concern(entry.job_id, steps.committed_at):
            continue
        if (listed := quarantine.find_suspect_steps(entry.job_id)) is not None:
            yield from (listed.first_step, listed.last_step)
        elif steps.nodes is None or name in steps.nodes:
            yield from (steps.first_step, steps.last_step)
