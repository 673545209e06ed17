"""The queue policy on modelled jobs, with steps of 8 node-seconds and starts of 1 s."""

from collections import Counter

from soapstone.controller.queue.forecast import ModelledJob, QueueModel
from soapstone.controller.queue.scheduler import Scheduler
from soapstone.protocol.registry import Account, Limits, Registry, Reservation
from soapstone.spec.job import Resources


def build_model(node_count, **registry_fields):
    registry = Registry(**registry_fields)
    return QueueModel(Scheduler(registry), registry, [f"n{i:02}" for i in range(node_count)], 0.0)


def add_job(model, user, min_nodes=1, max_nodes=None, priority=0, step_count=10**9):
    job = ModelledJob(
        job_id=f"{user}-{model.now}-{len(model.jobs)}",
        user=user,
        resources=Resources(min_nodes, max_nodes, priority),
        step_count=step_count,
        get_step_seconds=lambda count: 8 / count,
        start_seconds=1.0,
    )
    model.jobs.append(job)
    return job


def run_model(model, seconds):
    """Return each user's mean node count."""
    deadline = model.now + seconds
    node_seconds = Counter()
    while model.now < deadline:
        model.start_jobs()
        start = model.now
        runs = [(job.user, job.nodes) for job in model.jobs]
        names = [name for _, nodes in runs for name in nodes]
        assert len(names) == len(set(names))
        model.advance_time(min(deadline, start + 5))
        for user, nodes in runs:
            node_seconds[user] += len(nodes) * (model.now - start) / seconds
    return node_seconds


def build_reservations(**node_counts):
    """Return a reservation for each keyword, whose letters are its users."""
    return {
        users: Reservation(users=tuple(users), node_count=node_count)
        for users, node_count in node_counts.items()
    }


def build_accounts(**node_quotas):
    return {user: Account("0" * 64, Limits(node_quota=n)) for user, n in node_quotas.items()}


def add_large_model(model, user, priority=0):
    """Add a job that fits only the first node."""
    job = add_job(model, user, 1, 1, priority)
    job.required_nodes = frozenset(model.names[:1])
    return job


def count_remaining_steps(job, now):
    return job.step_count - (job.count_commits(now) if job.nodes else 0)
