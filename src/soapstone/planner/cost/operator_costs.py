"""The costs of all ways to split each operator, and of the changes of layout between them."""

from collections import defaultdict
from collections.abc import Hashable, Iterator, Sequence
from enum import IntEnum
from itertools import chain, product
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.graph.encoding import Encoding
from soapstone.graph.operator import Operator, Pass, Shard
from soapstone.graph.tensor import Tensor
from soapstone.planner.cost import rates
from soapstone.planner.problem import Problem
from soapstone.planner.workload import get_fill
from soapstone.program.shards import TokenBudget
from soapstone.program.sparse_tables import compute_table_share
from soapstone.spec.plan import Phase, Split

Array = NDArray[np.float64]

_SCRATCH_TENSOR_COUNT = 4
"""A task holds about this many temporary tensors of the size of its largest one."""


class StageCost(NamedTuple):
    """One micro-batch on the busiest rank of a replica of reference nodes.

    Transfers are those between the ranks. A slot holds `saved_bytes` until the input gradient, and
    `kept_bytes` from then until a deferred weight gradient. `exchanged_elements` omits embedding
    tables, of which only the used rows travel. A rank of a single replica has `owned_elements`.
    `scratch_bytes` is a maximum over the operators, and the rest are sums.
    """

    forward_seconds: float
    input_gradient_seconds: float
    weight_gradient_seconds: float
    transfer_bytes: float
    transfer_count: float
    transfer_rounds: float
    saved_bytes: float
    kept_bytes: float
    weight_elements: float
    exchanged_elements: float
    owned_elements: float
    weight_count: float
    scratch_bytes: float


class Column(IntEnum):
    """The index of some fields of `StageCost` in the last axis of an array of costs."""

    TRANSFER_BYTES = 3
    TRANSFER_COUNT = 4
    TRANSFER_ROUNDS = 5
    SAVED_BYTES = 6
    KEPT_BYTES = 7
    WEIGHT_ELEMENTS = 8
    EXCHANGED_ELEMENTS = 9
    OWNED_ELEMENTS = 10
    WEIGHT_COUNT = 11
    SCRATCH_BYTES = 12


class Factor(NamedTuple):
    """`costs[split of variables[0], split of variables[1], ...]` of an operator and its output."""

    variables: tuple[int, ...]
    costs: Array


class _Options(NamedTuple):
    """The splits of one operator, with `costs[split]` and the regions `[split, rank]` of accesses.

    A tensor's key is its index in (*inputs, output), and its gradient's is the complement ~index.
    """

    costs: Array
    reads: dict[tuple[int, Phase], Array]
    writes: dict[int, Array]


class _Access(NamedTuple):
    """The regions `[split, rank]` that the operators of `variable` read or write."""

    variable: int
    regions: Array


