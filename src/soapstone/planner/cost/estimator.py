"""A closed-form estimate of a strategy's step time, fast enough for thousands of proposals.

Stages must have either the same replicas or no common node. The estimate only ranks candidates:
predictions and memory checks come from the lowered programs.
"""

from collections import defaultdict
from itertools import accumulate
from math import ceil, log2
from typing import NamedTuple

from soapstone.planner.cost import rates
from soapstone.planner.cost.drift import get_reassigned_seconds
from soapstone.planner.cost.node_groups import NodeGroup
from soapstone.planner.cost.stage_load import ExchangeOptions, StageLoad, StageLoads
from soapstone.planner.problem import Problem
from soapstone.planner.workload import get_micro_batch_count
from soapstone.program.arena_layout import (
    RECEIVE_BUFFER_COUNT,
    SEND_BUFFER_COUNT,
    get_recomputation_bytes,
)
from soapstone.program.schedule import get_useful_in_flight
from soapstone.spec.plan import Strategy

# These factors were fitted to the simulator (journal/search.md).
_QUEUEING_FRACTION = 0.9
"""How much longer a micro-batch takes through stages that are busy with others."""

_FILL_LOSS_FRACTION = 0.37
"""Time lost to the granularity of tasks while a pipeline fills and drains, per round trip.
It shrinks with the longest task, when a node has several stages."""

_IRREGULAR_LOSS_FRACTION = 0.14
"""Further loss per round trip when micro-batches do not follow parallel, equal pipelines."""

_EXPOSED_EXCHANGE_FRACTION = 0.75
"""The least part of a resident fetch or flush that overlaps no task."""

_EXCHANGE_OVERLAP_FRACTION = 0.4
"""The part of the first and last tasks that a fetch or flush overlaps."""

_BACKLOG_FRACTION = 0.8
"""The part of the in-flight weight gradients that is left to fill the drain."""

_BOUND_WEIGHT = 0.9


class Estimate(NamedTuple):
    """`memory_ratio` is the least possible arena over the limit, on the tightest node.

    `is_memory_bound` says that memory limits the in-flight micro-batches. `mean_seconds` is the
    mean over the node groups, of which `step_seconds` is the maximum. `least_seconds` is the step
    with a perfect schedule. All three include the `drift_seconds` lost to varying speeds.
    """

    step_seconds: float
    mean_seconds: float
    memory_ratio: float
    is_memory_bound: bool
    task_count: int
    least_seconds: float
    drift_seconds: float


class GroupLoad(NamedTuple):
    """What a node of a group needs in a step besides its tasks.

    `least_bytes` is its arena with one micro-batch in each stage, of which other nodes could take
    the chunks' `owned_bytes`. Storing takes `store_seconds` of its cores, and its links and disk
    allow no step below `transfer_seconds`. `update_seconds` is the optimizer and the barrier, which
    overlap nothing.
    """

    least_bytes: float
    owned_bytes: float
    store_seconds: float
    transfer_seconds: float
    update_seconds: float

    def get_step_seconds(self, executor_seconds: float) -> float:
        """Return the cost of a step whose tasks and exchanges end after `executor_seconds`."""
        return blend_bound(executor_seconds, self.transfer_seconds) + self.update_seconds


def blend_bound(executor_seconds: float, bound_seconds: float) -> float:
    """Return nearly the larger time, so that plans which a disk or link bounds do not all tie.

    If that rate was measured too low, the plan that computes faster is the faster one.
    """
    return executor_seconds + _BOUND_WEIGHT * max(0.0, bound_seconds - executor_seconds)


class _Position(NamedTuple):
    """A stage's place on the path of a micro-batch that never queues."""

    load: StageLoad
    start_seconds: float  # From the start of the step until its first forward task.
    return_seconds: float  # From the end of its input gradient to the end of the first stage's.
    round_trip_seconds: float  # From its forward task to the end of its input gradient.


