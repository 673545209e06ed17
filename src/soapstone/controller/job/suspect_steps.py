"""Verifies the steps that a quarantined node has computed, before the job builds on them.

See journal/copies-review.md.
"""

from collections.abc import Sequence

from soapstone.controller.backups.written_backups import has_written_backup
from soapstone.controller.job.phases import Restart
from soapstone.controller.job.recomputation import Recomputer
from soapstone.controller.job.sources import SourceSelector
from soapstone.controller.records.participation import Participation
from soapstone.controller.records.writer import RecordWriter
from soapstone.protocol.record import JobRecord
from soapstone.protocol.registry import Quarantine, SuspectSteps


def find_suspect_steps(
    record: JobRecord, participation: Participation, name: str, quarantine: Quarantine
) -> SuspectSteps | None:
    """Return the steps of the job that the `quarantine` of node `name` makes suspect.

    A range that it lists has none of the steps that the job has adopted since. Otherwise they begin
    after the last stored step that was committed before the node's clean time.
    """
    listed = quarantine.find_suspect_steps(record.job_id)
    row = record.latest.checkpoint.row if record.latest else None
    if row is None or not quarantine.is_unchecked(row.committed_at):
        return listed
    if listed is not None:
        adopted = participation.get_adopted_steps()
        bounds = (listed.first_step, listed.last_step, *adopted[:1], *adopted[-1:])
        return SuspectSteps(record.job_id, min(bounds), max(bounds))
    steps = participation.get_possible_steps(name)
    clean_step = max(
        (
            stored.step
            for stored in record.list_checkpoints()
            if not quarantine.is_unchecked(stored.checkpoint.row.committed_at)
        ),
        default=0,
    )
    steps = range(max(steps.start, clean_step + 1), steps.stop)
    return SuspectSteps(record.job_id, steps[0], steps[-1]) if steps else None


def record_suspect_steps(
    writer: RecordWriter,
    participation: Participation,
    quarantines: Sequence[tuple[str, Quarantine]],
) -> None:
    """Add to the record the suspect steps of each of `quarantines` that it has not examined.

    The registry and the record are written separately, so a successor may find only the former.
    """
    for name, quarantine in quarantines:
        record = writer.desired
        quarantine_id = (name, quarantine.started_at)
        if quarantine_id in record.quarantine_ids or quarantine_id in record.unrelated_quarantines:
            continue
        if (steps := find_suspect_steps(record, participation, name, quarantine)) is not None:
            last_step = min(steps.last_step, record.step)  # A failover may have lost its commit.
            bounds = (steps.first_step, last_step) if steps.first_step <= last_step else ()
            merged = (*bounds, *(record.suspect_steps or ()))
            writer.update(
                suspect_steps=(min(merged), max(merged)) if merged else None,
                is_verification_due=True,
                quarantine_ids=(*record.quarantine_ids, quarantine_id),
            )
        elif quarantine.unchecked_since is not None:  # The node may compute for it after a repair.
            writer.update(unrelated_quarantines=(*record.unrelated_quarantines, quarantine_id))


def start_due_verification(
    writer: RecordWriter, sources: SourceSelector, recomputer: Recomputer, is_active: bool
) -> Restart | None:
    """Verify the suspect steps, unless the job is paused, failed, cancelled or recomputing.

    If no stored state or backup precedes them, only those after the oldest kept step are.
    """
    record = writer.desired
    if record.suspect_steps is None or record.is_recomputing or not record.is_awaiting_verification:
        return None
    writer.update(is_verification_due=False)
    first_step, last_step = record.suspect_steps
    source_step = sources.find_verification_step(first_step, last_step)
    is_stored = source_step is not None and source_step < first_step
    if not is_stored and has_written_backup(record, first_step - 1):
        source_step = record.start_step  # The search for that backup decides.
    if source_step is None:
        return recomputer.stop_at_suspect_steps() if is_active else None
    return recomputer.start(
        "verify", source_step, last_step, is_automatic=True, max_backup_step=first_step - 1
    )
