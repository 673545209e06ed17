"""The fetches of resident weights and the flushes of resident accumulators in a simulated step."""

from collections import defaultdict
from itertools import chain
from math import ceil

from soapstone.graph.operator import ParameterShard
from soapstone.planner.assembly import Assembly
from soapstone.planner.cost.stage_profile import ShardUse, UseKind
from soapstone.planner.problem import Problem
from soapstone.planner.simulator.events import ActivityGraph, Span
from soapstone.planner.simulator.exchange import ExchangeModel
from soapstone.planner.workload import get_step_tokens
from soapstone.spec.plan import Phase

_MAX_SEGMENT_COUNT = 8
_BUNDLE_BUDGET = 128
"""Neighbouring replicas share one flow, so that all stages together have about this many."""

ReplicaKey = tuple[int, int]
"""A stage, and a replica of it."""


class ResidentFlows:
    """One flow for each of the `segment_counts[stage][phase]` parts of a task that has shards.

    `fetches[replica][segment]` precedes that segment of the replica's forward tasks. `flushes` wait
    for `release_flushes`. A replica without micro-batches has both, since it may relay them. The
    number of a replica is that of its class in `classes[stage]`.
    """

    def __init__(
        self,
        problem: Problem,
        assembly: Assembly,
        graph: ActivityGraph,
        exchange: ExchangeModel,
        classes: list[list[range]],
    ) -> None:
        self._classes = classes
        self._problem = problem
        self._stages = stages = assembly.strategy.stages
        self._profiles = assembly.profiles
        self._graph = graph
        self._exchange = exchange
        self.round_trips = [
            problem.hardware.get_round_trip_seconds(chain(*stage.replicas)) for stage in stages
        ]
        self.segment_counts = [
            [self._count_segments(stage, phase) for phase in Phase] for stage in range(len(stages))
        ]
        self.fetches: dict[ReplicaKey, dict[int, int]] = defaultdict(dict)
        self.flushes: list[int] = []
        self.spans: list[Span] = []
        self._held: dict[tuple[ReplicaKey, Phase], dict[int, int]] = defaultdict(dict)
        self.last_fetches: dict[int, int] = {}
        self._seen: set[tuple[UseKind, int, ParameterShard]] = set()
        # A node's first stage with a shard is the first to need it, and the last to add to it.
        for stage in range(len(stages)):
            self._add_flows(stage, Phase.FORWARD, UseKind.FETCH)
            for phase in reversed(Phase):
                self._add_flows(stage, phase, UseKind.LAST_FLUSH)

    def release_flushes(self, replica: ReplicaKey, phase: Phase, segment_stop: int) -> None:
        """Let the flushes start that follow the first `segment_stop` segments of `phase`."""
        held = self._held[replica, phase]
        for segment in [segment for segment in held if segment < segment_stop]:
            self._graph.release_hold(held.pop(segment))

    def _count_segments(self, stage: int, phase: Phase) -> int:
        """Give each segment a few chunks of every owner, since all owners send at once."""
        graph = self._problem.graph
        options = self._stages[stage]
        if len(options.replicas) == 1:
            return 2
        element_count = sum(u.shard.region.element_count for u in self._profiles[stage][phase].uses)
        chunk_count = element_count * len(graph.chunks) / graph.parameter_count
        owner_count = len(options.replicas) * options.width
        return min(_MAX_SEGMENT_COUNT, max(2, round(chunk_count / owner_count / 2)))

    def _add_flows(self, stage: int, phase: Phase, kind: UseKind) -> None:
        count = self.segment_counts[stage][phase]
        uses = [use for use in self._profiles[stage][phase].uses if use.kind == kind]
        requests: dict[tuple[int, tuple[ShardUse, ...]], list[int]] = defaultdict(list)
        for replica, members in enumerate(self._classes[stage] if uses else ()):
            nodes = self._stages[stage].replicas[members[0]]
            segments = defaultdict(list)
            for use in uses:
                if (key := (kind, nodes[use.rank], use.shard)) not in self._seen:
                    self._seen.add(key)
                    segments[min(count - 1, int(use.fraction * count))].append(use)
            for segment, segment_uses in segments.items():
                requests[segment, tuple(segment_uses)].append(replica)
        for (segment, shards), replicas in sorted(requests.items(), key=lambda item: item[0][0]):
            size = ceil(len(replicas) / min(16, max(2, _BUNDLE_BUDGET // len(self._stages))))
            for start in range(0, len(replicas), size):
                self._add_flow(stage, phase, segment, shards, replicas[start : start + size])

    def _add_flow(
        self, stage: int, phase: Phase, segment: int, uses: tuple[ShardUse, ...], bundle: list[int]
    ) -> None:
        """Add one fetch or flush of `uses` by the replicas in `bundle`. Fetches run in order."""
        graph = self._graph
        options = self._stages[stage]
        round_trip = self.round_trips[stage]
        replicas = [
            options.replicas[member] for index in bundle for member in self._classes[stage][index]
        ]
        nodes = list(chain(*replicas))
        tokens = get_step_tokens(self._problem.job) / len(options.replicas)
        load = self._exchange.build_load(uses, replicas, tokens)
        if uses[0].kind == UseKind.FETCH:
            earlier = {self.last_fetches[node] for node in nodes if node in self.last_fetches}
            flow = graph.add_activity(load, earlier, 0.0 if earlier else round_trip)
            self.last_fetches.update(dict.fromkeys(nodes, flow))
            for replica in bundle:
                self.fetches[stage, replica][segment] = flow
            self.spans.append(Span("fetch weights", nodes, flow, flow))
        else:
            self.flushes.append(flow := graph.add_activity(load, latency=1.5 * round_trip))
            for replica in bundle:
                graph.add_hold(flow)
                self._held[(stage, replica), phase][segment] = flow
            self.spans.append(Span("flush gradients", nodes, flow, flow))
