"""Replays three simulated weeks of 40 users on 480 nodes under the controller's queue policy.

Beside it run first come, first served, and variants of the policy with one part removed.
"""

import argparse
import random
import statistics
from collections import Counter
from collections.abc import Sequence
from copy import copy
from dataclasses import dataclass, field
from math import ceil

from msgspec.structs import replace

from soapstone.controller.queue.allocation import Grant
from soapstone.controller.queue.claims import Demand
from soapstone.controller.queue.forecast import ModelledJob, QueueModel
from soapstone.controller.queue.scheduler import Scheduler
from soapstone.protocol.registry import Registry
from soapstone.spec.job import Resources

CLUSTER_SIZE = 480
DAY_SECONDS = 86400.0
DECISION_SECONDS = 300.0
HEAVY_USERS = [f"heavy{index}" for index in range(4)]
LIGHT_USERS = [f"light{index}" for index in range(36)]
# The work that each heavy user, and all light users together, submit, in clusters.
HEAVY_LOADS = (0.45, 0.35, 0.25, 0.2)
LIGHT_LOAD = 0.03


class FirstComeFirstServed:
    """Starts jobs in order, each on as many idle nodes as it can use, and never moves one."""

    def schedule_jobs(
        self, demands: Sequence[Demand], names: Sequence[str], registry: Registry, now: float
    ) -> dict[str, Grant]:
        held = frozenset().union(*(demand.held_nodes for demand in demands))
        free = [name for name in names if name not in held]
        grants = {}
        for demand in demands:
            nodes = demand.held_nodes
            if not nodes:
                if len(free) >= demand.min_nodes:
                    nodes = frozenset(free[: demand.resources.max_nodes])
                free = free[len(nodes) :] if nodes else []
            grants[demand.job_id] = Grant(nodes, nodes)
        return grants


class PlainUsage(Scheduler):
    """Ranks users by all decayed usage, instead of by its excess over the fair share."""

    def schedule_jobs(self, *arguments):
        self.usages = {user: replace(u, excess=u.decayed) for user, u in self.usages.items()}
        return super().schedule_jobs(*arguments)


class NoQuantum(Scheduler):
    """Protects a run only while it loads and computes its first step, as `model` shows."""

    def schedule_jobs(self, demands, *arguments):
        starting_ids = {j.job_id for j in self.model.jobs if not j.count_commits(self.model.now)}
        demands = [
            replace(d, is_protected=d.is_running and d.job_id in starting_ids) for d in demands
        ]
        return super().schedule_jobs(demands, *arguments)


class NoUrgency(Scheduler):
    """Lets no new job of a light user override a quantum."""

    def schedule_jobs(self, demands, *arguments):
        return super().schedule_jobs([replace(d, is_new=False) for d in demands], *arguments)


POLICIES = {
    "fair share": lambda: Scheduler(Registry()),
    "first come, first served": FirstComeFirstServed,
    "plain usage": lambda: PlainUsage(Registry()),
    "no quantum": lambda: NoQuantum(Registry()),
    "no urgency": lambda: NoUrgency(Registry()),
}


