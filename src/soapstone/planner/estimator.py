"""A closed-form estimate of a strategy's step time, fast enough for thousands of proposals.

Stages must have either the same replicas or no common node. The estimate only ranks candidates:
predictions and memory checks come from the lowered programs.
"""

from collections import defaultdict
from dataclasses import dataclass
from itertools import accumulate
from math import ceil, log2
from typing import NamedTuple

from soapstone.planner import rates
from soapstone.planner.node_groups import NodeGroup, NodeGroups
from soapstone.planner.operator_costs import StageCost
from soapstone.planner.problem import Problem
from soapstone.planner.workload import get_fill, get_micro_batch_count
from soapstone.program.arena_layout import RECEIVE_BUFFER_COUNT, SEND_BUFFER_COUNT
from soapstone.program.schedule import get_useful_in_flight
from soapstone.spec.plan import Stage, Strategy


class Estimate(NamedTuple):
    """`memory_ratio` is the least possible arena over the limit, on the tightest node.

    `is_memory_bound` says that memory limits the in-flight micro-batches.
    """

    step_seconds: float
    memory_ratio: float
    is_memory_bound: bool
    task_count: int

    @property
    def cost(self) -> float:
        """The step time, with a steep penalty for not fitting."""
        return (
            self.step_seconds
            * (1 + 100 * max(0.0, self.memory_ratio - 1))
            * (1 + (self.memory_ratio > 1))
        )


@dataclass(slots=True)
class _StageLoad:
    """One stage on a reference replica. `*_seconds` are per micro-batch unless they say so."""

    stage: Stage
    group: NodeGroup
    forward_seconds: float
    backward_seconds: float
    deferred_seconds: float
    background_seconds: float
    boundary_seconds: float
    link_seconds: float
    step_fetch_seconds: float
    step_flush_seconds: float
    step_background_seconds: float
    owned_elements: float
    resident_bytes: float
    frame_bytes: float
    scratch_bytes: float
    start_seconds: float = 0.0  # Until the first micro-batch arrives.
    return_seconds: float = 0.0  # From its input gradient to the first stage's.
    round_trip_seconds: float = 0.0  # From its forward task to the end of its input gradient.


