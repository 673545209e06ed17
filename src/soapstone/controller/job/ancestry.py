"""The jobs whose steps a job's weights descend from, and what their verdicts mean for it.

See journal/bugs/descendants-of-wrong-steps.md.
"""

from collections.abc import Mapping, Sequence
from math import inf
from typing import TYPE_CHECKING

from soapstone.data.roots import list_backups
from soapstone.protocol.archive import format_sort_key
from soapstone.protocol.checkpoint import HistoryRow
from soapstone.protocol.record import InheritedSuspicion, JobRecord, get_origin_step
from soapstone.protocol.registry import Verdict
from soapstone.spec.job import MAX_ANCESTOR_COUNT, Ancestor, Job

if TYPE_CHECKING:
    from soapstone.controller.job.machine import JobMachine


def list_backup_ancestors(job: Job) -> tuple[Ancestor, ...]:
    """Return the ancestors that the backup of `job` names, or else its `model.init_from`.

    Up to version 2, only the path of a backup does.
    """
    if (state := job.initial_state) is None:
        return job.model.ancestors
    backups = [backup for file in state.weights[:1] for backup in list_backups(file.url)]
    return state.ancestors or tuple(Ancestor(item.job_id, job.start_step) for item in backups[-1:])


def list_ancestors(record: JobRecord, job: Job) -> tuple[Ancestor, ...]:
    """Return the job's ancestors, oldest first. A record of version 2 knows only its parent."""
    if record.ancestors or record.start_step == 0:
        return record.ancestors
    if record.origin is not None:
        return (Ancestor(record.origin.job_id, record.origin.step),)
    return list_backup_ancestors(job)


def get_origin_digest(record: JobRecord | None, job: Job, parent: "JobMachine") -> str | None:
    """Return the digest of the step of `parent` that `job` starts from, if it is known.

    A new job has no `record`. A copy of the specification of `parent` names that job's origin.
    Version 2 accepted any `job.origin_digest`, so a step from before the submission outranks that.
    """
    if record is not None and record.origin_digest is not None:
        return record.origin_digest
    if record is not None and (digest := infer_origin_digest(record, parent.record)):
        return digest
    if job.origin_digest is None or job.origin_digest == parent.job.origin_digest:
        return None
    return job.origin_digest


def infer_origin_digest(record: JobRecord, parent: JobRecord) -> str | None:
    """Return the digest of `parent` at `record.start_step`, if committed before the submission."""
    stored = parent.find_checkpoint(record.start_step)
    if stored is None or stored.checkpoint.row.committed_at > record.submitted_at:
        return None
    return stored.checkpoint.row.digest


def extend_ancestors(record: JobRecord, job: Job, step: int) -> tuple[Ancestor, ...]:
    """Return the ancestors of a job that starts from `step` of the job of `record`."""
    rows = (item.checkpoint.row for item in record.list_checkpoints() if item.step == step)
    confirmed_at = min((row.committed_at for row in rows), default=None)
    parent = Ancestor(record.job_id, step, record.submitted_at, confirmed_at)
    return (*list_ancestors(record, job), parent)[-MAX_ANCESTOR_COUNT:]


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
    if known is not None and known.job_id not in verdicts:
        return known
    for ancestor, verdict in _match_verdicts(ancestors, verdicts):
        if verdict.is_retained(ancestor.step, ancestor.confirmed_at or 0.0):
            continue
        if verdict.suspect_steps is not None and verdict.suspect_steps[0] <= ancestor.step:
            steps = (verdict.suspect_steps[0], min(verdict.suspect_steps[1], ancestor.step))
            return InheritedSuspicion(ancestor.job_id, steps, verdict.is_awaiting_verification)
    return None


def inherit_verdicts(machine: "JobMachine", verdicts: Mapping[str, Verdict]) -> None:
    """Fail the job if it descends from a wrong step, and mark it while a step is suspect."""
    record = machine.record
    if not verdicts or record.has_wrong_origin:
        return
    if not (ancestors := list_ancestors(record, machine.job)):
        return
    if (reason := describe_wrong_ancestor(ancestors, verdicts)) is None:
        suspicion = find_inherited_suspicion(ancestors, verdicts, record.inherited_suspicion)
        machine.writer.update(inherited_suspicion=suspicion)
        return
    if record.is_recomputing:
        machine.recomputer.finish(reason)
    machine.writer.update(
        wrong_step=get_origin_step(record.start_step),
        suspect_steps=None,
        inherited_suspicion=None,
        is_held=False,
    )
    machine.restart("failed", reason)


def find_own_wrong_step(
    job_id: str, submitted_at: float, verdicts: Mapping[str, Verdict]
) -> int | None:
    """Return the first wrong step that `verdicts` have for the job itself."""
    matches = _match_verdicts([Ancestor(job_id, 0, submitted_at)], verdicts)
    return next((verdict.wrong_step for _, verdict in matches), None)


def list_inherited_rows(record: JobRecord) -> list[HistoryRow]:
    """Return the rows of the states that `record` has adopted from a lost job with the same id."""
    rows = (item.checkpoint.row for item in record.list_checkpoints())
    return [row for row in rows if row.committed_at < record.submitted_at]


def _find_inherited_wrong_step(record: JobRecord, verdicts: Mapping[str, Verdict]) -> int | None:
    """Return the first wrong step of a lost job with the same id, if `record` has adopted it."""
    if not verdicts or not (rows := list_inherited_rows(record)):
        return None
    last_step = max(row.metrics.step for row in rows)
    wrong_steps = (
        verdict.wrong_step
        for key, verdict in verdicts.items()
        if verdict.wrong_step and verdict.wrong_step <= last_step
        if key in _list_verdict_keys(Ancestor(record.job_id, 0, verdict.submitted_at))
    )
    return min(wrong_steps, default=None)


def adopt_own_verdict(machine: "JobMachine", verdicts: Mapping[str, Verdict]) -> None:
    """Fail a job whose record a restore has left without its verdict, as have all its manifests.

    A recomputation may be about to find the step again, and to pin the one before it.
    """
    record = machine.record
    own_step = find_own_wrong_step(record.job_id, record.submitted_at, verdicts)
    inherited_step = _find_inherited_wrong_step(record, verdicts)
    wrong_step = min(filter(None, (own_step, inherited_step)), default=None)
    if wrong_step and wrong_step < (record.wrong_step or inf) and not record.is_recomputing:
        machine.writer.update(wrong_step=wrong_step, is_held=False, is_input_error=False)
        reason = f"the first wrong step is step {wrong_step}, as a lost verification had shown"
        machine.restart("failed", reason)


def _match_verdicts(
    ancestors: Sequence[Ancestor], verdicts: Mapping[str, Verdict]
) -> list[tuple[Ancestor, Verdict]]:
    """A backup of another cluster may name a job with the same id, but not the same time."""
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
    """The verdict on steps that a restore has lost is stored under the job's sort key."""
    if ancestor.submitted_at is None:
        return (ancestor.job_id,)
    return ancestor.job_id, format_sort_key(ancestor.submitted_at, ancestor.job_id)


def is_same_submission(first_time: float, second_time: float) -> bool:
    """Return whether two `submitted_at` are equal to the microsecond, which the archive keeps."""
    return abs(first_time - second_time) < 1e-6
