"""The estimator's view of one stage: its times and memory on a group of nodes."""

from dataclasses import dataclass
from typing import NamedTuple

from soapstone.planner.cost import rates
from soapstone.planner.cost.node_groups import NodeGroup, NodeGroups
from soapstone.planner.cost.operator_costs import StageCost
from soapstone.planner.problem import Problem
from soapstone.planner.workload import get_fill
from soapstone.spec.plan import ExchangeName, Stage


class Exchange(NamedTuple):
    """The elapsed time of moving a rank's parameters once, and the executor time that it takes."""

    seconds: float = 0.0
    executor_seconds: float = 0.0


_NO_EXCHANGE = Exchange()


class ExchangeOptions(NamedTuple):
    """The strategy's `gradient_exchange` and `pack_gradients`."""

    name: ExchangeName
    is_packed: bool


@dataclass(slots=True)
class StageLoad:
    """Seconds per micro-batch on a replica of the group's mean speed, and bytes per node.

    `boundary_seconds` is the latency of the stage's input, and `link_seconds` the time that its
    links are busy. `fetch` and `flush` happen once a step.
    """

    stage: Stage
    group: NodeGroup
    forward_seconds: float
    backward_seconds: float
    deferred_seconds: float
    boundary_seconds: float = 0.0
    link_seconds: float = 0.0
    fetch: Exchange = _NO_EXCHANGE
    flush: Exchange = _NO_EXCHANGE
    owned_elements: float = 0.0
    owned_bytes: float = 0.0
    state_bytes: float = 0.0
    frame_bytes: float = 0.0
    scratch_bytes: float = 0.0

    @property
    def task_seconds(self) -> float:
        """The time of all phases of one micro-batch."""
        return self.forward_seconds + self.backward_seconds + self.deferred_seconds


