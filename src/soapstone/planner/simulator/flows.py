"""The resources that each kind of traffic uses: in a whole step, and for one simulated event."""

from collections.abc import Sequence
from enum import IntEnum
from itertools import chain
from typing import NamedTuple

import numpy as np

from soapstone.planner.cost import rates
from soapstone.planner.cost.durability import measure_store_usage
from soapstone.planner.cost.hardware import Domain, Floats, Resource
from soapstone.planner.cost.stage_load import StageLoad
from soapstone.planner.cost.traffic import spread_among_ranks, spread_between, spread_from_owners
from soapstone.planner.memory.estimate import Ownership, build_membership
from soapstone.planner.problem import Problem
from soapstone.planner.workload import get_lookup_table, get_step_tokens
from soapstone.spec.plan import Strategy

_NEW_ROW_FRACTION = 1 / 3
"""The part of a node's tokens that look up a row which it has not used in the step."""

_RELAY_LEVELS = {"host": Domain.HOST, "rack": Domain.RACK}


class FlowKind(IntEnum):
    """The traffic of a stage. A backward kind directly follows its forward kind."""

    ACTIVATIONS = 0  # To the next stage.
    ACTIVATION_GRADIENTS = 1  # From the next stage.
    FORWARD_RANKS = 2  # Between the ranks of a replica.
    BACKWARD_RANKS = 3
    FORWARD_GATHER = 4  # Parameters that are not resident, in every task.
    BACKWARD_GATHER = 5
    FETCH = 6  # Resident parameters, once in a step.
    FLUSH = 7
    STORE = 8  # All else. It has one row for all stages.


class Flow(NamedTuple):
    """One replica's part in one event: seconds of its cores, of its link, and at least in all.

    `shared` has the seconds of the bottlenecks that it shares with others, by resource number.
    """

    core_seconds: float
    link_seconds: float
    least_seconds: float
    shared: list[tuple[int, float]]


