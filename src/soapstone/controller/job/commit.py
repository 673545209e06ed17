"""The change of the job record that commits a step."""

from msgspec.structs import replace

from soapstone.controller.job.context import JobContext
from soapstone.controller.job.run import Run, StoredStep
from soapstone.controller.replication import retention
from soapstone.protocol.checkpoint import Checkpoint, HistoryRow, StateKey
from soapstone.protocol.record import StoredCheckpoint
from soapstone.spec import checkpoint_steps
from soapstone.spec.job import Job


def commit_step(context: JobContext, job: Job, job_hash: str, run: Run, step: StoredStep) -> None:
    """Make `step` the record's latest, with its history row, and keep it if it is due."""
    writer = context.writer
    row = HistoryRow(
        metrics=step.metrics,
        digest=step.digest,
        generation=run.generation,
        node_count=run.outline.node_count,
        committed_at=context.environment.get_unix_time(),
        step_seconds=step.seconds,
    )
    checkpoint = Checkpoint(
        key=StateKey(step.metrics.step, run.generation),
        chunk_count=run.outline.chunk_count,
        job_hash=job_hash,
        row=row,
    )
    latest = StoredCheckpoint(checkpoint, writer.add_blob(run.encoded_placement))
    pins = writer.desired.pins
    if latest.step % checkpoint_steps.get_kept_interval(job) == 0 and latest.step < job.last_step:
        holders = [context.membership.members[name] for name in run.holdings]
        has_disk = retention.has_disk_for_checkpoint(holders, run.outline.state_bytes)
        pins = retention.keep_checkpoint(job, pins, latest, has_disk)
    pins = retention.add_backup_pin(job, pins, latest)
    writer.update(latest=latest, pins=pins, used_seconds=writer.desired.used_seconds + step.seconds)
    writer.append_row(row)


def commit_rebuilt_step(context: JobContext, lost: StoredCheckpoint, run: Run) -> None:
    """Replace the `lost` latest checkpoint by its recomputed state. The history is unchanged."""
    writer = context.writer
    checkpoint = replace(lost.checkpoint, key=StateKey(lost.step, run.generation))
    latest = StoredCheckpoint(checkpoint, writer.add_blob(run.encoded_placement))
    pins = tuple(
        replace(pin, stored=latest) if pin.stored.step == lost.step else pin
        for pin in writer.desired.pins
    )
    writer.update(latest=latest, pins=pins, is_rebuilding=False)
