"""Answers to measured speeds: a new schedule for running workers, or a plan without stragglers."""

from collections import Counter, defaultdict
from contextlib import suppress
from dataclasses import replace
from statistics import median_high
from typing import NamedTuple

import numpy as np

from soapstone.planner.assembly import Assembler
from soapstone.planner.planning import pause_collector, plan_job
from soapstone.planner.problem import Problem
from soapstone.planner.simulator import simulate_step
from soapstone.planner.stage_profile import PhaseProfile
from soapstone.planner.task_times import list_stage_timings, list_useful_in_flight
from soapstone.planner.workload import get_step_tokens
from soapstone.program.schedule import Routes, StageTiming, assign_routes, order_tasks
from soapstone.spec.cluster import Cluster, Node
from soapstone.spec.errors import InputError
from soapstone.spec.job import Job
from soapstone.spec.plan import Phase, Plan, Schedule

_MAX_SUBDIVISION, _MAX_SUBDIVIDED_TASK_COUNT = 16, 100_000
_SUBDIVISION_GAIN = 1.02
"""Smaller micro-batches are tried only if they divide the busiest node's time by more than this."""

_SELECTIVE_ATTEMPTS, _MAX_FIT_ATTEMPTS = 2, 8
_USABLE_MEMORY_FRACTION = 0.99
_STRAGGLER_RATIO = 0.7
"""A node with a CPU, link or disk below this part of the median node's is tried for eviction."""


class Rebalanced(NamedTuple):
    """The best `schedule` that was found, and its and the running schedule's simulated times."""

    schedule: Schedule
    step_seconds: float
    running_step_seconds: float


@pause_collector()
def rebalance_plan(job: Job, cluster: Cluster, plan: Plan, running: Schedule) -> Rebalanced:
    """Route and order the micro-batches of `plan` for the speeds in `cluster`.

    Strategy and owners stay, so the workers of `plan` can change from `running` to the result
    between two steps. No node exceeds its own memory or the plan's predicted peak.
    """
    by_name = {node.name: node for node in cluster.nodes}
    nodes = [by_name[name] for name in plan.nodes]
    problem = Problem(job, cluster.select_nodes(nodes), plan.snapshot_interval)
    rescheduler = _Rescheduler(problem, plan)
    schedules = dict.fromkeys([running, *rescheduler.list_schedules()])
    seconds = {schedule: rescheduler.simulate_schedule(schedule) for schedule in schedules}
    best = min(seconds, key=seconds.__getitem__)
    return Rebalanced(best, seconds[best], seconds[running])


def search_with_eviction(job: Job, cluster: Cluster, search_seed: int) -> Plan:
    """Search on all nodes, and again without the stragglers. Return the faster plan."""
    plans, nodes = [plan_job(job, cluster, "search", search_seed)], _list_fast_nodes(cluster)
    if (job.resources.min_nodes or 1) <= len(nodes) < len(cluster.nodes):
        with suppress(InputError):
            plans.append(plan_job(job, cluster.select_nodes(nodes), "search", search_seed))
    return min(plans, key=lambda plan: plan.predicted.step_seconds)


def _list_fast_nodes(cluster: Cluster) -> list[Node]:
    """Disks and links get a wider margin, because their measurements are noisier."""
    rates = [
        (node.gflops_per_core, node.network_gbit_s**0.25, node.disk_write_mb_s**0.25)
        for node in cluster.nodes
    ]
    limits = [_STRAGGLER_RATIO * median_high(column) for column in zip(*rates, strict=True)]
    return [
        node
        for node, node_rates in zip(cluster.nodes, rates, strict=True)
        if all(rate >= limit for rate, limit in zip(node_rates, limits, strict=True))
    ]