class OperatorCosts:
    """Costs for micro-batches of `tokens` on `width` ranks.

    Operator i takes one of `splits[variables[i]]`. The same operator of each layer has the same
    variable, so that 60 layers cost as much as one.
    """

    def __init__(
        self,
        problem: Problem,
        width: int,
        tokens: int,
        variables: Sequence[int],
        splits: Sequence[Sequence[Split]],
    ) -> None:
        self._problem = problem
        self._width = width
        self._variables = variables
        self._budget = TokenBudget(problem.job, tokens)
        self._fill = get_fill(problem.job, tokens)
        self._options: list[_Options] = []
        self._transfers: dict[Hashable, Array] = {}
        self._factors: dict[Hashable, Factor] = {}
        by_kind: dict[Hashable, _Options] = {}
        for variable, choices in enumerate(splits):
            index = variables.index(variable)
            if (key := (problem.structure.kinds[index], *choices)) not in by_kind:
                by_kind[key] = self._measure_options(problem.graph.operators[index], choices)
            self._options.append(by_kind[key])

    def list_factors(self, recomputed: Sequence[bool]) -> list[Factor]:
        """Return each operator's factor if those marked in `recomputed` run forward twice."""
        factors = []
        for index, consumers in enumerate(self._problem.structure.consumers):
            key = tuple((self._variables[i], recomputed[i]) for i in (index, *consumers))
            if key not in self._factors:
                self._factors[key] = self._build_factor(index, recomputed)
            factors.append(self._factors[key])
        return factors

    def _build_factor(self, index: int, recomputed: Sequence[bool]) -> Factor:
        structure = self._problem.structure
        variable = self._variables[index]
        operator = structure.operators[index]
        consumers = structure.consumers[index]
        names = tuple(dict.fromkeys(self._variables[i] for i in (index, *consumers)))
        sizes = [len(self._options[name].costs) for name in names]
        grids = dict(zip(names, np.ix_(*map(np.arange, sizes)), strict=True))
        options = self._options[variable]
        own = len(operator.inputs)
        costs = np.broadcast_to(
            options.costs[grids[variable]], (*sizes, len(StageCost._fields))
        ).copy()
        if recomputed[index]:
            costs[..., Phase.INPUT_GRADIENT] += costs[..., Phase.FORWARD]
            costs[..., Column.SAVED_BYTES] = 0
        if (output := operator.output) is None:
            return Factor(names, costs)
        users = [(i, structure.operators[i].inputs.index(output)) for i in consumers]
        forward, backward, deferred = (self._list_reads([(index, own), *users], p) for p in Phase)
        backward += self._list_reads([user for user in users if recomputed[user[0]]], Phase.FORWARD)
        backward += deferred
        gradient_reads = [self._list_reads([(index, ~own)], phase) for phase in Phase]
        value_encoding, gradient_encoding = structure.sent_encodings[index]

        def add_transfers(write: _Access, reads: list[_Access], encoding: Encoding) -> None:
            for read, is_needed in _iterate_distinct(reads, grids) if self._width > 1 else ():
                table = self._get_transfers(write.regions, read.regions, encoding)
                costs[...] += (
                    table[grids[write.variable], grids[read.variable]] * is_needed[..., None]
                )

        def sum_bytes(reads: list[_Access], tensor: Tensor) -> Array | float:
            return _get_element_bytes(tensor.encoding) * sum(
                _get_areas(read.regions).max(axis=1)[grids[read.variable]] * is_needed
                for read, is_needed in _iterate_distinct(reads, grids)
            )

        for reads in [forward, backward] if recomputed[index] else [forward + backward]:
            add_transfers(_Access(variable, options.writes[own]), reads, value_encoding)
        for consumer, key in users:
            name = self._variables[consumer]
            if (regions := self._options[name].writes.get(~key)) is not None:
                add_transfers(_Access(name, regions), [*chain(*gradient_reads)], gradient_encoding)
        costs[..., Column.SAVED_BYTES] += 0 if recomputed[index] else sum_bytes(backward, output)
        costs[..., Column.KEPT_BYTES] += sum_bytes(deferred, output)
        costs[..., Column.KEPT_BYTES] += sum_bytes(gradient_reads[-1], output.gradient)
        costs[..., Column.SCRATCH_BYTES] += _SCRATCH_TENSOR_COUNT * sum_bytes(forward, output)
        return Factor(names, costs)

    def _list_reads(self, users: list[tuple[int, int]], phase: Phase) -> list[_Access]:
        """Return the reads in `phase` of each (operator index, tensor key) of `users`."""
        return [
            _Access(self._variables[index], regions)
            for index, key in users
            if (regions := self._options[self._variables[index]].reads.get((key, phase)))
            is not None
        ]

    def _get_transfers(self, writes: Array, reads: Array, encoding: Encoding) -> Array:
        """Return the costs `[writer's split, reader's split]` of bringing `writes` to `reads`."""
        if (key := (id(writes), id(reads), encoding)) in self._transfers:
            return self._transfers[key]
        source = writes[:, None, :, None]
        target = reads[None, :, None, :]
        rows, columns = (
            np.minimum(source[..., i + 1], target[..., i + 1])
            - np.maximum(source[..., i], target[..., i])
            for i in (0, 2)
        )
        common = rows.clip(0) * columns.clip(0)  # By the splits, the writer and the reader.
        received = common.sum(axis=2)
        areas = _get_areas(reads)
        is_partial = (received > areas).any(axis=2)
        combined = ((received + areas) * ((common > 0).sum(axis=2) > 1)).max(axis=2)
        common *= 1 - np.eye(self._width)
        elements, count = (
            np.maximum(values.sum(axis=2), values.sum(axis=3)).max(axis=2)
            for values in (common, common > 0)
        )
        seconds = self._get_seconds(rates.get_memory_work(4e9 * self._fill, 0)) * combined / 1e9
        seconds += self._get_seconds(rates.Work(0.0, 2 * rates.POST_SECONDS)) * count
        table = self._transfers[key] = np.zeros((*count.shape, len(StageCost._fields)))
        table[..., :2] = seconds[..., None] / 2
        element_bytes = np.where(is_partial, 4, _get_element_bytes(encoding))
        table[..., Column.TRANSFER_BYTES] = self._fill * elements * element_bytes
        table[..., Column.TRANSFER_COUNT] = count
        table[..., Column.TRANSFER_ROUNDS] = count > 0
        return table

    def _get_seconds(self, work: rates.Work) -> float:
        return self._problem.hardware.get_seconds(self._problem.reference_node, work)

    def _measure_options(self, operator: Operator, splits: Sequence[Split]) -> _Options:
        keys: dict[Tensor, int] = {}
        for key, tensor in enumerate((*operator.inputs, operator.output)):
            keys |= {tensor: key, tensor.gradient: ~key} if tensor else {}
        shape = (len(splits), self._width, 4)
        reads: dict[tuple[int, Phase], Array] = defaultdict(lambda: np.zeros(shape))
        writes: dict[int, Array] = defaultdict(lambda: np.zeros(shape))
        rows = []
        for number, split in enumerate(splits):
            shard_costs = []
            for shard, rank in zip(self._list_shards(operator, split), split.ranks, strict=True):
                passes = operator.list_passes(shard)
                for work in passes:
                    # A later read of a tensor in the same phase contains an earlier one.
                    for tensor, region, _ in work.reads:
                        if tensor in keys:
                            reads[keys[tensor], work.phase][number, rank] = region
                    for tensor, region, _ in work.writes:
                        if tensor in keys:
                            writes[keys[tensor]][number, rank] = region
                shard_costs.append(self._measure_shard(operator, split, shard, passes, keys))
            rows.append(tuple(map(max, zip(*shard_costs, strict=True))))
        return _Options(np.array(rows), dict(reads), dict(writes))

    def _list_shards(self, operator: Operator, split: Split) -> list[Shard]:
        degrees = split.feature_degrees or (1,) * len(operator.dimensions)
        cuts = [d.cut(degree) for d, degree in zip(operator.dimensions, degrees, strict=True)]
        tokens = self._budget.tokens
        ranges = self._budget.cut(range(tokens), split.token_degree)
        return [Shard(rows, tokens, features) for rows in ranges for features in product(*cuts)]

    def _measure_shard(
        self,
        operator: Operator,
        split: Split,
        shard: Shard,
        passes: list[Pass],
        edges: dict[Tensor, int],
    ) -> StageCost:
        """Return the cost of `passes`, with the memory of only the tensors outside `edges`."""
        seconds = [0.0] * len(Phase)
        round_count = 0
        written: dict[Tensor, tuple[Phase, int]] = {}
        last_reads = {read.tensor: work.phase for work in passes for read in work.reads}
        for work in passes:
            if not work.is_identity:
                seconds[work.phase] += self._get_seconds(rates.get_pass_work(work, self._fill))
            for tensor, region, path in work.writes:
                if tensor not in edges:
                    written[tensor] = (work.phase, region.get_size_bytes(tensor.encoding))
                    round_count += bool(path)
        tile_count = -(-len(shard.tokens) // (operator.tile_tokens or len(shard.tokens)))
        saved_bytes, kept_bytes = (
            sum(
                size
                for t, (first, size) in written.items()
                if first < phase <= last_reads.get(t, 0)
            )
            for phase in (Phase.INPUT_GRADIENT, Phase.WEIGHT_GRADIENT)
        )
        weights = {weight for work in passes for weight in work.weights}
        element_count = sum(weight.region.element_count for weight in weights)
        share = 1.0
        if passes[0].get_parameter_rows:
            batch_tokens = (
                self._problem.largest_step.sample_count * self._problem.job.max_sample_tokens
            )
            share = compute_table_share(passes[0].weights[0], batch_tokens)
        owned_count = sum(p.region.element_count for p in operator.parameters)
        return StageCost(
            seconds[0],
            seconds[1],
            seconds[2],
            transfer_bytes=0.0,
            transfer_count=tile_count * round_count * (len(split.ranks) // split.token_degree - 1),
            transfer_rounds=tile_count * round_count,
            saved_bytes=saved_bytes,
            kept_bytes=kept_bytes,
            weight_elements=share * element_count,
            exchanged_elements=element_count * bool(operator.inputs),
            owned_elements=share * owned_count / self._width,
            weight_count=len(weights),
            scratch_bytes=sum(size for _, size in written.values()) / tile_count
            + operator.get_workspace_bytes(shard, len(shard.tokens) // tile_count),
        )


def _get_element_bytes(encoding: Encoding) -> float:
    return encoding.get_size_bytes(1024, 1024) / 1024**2


def _get_areas(regions: Array) -> Array:
    return (regions[..., 1] - regions[..., 0]) * (regions[..., 3] - regions[..., 2])


def _iterate_distinct(
    reads: list[_Access], grids: dict[int, NDArray[np.intp]]
) -> Iterator[tuple[_Access, NDArray[np.bool_]]]:
    """Yield each read, and for which splits no earlier read contains it on every rank."""
    for index, read in enumerate(reads):
        is_needed = np.ones((), bool)
        for earlier in reads[:index]:
            margins = (read.regions[:, None] - earlier.regions[None]) * (1, -1, 1, -1)
            is_empty = read.regions[:, None, :, 1:2] == 0
            is_outside = np.array(((margins < 0) & ~is_empty).any(axis=(2, 3)))
            is_needed = is_needed & is_outside[grids[read.variable], grids[earlier.variable]]
        if is_needed.any():
            yield read, is_needed
