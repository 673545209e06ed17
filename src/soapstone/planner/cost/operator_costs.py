"""Approximate costs of stages, summed from cached costs of operators and their outputs."""

from collections import Counter, defaultdict
from collections.abc import Callable, Container, Hashable, Iterable, Sequence
from dataclasses import dataclass, field
from operator import attrgetter
from typing import NamedTuple

from soapstone.graph.encoding import FLOAT32, Encoding
from soapstone.graph.operator import Access, Operator, ParameterShard, Pass
from soapstone.graph.tensor import Region, Tensor
from soapstone.planner.cost import rates
from soapstone.planner.cost.structure import GraphStructure
from soapstone.planner.workload import get_fill
from soapstone.program.shards import TokenBudget, list_tiles
from soapstone.spec.cluster import Node
from soapstone.spec.job import Job
from soapstone.spec.plan import Phase, Split

_Pieces = list[tuple[int, Region]]
"""Regions of one tensor, each with the rank that reads or writes it."""


class StageCost(NamedTuple):
    """One micro-batch on the busiest rank of a replica of reference nodes.

    Deferred weight gradients keep `deferred_bytes` of gradients, and do not need `released_bytes`
    of the saved ones. Transfers are those between the ranks. The last two fields are maxima, the
    others sums.
    """

    forward_seconds: float
    input_gradient_seconds: float
    weight_gradient_seconds: float
    transfer_bytes: float
    transfer_count: float
    transfer_rounds: float
    saved_bytes: float
    deferred_bytes: float
    released_bytes: float
    weight_elements: float
    weight_count: float
    gathered_elements: float
    scratch_bytes: float
    largest_weight_elements: float


@dataclass
class _Accesses:
    """The passes of one split operator, by tensor.

    The bytes of `cost` are those of its private tensors. Others are keyed by their index in
    (*inputs, output), and gradients by its complement ~index.
    """

    cost: StageCost = field(init=False)
    reads: dict[tuple[int, Phase], _Pieces] = field(default_factory=lambda: defaultdict(list))
    writes: dict[int, _Pieces] = field(default_factory=lambda: defaultdict(list))

    def get_reads(self, key: int, phases: Iterable[Phase]) -> _Pieces:
        return [piece for phase in phases for piece in self.reads.get((key, phase), ())]