class StepTraffic:
    """`usages[kind][resource, stage, node]`: seconds in a step whose replicas have equal shares.

    A node takes part in `event_counts[kind][stage, node]` of a kind's events.
    """

    def __init__(
        self,
        problem: Problem,
        strategy: Strategy,
        loads: Sequence[StageLoad],
        ownership: Ownership,
        count: int,
    ) -> None:
        self._problem = problem
        self._hardware = problem.hardware
        self._strategy = strategy
        self._loads = loads
        self._members = members = build_membership(loads, len(problem.hardware))
        self._shares = np.array([[count / len(load.stage.replicas)] for load in loads])
        self.usages: dict[FlowKind, Floats] = {}
        self.event_counts = {k: members * self._shares ** (k < FlowKind.FETCH) for k in FlowKind}
        self.event_counts[FlowKind.STORE] = members.max(axis=0, keepdims=True)
        written_bytes = ownership.elements * problem.written_bytes_per_element
        sent_bytes = written_bytes.copy()
        sent_bytes[list(chain(*ownership.twin_groups))] = 0
        self.usages[FlowKind.STORE] = measure_store_usage(self._hardware, written_bytes, sent_bytes)
        if len(loads) > 1:
            self._add_activations(count)
        if any(load.costs.message_count for load in loads):
            self._add_rank_transfers()
        if len(problem.hardware) > 1:
            self._add_parameters(ownership.fractions)

    def _collect(self, field: str) -> Floats:
        return np.array([[getattr(load.costs, field)] for load in self._loads])

    def _add_activations(self, count: int) -> None:
        weights = self._members / self._members.sum(axis=1, keepdims=True)
        traffic = spread_between(self._hardware, weights, np.roll(weights, -1, axis=0))
        totals = count * np.array([load.outbound for load in self._loads]).T[..., None]
        for kind, flows in ((FlowKind(0), traffic), (FlowKind(1), traffic.reverse())):
            self.usages[kind] = self._hardware.measure_usage(flows, totals[kind], totals[2])
            self.event_counts[kind] += np.roll(self.event_counts[kind], -1, axis=0)

    def _add_rank_transfers(self) -> None:
        traffic = spread_among_ranks(self._hardware, [load.stage.replicas for load in self._loads])
        message_counts = self._shares * self._collect("message_count") / 2
        for direction, field in enumerate(("forward_bytes", "backward_bytes")):
            byte_counts = self._shares * self._collect(field)
            usage = self._hardware.measure_usage(traffic, byte_counts, message_counts)
            self.usages[FlowKind(FlowKind.FORWARD_RANKS + direction)] = usage

    def _add_parameters(self, owned: Floats) -> None:
        graph = self._problem.graph
        stages = self._strategy.stages
        has_weights = np.array([[stage.resident_weights] for stage in stages])
        has_accumulators = np.array([[stage.resident_accumulators] for stage in stages])
        level = _RELAY_LEVELS.get(self._strategy.gradient_exchange, Domain.NODE)
        elements = self._collect("parameter_elements")
        fractions = self._collect("shard_elements").clip(1) / elements.clip(1)
        needed = self._members * fractions
        chunk_counts = elements * len(graph.chunks) / graph.parameter_count
        pieces = np.maximum(chunk_counts, self._collect("parameter_count"))
        fetch = self._hardware.measure_usage(
            spread_from_owners(self._hardware, needed, owned[:-1], level * has_weights[:, 0]),
            self._collect("weight_bytes") / fractions,
            pieces,
        )
        totals = elements, self._collect("gradient_bytes") / fractions, pieces
        flush = self._measure_flush(needed, owned[:-1], level * has_accumulators[:, 0], totals)
        flush[:, :1] += self._add_row_lookups(owned[-1:])
        self.usages[FlowKind.FETCH] = fetch * has_weights
        self.usages[FlowKind.FLUSH] = flush * has_accumulators
        if not (has_weights & has_accumulators).all():
            gather = fetch * ~has_weights * self._shares
            repeats = self._collect("regathered_bytes") / self._collect("weight_bytes").clip(1)
            self.usages[FlowKind.FORWARD_GATHER] = gather
            self.usages[FlowKind.BACKWARD_GATHER] = gather * repeats
            self.usages[FlowKind.BACKWARD_GATHER] += flush * ~has_accumulators * self._shares
        for kind, usage in self.usages.items():  # Owners outside a stage serve in the background.
            if FlowKind.FORWARD_GATHER <= kind <= FlowKind.FLUSH:
                foreign = usage[Resource.CORES] * (1 - self._members)
                self.usages[FlowKind.STORE][Resource.CORES] += foreign.sum(axis=0)
                usage[Resource.CORES] -= foreign

    def _measure_flush(
        self, needed: Floats, owned: Floats, levels: np.ndarray, totals: tuple[Floats, ...]
    ) -> Floats:
        elements, packed_bytes, piece_counts = totals
        is_packed = self._strategy.pack_gradients
        return self._hardware.measure_usage(
            spread_from_owners(self._hardware, needed, owned, levels).reverse(),
            packed_bytes if is_packed else 8 * elements,
            1.5 * piece_counts,  # Offer, credit and data are three messages; a transfer has two.
            elements * rates.PACK_SECONDS_PER_ELEMENT,
        )

    def _add_row_lookups(self, owned: Floats) -> Floats | float:
        """Add the rows that the first stage fetches to the background. Return their flush."""
        graph = self._problem.graph
        stage = self._strategy.stages[0]
        if (table := get_lookup_table(graph)) is None:
            return 0.0
        needed = self._members[:1] / stage.width
        if graph.use_counts[table] > 1:
            needed = needed * (1 - self._members[-1])
        tokens = get_step_tokens(self._problem.job) / len(stage.replicas)
        flush_count = 1 if stage.resident_accumulators else self._shares[0, 0]
        row_count = min(table.rows.size, _NEW_ROW_FRACTION * tokens / flush_count)
        elements = np.full((1, 1), row_count * table.region.column_count)
        pieces = np.full((1, 1), float(len(graph.chunks_by_parameter[table])))
        levels = np.zeros(1, np.int64)
        traffic = spread_from_owners(self._hardware, needed, owned, levels)
        usage = self._hardware.measure_usage(traffic, 4 * flush_count * elements, self._shares[:1])
        self.usages[FlowKind.STORE] += usage
        totals = (elements, rates.get_packed_bytes(table) * elements, pieces)
        return self._measure_flush(needed, owned, levels, totals)

    def sum_usage(self) -> Floats:
        """Return `[resource, node]`: the seconds for which the node's resource is occupied."""
        total = np.sum([usage.sum(axis=1, keepdims=True) for usage in self.usages.values()], axis=0)
        return self._hardware.sum_shared_usage(total)[:, 0]


class FlowTable:
    """The flows of one kind, where `event_counts[stage]` simulated events stand for all.

    Routes are taken to be uniform. So each event uses its part of all shared resources, of which
    only the busiest of each kind is kept.
    """

    def __init__(
        self,
        problem: Problem,
        traffic: StepTraffic,
        kind: FlowKind,
        totals: Floats,
        event_counts: Sequence[float],
    ) -> None:
        usage = traffic.usages[kind]
        own = usage / traffic.event_counts[kind].clip(1e-12)
        self._seconds = np.array([own[Resource.CORES], own[:2].max(axis=0), own.max(axis=0)])
        self._is_used = np.asarray(usage.any(axis=(0, 2)))
        self._shared: list[list[tuple[int, float]]] = [[] for _ in event_counts]
        hardware = problem.hardware
        for resource in list(Resource)[Resource.NIC_OUT :]:
            if totals[resource].any():
                seconds = hardware.sum_by_domain(resource.domain, usage[resource])
                nodes = (seconds * totals[resource]).argmax(axis=1)
                numbers = resource * len(hardware) + hardware.domains[resource.domain, nodes]
                parts = seconds[np.arange(len(nodes)), nodes] / event_counts
                for stage in np.flatnonzero(parts).tolist():
                    self._shared[stage].append((numbers.item(stage), parts.item(stage)))

    def get_flow(self, stage: int, nodes: Sequence[int], scale: float = 1.0) -> Flow | None:
        """Return the flow of the replica `nodes`, or None if `stage` has no such traffic."""
        if not self._is_used[stage]:
            return None
        cores, link, least = (scale * self._seconds[:, stage, nodes].max(axis=1)).tolist()
        return Flow(cores, link, least, self._shared[stage])