def draw_job(generator: random.Random, job_id: str, user: str) -> tuple[ModelledJob, float]:
    """Return a job, and its node-seconds on `max_nodes`. A doubling of nodes gains 1.87 times."""
    is_heavy = user in HEAVY_USERS
    max_nodes = generator.choice([16, 32, 64, 128, 256] if is_heavy else [1, 2, 4, 8, 16])
    min_nodes = max(1, max_nodes // generator.choice([1, 4, 8, 16]))
    step_seconds = generator.uniform(20, 400) if is_heavy else generator.uniform(2, 30)
    seconds = generator.lognormvariate(0, 1) * (6 if is_heavy else 1.5) * 3600
    job = ModelledJob(
        job_id=job_id,
        user=user,
        resources=Resources(min_nodes, max_nodes),
        step_count=ceil(seconds / step_seconds),
        get_step_seconds=lambda count: step_seconds * (max_nodes / count) ** 0.9,
        start_seconds=generator.uniform(20, 60) if is_heavy else 5.0,
    )
    return job, seconds * max_nodes


def draw_trace(seed: int, seconds: float) -> list[tuple[float, ModelledJob]]:
    """Return (arrival time, job) in order. Heavy users submit in bursts."""
    generator = random.Random(seed)
    trace = []
    loads = [([user], load) for user, load in zip(HEAVY_USERS, HEAVY_LOADS, strict=True)]
    for users, load in [*loads, (LIGHT_USERS, LIGHT_LOAD)]:
        now = 0.0
        while now < seconds:
            burst_size = 1 if users is LIGHT_USERS else generator.randint(1, 8)
            jobs = [
                draw_job(generator, f"job{len(trace) + index}", generator.choice(users))
                for index in range(burst_size)
            ]
            trace += [(now, job) for job, _ in jobs]
            gap_seconds = sum(work for _, work in jobs) / (load * CLUSTER_SIZE)
            now += gap_seconds * generator.uniform(0.5, 1.5)
    return sorted(trace, key=lambda item: item[0])


@dataclass
class Shares:
    """What users held, and their equal parts of it, while at least two of them had a backlog."""

    held: Counter[str] = field(default_factory=Counter)
    equal: Counter[str] = field(default_factory=Counter)

    def add_interval(self, backlog: set[str], counts: Counter[str], seconds: float) -> None:
        """Add a time in which users held `counts` nodes."""
        for user in backlog if len(backlog) > 1 else ():
            self.held[user] += counts[user] * seconds
            self.equal[user] += statistics.fmean(counts[other] for other in backlog) * seconds

    def get_worst_deviation(self) -> float:
        """Return the largest relative difference between a user's share and the equal one."""
        return max(abs(self.held[user] / self.equal[user] - 1) for user in self.equal)


@dataclass
class Totals:
    """Sums over a replay.

    A backlog is either jobs that can use half of the cluster (`by_demand`), or a queued job
    (`by_queue`). The second omits the turns in which all of a user's jobs run.
    """

    waiting_seconds: float = 0.0
    allocated: float = 0.0
    loading: float = 0.0
    by_demand: Shares = field(default_factory=Shares)
    by_queue: Shares = field(default_factory=Shares)
    idle_since: dict[str, float] = field(default_factory=dict)
    longest_idle_seconds: float = 0.0

    def add_interval(self, jobs: list[ModelledJob], start: float, stop: float) -> None:
        """Add a time in which `jobs` did not change."""
        counts: Counter[str] = Counter()
        demands: Counter[str] = Counter()
        for job in jobs:
            counts[job.user] += len(job.nodes)
            demands[job.user] += job.resources.max_nodes
            self.loading += len(job.nodes) * max(0.0, min(stop, job.running_at) - start)
        queued = {job.user for job in jobs if not job.nodes}
        if queued:
            self.waiting_seconds += stop - start
            self.allocated += counts.total() * (stop - start)
        demanding = {user for user in HEAVY_USERS if 2 * demands[user] >= CLUSTER_SIZE}
        self.by_demand.add_interval(demanding, counts, stop - start)
        self.by_queue.add_interval(queued.intersection(HEAVY_USERS), counts, stop - start)
        self.idle_since = {u: self.idle_since.get(u, start) for u in queued if not counts[u]}
        oldest = min(self.idle_since.values(), default=stop)
        self.longest_idle_seconds = max(self.longest_idle_seconds, stop - oldest)


def replay_trace(policy: str, seed: int, seconds: float) -> str:
    """Return one row of the table."""
    trace = draw_trace(seed, seconds)
    totals = Totals()
    scheduler = POLICIES[policy]()
    model = QueueModel(scheduler, Registry(), [f"node{i:03}" for i in range(CLUSTER_SIZE)], 0.0)
    scheduler.model = model
    arrivals = trace[::-1]
    limits = {}
    finished_count = 0
    while model.now < seconds:
        while arrivals and arrivals[-1][0] <= model.now:
            job = arrivals.pop()[1]
            runs = [other for other in model.jobs if other.nodes]
            if job.user in LIGHT_USERS and all(other.user != job.user for other in model.jobs):
                limits[job.job_id] = 10 + max((run.step_seconds for run in runs), default=0)
            model.jobs.append(job)
        model.start_jobs()
        start = model.now
        jobs = list(map(copy, model.jobs))
        next_arrival = arrivals[-1][0] if arrivals else seconds
        finished_count += len(model.advance_time(min(next_arrival, start + DECISION_SECONDS)))
        totals.add_interval(jobs, start, model.now)
    waits = {
        job.job_id: (seconds if job.started_at is None else job.started_at) - arrival
        for arrival, job in trace
        if job.user in LIGHT_USERS
    }
    percentiles = statistics.quantiles(waits.values(), n=100)
    return " | ".join(
        [
            f"| {policy}",
            f"{finished_count} / {len(trace)}",
            f"{totals.allocated / (CLUSTER_SIZE * totals.waiting_seconds):.1%}",
            f"{totals.loading / (CLUSTER_SIZE * seconds):.1%}",
            f"{totals.by_demand.get_worst_deviation():.1%} / "
            f"{totals.by_queue.get_worst_deviation():.1%}",
            f"{percentiles[49]:,.0f} / {percentiles[98]:,.0f}",
            f"{statistics.fmean(waits[key] <= limit for key, limit in limits.items()):.1%}",
            f"{totals.longest_idle_seconds / 3600:.1f} |",
        ]
    )


def main() -> None:
    """Print one row per policy."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--days", type=float, default=21)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--policy", choices=POLICIES, action="append")
    arguments = parser.parse_args()
    print(
        "| Policy (simulated) | Jobs finished | Allocated while work waits | Spent loading "
        "| Worst share against equal, by demand / by queue "
        "| Light wait, median / p99 (s) "
        "| Light starts within a step + 10 s | Longest time without a node (h) |\n"
        + "|---" * 8
        + "|"
    )
    for policy in arguments.policy or POLICIES:
        print(replay_trace(policy, arguments.seed, arguments.days * DAY_SECONDS), flush=True)


if __name__ == "__main__":
    main()
