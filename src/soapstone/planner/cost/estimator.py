"""An estimate of a layout's step, about a hundred times as fast as its simulation.

It only ranks candidates: predictions and memory checks come from the lowered programs.
"""

from dataclasses import dataclass
from math import ceil, log2, sqrt
from typing import NamedTuple

import numpy as np

from soapstone.planner.cost import rates
from soapstone.planner.cost.drift import compute_expected_rise
from soapstone.planner.cost.lane import LaneStage, Slicing, run_lane
from soapstone.planner.cost.node_groups import NodeGroup
from soapstone.planner.cost.operator_costs import Array, StageCost
from soapstone.planner.layout import Layout, Placement, Residency
from soapstone.planner.memory.slots import (
    RESERVED_FRACTION,
    SlotCounts,
    SlotDemand,
    choose_lane_count,
    count_sliced,
)
from soapstone.planner.problem import Problem
from soapstone.planner.workload import get_fill, get_micro_batch_count
from soapstone.program.arena_layout import (
    RECEIVE_BUFFER_COUNT,
    SEND_BUFFER_COUNT,
    get_recomputation_bytes,
)
from soapstone.program.ownership import OWNER_BYTES_PER_ELEMENT
from soapstone.program.slicing import list_slices

_BOUND_WEIGHT = 0.9

# These were fitted to the simulator (journal/search.md).
_LINK_NORM = 3
_CONTENDED_SLOWDOWN = 2
"""The weights of a group's later stages compete with the activations of its first."""

_QUEUEING_FRACTION, _LANE_FRACTION = 0.15, 0.5
"""How much later a task ends if it may share a replica with another, or a lane's cores."""


class Estimate(NamedTuple):
    """`memory_ratio` is the least possible arena over the limit, on the tightest node.

    If the layout `is_memory_bound`, it could use more slots. A node of each group
    works for `busy_seconds`. The estimate ran `task_count` tasks.
    """

    step_seconds: float
    memory_ratio: float
    is_memory_bound: bool
    busy_seconds: dict[NodeGroup, float]
    task_count: int


def blend_bound(executor_seconds: float, bound_seconds: float) -> float:
    """Return nearly the larger time, so that plans which a disk or link bounds do not all tie.

    If that rate was measured too low, the plan that computes faster is the faster one.
    """
    return executor_seconds + _BOUND_WEIGHT * max(0.0, bound_seconds - executor_seconds)


class Traffic(NamedTuple):
    """The elapsed time of transfers, and the time that they take from the cores of each node."""

    seconds: float = 0.0
    core_seconds: float = 0.0


@dataclass(slots=True)
class StageLoad:
    """One stage on a replica of its group's mean speed. Times are by phase, for one micro-batch.

    Tasks take `busy_seconds` from the cores, and end after `latency_seconds`. An input takes
    `transfer_seconds` to arrive. `fetch` and `flush` happen once a step. The links of a node are
    busy for `link_seconds` beside the tasks of each micro-batch.
    """

    busy_seconds: list[float]
    latency_seconds: list[float]
    transfer_seconds: float
    link_seconds: float
    fetch: Traffic
    flush: Traffic
    owned_elements: float
    owned_bytes: float
    resident_bytes: float
    slot_bytes: float
    scratch_bytes: float