class StageLoads:
    """Builds and caches the loads of stages."""

    def __init__(self, problem: Problem) -> None:
        self._problem, self._costs, graph = problem, problem.costs, problem.graph
        reference = self._costs.reference
        self.groups = NodeGroups(
            problem.hardware, reference.cores * reference.gflops_per_core, problem.worker_job_bytes
        )
        self.mean_chunk_elements = graph.parameter_count / len(graph.chunks)
        sent_bytes = sum(
            p.region.get_size_bytes(graph.get_sent_encoding(p)) for p in graph.parameters
        )
        self._weight_bytes = sent_bytes / graph.parameter_count
        self._tied_elements = sum(
            parameter.region.element_count for parameter, n in graph.use_counts.items() if n > 1
        )
        self._loads: dict[tuple[Stage, int, int, bool, ExchangeOptions], StageLoad] = {}

    def get_task_seconds(self, cost: StageCost, group: NodeGroup) -> tuple[float, float, float]:
        """Return the time of each phase on `group`, with the transfers between its ranks."""
        transfer_seconds = (
            cost.transfer_bytes * group.byte_seconds.between_ranks
            + cost.transfer_count * group.message_seconds
            + cost.transfer_rounds * self._problem.hardware.round_trip_seconds
        )
        return (
            cost.forward_seconds / group.mean_speed + transfer_seconds / 2,
            cost.input_gradient_seconds / group.mean_speed + transfer_seconds / 2,
            cost.weight_gradient_seconds / group.mean_speed,
        )

    def get_load(
        self,
        stage: Stage,
        start: int,
        tokens: int,
        is_on_first_group: bool,
        options: ExchangeOptions,
    ) -> StageLoad:
        """Return the load of `stage`, which starts at operator `start`."""
        key = (stage, start, tokens, is_on_first_group, options)
        if (load := self._loads.get(key)) is None:
            cost = self._costs.get_stage_cost(start, stage.splits, tokens)
            group = self.groups.get_group(stage.replicas)
            forward, backward, weight = self.get_task_seconds(cost, group)
            deferred = weight * stage.defer_weight_gradients
            load = StageLoad(stage, group, forward, backward + weight - deferred, deferred)
            self._add_activations(load, cost, start, tokens)
            is_last = start + len(stage.splits) == len(self._problem.graph.operators)
            tied = min(cost.weight_elements, self._tied_elements / stage.width) if is_last else 0.0
            self._add_parameters(load, cost, tied, is_on_first_group, options)
            self._loads[key] = load
        return load

    def _add_activations(self, load: StageLoad, cost: StageCost, start: int, tokens: int) -> None:
        stage, group, live = load.stage, load.group, self._problem.structure.live_features
        inbound = 4 * tokens * live[start] / stage.splits[0].token_degree
        outbound = 4 * tokens * live[start + len(stage.splits)] / stage.splits[-1].token_degree
        fill = get_fill(self._problem.job, tokens)
        moved, message_seconds = fill * (inbound + outbound), group.message_seconds
        seconds = self._costs.get_seconds(rates.get_memory_work(moved, bool(moved)))
        seconds = seconds / group.mean_speed + moved * group.io_byte_seconds * group.core_share
        seconds += (bool(inbound) + bool(outbound)) * message_seconds * group.core_share
        load.forward_seconds += seconds
        load.backward_seconds += seconds
        load.link_seconds = moved * group.byte_seconds.between_groups
        if inbound:
            load.boundary_seconds = self._problem.hardware.round_trip_seconds + message_seconds
            load.boundary_seconds += fill * inbound * group.byte_seconds.between_groups / 2
        load.frame_bytes = cost.saved_bytes + inbound + outbound
        # Deferred gradients reuse the memory of released tensors, except in the first layer.
        reused_bytes = max(0.0, cost.released_bytes - 0.6 * cost.scratch_bytes)
        load.frame_bytes += stage.defer_weight_gradients * max(
            0, cost.deferred_bytes - reused_bytes
        )
        load.scratch_bytes = cost.scratch_bytes + inbound + outbound

    def _add_parameters(
        self,
        load: StageLoad,
        cost: StageCost,
        tied_elements: float,
        is_on_first_group: bool,
        options: ExchangeOptions,
    ) -> None:
        """Charge parameter traffic once a step if it is resident, and to every task otherwise."""
        stage, group, replica_count = load.stage, load.group, len(load.stage.replicas)
        elements = cost.weight_elements - tied_elements * is_on_first_group
        load.owned_elements = elements / replica_count
        resident_bytes = 4 * stage.resident_weights + 8 * stage.resident_accumulators
        load.owned_bytes = (24 - resident_bytes) * load.owned_elements
        load.state_bytes = resident_bytes * elements + load.owned_bytes
        load.scratch_bytes += 1.5 * (12 - resident_bytes) * cost.largest_weight_elements
        remote = elements - load.owned_elements
        remote += 0.0 if is_on_first_group else tied_elements / replica_count
        piece_count = cost.weight_count * remote / max(1.0, elements)
        piece_count = max(piece_count, remote / self.mean_chunk_elements)
        name = options.name if stage.resident_weights else "direct"
        fetch = _get_exchange(group, self._weight_bytes * remote, piece_count, 0.0, name)
        gradient_format = rates.get_gradient_format(options.is_packed)
        flush = _get_exchange(
            group,
            gradient_format.element_bytes * remote,
            1.5 * piece_count,
            remote * gradient_format.element_seconds * group.thread_scale,
            options.name if stage.resident_accumulators else "direct",
        )
        latency = cost.weight_count * self._problem.hardware.round_trip_seconds / 2 * bool(remote)
        byte_seconds = rates.MEMORY_SECONDS_PER_BYTE * group.thread_scale
        if stage.resident_weights:
            load.fetch = fetch
        else:
            seconds = fetch.executor_seconds + 8 * load.owned_elements * byte_seconds
            load.forward_seconds = max(load.forward_seconds + seconds, fetch.seconds + latency)
            seconds *= cost.gathered_elements / max(1.0, cost.weight_elements) - 1
            load.backward_seconds = max(load.backward_seconds + seconds, fetch.seconds + latency)
        if stage.resident_accumulators:
            load.flush = flush
        else:
            seconds = flush.executor_seconds + 8 * cost.weight_elements * byte_seconds
            seconds += 32 * load.owned_elements * byte_seconds * group.core_share
            elapsed = flush.seconds + latency + (0.0 if stage.resident_weights else fetch.seconds)
            load.backward_seconds = max(load.backward_seconds + seconds, elapsed)


def _get_exchange(
    group: NodeGroup,
    byte_count: float,
    message_count: float,
    pack_seconds: float,
    name: ExchangeName,
) -> Exchange:
    """Return an all-to-all in which each node sends and receives `byte_count` bytes."""
    link_seconds, thread_byte_seconds = group.get_exchange(name)
    thread_seconds = byte_count * thread_byte_seconds + message_count * group.message_seconds
    return Exchange(
        max(byte_count * link_seconds, thread_seconds, pack_seconds),
        (thread_seconds + 2 * pack_seconds) * group.core_share,
    )