class Estimator:
    """Estimates strategies for one problem."""

    def __init__(self, problem: Problem) -> None:
        self._problem, self._costs, graph = problem, problem.costs, problem.graph
        reference = self._costs.reference
        self.groups = NodeGroups(problem.hardware, reference.cores * reference.gflops_per_core)
        buffer_count = SEND_BUFFER_COUNT + RECEIVE_BUFFER_COUNT
        self._buffer_bytes = 8 * buffer_count * max(problem.chunk_sizes)
        self._mean_chunk_elements = graph.parameter_count / len(graph.chunks)
        self._tied_elements = sum(
            parameter.region.element_count for parameter, n in graph.use_counts.items() if n > 1
        )

    def estimate_strategy(self, strategy: Strategy) -> Estimate:
        """Return the estimate for `strategy`."""
        stages, tokens = strategy.stages, strategy.micro_batch_tokens
        count = get_micro_batch_count(self._problem.job, tokens)
        starts = accumulate((len(stage.splits) for stage in stages), initial=0)
        is_tie_local = stages[0].replicas == stages[-1].replicas
        loads = [
            self._build_load(stage, start, tokens, is_tie_local)
            for stage, start in zip(stages, starts, strict=False)
        ]
        _add_latencies(loads)
        by_group: dict[NodeGroup, list[_StageLoad]] = defaultdict(list)
        for load in loads:
            by_group[load.group].append(load)
        period = max(_get_busy_seconds(group_loads, count) for group_loads in by_group.values())
        estimates = [self._estimate_group(group, count, period) for group in by_group.values()]
        hardware = self._problem.hardware
        barrier_seconds = hardware.round_trip_seconds + 2 * rates.MESSAGE_SECONDS
        return Estimate(
            max(estimate[0] for estimate in estimates) + barrier_seconds * log2(len(hardware)),
            max(estimate[1] for estimate in estimates),
            any(estimate[2] for estimate in estimates),
            count * sum(2 + stage.defer_weight_gradients for stage in stages),
        )

    def get_task_seconds(self, cost: StageCost, group: NodeGroup) -> tuple[float, float, float]:
        """Return the time of each phase with its transfers, in units of the reference node."""
        transfer_seconds = (
            cost.transfer_bytes * group.byte_seconds.between_ranks
            + cost.transfer_count * group.message_seconds
            + cost.transfer_rounds * self._problem.hardware.round_trip_seconds
        ) * group.mean_speed
        return (
            cost.forward_seconds + transfer_seconds / 2,
            cost.input_gradient_seconds + transfer_seconds / 2,
            cost.weight_gradient_seconds,
        )

    def _build_load(self, stage: Stage, start: int, tokens: int, is_tie_local: bool) -> _StageLoad:
        cost = self._costs.get_stage_cost(start, stage.splits, tokens)
        group, live = self.groups.get_group(stage.replicas), self._problem.structure.live_features
        stop, is_deferred = start + len(stage.splits), stage.defer_weight_gradients
        forward, backward, weight = self.get_task_seconds(cost, group)
        inbound, outbound = (
            4 * tokens * live[start] / stage.splits[0].token_degree,
            4 * tokens * live[stop] / stage.splits[-1].token_degree,
        )
        moved = (inbound + outbound) * get_fill(self._problem.job, tokens)
        messages = ((start > 0) + (stop < len(live) - 1)) * group.message_seconds
        copy_seconds = self._costs.get_seconds(rates.get_memory_work(moved, 0))
        elements, remote_fraction = cost.weight_elements, 1 - 1 / len(stage.replicas)
        tied = self._tied_elements / stage.width if stop == len(live) - 1 else 0.0
        if start and not is_tie_local:
            remote_fraction += min(1.0, tied / elements) / len(stage.replicas) if tied else 0.0
        fetch, flush = self._get_exchange_seconds(cost, group, remote_fraction)
        load = _StageLoad(
            stage,
            group,
            forward + copy_seconds,
            backward + copy_seconds + weight * (not is_deferred),
            weight * is_deferred,
            background_seconds=(2 * moved * group.io_byte_seconds + messages) * group.core_share,
            boundary_seconds=(
                inbound * group.byte_seconds.between_groups / 2
                + (start > 0) * (self._problem.hardware.round_trip_seconds + group.message_seconds)
            ),
            link_seconds=moved * group.byte_seconds.between_groups,
            step_fetch_seconds=0.0,
            step_flush_seconds=0.0,
            step_background_seconds=0.0,
            owned_elements=max(0.0, elements - tied * is_tie_local) / len(stage.replicas),
            resident_bytes=(4 * stage.resident_weights + 8 * stage.resident_accumulators)
            * max(0.0, elements - tied * is_tie_local),
            frame_bytes=cost.saved_bytes + inbound + is_deferred * cost.deferred_bytes + outbound,
            scratch_bytes=cost.scratch_bytes
            + (8 * (not stage.resident_weights) + 16 * (not stage.resident_accumulators))
            * cost.largest_weight_elements
            * 0.75,
        )
        self._add_exchange(load, cost, fetch, flush)
        return load

    def _get_exchange_seconds(
        self, cost: StageCost, group: NodeGroup, remote_fraction: float
    ) -> tuple[tuple[float, float], tuple[float, float]]:
        """Return the (elapsed, CPU) seconds of one fetch and one flush of a rank's parameters."""
        elements = cost.weight_elements * remote_fraction
        chunk_count = max(cost.weight_count * remote_fraction, elements / self._mean_chunk_elements)
        message_seconds = chunk_count * group.message_seconds
        pack_seconds = elements * rates.PACK_SECONDS_PER_ELEMENT * group.thread_scale
        fetch, flush = (
            (
                max(
                    size * elements * group.byte_seconds.between_replicas
                    + factor * message_seconds,
                    thread_seconds,
                ),
                (2 * size * elements * group.io_byte_seconds + factor * message_seconds)
                + 2 * thread_seconds,
            )
            for size, factor, thread_seconds in (
                (4.0, 1, 0.0),
                (rates.PACKED_GRADIENT_BYTES, 2, pack_seconds),
            )
        )
        return fetch, flush

    def _add_exchange(
        self,
        load: _StageLoad,
        cost: StageCost,
        fetch: tuple[float, float],
        flush: tuple[float, float],
    ) -> None:
        """Charge parameter traffic once a step if it is resident, and to every task otherwise."""
        group = load.group
        latency = cost.weight_count * self._problem.hardware.round_trip_seconds / 2
        clear_seconds = cost.weight_elements * rates.MEMORY_SECONDS_PER_BYTE * group.thread_scale
        if load.stage.resident_weights:
            load.step_fetch_seconds = fetch[0]
            load.step_background_seconds += fetch[1] * group.core_share
        else:
            seconds = (fetch[0] + latency) * group.mean_speed
            load.forward_seconds = max(load.forward_seconds, seconds)
            load.backward_seconds = max(load.backward_seconds, seconds)
            use_count = cost.gathered_elements / max(1.0, cost.weight_elements)
            load.background_seconds += use_count * fetch[1] * group.core_share
            load.background_seconds += use_count * 8 * clear_seconds / len(group.replicas)
        if load.stage.resident_accumulators:
            load.step_flush_seconds = flush[0]
            load.step_background_seconds += flush[1] * group.core_share
        else:
            seconds = flush[0] + latency + fetch[0] * (not load.stage.resident_weights)
            load.backward_seconds = max(load.backward_seconds, seconds * group.mean_speed)
            load.background_seconds += flush[1] * group.core_share + 8 * clear_seconds
            load.background_seconds += 24 * clear_seconds / len(group.replicas) * group.core_share

    def _estimate_group(
        self, loads: list[_StageLoad], count: int, period: float
    ) -> tuple[float, float, bool]:
        """Return when the group finishes its step, its memory ratio and whether that binds."""
        group, first = loads[0].group, loads[0]
        share = ceil(count / len(group.replicas))
        owned = sum(load.owned_elements for load in loads)
        fixed_bytes = self._buffer_bytes + max(load.scratch_bytes for load in loads)
        for load in loads:
            saved = 4 * load.stage.resident_weights + 8 * load.stage.resident_accumulators
            fixed_bytes += load.resident_bytes + (24 - saved) * load.owned_elements
        limits = _list_in_flight(loads, share, period, group.arena_bytes - fixed_bytes)
        stalled_seconds = max(
            ceil(share / limit) * (load.round_trip_seconds + load.deferred_seconds)
            for load, (limit, _) in zip(loads, limits, strict=True)
        )
        state_bytes = owned * rates.STATE_BYTES_PER_ELEMENT
        store_seconds = 2 * state_bytes * (rates.STORE_SECONDS_PER_BYTE + group.io_byte_seconds)
        seconds = max(
            _get_pipelined_seconds(loads, count, share, store_seconds * group.core_share),
            first.start_seconds + stalled_seconds + first.return_seconds,
            share * sum(load.link_seconds for load in loads),
            rates.COMMIT_SECONDS
            + state_bytes * max(2 * group.disk_byte_seconds, group.byte_seconds.between_groups),
        )
        update_work = rates.get_memory_work(
            owned * (rates.CONVERT_BYTES_PER_ELEMENT + rates.UPDATE_BYTES_PER_ELEMENT),
            2 * ceil(owned / self._mean_chunk_elements),
        )
        seconds += self._costs.get_seconds(update_work) / group.mean_speed + rates.STEP_SECONDS
        least_bytes = fixed_bytes + sum(load.frame_bytes for load in loads)
        is_bound = any(limit < useful for limit, useful in limits)
        return seconds, least_bytes / max(1, group.arena_bytes), is_bound