class Estimator:
    """Estimates layouts for one problem."""

    def __init__(self, problem: Problem) -> None:
        self._problem, graph, hardware = problem, problem.graph, problem.hardware
        self.buffer_bytes = (
            8 * (SEND_BUFFER_COUNT + RECEIVE_BUFFER_COUNT) * max(problem.chunk_sizes)
        )
        self.buffer_bytes += get_recomputation_bytes(graph)
        self._chunk_elements = graph.parameter_count / len(graph.chunks)
        self._tied_elements = sum(
            p.region.element_count for p, n in graph.use_counts.items() if n > 1
        )
        level_seconds = hardware.round_trip_seconds + 2 * rates.MESSAGE_SECONDS
        self._barrier_seconds = level_seconds * log2(len(hardware)) + rates.STEP_SECONDS

    def get_exchange(
        self, group: NodeGroup, elements: float, layout: Layout, is_resident: bool, is_flush: bool
    ) -> Traffic:
        """Return the cost of a fetch or flush of `elements` between each node and their owners."""
        element_bytes, element_seconds = self._problem.get_format(is_resident, is_flush)
        cost = group.get_exchange_cost(layout.exchange if is_resident else "direct")
        message_seconds = elements / self._chunk_elements * group.message_seconds
        pack_seconds = elements * element_seconds * group.thread_scale
        # Some owners have one chunk more than others, and exchange it with every replica.
        skew = 1 + min(
            1.0, self._chunk_elements * (len(group.replicas) - 1) / 2 / max(1.0, elements)
        )
        return Traffic(
            skew * max(elements * element_bytes * cost.seconds + message_seconds, pack_seconds),
            elements * element_bytes * cost.core_seconds
            + (message_seconds + 2 * pack_seconds) * group.core_share,
        )

    def build_load(
        self,
        layout: Layout,
        stage: Placement,
        cost: StageCost,
        cut_bytes: tuple[float, float],
        lane_count: int,
    ) -> StageLoad:
        """Return the load of a stage of `cost`, whose ranks have `cut_bytes` at its two ends."""
        group, residency, problem = stage.group, stage.residency, self._problem
        fill, remote_cost = get_fill(problem.job, layout.tokens), group.remote_cost
        moved = fill * sum(cut_bytes)
        core_seconds = moved * (remote_cost.core_seconds / 2)
        core_seconds += (
            moved * rates.MEMORY_SECONDS_PER_BYTE * group.thread_scale * group.core_share
        )
        core_seconds += bool(moved) * (
            2 * rates.POST_SECONDS + group.message_seconds * group.core_share
        )
        rank_seconds = float(np.dot(cost[3:6], group.transfer_seconds)) / 2
        # A second lane computes during the transfers between ranks.
        hidden_seconds = rank_seconds - cost.transfer_bytes * group.rank_cost.core_seconds / 2
        hidden_seconds *= residency == Residency.BOTH and lane_count > 1
        busy = [seconds / group.mean_speed + core_seconds + rank_seconds for seconds in cost[:2]]
        busy.append(cost.weight_gradient_seconds / group.mean_speed)
        owned = cost.owned_elements / len(group.replicas)
        remote = cost.exchanged_elements * max(0.0, 1 - owned / max(1.0, cost.weight_elements))
        fetch = self.get_exchange(group, remote, layout, residency > Residency.NONE, False)
        flush = self.get_exchange(group, remote, layout, residency == Residency.BOTH, True)
        link_seconds = moved * remote_cost.seconds + 2 * rank_seconds * bool(hidden_seconds)
        wait_seconds = cost.weight_count * group.transfer_seconds[2] / 2 * bool(remote)
        byte_seconds = rates.MEMORY_SECONDS_PER_BYTE * group.thread_scale
        if residency == Residency.NONE:
            for phase in (0, 1):
                seconds = busy[phase] + fetch.core_seconds + 8 * owned * byte_seconds
                busy[phase] = max(seconds, fetch.seconds + wait_seconds)
            fetch = Traffic()
        if residency < Residency.BOTH:
            seconds = busy[2] + flush.core_seconds + 8 * cost.weight_elements * byte_seconds
            seconds += 32 * owned * byte_seconds * group.core_share
            busy[2] = max(seconds, flush.seconds + wait_seconds - busy[1] * (not stage.is_deferred))
            flush = Traffic()
        if not stage.is_deferred:
            busy[1:] = busy[1] + busy[2], 0.0
        element_bytes = sum(problem.resident_bytes[:residency])
        temporary_bytes = sum(problem.resident_bytes[residency:]) * cost.weight_elements
        slot_bytes = max(cost.saved_bytes, cost.kept_bytes * stage.is_deferred)
        transfer_seconds = group.transfer_seconds[2] + group.message_seconds
        return StageLoad(
            [max(seconds - hidden_seconds, rank_seconds) for seconds in busy[:2]] + busy[2:],
            [
                seconds
                * (
                    1
                    + _QUEUEING_FRACTION * (len(group.replicas) > 1)
                    + _LANE_FRACTION * bool(hidden_seconds)
                )
                for seconds in busy
            ],
            bool(cut_bytes[0]) * (transfer_seconds + fill * cut_bytes[0] * remote_cost.seconds / 2),
            link_seconds,
            fetch,
            flush,
            owned,
            owned * (OWNER_BYTES_PER_ELEMENT - element_bytes),
            element_bytes * cost.weight_elements,
            slot_bytes + 2 * sum(cut_bytes),
            cost.scratch_bytes * (1 + bool(hidden_seconds))
            + min(1.0, 4 / max(1.0, cost.weight_count)) * temporary_bytes,
        )

    def estimate_layout(self, layout: Layout) -> Estimate:
        """Return the estimate for `layout`."""
        problem, count = self._problem, get_micro_batch_count(self._problem.job, layout.tokens)
        replica_count = sum(len(group.replicas) for group in layout.list_groups())
        lane_count = choose_lane_count(count, replica_count)
        lane_count = lane_count if any(stage.group.width > 1 for stage in layout.stages) else 1
        loads, uplink_seconds = self._list_loads(layout, count, lane_count)
        members: dict[NodeGroup, list[StageLoad]] = {group: [] for group in layout.list_groups()}
        for stage, load in zip(layout.stages, loads, strict=True):
            members[stage.group].append(load)
        # Some remainders of the micro-batches go to other replicas in each stage.
        shares = {
            group: group.mean_speed
            * (group.get_makespan(count * len(items)) / len(items) + group.get_makespan(count))
            / 2
            for group, items in members.items()
        }
        task_seconds = {
            group: shares[group] * sum(sum(load.busy_seconds) for load in items)
            for group, items in members.items()
        }
        least_bytes = {
            group: self.buffer_bytes
            + max(load.scratch_bytes for load in items)
            + sum(load.resident_bytes + load.slot_bytes + load.owned_bytes for load in items)
            for group, items in members.items()
        }
        slot_counts, is_memory_bound = _count_slots(layout, loads, shares, least_bytes, lane_count)
        totals = {group: self._sum_step_work(group, items) for group, items in members.items()}
        ends, task_count = _run_lane(
            layout,
            loads,
            slot_counts,
            shares,
            totals,
            task_seconds,
            self._choose_slicing(layout, count, replica_count),
        )
        link_seconds = {
            group: shares[group] * sum(load.link_seconds for load in items)
            for group, items in members.items()
        }
        busy_seconds = {
            group: task_seconds[group] + totals[group].core_seconds for group in members
        }
        deviation = problem.hardware.speed_deviation / sqrt(min(len(g.nodes) for g in members))
        ends += compute_expected_rise(np.array(list(busy_seconds.values())), deviation)
        # Transfers queue long before a link is busy all the time.
        ends = float(
            np.linalg.norm([ends, max(*link_seconds.values(), uplink_seconds[0].max())], _LINK_NORM)
        )
        bounds = [
            max(link_seconds[group] + totals[group].seconds, self._get_store_seconds(group, items))
            for group, items in members.items()
        ]
        step_seconds = blend_bound(ends, max(*bounds, uplink_seconds.sum(axis=0).max()))
        step_seconds += max(self._get_update_seconds(*item) for item in members.items())
        # Other nodes can own the chunks that a group has no memory for.
        ratios = [
            (least_bytes[group] - sum(load.owned_bytes for load in items))
            / max(1, group.arena_bytes)
            for group, items in members.items()
        ]
        total_bytes = sum(len(group.nodes) * size for group, size in least_bytes.items())
        memory_ratio = max(*ratios, total_bytes / len(problem.hardware) / problem.mean_arena_bytes)
        return Estimate(
            float(step_seconds), memory_ratio, is_memory_bound, busy_seconds, task_count
        )

    def get_cut_bytes(self, stage: Placement, cut: int) -> float:
        """Return the bytes of a full micro-batch that cross `cut`, for a rank of `stage`."""
        style = stage.style
        shard_count = len(style.splits[min(cut, len(style.splits) - 1)].ranks)
        return self._problem.structure.live_bytes[cut] * style.tokens / shard_count

    def _choose_slicing(self, layout: Layout, count: int, replica_count: int) -> Slicing:
        problem, rows = self._problem, layout.tokens * get_fill(self._problem.job, layout.tokens)
        slice_count = len(
            list_slices(problem.job, problem.graph, layout.build_strategy(problem.hardware))
        )
        has_laps = len(layout.stages) >= 2 * len(layout.list_groups())
        slowdown = (rows + slice_count * rates.TASK_ROWS) / (rows + rates.TASK_ROWS)
        return Slicing(
            count_sliced(count, replica_count, has_laps) * bool(slice_count), slice_count, slowdown
        )

    def _list_loads(
        self, layout: Layout, count: int, lane_count: int
    ) -> tuple[list[StageLoad], Array]:
        """Return the stages' loads, and the racks' uplink times: between stages, and other."""
        problem, stages, loads = self._problem, layout.stages, []
        uplink_seconds = np.zeros((2, len(stages[0].group.rack_shares)))
        for index, stage in enumerate(stages):
            group, (start, stop) = stage.group, layout.cuts[index : index + 2]
            cost = stage.style.sum_costs(start, stop)
            if index == len(stages) - 1 and group is stages[0].group and self._tied_elements:
                elements = max(0.0, cost.weight_elements - self._tied_elements / group.width)
                cost = cost._replace(
                    weight_elements=elements, owned_elements=min(elements, cost.owned_elements)
                )
            cut_bytes = self.get_cut_bytes(stage, start), self.get_cut_bytes(stage, stop)
            loads.append(load := self.build_load(layout, stage, cost, cut_bytes, lane_count))
            if not problem.hardware.uplink_byte_seconds:
                continue
            earlier = stages[max(0, index - 1)].group.rack_shares
            crossing = earlier + group.rack_shares - 2 * earlier * group.rack_shares
            crossing *= problem.structure.live_bytes[start] * layout.tokens
            crossing *= problem.hardware.uplink_byte_seconds
            load.transfer_seconds = max(load.transfer_seconds, crossing.max() * len(group.replicas))
            share = count / len(group.replicas)
            uplink_seconds[0] += count * crossing
            uplink_seconds[1] += share * cost.transfer_bytes * group.rank_cost.uplink_seconds
            exchange = group.get_exchange_cost(layout.exchange)
            byte_count = (load.fetch.seconds + load.flush.seconds) / exchange.seconds
            uplink_seconds[1] += byte_count * exchange.uplink_seconds
        return loads, uplink_seconds

    def _sum_step_work(self, group: NodeGroup, loads: list[StageLoad]) -> Traffic:
        """Return the link time and the core time of a node's work besides its tasks."""
        state_bytes, disk_bytes = self._count_stored_bytes(loads)
        store_seconds = disk_bytes * rates.STORE_SECONDS_PER_BYTE + rates.COMMIT_CPU_SECONDS
        core_seconds = store_seconds * group.thread_scale * group.core_share
        core_seconds += state_bytes / 2 * group.remote_cost.core_seconds
        core_seconds += sum(load.fetch.core_seconds + load.flush.core_seconds for load in loads)
        link_seconds = state_bytes / 2 * group.remote_cost.seconds
        link_seconds += sum(load.fetch.seconds + load.flush.seconds for load in loads)
        return Traffic(link_seconds, core_seconds)

    def _count_stored_bytes(self, loads: list[StageLoad]) -> tuple[float, float]:
        """Return what a node writes, and its disk traffic. Its partner's share is the mean one."""
        problem = self._problem
        mean_elements = (
            problem.graph.parameter_count / len(problem.hardware) * (len(problem.hardware) > 1)
        )
        state_bytes = sum(load.owned_elements for load in loads) + mean_elements
        state_bytes *= problem.written_bytes_per_element
        return state_bytes, state_bytes + mean_elements * problem.replayed_bytes_per_element

    def _get_store_seconds(self, group: NodeGroup, loads: list[StageLoad]) -> float:
        byte_seconds = rates.STORE_SECONDS_PER_BYTE * group.thread_scale / 2
        byte_seconds = max(byte_seconds, group.disk_byte_seconds)
        return (
            rates.COMMIT_SECONDS
            + rates.COMMIT_CPU_SECONDS
            + self._count_stored_bytes(loads)[1] * byte_seconds
        )

    def _get_update_seconds(self, group: NodeGroup, loads: list[StageLoad]) -> float:
        """Return the time of the optimizer and the barrier, which overlap nothing."""
        problem, owned = self._problem, sum(load.owned_elements for load in loads)
        work = rates.get_memory_work(
            owned * (rates.CONVERT_BYTES_PER_ELEMENT + rates.UPDATE_BYTES_PER_ELEMENT),
            2 * ceil(owned / self._chunk_elements),
        )
        seconds = problem.hardware.get_seconds(problem.reference_node, work)
        return seconds / group.mean_speed + self._barrier_seconds