class Estimator:
    """Estimates strategies for one problem."""

    def __init__(self, problem: Problem) -> None:
        self._problem, self.loads = problem, StageLoads(problem)
        buffer_count = SEND_BUFFER_COUNT + RECEIVE_BUFFER_COUNT
        self._buffer_bytes = 8 * buffer_count * max(problem.chunk_sizes)
        self._buffer_bytes += get_recomputation_bytes(problem.graph)
        self._mean_owned_elements = problem.graph.parameter_count / len(problem.hardware)
        level_seconds = problem.hardware.round_trip_seconds + 2 * rates.MESSAGE_SECONDS
        self._barrier_seconds = level_seconds * log2(len(problem.hardware)) + rates.STEP_SECONDS

    def list_loads(self, strategy: Strategy) -> list[StageLoad]:
        """Return the load of each stage."""
        stages, tokens = strategy.stages, strategy.micro_batch_tokens
        starts = accumulate((len(stage.splits) for stage in stages), initial=0)
        first_replica = stages[0].replicas[0]
        options = ExchangeOptions(strategy.gradient_exchange, strategy.pack_gradients)
        return [
            self.loads.get_load(stage, start, tokens, stage.replicas[0] == first_replica, options)
            for stage, start in zip(stages, starts, strict=False)
        ]

    def sum_group_load(self, loads: list[StageLoad], count: int) -> GroupLoad:
        """Return the totals for the stages `loads` of one group, with `count` micro-batches."""
        group, owned = loads[0].group, sum(load.owned_elements for load in loads)
        least_bytes = self._buffer_bytes + max(load.scratch_bytes for load in loads)
        least_bytes += sum(load.state_bytes + load.frame_bytes for load in loads)
        # A node also stores the second copy for a partner, whose share is assumed to be the mean.
        state_bytes = (owned + self._mean_owned_elements) * self._problem.written_bytes_per_element
        disk_bytes = (
            state_bytes + self._mean_owned_elements * self._problem.replayed_bytes_per_element
        )
        store_seconds = disk_bytes * rates.STORE_SECONDS_PER_BYTE * group.thread_scale
        store_seconds += state_bytes * group.io_byte_seconds + rates.COMMIT_CPU_SECONDS
        share = ceil(count / len(group.replicas))
        link_seconds = state_bytes / 2 * group.byte_seconds.between_groups + sum(
            share * load.link_seconds + load.fetch.seconds + load.flush.seconds for load in loads
        )
        disk_seconds = max(disk_bytes * group.disk_byte_seconds, store_seconds / 2)
        update_work = rates.get_memory_work(
            owned * (rates.CONVERT_BYTES_PER_ELEMENT + rates.UPDATE_BYTES_PER_ELEMENT),
            2 * ceil(owned / self.loads.mean_chunk_elements),
        )
        return GroupLoad(
            least_bytes,
            sum(load.owned_bytes for load in loads),
            store_seconds * group.core_share,
            max(link_seconds, rates.COMMIT_SECONDS + disk_seconds),
            self._problem.costs.get_seconds(update_work) / group.mean_speed + self._barrier_seconds,
        )

    def estimate_strategy(self, strategy: Strategy) -> Estimate:
        """Return the estimate for `strategy`."""
        stages, loads = strategy.stages, self.list_loads(strategy)
        count = get_micro_batch_count(self._problem.job, strategy.micro_batch_tokens)
        groups: dict[NodeGroup, list[_Position]] = defaultdict(list)
        for position in _list_positions(loads):
            groups[position.load.group].append(position)
        busy_seconds = max(_get_busy_seconds(positions, count) for positions in groups.values())
        loss_fraction = _get_loss_fraction(groups)
        seconds, least_seconds, ratios, are_bound = zip(
            *(
                self._estimate_group(group, count, busy_seconds, loss_fraction)
                for group in groups.values()
            ),
            strict=True,
        )
        node_count = sum(len(nodes) for group in groups for nodes in group.replicas[:count])
        drift_seconds = busy_seconds * self.loads.groups.get_expected_rise(node_count)
        if len(stages) == stages[0].width == 1 and 1 < len(stages[0].replicas) <= count / 3:
            group = loads[0].group
            task_seconds = [loads[0].task_seconds * group.mean_speed / s for s in group.speeds]
            loss_seconds = max(0.0, get_reassigned_seconds(task_seconds, count) - busy_seconds)
            drift_seconds = min(drift_seconds, loss_seconds)
        return Estimate(
            max(seconds) + drift_seconds,
            sum(seconds) / len(seconds) + drift_seconds,
            max(ratios),
            any(are_bound),
            count * sum(2 + stage.defer_weight_gradients for stage in stages),
            max(least_seconds) + drift_seconds,
            drift_seconds,
        )

    def _estimate_group(
        self, positions: list[_Position], count: int, busy_seconds: float, loss_fraction: float
    ) -> tuple[float, float, float, bool]:
        """Return the group's step time, its least one, its memory ratio and whether that binds."""
        first, group = positions[0], positions[0].load.group
        totals = self.sum_group_load([position.load for position in positions], count)
        share, spare_bytes = (
            ceil(count / len(group.replicas)),
            group.arena_bytes - totals.least_bytes,
        )
        limits, is_bound = _limit_in_flight(positions, share, busy_seconds, spare_bytes)
        busy = _get_busy_seconds(positions, count) + totals.store_seconds
        scheduled = max(
            busy + _get_idle_seconds(positions, limits, loss_fraction),
            _get_stalled_seconds(positions, share, limits),
        )
        exposed = first.start_seconds + _get_exchange_seconds(positions)
        return (
            totals.get_step_seconds(scheduled + exposed),
            totals.get_step_seconds(busy + exposed),
            totals.least_bytes / max(1, group.arena_bytes),
            is_bound,
        )


