"""The workers' task policy, run on simulated ranks. The ranks of a replica act as one."""

from collections import Counter, deque
from collections.abc import Hashable, Sequence
from dataclasses import dataclass, field
from functools import cache, partial
from random import Random
from typing import NamedTuple

from soapstone.planner.assembly import Assembly
from soapstone.planner.cost import rates
from soapstone.planner.cost.hardware import UPLINK_KINDS, Usage
from soapstone.planner.cost.stage_profile import Traffic, UseKind, get_traffic_usage
from soapstone.planner.problem import Problem
from soapstone.planner.simulator.events import ActivityGraph, Load, Span
from soapstone.planner.simulator.exchange import ExchangeModel
from soapstone.planner.simulator.folding import Folding
from soapstone.planner.simulator.resident_flows import ResidentFlows
from soapstone.planner.workload import get_step_tokens
from soapstone.program.policy.messages import (
    CloseStage,
    Command,
    InputArrival,
    OpenSlot,
    PieceEnd,
    PolicyMessage,
    RunPiece,
    SlotRelease,
)
from soapstone.program.policy.node_policy import NodePolicy
from soapstone.program.policy.shapes import PieceShape, StageShape
from soapstone.program.policy.speeds import Speeds
from soapstone.program.slots import Group, count_lanes
from soapstone.spec.cluster import BACKGROUND_COST_RATIO
from soapstone.spec.plan import Phase, Slicing, Task

_WEIGHT_PIECE_BUDGET = 16_000
_MAX_WEIGHT_PIECE_COUNT = 6
"""A large plan's weight-gradient tasks are simulated in fewer pieces than its workers run."""

_JITTER_COUNT = 1021


class _Part(NamedTuple):
    """Number `piece` of the `piece_count` pieces of `phase`, with `fraction` of its time."""

    phase: Phase
    piece: int
    piece_count: int
    fraction: float


@dataclass(eq=False)
class _Replica:
    """`remaining_counts` has, for each part, the micro-batches in slots that have not ended it."""

    stage: int
    index: int
    nodes: Group
    loads: dict[Phase, tuple[Load, Load | None]] = field(default_factory=dict)
    remaining_counts: Counter[_Part] = field(default_factory=Counter)
    slot_count: int = 0
    micro_batch_count: int = 0
    is_closed: bool = False


@dataclass(eq=False, slots=True)
class _Unit:
    """A micro-batch in a slot, as `runtime.slot_table.Slot` describes it."""

    replica: _Replica
    micro_batch: int
    parts: list[_Part]
    missing_counts: list[int]
    held_count: int


