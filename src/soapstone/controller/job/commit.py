"""Commits a stored step, and decides whether the run continues after it."""

from collections.abc import Set
from typing import TYPE_CHECKING

from soapstone.controller.backups.backup_schedule import schedule_backup
from soapstone.controller.job import loss_spikes
from soapstone.controller.job.phases import Restart
from soapstone.controller.job.run import Run, StoredStep
from soapstone.controller.job.step_profile import build_step_profile
from soapstone.controller.job.supervision import find_preemption
from soapstone.controller.job_context import JobContext
from soapstone.controller.replication import retention
from soapstone.controller.stragglers.slow_cpus import find_slow_cpus
from soapstone.protocol.checkpoint import Checkpoint, HistoryRow, StateKey
from soapstone.protocol.ranges import build_ranges
from soapstone.protocol.record import StoredCheckpoint
from soapstone.protocol.skip_steps import list_skipped_steps
from soapstone.spec import checkpoint_steps
from soapstone.spec.job import Job

if TYPE_CHECKING:
    from soapstone.controller.job.machine import JobMachine


def handle_stored_step(machine: "JobMachine", run: Run, step: StoredStep) -> Restart | None:
    """Commit the `step` of `run`. Return the restart that is due after it, if any."""
    planning = machine.specification.planning
    machine.policy.avoidance.exclude_defective_nodes(run.outline.nodes)
    machine.policy.reset()
    eviction = None
    if not step.metrics.is_skipped:
        machine.plans.observe_step(run, step, machine.queue_view.cluster, planning)
        eviction = _avoid_slow_nodes(machine, run, step)
    if machine.recomputer.is_repeating(run):
        step_count = machine.recomputer.current.last_step - step.metrics.step
        return machine.recomputer.handle_step(run, step) or _find_move(machine, run, step_count)
    if machine.record.is_recomputing:
        machine.recomputer.finish()  # The run trains on, so it needs no restart.
    stored = build_checkpoint(machine.context, machine.job, machine.job_hash, run, step)
    is_due = checkpoint_steps.is_checkpoint_step(machine.job, stored.step)
    is_due |= loss_spikes.is_recent_step_due(machine.record, step.seconds)
    has_disk = is_due and _has_disk(machine.context, run)
    written_keys = machine.backups.list_unconfirmed_keys()
    commit_step(machine.context, machine.job, stored, has_disk, written_keys)
    _record_workers(machine, run, step, stored.checkpoint.row)
    if not step.metrics.is_skipped:
        run.throughput.add_step(step.seconds, step.metrics.target_tokens)
        run.profile = build_step_profile(
            step,
            machine.context.membership.known,
            machine.plans.current.speeds if machine.plans.current else {},
            run.outline.step_seconds,
            machine.job.precision,
        )
    key = StateKey(step.metrics.step, run.generation)
    machine.replicas.survey.add_step(key, run.holdings, run.placement)
    machine.show_state("running", None)
    run.record_peak_memory()
    step_count = machine.job.last_step - key.step
    return _find_end(machine) or eviction or _find_move(machine, run, step_count)


