"""An estimate of a layout's step, about a thousand times as fast as its simulation.

It only ranks candidates: predictions and memory checks come from the lowered programs.
"""

from collections import Counter
from math import ceil, log2
from typing import NamedTuple

import numpy as np

from soapstone.planner.cost import rates
from soapstone.planner.cost.drift import compute_expected_rise, get_coupling_factor
from soapstone.planner.cost.node_groups import GroupRates
from soapstone.planner.cost.operator_costs import Array
from soapstone.planner.cost.pipeline import WaveStage, distribute_work, run_wave
from soapstone.planner.cost.stage_loads import StageLoads
from soapstone.planner.layout import Layout
from soapstone.planner.memory.slots import (
    RESERVED_FRACTION,
    count_backward_sliced,
    count_sliced,
    count_useful_slots,
    list_slot_weights,
)
from soapstone.planner.problem import Problem
from soapstone.planner.workload import get_fill, get_micro_batch_count
from soapstone.program.slicing import list_slices

_BOUND_WEIGHT = 0.98

_QUEUE_NORM = 3
"""Two limits on a pace combine in this norm, since queues form before either binds."""

_SLICED_SLOT_RATIO = 0.8
"""Slices of input gradients keep their temporary tensors in gradient frames, not in the slot."""

_GRADIENT_FRAME_RATIO = 0.65
"""The size of such a frame over that of a slot without slices."""

_QUEUEING_FRACTION = 0.5
"""A task waits for this part of what would remain of another, if tasks arrived at random."""


class Estimate(NamedTuple):
    """`memory_ratio` is the least possible arena over the limit, on the tightest node.

    If the layout `is_memory_bound`, it could use more slots. Each group waits for its
    `idle_fractions` of the time until it could end. Slices add `slice_count` tasks to each stage.
    """

    step_seconds: float
    memory_ratio: float
    is_memory_bound: bool
    idle_fractions: tuple[float, ...]
    slice_count: int


def blend_bound(executor_seconds: float, bound_seconds: float) -> float:
    """Return nearly the larger time, so that plans which a disk or link bounds do not all tie.

    If that rate was measured too low, the plan that computes faster is the faster one.
    """
    return executor_seconds + _BOUND_WEIGHT * max(0.0, bound_seconds - executor_seconds)


def _combine_limits(first_seconds: float, second_seconds: float) -> float:
    return float((first_seconds**_QUEUE_NORM + second_seconds**_QUEUE_NORM) ** (1 / _QUEUE_NORM))


def estimate_layout(problem: Problem, layout: Layout) -> Estimate:
    """Return the estimate for `layout`."""
    return _Estimator(problem, layout).estimate_step()