class OperatorCosts:
    """Costs on replicas of the node `reference`. Like operators share their cache entries."""

    def __init__(self, job: Job, structure: GraphStructure, reference: Node) -> None:
        self._job, self._structure, self.reference = job, structure, reference
        self._accesses: dict[Hashable, _Accesses] = {}
        self._rows: dict[Hashable, StageCost] = {}
        self._stages: dict[Hashable, StageCost] = {}

    def get_seconds(self, work: rates.Work) -> float:
        """Return the time of `work` on the reference node."""
        return work.get_seconds(self.reference, self._job.precision)

    def get_stage_cost(self, start: int, splits: tuple[Split, ...], tokens: int) -> StageCost:
        """Return the cost of the operators from number `start` on, without stage boundaries."""
        key = (start, splits, tokens)
        if (cost := self._stages.get(key)) is None:
            columns = list(zip(*self.list_operator_costs(start, splits, tokens), strict=True))
            cost = StageCost(*map(sum, columns[:-2]), *map(max, columns[-2:]))
            self._stages[key] = cost
        return cost

    def list_operator_costs(
        self, start: int, splits: Sequence[Split], tokens: int
    ) -> list[StageCost]:
        """Return each operator's cost, with that of moving its output within the stage."""
        structure, stop, rows = self._structure, start + len(splits), []
        for index, split in enumerate(splits, start):
            consumers = [splits[c - start] for c in structure.consumers[index] if c < stop]
            key = (structure.roles[index], tokens, split, *consumers)
            if (row := self._rows.get(key)) is None:
                row = self._rows[key] = self._build_row(index, split, consumers, tokens)
            rows.append(row)
        return rows

    def _build_row(
        self, index: int, split: Split, consumer_splits: list[Split], tokens: int
    ) -> StageCost:
        structure, producer = self._structure, self._get_accesses(index, split, tokens)
        output, own = structure.operators[index].output, len(structure.operators[index].inputs)
        backward = [Phase.INPUT_GRADIENT, Phase.WEIGHT_GRADIENT]
        reads, saved = producer.get_reads(own, backward), producer.get_reads(own, backward)
        gradient_writes: _Pieces = []
        kept = producer.get_reads(own, backward[1:])
        for number, other in zip(structure.consumers[index], consumer_splits, strict=False):
            consumer = self._get_accesses(number, other, tokens)
            key = structure.operators[number].inputs.index(output)
            reads += consumer.get_reads(key, Phase)
            saved += consumer.get_reads(key, Phase if other.recompute else backward)
            kept += consumer.get_reads(key, Phase if other.recompute else backward[1:])
            gradient_writes += consumer.writes[~key]
        encodings = structure.sent_encodings[index]
        moves = [_measure_transfers(producer.writes[own], reads, encodings[0])] * (
            1 + split.recompute
        )
        moves.append(
            _measure_transfers(gradient_writes, producer.get_reads(~own, Phase), encodings[1])
        )
        fill = get_fill(self._job, tokens)
        byte_count, count, combined_bytes, combine_count = map(sum, zip(*moves, strict=True))
        combine_work = rates.get_memory_work(fill * combined_bytes, combine_count)
        extra_seconds = self.get_seconds(
            combine_work.add(rates.Work(0.0, 4 * count * rates.INSTRUCTION_SECONDS))
        )
        cost, held_bytes = producer.cost, _get_largest_rank_bytes(saved)
        deferred_bytes = _get_largest_rank_bytes(producer.get_reads(~own, backward[1:]))
        released_bytes = held_bytes - _get_largest_rank_bytes(kept)
        return cost._replace(
            forward_seconds=cost.forward_seconds + extra_seconds / 2,
            input_gradient_seconds=cost.input_gradient_seconds + extra_seconds / 2,
            transfer_bytes=fill * byte_count,
            transfer_count=cost.transfer_count + count,
            transfer_rounds=cost.transfer_rounds + sum(bool(move[1]) for move in moves),
            saved_bytes=0 if split.recompute else cost.saved_bytes + held_bytes,
            deferred_bytes=cost.deferred_bytes + deferred_bytes,
            released_bytes=0 if split.recompute else cost.released_bytes + released_bytes,
            scratch_bytes=cost.scratch_bytes + 5 * _get_largest_rank_bytes(reads),
        )

    def _get_accesses(self, index: int, split: Split, tokens: int) -> _Accesses:
        key = (self._structure.kinds[index], split, tokens)
        if key not in self._accesses:
            operator = self._structure.operators[index]
            tiles = list_tiles(operator, split, TokenBudget(self._job, tokens))
            passes = [
                (tile_index, rank, work)
                for tile_index, tile in enumerate(tiles)
                for shard, rank in tile
                for work in operator.list_passes(shard)
            ]
            self._accesses[key] = self._build_accesses(operator, split, passes, tokens)
        return self._accesses[key]

    def _build_accesses(
        self, operator: Operator, split: Split, passes: list[tuple[int, int, Pass]], tokens: int
    ) -> _Accesses:
        keys: dict[Tensor, int] = {}
        for key, tensor in enumerate((*operator.inputs, operator.output)):
            keys |= {tensor: key, tensor.gradient: ~key} if tensor else {}
        accesses, fill = _Accesses(), get_fill(self._job, tokens)
        seconds: list[dict[int, float]] = [defaultdict(float) for _ in Phase]
        private_bytes, partial_counts = Counter[tuple[int, int]](), Counter[int]()
        weights: set[tuple[int, Phase, ParameterShard]] = set()
        for tile, rank, work in passes:
            pass_seconds = self.get_seconds(rates.get_kernel_work(work.cost, fill))
            seconds[work.phase][rank] += pass_seconds
            if split.recompute and work.phase == Phase.FORWARD:
                seconds[Phase.INPUT_GRADIENT][rank] += pass_seconds
            weights.update((rank, work.phase, shard) for shard in work.weights)
            for tensor, region, _ in work.reads:
                if tensor in keys:
                    accesses.reads[keys[tensor], work.phase].append((rank, region))
            for tensor, region, path in work.writes:
                if tensor in keys:
                    accesses.writes[keys[tensor]].append((rank, region))
                else:
                    private_bytes[tile, rank] += region.get_size_bytes(tensor.encoding)
                    partial_counts[rank] += bool(path)
        elements, gathered = Counter[int](), Counter[int]()
        for rank, phase, shard in weights:
            elements[rank] += shard.region.element_count * (phase == Phase.FORWARD)
            gathered[rank] += shard.region.element_count
        weight_elements, peer_count = max(elements.values(), default=0), len(set(split.ranks)) - 1
        rounds = max(partial_counts.values(), default=0) if peer_count else 0
        forward, input_gradient, weight_gradient = (max(s.values(), default=0.0) for s in seconds)
        written = _collect_private(keys, passes, Phase.FORWARD, attrgetter("writes"))
        needed, deferred = (
            _collect_private(keys, passes, phase, attrgetter("reads"))
            for phase in (Phase.INPUT_GRADIENT, Phase.WEIGHT_GRADIENT)
        )
        accesses.cost = StageCost(
            forward,
            input_gradient,
            weight_gradient,
            transfer_bytes=0.0,
            transfer_count=rounds * peer_count,
            transfer_rounds=rounds,
            saved_bytes=_get_private_bytes(written & (needed | deferred)),
            deferred_bytes=_get_private_bytes(deferred - written),
            released_bytes=_get_private_bytes((written & needed) - deferred),
            weight_elements=weight_elements,
            weight_count=len(operator.parameters),
            gathered_elements=max(gathered.values(), default=0) + split.recompute * weight_elements,
            scratch_bytes=max(private_bytes.values(), default=0),
            largest_weight_elements=weight_elements,
        )
        return accesses


