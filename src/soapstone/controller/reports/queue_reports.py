"""What the queue reports: usage, drained nodes, and the model that estimates start times."""

from collections import Counter
from copy import deepcopy
from math import inf

from soapstone.controller.coordination.coordinator import Coordinator
from soapstone.controller.job.machine import JobMachine
from soapstone.controller.queue.claims import Demand
from soapstone.controller.queue.forecast import ModelledJob, QueueModel
from soapstone.controller.resident.admission import count_stored_bytes
from soapstone.protocol import api
from soapstone.protocol.checkpoint import HistoryRow
from soapstone.protocol.usage import Usage
from soapstone.spec.step_sizes import compute_remaining_ratio

TYPICAL_START_SECONDS = 1.0


def list_usage(coordinator: Coordinator) -> list[api.UserUsage]:
    """Describe every user who has an account or a job, by name."""
    scheduler = coordinator.queue.scheduler
    registry = coordinator.queue.registry
    stored_bytes = Counter(dict.fromkeys(registry.accounts, 0))
    stored_bytes.update(coordinator.archive.count_stored_bytes(coordinator.queue.registry))
    job_counts: Counter[str] = Counter()
    for machine in coordinator.jobs.values():
        user = registry.get_charged_user(machine.record.owner)
        stored_bytes[user] += count_stored_bytes(machine)
        job_counts[user] += machine.is_active
    return [
        api.UserUsage(
            user=user,
            limits=registry.get_limits(user),
            active_job_count=job_counts[user],
            node_count=scheduler.held_counts[user],
            fair_share_nodes=scheduler.fair_shares.get(user, 0.0),
            node_seconds=scheduler.usages.get(user, Usage()),
            stored_bytes=stored_bytes[user],
        )
        for user in sorted(stored_bytes)
    ]


def is_drained(coordinator: Coordinator, name: str) -> bool:
    """Return whether node `name` is out of service, and can be switched off."""
    is_draining = name in coordinator.queue.registry.drained_nodes
    return is_draining and coordinator.find_drain_blocker(name) is None


def build_queue_model(coordinator: Coordinator) -> QueueModel:
    """Return a copy of the queue. It leaves out jobs of unknown speed that hold no nodes.

    A job that faults have paused is left out too, because nodes are not what it waits for.
    """
    queue = coordinator.queue
    now = coordinator.environment.get_unix_time()
    machines = [(demand, coordinator.jobs.get(demand.job_id)) for demand in queue.demands]
    jobs = [_build_modelled_job(demand, machine, now) for demand, machine in machines if machine]
    names = [node.name for node in coordinator.membership.list_usable()]
    return QueueModel(deepcopy(queue.scheduler), queue.registry, names, now, filter(None, jobs))


def _measure_step_seconds(machine: JobMachine, row: HistoryRow) -> float:
    """Return the mean of the run's recent steps, with their share of validation, or `row`'s."""
    job = machine.settings
    interval = job.validate_every if job.validation else None
    recent = machine.run.throughput.sum_recent_steps(interval or 1) if machine.run else None
    return recent.seconds / recent.step_count if recent else row.step_seconds


def _build_modelled_job(demand: Demand, machine: JobMachine, now: float) -> ModelledJob | None:
    """Scale the measured step time, or else the predicted one, linearly with the node count."""
    record = machine.record
    plan = machine.plans.current
    run = machine.run
    if machine.policy.pause_reason is not None:
        return None
    row = record.latest.checkpoint.row if record.latest else None
    if row is not None and plan is not None:
        node_seconds = _measure_step_seconds(machine, row) * len(plan.outline.nodes)
    elif plan is not None:
        node_seconds = plan.outline.step_seconds * len(plan.outline.nodes)
    elif record.sizing is not None:
        node_seconds = record.sizing.step_node_seconds
    else:
        return None
    with machine.isolate_errors():
        node_seconds *= compute_remaining_ratio(
            machine.settings, record.step, is_predicted=not plan
        )
    node_seconds = max(node_seconds, 1e-3)
    step_count = record.last_step - record.step
    running_at = now
    if run is not None and row is not None and row.generation == run.generation:
        run_step_count = record.step - run.start_step
        running_at = row.committed_at - run_step_count * node_seconds / len(run.outline.nodes)
        step_count += run_step_count
    get_remaining_seconds = machine.policy.avoidance.get_remaining_seconds
    job = ModelledJob(
        job_id=demand.job_id,
        user=demand.user,
        resources=demand.resources,
        step_count=step_count,
        get_step_seconds=lambda node_count: node_seconds / node_count,
        start_seconds=run.start_seconds if run else TYPICAL_START_SECONDS,
        nodes=demand.held_nodes,
        running_at=running_at,
        is_new=demand.is_new,
        declined_count=demand.declined_count,
        avoided_until={
            name: now + (get_remaining_seconds(name) or inf) for name in demand.avoided_nodes
        },
        required_nodes=demand.required_nodes,
    )
    if (limit_seconds := demand.resources.time_limit_seconds) is not None:
        allowed_count = max(0.0, limit_seconds - record.used_seconds) // job.step_seconds + 1
        job.step_count -= int(max(0.0, record.last_step - record.step - allowed_count))
    return job
