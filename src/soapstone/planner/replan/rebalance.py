"""Answers to measured speeds: a new schedule for running workers, or a plan without stragglers."""

from collections import Counter, defaultdict
from contextlib import suppress
from dataclasses import replace
from math import inf
from statistics import median_high
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.planner.assembly import Assembler
from soapstone.planner.cost.stage_profile import PhaseProfile
from soapstone.planner.cost.task_times import list_stage_timings, list_useful_in_flight
from soapstone.planner.planning import pause_collector, plan_job
from soapstone.planner.problem import Problem
from soapstone.planner.simulator.step import simulate_step
from soapstone.planner.workload import get_step_tokens
from soapstone.program.schedule import Routes, StageTiming, assign_routes, order_tasks
from soapstone.spec.cluster import Cluster, Node
from soapstone.spec.errors import InputError
from soapstone.spec.job import Job
from soapstone.spec.plan import Phase, Plan, Schedule, can_reassign

_MAX_SUBDIVISION, _MAX_SUBDIVIDED_TASK_COUNT = 16, 100_000
_SUBDIVISION_GAIN = 1.02
"""Smaller micro-batches are tried only if they divide the busiest node's time by more than this."""

_MAX_BYPASS_LOSS = 1.1
"""Routes that bypass the stragglers are tried if the busiest node's time grows by at most this."""

_SELECTIVE_ATTEMPTS, _MAX_FIT_ATTEMPTS = 3, 9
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


def _block_stragglers(timing: StageTiming) -> StageTiming:
    """Return `timing` with infinite task times for the replicas far slower than the median one."""
    limit = median_high(map(sum, timing.task_seconds)) / _STRAGGLER_RATIO
    seconds = [phases if sum(phases) <= limit else [inf] for phases in timing.task_seconds]
    return timing._replace(task_seconds=seconds)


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
        """Return the planned schedule, and new ones with its and with a finer micro-batch size.

        One bypasses the stragglers, whose long tasks delay a pipeline even if they are few.
        """
        options: list[tuple[list[StageTiming], Routes]] = []
        hardware, best_seconds = self._problem.hardware, inf
        for count in self._list_counts():
            timings = list_stage_timings(hardware, self._stages, self._get_profiles(count))
            routes = assign_routes(self._stages, timings, count)
            seconds = self._get_busiest_seconds(timings, routes)
            if seconds * _SUBDIVISION_GAIN < best_seconds:
                options[1:], best_seconds = [(timings, routes)], seconds
        timings, routes = options[-1]
        bypass = assign_routes(self._stages, list(map(_block_stragglers, timings)), len(routes[0]))
        bypass_seconds = self._get_busiest_seconds(timings, bypass)
        if bypass != routes and bypass_seconds <= _MAX_BYPASS_LOSS * best_seconds:
            options.append((timings, bypass))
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
        """Return the planned micro-batch count, and its multiples that share samples evenly.

        Micro-batches that can be reassigned are small enough already (journal/search.md).
        """
        job, count = self._problem.job, self._planned.micro_batch_count
        if can_reassign(self._stages, count):
            return [count]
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

        A replica starts with the highest planned limit of its stage, because its share may have
        grown. Only a node's last stage is lowered at first, as its frames are freed soonest. A new
        order also changes how long other nodes hold their outboxes, so later attempts lower all
        replicas of those stages, which ends the search.
        """
        useful = list_useful_in_flight(self._stages, timings, routes)
        planned = self._count_planned_in_flight()
        limits = [np.minimum(row, peaks.max()) for row, peaks in zip(useful, planned, strict=True)]
        first_limits = [np.minimum(*pair) for pair in zip(limits, planned, strict=True)]
        for attempt in range(_MAX_FIT_ATTEMPTS):
            order = order_tasks(self._stages, timings, routes, [row.tolist() for row in limits])
            schedule = Schedule(routes, order)
            program, node_programs, task_bytes = self._expand_nodes(schedule)
            is_over = task_bytes > self._max_task_bytes
            if not is_over.any():
                self._expanded[schedule] = (program, node_programs)
                return schedule
            for stage, row in reversed(list(enumerate(limits))):
                nodes = np.array(self._stages[stage].replicas)
                is_lowered = is_over[nodes].any(axis=1)
                if attempt >= _SELECTIVE_ATTEMPTS and is_lowered.any():
                    is_lowered |= row >= first_limits[stage]
                lowered = np.minimum(row - 1, planned[stage]) if attempt else row - 1
                limits[stage] = np.where(is_lowered, np.maximum(1, lowered), row)
                if not attempt:
                    is_over[nodes] = False
        return None

    def _count_planned_in_flight(self) -> list[NDArray[np.int64]]:
        """Return the most micro-batches that each replica of each stage holds in the plan."""
        current: Counter[tuple[int, int]] = Counter()
        peaks = [np.zeros(len(stage.replicas), np.int64) for stage in self._stages]
        for task in self._planned.order:
            stage, replica = task.stage, self._planned.routes[task.stage][task.micro_batch]
            last_phase = Phase.INPUT_GRADIENT + self._stages[stage].defer_weight_gradients
            current[stage, replica] += (task.phase == Phase.FORWARD) - (task.phase == last_phase)
            peaks[stage][replica] = max(peaks[stage][replica], current[stage, replica])
        return peaks