def _list_positions(loads: list[StageLoad]) -> list[_Position]:
    round_trip = sum(
        load.forward_seconds + load.backward_seconds + 2 * load.boundary_seconds for load in loads
    )
    start = back = 0.0
    positions = []
    for load in loads:
        start, back = start + load.boundary_seconds, back + load.boundary_seconds
        round_trip -= 2 * load.boundary_seconds
        positions.append(_Position(load, start, back, round_trip))
        start = max(start + load.forward_seconds, load.fetch.seconds)
        back += load.backward_seconds
        round_trip -= load.forward_seconds + load.backward_seconds
    return positions


def _get_loss_fraction(groups: dict[NodeGroup, list[_Position]]) -> float:
    """Return the part of a round trip that the pipeline loses to its longest tasks."""
    is_irregular = len({len(group.replicas) for group in groups}) > 1 or any(
        max(group.speeds) > 1.05 * min(group.speeds) for group in groups
    )
    granularity = 0.0
    for positions in groups.values():
        loads = [position.load for position in positions]
        longest = max(max(3 * load.forward_seconds, load.task_seconds) for load in loads)
        granularity = max(granularity, longest / sum(load.task_seconds for load in loads))
    return (_FILL_LOSS_FRACTION + _IRREGULAR_LOSS_FRACTION * is_irregular) * min(1.5, granularity)


def _get_busy_seconds(positions: list[_Position], count: int) -> float:
    """Return the time of the replica that finishes last. Remainders rotate among the stages."""
    group, stage_count = positions[0].load.group, len(positions)
    seconds = sum(position.load.task_seconds for position in positions) * group.mean_speed
    return seconds * group.get_makespan(count * stage_count) / stage_count


def _limit_in_flight(
    positions: list[_Position], share: int, busy_seconds: float, spare_bytes: float
) -> tuple[list[int], bool]:
    """Return the in-flight limit of each stage, and whether they are below those of 1F1B."""
    useful = [
        get_useful_in_flight(
            round_trip - load.forward_seconds - load.backward_seconds,
            return_seconds * load.stage.defer_weight_gradients,
            busy_seconds,
            share,
        )
        for load, _, return_seconds, round_trip in positions
    ]
    needed = sum((n - 1) * p.load.frame_bytes for n, p in zip(useful, positions, strict=True))
    scale = min(1.0, max(0.0, spare_bytes) / needed) if needed else 1.0
    return [1 + int((limit - 1) * scale) for limit in useful], scale < 0.4


def _get_stalled_seconds(positions: list[_Position], share: int, limits: list[int]) -> float:
    """Return the time that the in-flight limits allow, when tasks queue in the later stages."""
    seconds = 0.0
    for limit, (load, _, _, round_trip) in zip(limits, positions, strict=True):
        absent = round_trip - load.forward_seconds - load.backward_seconds
        queueing = _QUEUEING_FRACTION * absent * (limit - 1) / limit
        seconds = max(seconds, share / limit * (load.task_seconds + absent + queueing))
    return seconds + positions[0].return_seconds


def _get_idle_seconds(positions: list[_Position], limits: list[int], loss_fraction: float) -> float:
    """Return the waits until the first micro-batch returns and until the last one has left."""
    first, last = positions[0], positions[-1]
    own = forward = fill_wait = 0.0
    for (load, start_seconds, _, _), limit in zip(positions, limits, strict=True):
        fill_wait = max(fill_wait, start_seconds - first.start_seconds - forward)
        forward += limit * load.forward_seconds
        own += load.forward_seconds + load.backward_seconds
    turn_seconds = last.start_seconds + last.round_trip_seconds - last.load.backward_seconds
    fill_wait = max(fill_wait, turn_seconds - first.start_seconds - forward)
    backward = drain_wait = 0.0
    for (load, _, return_seconds, _), limit in zip(positions, limits, strict=True):
        drain_wait = max(
            drain_wait,
            return_seconds - backward - _BACKLOG_FRACTION * limit * load.deferred_seconds,
        )
        backward += limit * (load.backward_seconds + load.deferred_seconds)
    loss = loss_fraction * (first.round_trip_seconds - own) * (limits[0] > 1)
    return fill_wait + drain_wait + loss


def _get_exchange_seconds(positions: list[_Position]) -> float:
    """Return what the group's fetches and flushes of resident shards add to its step."""
    first, start_seconds, return_seconds, _ = positions[0]
    fetch = _get_exposed_seconds(first.fetch.seconds, first.forward_seconds)
    overlap = first.deferred_seconds or first.backward_seconds + return_seconds
    flush = _get_exposed_seconds(first.flush.seconds, overlap)
    fetch_cpu = sum(position.load.fetch.executor_seconds for position in positions)
    flush_cpu = sum(position.load.flush.executor_seconds for position in positions)
    return max(0.0, max(fetch, fetch_cpu) - start_seconds) + max(flush, flush_cpu)


def _get_exposed_seconds(seconds: float, task_seconds: float) -> float:
    hidden = min(
        _EXCHANGE_OVERLAP_FRACTION * task_seconds, (1 - _EXPOSED_EXCHANGE_FRACTION) * seconds
    )
    return seconds - hidden
