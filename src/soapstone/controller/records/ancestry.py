"""The jobs whose steps a job's weights descend from, and what their verdicts mean for it.

See journal/bugs/descendants-of-wrong-steps.md.
"""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from soapstone.data.roots import list_backups
from soapstone.protocol.archive import format_sort_key
from soapstone.protocol.record import InheritedSuspicion, JobRecord
from soapstone.protocol.registry import Verdict
from soapstone.spec.job import MAX_ANCESTOR_COUNT, Ancestor, Job


def list_backup_ancestors(job: Job) -> tuple[Ancestor, ...]:
    """Return the ancestors that the backup of `job` names, or else its `model.init_from`.

    Up to version 2, only the path of a backup does.
    """
    if (state := job.initial_state) is None:
        return job.model.ancestors
    backups = [backup for file in state.weights[:1] for backup in list_backups(file.url)]
    return state.ancestors or tuple(Ancestor(item.job_id, job.start_step) for item in backups[-1:])


def extend_ancestors(record: JobRecord, step: int, cluster_id: str | None) -> tuple[Ancestor, ...]:
    """Return the ancestors of a job that starts from the stored `step` of the job of `record`."""
    parent = Ancestor(record.job_id, step, record.submitted_at, cluster_id=cluster_id)
    if (stored := record.find_checkpoint(step)) is not None:
        row = stored.checkpoint.row
        parent = replace(parent, committed_at=row.committed_at, digest=row.digest)
    return (*record.ancestors, parent)[-MAX_ANCESTOR_COUNT:]


def describe_wrong_ancestor(
    ancestors: Sequence[Ancestor], verdicts: Mapping[str, Verdict]
) -> str | None:
    """Return why a state with `ancestors` is wrong, or None if it is not known to be."""
    for ancestor, verdict in _match_verdicts(ancestors, verdicts):
        if verdict.wrong_step is not None and verdict.wrong_step <= ancestor.step:
            remedy = (
                "None of its earlier steps is stored"
                if verdict.verified_step is None
                else f"Resume a new job from step {verdict.verified_step}: "
                f"--resume-from {ancestor.job_id} --step {verdict.verified_step}"
            )
            return (
                f"it descends from step {ancestor.step} of job {ancestor.job_id}, whose first "
                f"wrong step is step {verdict.wrong_step}. {remedy}"
            )
    return None


def find_inherited_suspicion(
    ancestors: Sequence[Ancestor], verdicts: Mapping[str, Verdict], known: InheritedSuspicion | None
) -> InheritedSuspicion | None:
    """Return the oldest suspect steps of `ancestors`. Only a verdict ends a `known` suspicion."""
    if known is not None and not known.is_lost and known.job_id not in verdicts:
        return known
    for ancestor, verdict in _match_verdicts(ancestors, verdicts):
        if verdict.suspect_steps is not None and verdict.suspect_steps[0] <= ancestor.step:
            steps = (verdict.suspect_steps[0], min(verdict.suspect_steps[1], ancestor.step))
            return InheritedSuspicion(ancestor.job_id, steps, verdict.is_awaiting_verification)
    return None


def _match_verdicts(
    ancestors: Sequence[Ancestor], verdicts: Mapping[str, Verdict]
) -> list[tuple[Ancestor, Verdict]]:
    """Return each of `ancestors` that has a verdict, with that verdict.

    The submission times must match too, because another cluster's job may have the same id.
    """
    return [
        (ancestor, verdict)
        for ancestor in ancestors
        for key in _list_verdict_keys(ancestor)
        if (verdict := verdicts.get(key)) is not None
        and (
            ancestor.submitted_at is None
            or is_same_submission(ancestor.submitted_at, verdict.submitted_at)
        )
    ]


def _list_verdict_keys(ancestor: Ancestor) -> tuple[str, ...]:
    """Return the keys that the verdicts on `ancestor` can have in the stored registry.

    The migration to version 4 keeps the verdicts on lost steps, which have no digest, by sort key.
    """
    if ancestor.submitted_at is None or ancestor.digest is not None:
        return (ancestor.job_id,)
    return ancestor.job_id, format_sort_key(ancestor.submitted_at, ancestor.job_id)


def is_same_submission(first_time: float, second_time: float) -> bool:
    """Return whether two `submitted_at` are equal to the microsecond, which the archive keeps."""
    return abs(first_time - second_time) < 1e-6