class _Estimator:
    """Arrays have a value for each stage, or after `@ self._members` for a node of each group."""

    def __init__(self, problem: Problem, layout: Layout) -> None:
        self._problem = problem
        self._layout = layout
        self._loads = loads = StageLoads(problem, layout)
        self._count = count = get_micro_batch_count(problem.job, layout.tokens)
        groups = layout.list_groups()
        self._groups = GroupRates(*np.array([group.rates for group in groups]).T)
        self._members = np.eye(len(groups) + 1, len(groups))
        self._members[-1] = 1
        self._members = self._members[loads.group_indices]
        # Some remainders of the micro-batches go to other replicas in each stage.
        makespans = [
            group.get_makespan(count * laps) / laps + group.get_makespan(count)
            for group, laps in Counter(stage.group for stage in loads.stages).items()
        ]
        self._shares = loads.groups.mean_speed * np.take(makespans, loads.group_indices) / 2
        if layout.shares_head:
            self._shares[-1] = count / loads.groups.replica_count[-1]
        self._slicing = self._choose_slicing()
        if any(self._slicing[0][1:]):
            loads.resident_bytes += _GRADIENT_FRAME_RATIO * loads.slot_bytes
            loads.slot_bytes *= _SLICED_SLOT_RATIO
            loads.transfer_seconds /= self._slicing[1]
        self._work_seconds = self._shares * loads.busy_seconds.sum(axis=0)

    def estimate_step(self) -> Estimate:
        problem = self._problem
        loads = self._loads
        members = self._members
        groups = self._groups
        node_counts = groups.replica_count * groups.width
        owned_bytes = loads.owned_bytes @ members
        least_bytes = (loads.resident_bytes + loads.slot_bytes) @ members + owned_bytes
        least_bytes += problem.buffer_bytes + (loads.scratch_bytes[:, None] * members).max(axis=0)
        slot_counts, is_memory_bound = self._count_slots(least_bytes)
        owned = loads.owned_elements @ members
        state_bytes, disk_bytes, store_seconds, store_uplink_seconds = self._measure_stores(owned)
        start_times = disk_bytes * rates.STORE_SECONDS_PER_BYTE + rates.COMMIT_CPU_SECONDS
        start_times *= groups.thread_scale * groups.core_share
        start_times += state_bytes / 2 * groups.remote_core_seconds
        start_times += loads.fetch.core_seconds @ members
        busy_seconds = (self._work_seconds + loads.flush.core_seconds) @ members + start_times
        store_link_seconds = np.maximum(
            state_bytes / 2 * groups.remote_seconds, store_uplink_seconds.max()
        )
        seconds, ends = self._run_waves(slot_counts, start_times, store_link_seconds)
        seconds *= get_coupling_factor(problem.hardware, self._layout.is_coupled)
        deviations = problem.hardware.speed_deviation / np.sqrt(node_counts)
        seconds += compute_expected_rise(busy_seconds, deviations)
        link_seconds = self._shares * loads.link_seconds + loads.fetch.seconds + loads.flush.seconds
        link_seconds = link_seconds @ members
        seconds = _combine_limits(seconds, max(link_seconds.max(), loads.uplink_seconds.max()))
        # The previous step's state has the whole step to reach its holders.
        link_seconds += state_bytes / 2 * groups.remote_seconds
        uplink_seconds = loads.uplink_seconds + store_uplink_seconds
        seconds = blend_bound(seconds, max(store_seconds, link_seconds.max(), uplink_seconds.max()))
        seconds += self._get_update_seconds((owned / groups.mean_speed).max())
        # Other nodes can own the chunks that a group has no memory for.
        memory_ratio = max(
            ((least_bytes - owned_bytes) / groups.arena_bytes.clip(1)).max(),
            node_counts @ least_bytes / len(problem.hardware) / problem.mean_arena_bytes,
        )
        idle_fractions = tuple((1 - busy_seconds / ends).clip(0).tolist())
        return Estimate(
            float(seconds),
            float(memory_ratio),
            is_memory_bound,
            idle_fractions,
            sum(self._slicing[0]) * (self._slicing[1] - 1),
        )

    def _measure_stores(self, owned: Array) -> tuple[Array, Array, float, Array]:
        """Return each group's moved and disk bytes, the longest store, and each uplink's seconds.

        A node also stores the state of its partner, which is half of the cluster away.
        """
        problem = self._problem
        hardware = self._problem.hardware
        elements = np.zeros(len(hardware))
        groups = self._layout.list_groups()
        for group, element_count in zip(groups, owned, strict=True):
            elements[group.nodes] = element_count
        distance = len(hardware) // 2
        held = np.roll(elements, distance) * bool(distance)
        own_bytes = elements * problem.written_bytes_per_element
        held_bytes = held * (problem.written_bytes_per_element + problem.replayed_bytes_per_element)
        thread_seconds, disk_seconds = problem.store_byte_seconds
        seconds = np.maximum(own_bytes, held_bytes) * thread_seconds
        seconds = max(seconds.max(), ((own_bytes + held_bytes) * disk_seconds).max())
        partners = [group.nodes[held[group.nodes].argmax()] for group in groups]
        racks = np.array(hardware.rack_numbers)
        sent_elements = np.bincount(racks, elements * (racks != np.roll(racks, -distance)))
        return (
            (owned + held[partners]) * problem.sent_bytes_per_element,
            own_bytes[partners] + held_bytes[partners],
            seconds + rates.COMMIT_SECONDS + rates.COMMIT_CPU_SECONDS,
            np.multiply(
                sent_elements, problem.sent_bytes_per_element * hardware.uplink_byte_seconds
            ),
        )

    def _count_slots(self, least_bytes: Array) -> tuple[Array, bool]:
        """Return the slots of a replica of each stage, and whether memory limits them."""
        loads = self._loads
        members = self._members
        step_seconds = (self._work_seconds @ members).max()
        path_seconds = loads.busy_seconds[:2].sum(axis=0) + 2 * loads.transfer_seconds
        away_fractions = (path_seconds.sum() - path_seconds) / step_seconds
        lane_count = self._layout.lane_count
        extra_counts = count_useful_slots(self._shares, away_fractions, lane_count, self._count) - 1
        weights = list_slot_weights(len(extra_counts))
        spare_bytes = (1 - RESERVED_FRACTION) * self._groups.arena_bytes - least_bytes
        is_short = spare_bytes < (extra_counts * loads.slot_bytes) @ members
        fractions = spare_bytes.clip(0) / (
            1 + (weights * extra_counts * loads.slot_bytes) @ members
        )
        fractions = np.where(members * is_short, fractions, np.inf).min(axis=1)
        return np.floor(1 + extra_counts * (weights * fractions).clip(0, 1)), bool(is_short.any())

    def _run_waves(
        self, slot_counts: Array, start_times: Array, store_seconds: Array
    ) -> tuple[float, Array]:
        """Return when the last gradient has been sent, and when each group could end.

        The first wave fills the first stage's slots. The rest follow at the pace of the busiest
        group, or of the stage whose slots are scarcest (Little's law).
        """
        loads = self._loads
        count = self._count
        shares_head = self._layout.shares_head
        total_slots = (slot_counts * loads.groups.replica_count).clip(0, count)
        wave_fraction = total_slots[0] / count
        latencies = self._measure_latencies()
        stages = self._list_wave_stages(wave_fraction, latencies)
        head = stages.pop() if shares_head else None
        speeds = self._groups.mean_speed * self._groups.replica_count
        ends, path_time, spread_seconds = run_wave(stages, head, start_times, store_seconds, speeds)
        step_seconds = self._work_seconds[: len(stages)] @ self._members[: len(stages)]
        step_seconds = distribute_work(step_seconds, speeds, self._work_seconds[-1] * shares_head)
        ends += (1 - wave_fraction) * step_seconds + loads.flush.core_seconds @ self._members
        rest_seconds = (1 - wave_fraction) * step_seconds.max()
        # A micro-batch holds a slot until it has returned, and its weight gradient has run.
        way_seconds = (latencies[:2].sum(axis=0) + 2 * loads.transfer_seconds)[::-1].cumsum()[::-1]
        away_seconds = way_seconds - latencies[:2].sum(axis=0)
        held_seconds = away_seconds + loads.task_seconds.sum(axis=0)
        wave_counts = count / total_slots
        # A later stage with fewer slots is slow during about half of the first wave too.
        counted_seconds = (total_slots[0] - total_slots).clip(0) / count * step_seconds.max() / 2
        slot_seconds = ((wave_counts - 1) * held_seconds - counted_seconds).clip(0)
        # The last wave starts when as many micro-batches of the previous have returned as it has.
        last_seconds = (np.ceil(wave_counts) - wave_counts) * (held_seconds - spread_seconds)
        # Only micro-batches that are away can leave a replica without work.
        queue_seconds = (slot_seconds * away_seconds / held_seconds).max()
        later_seconds = max(
            _combine_limits(queue_seconds, rest_seconds), (slot_seconds + last_seconds).max()
        )
        wave_seconds = max(ends.max() - rest_seconds, path_time)
        return float(wave_seconds + later_seconds), ends

    def _measure_latencies(self) -> Array:
        """Return the time of each task, with the wait for a running one that cannot yield."""
        loads = self._loads
        members = self._members
        squares = self._shares * (loads.busy_seconds[:2] ** 2).sum(axis=0)
        remaining_seconds = squares @ members / (self._work_seconds @ members) / 2
        wait_seconds = members @ remaining_seconds / members.sum(axis=1) * (1 - 1 / self._count)
        latencies = loads.task_seconds.copy()
        latencies[:2] += _QUEUEING_FRACTION * wait_seconds
        return latencies

    def _list_wave_stages(self, wave_fraction: float, latencies: Array) -> list[WaveStage]:
        """Return the stages for `wave_fraction` of a step. Slicing changes `latencies`."""
        loads = self._loads
        wave_seconds = wave_fraction * self._shares * loads.busy_seconds
        first_latencies = latencies.copy()
        sliced_counts, slice_count, slowdown = self._slicing
        for phase, sliced_count in enumerate(sliced_counts):
            if not sliced_count:
                continue
            sliced_shares = self._shares * sliced_count / self._count
            wave_seconds[phase] += (slowdown - 1) * sliced_shares * loads.busy_seconds[phase]
            # The next stage starts after the first slice, and ends after the last.
            next_seconds = np.pad(latencies[phase], 1)[slice(0, -2) if phase else slice(2, None)]
            lead_seconds = np.minimum(latencies[phase], next_seconds) * (1 - 1 / slice_count)
            first_latencies[phase] = slowdown * (latencies[phase] - lead_seconds)
            if sliced_count == self._count:
                latencies[phase] = first_latencies[phase]
            elif loads.group_indices[-1] in loads.group_indices[:-1]:
                # The last stage starts late, so no gradient fills the gap before the unsliced ones.
                first_latencies[phase] = latencies[phase]
        # Weight gradients end matrix by matrix. The caller counts the flushes' time on the cores.
        last_seconds = np.where(loads.is_deferred, wave_seconds[2], loads.busy_seconds[1])
        overlaps = loads.flush.core_seconds + np.minimum(last_seconds, loads.flush.seconds) / 2
        transfers = (loads.transfer_seconds, loads.fetch.seconds, loads.flush.seconds, overlaps)
        rows = np.array([*wave_seconds, first_latencies[0], *latencies, *transfers]).T.tolist()
        groups = loads.group_indices.tolist()
        return [WaveStage(group, *row) for group, row in zip(groups, rows, strict=True)]

    def _choose_slicing(self) -> tuple[list[int], int, float]:
        """Return each phase's sliced micro-batches, their slices, and the factor on their time."""
        problem = self._problem
        layout = self._layout
        groups = self._groups
        replica_count = int(groups.replica_count.sum())
        has_laps = len(layout.stages) >= 2 * len(groups.width)
        counts = [count_sliced(self._count, replica_count, has_laps)]
        if not counts[0] or self._loads.groups.width[:-1].max(initial=1) > 1:
            return [], 0, 1.0
        if self._loads.is_deferred.all():
            counts.append(count_backward_sliced(self._count, replica_count))
        slices = list_slices(problem.job, problem.graph, layout.build_strategy(problem.hardware))
        rows = layout.tokens * get_fill(problem.job, layout.tokens)
        slowdown = rates.get_slice_slowdown(
            problem.job.precision, problem.graph.sparsity, rows, len(slices)
        )
        return counts * bool(slices), len(slices), slowdown

    def _get_update_seconds(self, element_count: float) -> float:
        """Return the time of the optimizer and the barrier, which overlap nothing."""
        problem = self._problem
        hardware = self._problem.hardware
        work = rates.get_memory_work(
            element_count * (rates.CONVERT_BYTES_PER_ELEMENT + rates.UPDATE_BYTES_PER_ELEMENT),
            2 * ceil(element_count / problem.mean_chunk_elements),
        )
        level_seconds = hardware.round_trip_seconds + 2 * rates.MESSAGE_SECONDS
        barrier_seconds = level_seconds * log2(len(hardware)) + rates.STEP_SECONDS
        return hardware.get_seconds(problem.reference_node, work) + barrier_seconds