def _collect_private(
    edges: Container[Tensor],
    passes: list[tuple[int, int, Pass]],
    phase: Phase,
    list_accesses: Callable[[Pass], Iterable[Access]],
) -> set[tuple[int, Tensor, Region]]:
    """Return the (rank, tensor, region) of each access in `phase` to a tensor outside `edges`."""
    return {
        (rank, tensor, region)
        for _, rank, work in passes
        if work.phase == phase
        for tensor, region, _ in list_accesses(work)
        if tensor not in edges
    }


def _get_private_bytes(accesses: Iterable[tuple[int, Tensor, Region]]) -> int:
    """Return the bytes of `accesses` on the rank that has the most."""
    byte_counts = Counter[int]()
    for rank, tensor, region in accesses:
        byte_counts[rank] += region.get_size_bytes(tensor.encoding)
    return max(byte_counts.values(), default=0)


def _list_distinct(pieces: _Pieces) -> _Pieces:
    """Return `pieces` without those that lie inside another one on the same rank."""
    regions: dict[int, list[Region]] = defaultdict(list)
    for rank, region in sorted(set(pieces), key=lambda piece: -piece[1].element_count):
        if not any(kept.contains(region) for kept in regions[rank]):
            regions[rank].append(region)
    return [(rank, region) for rank, kept in regions.items() for region in kept]


def _get_largest_rank_bytes(pieces: _Pieces) -> int:
    byte_counts = Counter[int]()
    for rank, region in _list_distinct(pieces):
        byte_counts[rank] += 4 * region.element_count
    return max(byte_counts.values(), default=0)


def _measure_transfers(
    writes: _Pieces, reads: _Pieces, sent_encoding: Encoding
) -> tuple[int, int, int, int]:
    """Return the bytes and messages of the busiest direction of any rank, and its combines."""
    byte_counts, message_counts = Counter[tuple[int, bool]](), Counter[tuple[int, bool]]()
    combined_bytes, combine_counts = Counter[int](), Counter[int]()
    for reader, region in _list_distinct(reads):
        sources = [(rank, common) for rank, part in writes if (common := part.intersect(region))]
        is_partial = sum(common.element_count for _, common in sources) > region.element_count
        encoding = FLOAT32 if is_partial else sent_encoding
        for writer, common in sources:
            if writer != reader:
                for end in ((writer, True), (reader, False)):
                    byte_counts[end] += common.get_size_bytes(encoding)
                    message_counts[end] += 1
        if len(sources) > 1:
            source_elements = sum(common.element_count for _, common in sources)
            combined_bytes[reader] += 4 * (source_elements + region.element_count)
            combine_counts[reader] += 1
    return (
        max(byte_counts.values(), default=0),
        max(message_counts.values(), default=0),
        max(combined_bytes.values(), default=0),
        max(combine_counts.values(), default=0),
    )