class _Rescheduler(Assembler):
    """Builds and simulates other schedules for the strategy and owners of a plan."""

    def __init__(self, problem: Problem, plan: Plan) -> None:
        super().__init__(problem, plan.strategy)
        self._stages, self._planned = plan.strategy.stages, plan.schedule
        program, node_programs, task_bytes = self._expand_nodes(plan.schedule)
        self._assembly = self._measure(program, node_programs, task_bytes, plan.list_owners())
        usable = [int(_USABLE_MEMORY_FRACTION * n.memory_bytes) for n in problem.hardware.nodes]
        limits = np.minimum(usable, plan.predicted.peak_memory_bytes)
        self._max_task_bytes = task_bytes + np.maximum(0, limits - self._assembly.memory_bytes)
        self._expanded = {plan.schedule: (program, node_programs)}
        self._profiles_by_count: dict[int, list[list[PhaseProfile]]] = {}

    def list_schedules(self) -> list[Schedule]:
        """Return the planned schedule, and new ones with its and with a finer micro-batch size."""
        options: list[tuple[list[StageTiming], Routes]] = []
        hardware, best_seconds = self._problem.hardware, float("inf")
        for count in self._list_counts():
            timings = list_stage_timings(hardware, self._stages, self._get_profiles(count))
            routes = assign_routes(self._stages, timings, count)
            seconds = self._get_busiest_seconds(timings, routes)
            if seconds * _SUBDIVISION_GAIN < best_seconds:
                options[1:], best_seconds = [(timings, routes)], seconds
        return [self._planned, *filter(None, (self._fit_schedule(*option) for option in options))]

    def simulate_schedule(self, schedule: Schedule) -> float:
        """Return the step time of `schedule`."""
        program, node_programs = self._expanded.get(schedule) or self._expand_nodes(schedule)[:2]
        profiles = self._get_profiles(schedule.micro_batch_count)
        assembly = replace(
            self._assembly, program=program, node_programs=node_programs, profiles=profiles
        )
        return simulate_step(self._problem, assembly).step_seconds

    def _list_counts(self) -> list[int]:
        """Return the planned micro-batch count, and its multiples that share samples evenly."""
        job, count = self._problem.job, self._planned.micro_batch_count
        max_factor = min(_MAX_SUBDIVISION, _MAX_SUBDIVIDED_TASK_COUNT // len(self._planned.order))
        multiples = range(2 * count, min(max_factor * count, job.global_batch_size) + 1, count)
        is_uniform = job.data.packing == "concatenate"
        return [count, *(n for n in multiples if not is_uniform or job.global_batch_size % n == 0)]

    def _get_profiles(self, count: int) -> list[list[PhaseProfile]]:
        if count not in self._profiles_by_count:
            fill = get_step_tokens(self._problem.job) / (count * self._strategy.micro_batch_tokens)
            self._profiles_by_count[count] = [
                [PhaseProfile(templates, stage, phase, fill) for phase in Phase]
                for stage, templates in enumerate(self._lowerings[0].templates)
            ]
        return self._profiles_by_count[count]

    def _get_busiest_seconds(self, timings: list[StageTiming], routes: Routes) -> float:
        seconds: dict[int, float] = defaultdict(float)
        for stage, timing, route in zip(self._stages, timings, routes, strict=True):
            for replica, count in Counter(route).items():
                for node in stage.replicas[replica]:
                    seconds[node] += count * sum(timing.task_seconds[replica])
        return max(seconds.values())

    def _fit_schedule(self, timings: list[StageTiming], routes: Routes) -> Schedule | None:
        """Lower the in-flight limits of replicas that exceed their memory, until none does.

        A new order also changes how long other nodes hold their outboxes, so later attempts lower
        all replicas of those stages, which ends the search.
        """
        useful = list_useful_in_flight(self._stages, timings, routes)
        planned = self._count_planned_in_flight()
        limits = [
            [max(1, min(limit, planned[stage, replica])) for replica, limit in enumerate(row)]
            for stage, row in enumerate(useful)
        ]
        first_limits = [list(row) for row in limits]
        for attempt in range(_MAX_FIT_ATTEMPTS):
            schedule = Schedule(routes, order_tasks(self._stages, timings, routes, limits))
            program, node_programs, task_bytes = self._expand_nodes(schedule)
            is_over = task_bytes > self._max_task_bytes
            if not is_over.any():
                self._expanded[schedule] = (program, node_programs)
                return schedule
            for row, first_row, stage in zip(limits, first_limits, self._stages, strict=True):
                exceeding = is_over[np.array(stage.replicas)].any(axis=1).tolist()
                is_whole_stage = attempt >= _SELECTIVE_ATTEMPTS and any(exceeding)
                for replica, (limit, first) in enumerate(zip(row, first_row, strict=True)):
                    is_lowered = exceeding[replica] or (is_whole_stage and limit == first)
                    row[replica] = max(1, limit - is_lowered)
        return None

    def _count_planned_in_flight(self) -> Counter[tuple[int, int]]:
        """Return the most micro-batches that each (stage, replica) holds in the planned order."""
        current: Counter[tuple[int, int]] = Counter()
        peaks: Counter[tuple[int, int]] = Counter()
        for task in self._planned.order:
            key = (task.stage, self._planned.routes[task.stage][task.micro_batch])
            last_phase = Phase.INPUT_GRADIENT + self._stages[task.stage].defer_weight_gradients
            current[key] += (task.phase == Phase.FORWARD) - (task.phase == last_phase)
            peaks[key] = max(peaks[key], current[key])
        return peaks
