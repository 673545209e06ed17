"""Commits a stored step to the record, with the pins and the backup that are due."""

from collections.abc import Callable, Set
from functools import partial

from soapstone.controller.backups.backup_schedule import schedule_backup
from soapstone.controller.backups.dispatch import Backups
from soapstone.controller.job import loss_spikes
from soapstone.controller.job.disk_space import DiskSpace
from soapstone.controller.job.phases import Restart
from soapstone.controller.job.plans import PlanSelector
from soapstone.controller.job.run import Run, StoredStep
from soapstone.controller.job.step_profile import build_step_profile
from soapstone.controller.job_context import JobContext
from soapstone.controller.records.participation import Participation
from soapstone.controller.records.specification import SpecificationCache
from soapstone.controller.replication import retention
from soapstone.controller.replication.replicas import Replicas
from soapstone.protocol.checkpoint import CheckpointMetadata, HistoryRow, StateKey
from soapstone.protocol.ranges import build_ranges
from soapstone.protocol.record import JobRecord, StoredCheckpoint
from soapstone.protocol.skip_steps import list_skipped_steps
from soapstone.spec import checkpoint_steps
from soapstone.spec.job import Job


class Committer:
    """Commits the steps of one job, and tells the components that track them."""

    def __init__(
        self,
        context: JobContext,
        specifications: SpecificationCache,
        replicas: Replicas,
        space: DiskSpace,
        plans: PlanSelector,
        backups: Backups,
        participation: Participation,
    ) -> None:
        self._context = context
        self._specifications = specifications
        self._replicas = replicas
        self._space = space
        self._plans = plans
        self._backups = backups
        self._participation = participation

    def commit_step(self, run: Run, step: StoredStep) -> None:
        """Make the `step` of `run` the latest one of the desired record."""
        context = self._context
        job = self._specifications.get_specification().job
        stored = build_checkpoint(context, job, self._specifications.get_fingerprint(), run, step)
        is_due = checkpoint_steps.is_checkpoint_step(job, stored.step)
        is_due |= loss_spikes.is_recent_step_due(context.writer.desired, step.seconds)
        pins = context.writer.desired.pins
        is_due |= loss_spikes.observe_loss(job, context.writer.desired, stored).pins != pins
        has_disk = is_due and self._space.can_keep_step(run)
        commit_step(
            context,
            job,
            stored,
            has_disk,
            self._backups.list_dispensable_keys(self._replicas.survey),
            partial(self._space.can_replace_step, run),
        )
        self._space.observe_commit(run, stored.checkpoint.key, pins)
        self._record_workers(run, step, stored.checkpoint.row)
        if not step.metrics.is_skipped:
            run.throughput.add_step(step.seconds, step.metrics.target_tokens)
            speeds = self._plans.current.speeds if self._plans.current else {}
            run.profile = build_step_profile(
                step,
                context.membership.known,
                speeds,
                run.outline.step_seconds,
                job.precision,
                run.delays,
                self._plans.forecast.get_step_seconds(run.outline),
            )
        self._replicas.survey.add_step(stored.checkpoint.key, run.holdings, run.placement)
        run.record_peak_memory()

    def _record_workers(self, run: Run, step: StoredStep, row: HistoryRow) -> None:
        """Record which nodes have computed `step`, in case one of them is later quarantined."""
        context = self._context
        self._participation.add_step(step.metrics.step, run.outline.nodes)
        for name, report in step.reports.items():
            count = report.work.recomputation_count
            context.membership.checks.add_step(
                name, context.job_id, row.metrics.step, count, row.committed_at
            )


def find_end(record: JobRecord, job: Job) -> Restart | None:
    """Return a restart into a final state if the job has reached its last step or time limit."""
    limit_seconds = job.resources.time_limit_seconds
    if record.step == record.last_step:
        return Restart("finished", None)
    if limit_seconds is not None and record.used_seconds >= limit_seconds:
        return Restart("cancelled", f"the time limit of {limit_seconds:g} s was reached")
    return None


def build_checkpoint(
    context: JobContext, job: Job, job_hash: str, run: Run, step: StoredStep
) -> StoredCheckpoint:
    """Return the checkpoint that `run` has stored as `step`."""
    row = HistoryRow(
        metrics=step.metrics,
        digest=step.digest,
        generation=run.generation,
        node_count=run.outline.node_count,
        committed_at=context.environment.get_unix_time(),
        step_seconds=step.seconds,
    )
    checkpoint = CheckpointMetadata(
        key=StateKey(step.metrics.step, run.generation),
        chunk_count=run.outline.chunk_count,
        job_hash=job_hash,
        row=row,
        skip_steps=build_ranges(list_skipped_steps(job, step.metrics.step)),
    )
    return StoredCheckpoint(checkpoint, context.writer.add_blob(run.encoded_placement))


def commit_step(
    context: JobContext,
    job: Job,
    latest: StoredCheckpoint,
    has_disk: bool,
    dispensable_keys: Set[StateKey],
    can_replace: Callable[[StoredCheckpoint], bool],
) -> None:
    """Store `latest` in the record, with its history row, and keep it if it is due."""
    writer = context.writer
    record = loss_spikes.observe_loss(job, writer.desired, latest)
    if not has_disk:
        record = loss_spikes.decline_further_step(writer.desired, record)
    pins = loss_spikes.keep_recent_step(job, record, latest, has_disk)
    if latest.step % checkpoint_steps.get_kept_interval(job) == 0 and latest.step < job.last_step:
        pins = retention.keep_checkpoint(job, pins, latest, has_disk, can_replace)
    if latest.step in job.checkpoint.keep_steps and latest.step < job.last_step:
        pins = retention.keep_listed_step(pins, latest)
    used_seconds = writer.desired.used_seconds + latest.checkpoint.row.step_seconds
    writer.update(latest=latest, pins=pins, used_seconds=used_seconds)
    writer.update(loss_trend=record.loss_trend, loss_spike=record.loss_spike)
    row = latest.checkpoint.row
    if row.metrics.validation_loss is not None:
        writer.update(validation_loss=row.metrics.validation_loss)
    if not row.metrics.is_skipped:
        writer.update(
            trained_tokens=writer.desired.trained_tokens + row.metrics.input_tokens,
            trained_seconds=writer.desired.trained_seconds + row.step_seconds,
        )
    writer.append_row(row)
    schedule_backup(writer, job, has_disk, dispensable_keys)