def _add_latencies(loads: list[_StageLoad]) -> None:
    start = back = 0.0
    for load in loads:
        load.start_seconds = start = max(start + load.boundary_seconds, load.step_fetch_seconds / 8)
        load.return_seconds = back = back + load.boundary_seconds
        start = max(start + load.forward_seconds / load.group.mean_speed, load.step_fetch_seconds)
        back += load.backward_seconds / load.group.mean_speed
    round_trip = 0.0
    for load in reversed(loads):
        round_trip += (load.forward_seconds + load.backward_seconds) / load.group.mean_speed
        load.round_trip_seconds = round_trip
        round_trip += 2 * load.boundary_seconds


def _get_busy_seconds(loads: list[_StageLoad], count: int) -> float:
    group = loads[0].group
    seconds = sum(
        load.forward_seconds + load.backward_seconds + load.deferred_seconds for load in loads
    )
    seconds += sum(load.background_seconds for load in loads) * group.mean_speed
    return seconds * group.get_makespan(count * len(loads)) / len(loads)


def _list_in_flight(
    loads: list[_StageLoad], share: int, step_seconds: float, free_bytes: float
) -> list[tuple[int, int]]:
    """Return for each stage the in-flight count that `free_bytes` allow, and the useful one."""
    useful = [
        get_useful_in_flight(
            load.round_trip_seconds,
            step_seconds / share,
            share,
            len(loads) > 1 or load.stage.defer_weight_gradients,
        )
        for load in loads
    ]
    useful_bytes = sum(n * load.frame_bytes for n, load in zip(useful, loads, strict=True))
    scale = min(1.0, free_bytes / max(1.0, useful_bytes))
    return [(max(1, int(count * scale)), count) for count in useful]


def _get_pipelined_seconds(
    loads: list[_StageLoad], count: int, share: int, store_seconds: float
) -> float:
    """Return the group's busy time plus the waits before, amid and after it."""
    group, first, last = loads[0].group, loads[0], loads[-1]
    speed, background = group.mean_speed, sum(load.step_background_seconds for load in loads)
    forward = sum(load.forward_seconds for load in loads) / speed
    deferred = sum(load.deferred_seconds for load in loads) / speed
    own_seconds = forward + sum(load.backward_seconds for load in loads) / speed
    turn_seconds = last.round_trip_seconds - (last.forward_seconds + last.backward_seconds) / speed
    waits = max(
        turn_seconds - (share - 1) * forward,
        first.round_trip_seconds - own_seconds - (share - 1) * (own_seconds + deferred),
        0.0,
    )
    waits += max(0.0, first.return_seconds - deferred * share / 2)
    fetch = first.step_fetch_seconds - first.start_seconds - first.forward_seconds / speed
    flush_overlap = (first.deferred_seconds or first.backward_seconds) / speed
    exposed = max(0.0, fetch) + max(
        first.step_flush_seconds / 8,
        first.step_flush_seconds - flush_overlap - (0.0 if deferred else first.return_seconds),
    )
    busy_seconds = _get_busy_seconds(loads, count) + store_seconds
    return first.start_seconds + busy_seconds + waits + max(exposed, background)