class TaskSimulation:
    """Adds the activities of all tasks to `graph` while it runs, and lists them in `spans`.

    No task of a node precedes its activity in `starts`. Its activity in `ends` follows them all.
    """

    def __init__(
        self,
        problem: Problem,
        folding: Folding,
        graph: ActivityGraph,
        exchange: ExchangeModel,
        flows: ResidentFlows,
        starts: Sequence[int],
        ends: Sequence[int],
    ) -> None:
        assembly = folding.sample
        self.spans: list[Span] = []
        self._folding = folding
        self._hardware = problem.hardware
        self._profiles = assembly.profiles
        self._schedule = schedule = assembly.schedule
        self._graph = graph
        self._exchange = exchange
        self._flows = flows
        self._starts = starts
        self._ends = ends
        self._batch_tokens = get_step_tokens(problem.job) / (
            schedule.micro_batch_count * folding.factor
        )
        self._task_counts = [0] * len(self._hardware)
        self._units: dict[tuple[int, int], _Unit] = {}
        self._unsent: dict[tuple[int, int], list[tuple[_Unit, _Part]]] = {}
        self._transfer_loads: dict[Hashable, tuple[Load, float]] = {}
        self._queue: deque[tuple[int, PolicyMessage | Command]] = deque()
        stages = assembly.strategy.stages
        self._replicas = {
            (stage, nodes[0]): _Replica(stage, index, nodes)
            for stage, options in enumerate(stages)
            for index, nodes in enumerate(options.replicas)
        }
        self._source_counts = Counter(
            (target, phase)
            for profiles in self._profiles
            for phase, profile in zip(Phase, profiles, strict=True)
            for target in profile.outbound
        )
        self._parts = [
            _list_parts(problem, assembly, stage, self._batch_tokens)
            for stage in range(len(stages))
        ]
        shapes = []
        for index, (stage, variants) in enumerate(zip(stages, self._parts, strict=True)):
            pieces = {key: self._list_shapes(index, parts) for key, parts in variants.items()}
            shapes.append(StageShape(stage.replicas, pieces[Slicing.NONE], pieces, ()))
        lane_counts = count_lanes(stages, schedule.lane_count)
        self._policies = {
            node: NodePolicy(
                shapes,
                schedule,
                lane_counts,
                {stage: replica for stage, (replica, rank) in roles.items() if not rank},
                range(schedule.micro_batch_count),
                Speeds(),
                lambda node, message: self._queue.append((node, message)),
                lambda nodes, command: self._queue.append((nodes[0], command)),
            )
            for node, roles in assembly.lowering.roles.items()
        }
        for replica in self._replicas.values():
            for node in replica.nodes:
                graph.add_hold(ends[node])
        graph.add_activity(Load({}), on_end=self._start_policies)

    def list_shares(self) -> list[list[int]]:
        """Return how many micro-batches each replica of each stage has run."""
        shares: list[list[int]] = [[] for _ in self._parts]
        for replica in self._replicas.values():
            shares[replica.stage].append(replica.micro_batch_count)
        return shares

    def _list_shapes(self, stage: int, parts: list[_Part]) -> list[PieceShape]:
        works = [max(w.parallel_seconds for w in p.work) + 1e-9 for p in self._profiles[stage]]
        return [
            PieceShape(phase, fraction * works[phase] / sum(works), min(1, source_count))
            for phase, _, _, fraction in parts
            for source_count in [self._source_counts[stage, phase]]
        ]

    def _start_policies(self) -> None:
        for policy in self._policies.values():
            policy.dispatch(0.0)
        self._deliver_messages()

    def _deliver_messages(self) -> None:
        """Deliver all queued policy messages without delay: most are sent a task ahead."""
        queue = self._queue
        now = self._graph.now
        while queue:
            receivers = {}
            while queue:
                node, message = queue.popleft()
                if isinstance(message, RunPiece):
                    self._start_piece(message)
                elif isinstance(message, OpenSlot):
                    self._open_slot(self._replicas[message.stage, node], message.micro_batch)
                elif isinstance(message, CloseStage):
                    self._close_stage(self._replicas[message.stage, node])
                else:
                    receivers[node] = policy = self._policies[node]
                    policy.handle_message(message, now)  # type: ignore[arg-type]
            for policy in receivers.values():
                policy.dispatch(now)

    def _open_slot(self, replica: _Replica, micro_batch: int) -> None:
        stage = replica.stage
        parts = self._parts[stage][self._schedule.get_slicing(micro_batch)]
        missing_counts = [self._source_counts[stage, part.phase] for part in parts]
        unit = _Unit(replica, micro_batch, parts, missing_counts, len(parts))
        self._units[stage, micro_batch] = unit
        replica.slot_count += 1
        replica.micro_batch_count += 1
        for part in parts:
            replica.remaining_counts[part] += 1
        for sender, part in self._unsent.pop((stage, micro_batch), ()):
            self._start_transfer(sender, part, unit)

    def _close_stage(self, replica: _Replica) -> None:
        replica.is_closed = True
        self._release_flushes(replica)
        self._end_if_empty(replica)

    def _start_piece(self, command: RunPiece) -> None:
        unit = self._units[command.stage, command.micro_batches[0]]
        graph = self._graph
        replica = unit.replica
        part = unit.parts[command.piece]
        nodes = replica.nodes
        (load, exchange_load) = self._get_loads(replica, part.phase)
        self._task_counts[nodes[0]] = count = self._task_counts[nodes[0]] + 1
        scale = _list_jitter(len(nodes))[(nodes[0] * 131 + count) % _JITTER_COUNT]
        scale *= part.fraction * self._folding.scales[replica.stage]
        on_end = partial(self._end_piece, unit, part, command.lane)
        fetches = self._flows.fetches[replica.stage, replica.index] if not part.phase else {}
        is_fetching = bool(fetches) and not graph.has_ended(fetches[max(fetches)])
        is_last = replica.is_closed and replica.remaining_counts[part] == 1
        earlier = [self._starts[node] for node in nodes] if not command.piece else []
        if not (is_fetching or is_last or exchange_load):
            first = last = graph.add_activity(load, earlier, scale=scale, on_end=on_end)
        else:
            first = graph.add_activity(Load({}), earlier)
            last = self._add_segments(replica, part, load, scale, first, is_last)
            earlier = [last]
            exposed_seconds = 0.0
            if exchange_load:
                round_trip = self._flows.round_trips[replica.stage]
                fraction = 1 / part.piece_count
                earlier.append(graph.add_activity(exchange_load, [first], round_trip, fraction))
                # The first gather and the last flush of a task overlap no computation.
                use_count = len(self._profiles[replica.stage][part.phase].uses) / len(nodes)
                exposed_seconds = min(exchange_load.seconds, load.seconds) / max(1.0, use_count)
            last = graph.add_activity(Load({}, exposed_seconds), earlier, on_end=on_end)
        task = Task(replica.stage, unit.micro_batch, part.phase)
        self.spans.append(Span(task, nodes, first, last))

    def _add_segments(
        self, replica: _Replica, part: _Part, load: Load, scale: float, last: int, is_last: bool
    ) -> int:
        """Add the piece in segments, each after the fetch and before the flush of its shards."""
        flows = self._flows
        key = (replica.stage, replica.index)
        count = flows.segment_counts[replica.stage][part.phase]
        start = 0
        stop = count
        if part.phase == Phase.WEIGHT_GRADIENT:
            start, stop = (count * (part.piece + n) // part.piece_count for n in (0, 1))
        fetches = flows.fetches[key] if part.phase == Phase.FORWARD else {}
        for segment in range(start, stop) or [start - 1]:
            earlier = [last, fetches[segment]] if segment in fetches else [last]
            release = partial(flows.release_flushes, key, part.phase, segment + 1)
            on_end = release if is_last and self._is_final(replica, part, 1) else None
            fraction = scale / max(1, stop - start)
            last = self._graph.add_activity(load, earlier, scale=fraction, on_end=on_end)
        return last

    def _is_final(self, replica: _Replica, part: _Part, running_count: int) -> bool:
        """Return whether only `running_count` pieces still add to the accumulators of `part`."""
        counts = replica.remaining_counts
        if part.phase == Phase.WEIGHT_GRADIENT:
            return counts[part] == running_count
        return sum(n for other, n in counts.items() if other.phase == part.phase) == running_count

    def _release_flushes(self, replica: _Replica) -> None:
        for part in self._parts[replica.stage][Slicing.NONE]:
            if self._is_final(replica, part, 0):
                count = self._flows.segment_counts[replica.stage][part.phase]
                stop = count * (part.piece + 1) // part.piece_count
                self._flows.release_flushes((replica.stage, replica.index), part.phase, stop)

    def _end_piece(self, unit: _Unit, part: _Part, lane: int) -> None:
        replica = unit.replica
        replica.remaining_counts[part] -= 1
        if replica.is_closed and not replica.remaining_counts[part]:
            self._release_flushes(replica)
        for stage in self._profiles[replica.stage][part.phase].outbound:
            unit.held_count += 1
            if receiver := self._units.get((stage, unit.micro_batch)):
                self._start_transfer(unit, part, receiver)
            else:
                self._unsent.setdefault((stage, unit.micro_batch), []).append((unit, part))
        self._release_hold(unit)
        self._queue.append((replica.nodes[0], PieceEnd(replica.stage, lane, True)))
        self._deliver_messages()

    def _start_transfer(self, sender: _Unit, part: _Part, receiver: _Unit) -> None:
        source = sender.replica
        target = receiver.replica
        hardware = self._hardware
        pieces = [n for n, other in enumerate(receiver.parts) if other.phase == part.phase]
        if len(pieces) == part.piece_count:
            pieces = [pieces[part.piece]]
        elif part.piece + 1 < part.piece_count:  # A wide stage needs all slices at once.
            pieces = []
        if (key := (source, part.phase, target)) not in self._transfer_loads:
            traffic = self._profiles[source.stage][part.phase].outbound[target.stage]
            usage = self._get_usage(traffic, source.nodes, target.nodes)
            round_trip = hardware.get_round_trip_seconds((source.nodes[0], target.nodes[0]))
            self._transfer_loads[key] = Load(usage), round_trip / 2
        load, latency = self._transfer_loads[key]
        on_end = partial(self._end_transfer, sender, receiver, pieces)
        self._graph.add_activity(load, (), latency, 1 / part.piece_count, on_end)

    def _end_transfer(self, sender: _Unit, receiver: _Unit, pieces: list[int]) -> None:
        for piece in pieces:
            receiver.missing_counts[piece] -= 1
            if not receiver.missing_counts[piece]:
                arrival = InputArrival(receiver.replica.stage, receiver.micro_batch, piece)
                self._queue.append((receiver.replica.nodes[0], arrival))
        self._release_hold(sender)
        self._deliver_messages()

    def _release_hold(self, unit: _Unit) -> None:
        unit.held_count -= 1
        if not unit.held_count:
            replica = unit.replica
            del self._units[replica.stage, unit.micro_batch]
            replica.slot_count -= 1
            release = SlotRelease(replica.stage, unit.micro_batch, len(replica.nodes))
            self._queue.append((replica.nodes[0], release))
            self._end_if_empty(replica)

    def _end_if_empty(self, replica: _Replica) -> None:
        for node in replica.nodes if replica.is_closed and not replica.slot_count else ():
            self._graph.release_hold(self._ends[node])

    def _get_usage(self, traffic: Traffic, senders: Group, receivers: Group) -> Usage:
        """Return the usage of `traffic`. Uplinks also carry that of the replicas not simulated."""
        usage = get_traffic_usage(self._hardware, traffic, senders, receivers)
        for resource in usage:
            if self._hardware.resources[resource].kind in UPLINK_KINDS:
                usage[resource] *= self._folding.factor
        return usage

    def _get_loads(self, replica: _Replica, phase: Phase) -> tuple[Load, Load | None]:
        """Return a task with its transfers between ranks, and its gathers and flushes.

        Two such tasks that share cores thus overlap one's transfers with the other's compute.
        """
        if phase not in replica.loads:
            hardware = self._hardware
            nodes = replica.nodes
            profile = self._profiles[replica.stage][phase]
            usage = self._get_usage(profile.traffic, nodes, nodes)
            for node, work in zip(nodes, profile.work, strict=True):
                cores = hardware.node_resources[node].cores
                usage[cores] = usage[cores] / BACKGROUND_COST_RATIO + hardware.get_seconds(
                    node, work
                )
            uses = [use for use in profile.uses if use.kind in (UseKind.GATHER, UseKind.FLUSH)]
            replica.loads[phase] = (
                Load(usage, profile.get_seconds(hardware, nodes)),
                self._exchange.build_load(uses, [nodes], self._batch_tokens) if uses else None,
            )
        return replica.loads[phase]


def _list_parts(
    problem: Problem, assembly: Assembly, stage: int, row_count: float
) -> dict[Slicing, list[_Part]]:
    """Return the parts of a micro-batch of `row_count` rows in `stage`, for each slicing."""
    unit_count = assembly.schedule.micro_batch_count * len(assembly.profiles)
    max_count = min(_MAX_WEIGHT_PIECE_COUNT, max(1, _WEIGHT_PIECE_BUDGET // unit_count))
    variants = assembly.lowering.get_rank_variants(stage, 0)
    whole = variants[Slicing.NONE]
    parts: dict[Slicing, list[_Part]] = {}
    for slicing in map(Slicing, range(1 + sum(Slicing))):
        parts[slicing] = []
        for phase in whole.task_phases:
            is_weight = phase == Phase.WEIGHT_GRADIENT
            template = whole if is_weight else variants.get(slicing, whole)
            fractions = [piece.fraction for piece in template.pieces if piece.phase == phase]
            count = min(max_count, len(fractions)) if is_weight else len(fractions)
            factor = rates.get_slice_slowdown(
                problem.job.precision, problem.graph.sparsity, row_count, count
            )
            parts[slicing] += [
                _Part(phase, index, count, 1 / count if is_weight else factor * fractions[index])
                for index in range(count)
            ]
    return parts


@cache
def _list_jitter(width: int) -> list[float]:
    """Return random factors for the time of a task, which lasts until its slowest rank ends."""
    random = Random(0)
    factors = [random.lognormvariate(0, rates.TASK_JITTER) for _ in range(_JITTER_COUNT + width)]
    return [max(factors[index : index + width]) for index in range(_JITTER_COUNT)]