def _count_slots(
    layout: Layout,
    loads: list[StageLoad],
    shares: dict[NodeGroup, float],
    least_bytes: dict[NodeGroup, float],
    lane_count: int,
) -> tuple[list[int], bool]:
    """Return the slots of a replica of each stage, and whether memory limits them."""
    numbers = {group: np.array([[number]]) for number, group in enumerate(shares)}
    demands = [
        SlotDemand(
            numbers[stage.group],
            np.array([load.slot_bytes]),
            np.array([shares[stage.group]]),
            np.array([sum(load.busy_seconds)]),
            sum(load.latency_seconds[:2]) + 2 * load.transfer_seconds,
        )
        for stage, load in zip(layout.stages, loads, strict=True)
    ]
    counts = SlotCounts(demands, len(numbers), lane_count)
    spare_bytes = np.array(
        [(1 - RESERVED_FRACTION) * g.arena_bytes - least_bytes[g] for g in shares]
    )
    return [row[0] for row in counts.list_counts(spare_bytes)], bool(
        any(spare_bytes < counts.extra_bytes)
    )


def _run_lane(
    layout: Layout,
    loads: list[StageLoad],
    slot_counts: list[int],
    shares: dict[NodeGroup, float],
    totals: dict[NodeGroup, Traffic],
    task_seconds: dict[NodeGroup, float],
    slicing: Slicing,
) -> tuple[float, int]:
    """Return when the last gradient has been sent, and the number of tasks that were run for that.

    The lane has the micro-batches of a replica of the smallest group. A larger group is a faster
    server with the same latency. Those beyond the steady state are extrapolated.
    """
    numbers = {group: number for number, group in enumerate(shares)}
    total = ceil(max(shares.values()) - 1e-6)
    least_size = min(len(group.replicas) for group in shares)
    clocks, stages = [0.0] * len(shares), []
    for stage, load, slot_count in zip(layout.stages, loads, slot_counts, strict=True):
        number, scale = numbers[stage.group], shares[stage.group] / total
        forward, backward, deferred = load.busy_seconds
        clocks[number] += load.fetch.seconds * (_CONTENDED_SLOWDOWN if clocks[number] else 1)
        # The first task needs the weights of its last operator only near its end.
        fetch_time = clocks[number] - min(load.fetch.seconds, forward) / 2
        stages.append(
            LaneStage(
                number,
                (scale * backward, scale * forward),
                (load.latency_seconds[1], load.latency_seconds[0]),
                scale * deferred,
                load.transfer_seconds,
                fetch_time,
                round(slot_count * len(stage.group.replicas) / least_size),
            )
        )
    first_slot_count = stages[0].free_slot_count
    count = min(total, first_slot_count + 2 * len(shares) + 4)
    flush_seconds = [0.0] * len(shares)
    for lane, load in zip(stages, loads, strict=True):
        flush_seconds[lane.group] += load.flush.core_seconds
    start_times = [totals[group].core_seconds - flush_seconds[n] for group, n in numbers.items()]
    run_lane(
        stages,
        start_times,
        count,
        slicing._replace(task_count=ceil(slicing.task_count / least_size)),
    )
    clocks = [0.0] * len(shares)
    for lane, load in sorted(zip(stages, loads, strict=True), key=lambda pair: pair[0].end_time):
        overlap_seconds = min(load.flush.seconds, load.busy_seconds[2] or load.busy_seconds[1]) / 2
        clocks[lane.group] = max(clocks[lane.group], lane.end_time - overlap_seconds)
        clocks[lane.group] += load.flush.seconds
        clocks[lane.group] = max(clocks[lane.group], lane.end_time + flush_seconds[lane.group])
    steady_times = stages[0].start_times[(first_slot_count + count) // 2 :] or [0.0]
    period = (steady_times[-1] - steady_times[0]) / max(1, len(steady_times) - 1)
    period = max(period, max(task_seconds.values()) / total)
    return max(clocks) + (total - count) * period, 3 * count * len(stages)