def _avoid_slow_nodes(machine: "JobMachine", run: Run, step: StoredStep) -> Restart | None:
    """Avoid nodes with slow disks, CPUs or links, except workers that are worth their delay.

    Return a restart if a slow CPU or link is left out, because the next step would wait for it.
    """
    avoidance = machine.policy.avoidance
    delays = avoidance.slow_disks.add_step(step.reports, step.seconds)
    worker_delays = {}
    if machine.specification.planning.is_searching:
        membership = machine.context.membership
        seconds = (step.seconds, run.outline.step_seconds)
        worker_delays = avoidance.slow_links.add_step(step.reports, membership.known, *seconds)
        worker_delays |= find_slow_cpus(membership.speeds.get_recent(run.outline.nodes), *seconds)
    delays |= worker_delays
    if not delays:
        return None
    workers = set(run.outline.nodes)
    idle_names = {
        member.node.name
        for member in machine.context.membership.list_writable()
        if not member.is_draining and member.heartbeat.worker is None
    }
    names = workers.union(machine.queue_view.grant.available, idle_names)
    remaining_count = len(names.difference(delays, avoidance.list_avoided()))
    sizing = machine.record.sizing
    min_nodes = max(machine.job.resources.min_nodes or 1, sizing.min_nodes if sizing else 1)
    lost_fraction = 1 - remaining_count / len(workers)
    may_move = remaining_count >= min_nodes and machine.specification.planning.plan is None
    avoided_before = avoidance.list_avoided()
    avoidance.add_slow_nodes(
        [
            name
            for name, fraction in delays.items()
            if name not in workers or (may_move and fraction > lost_fraction)
        ]
    )
    evicted = sorted((worker_delays.keys() - avoided_before).intersection(avoidance.list_avoided()))
    return Restart("starting", f"leaving out the slow node {evicted[0]}") if evicted else None


def _record_workers(machine: "JobMachine", run: Run, step: StoredStep, row: HistoryRow) -> None:
    context = machine.context
    machine.participation.add_step(step.metrics.step, run.outline.nodes)
    for name, report in step.reports.items():
        count = report.work.recomputation_count
        context.membership.checks.add_step(
            name, context.job_id, row.metrics.step, count, row.committed_at
        )


def _find_end(machine: "JobMachine") -> Restart | None:
    record = machine.record
    limit_seconds = machine.job.resources.time_limit_seconds
    if record.step == record.last_step:
        return Restart("finished", None)
    if limit_seconds is not None and record.used_seconds >= limit_seconds:
        return Restart("cancelled", f"the time limit of {limit_seconds:g} s was reached")
    return None


def _find_move(machine: "JobMachine", run: Run, step_count: int) -> Restart | None:
    """Return a restart if the remaining `step_count` steps need other nodes or another plan."""
    view = machine.queue_view
    if (preemption := find_preemption(run, view, machine.context.membership)) is not None:
        return preemption
    is_searching = machine.specification.planning.is_searching
    cost_seconds = run.restart_seconds
    if machine.plans.switch_to_candidate(view.cluster, step_count, cost_seconds, is_searching):
        return Restart("starting", "switching to a faster plan", keeps_workers=True)
    avoided_nodes = machine.policy.avoidance.list_avoided()
    if machine.startup.partners.decide_restart(machine.job, run.outline, avoided_nodes):
        return Restart("starting", "moving second copies to other nodes", keeps_workers=True)
    return None


def _has_disk(context: JobContext, run: Run) -> bool:
    """Steps count as unreported from `silence_seconds` before the holders' oldest heartbeat."""
    holders = [context.membership.members[name] for name in run.holdings]
    now = context.environment.get_unix_time()
    heartbeat_age = context.environment.get_time() - min(item.heartbeat_at for item in holders)
    max_age = heartbeat_age + context.timeouts.silence_seconds
    recent_steps = {
        pin.stored.step
        for pin in context.writer.desired.pins
        if abs(now - pin.stored.checkpoint.row.committed_at) < max_age
    }
    return retention.has_disk_for_checkpoint(holders, run.outline.state_bytes, len(recent_steps))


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
    checkpoint = Checkpoint(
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
    written_keys: Set[StateKey] = frozenset(),
) -> None:
    """Store `latest` in the record, with its history row, and keep it if it is due."""
    writer = context.writer
    record = loss_spikes.observe_loss(job, writer.desired, latest)
    pins = loss_spikes.keep_recent_step(job, record, latest, has_disk)
    if latest.step % checkpoint_steps.get_kept_interval(job) == 0 and latest.step < job.last_step:
        pins = retention.keep_checkpoint(job, pins, latest, has_disk)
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
    schedule_backup(writer, job, has_disk, written_keys)
