"""A model as operators in execution order, with its parameters cut into chunks."""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from functools import cached_property, lru_cache
from itertools import pairwise
from typing import NamedTuple

from soapstone.graph.dimension import Subtree, TreePath
from soapstone.graph.encoding import Encoding
from soapstone.graph.operator import Operator, Pass, Shard
from soapstone.graph.operators.experts import Experts
from soapstone.graph.tensor import Parameter, Region, Tensor
from soapstone.kernels.constants import MIN_FACTORED_ELEMENTS, get_max_gradient_bytes

_MESSAGE_ELEMENTS = 1_750_000
_MAX_MESSAGE_CHUNK_COUNT = 4
"""A message has as many of the largest chunks as fit those elements, up to this count."""


class Chunk(NamedTuple):
    """A band of whole rows of a parameter: the unit of ownership, hashing and storage."""

    number: int
    parameter: Parameter
    region: Region


class Graph:
    """Operators in topological order, which is also the order in which fan-out gradients add.

    `list_passes(operator, shard)` caches the passes of the last `cached_shard_count` shards.
    """

    def __init__(self, operators: Sequence[Operator], cached_shard_count: int = 0) -> None:
        self.list_passes = lru_cache(cached_shard_count)(_list_passes)
        self.operators = tuple(operators)
        self.use_counts = Counter(p for operator in operators for p in operator.parameters)
        self.max_use_count = max(self.use_counts.values(), default=1)
        self.term_counts: Counter[Parameter] = Counter()
        self.parameters = tuple(self.use_counts)
        self.totals = tuple(dict.fromkeys(t for operator in operators for t in operator.totals))
        self.parameter_count = sum(p.region.element_count for p in self.parameters)
        self._consumers: dict[Tensor, list[Operator]] = defaultdict(list)
        for operator in operators:
            if len(set(operator.parameters)) < len(operator.parameters):
                raise ValueError(f"operator {operator.name} has one parameter twice")
            self.term_counts.update(dict.fromkeys(operator.parameters, operator.term_count))
            for tensor in operator.inputs:
                self._consumers[tensor.gradient].append(operator)

    def list_term_paths(self, operator: Operator, work: Pass) -> list[TreePath]:
        """Return the path of each write of `work` in its tensor, which is () except at a fan-out.

        The terms of a gradient form the tree ((first + second) + third) + ... An operator that has
        one input several times has as many terms, which it must write in one pass.
        """
        tensors = [write.tensor for write in work.writes]
        paths: list[TreePath] = []
        for write_index, tensor in enumerate(tensors):
            consumers = self._consumers.get(tensor, [operator])
            index = consumers.index(operator) + tensors[:write_index].count(tensor)
            paths.append((0,) * (len(consumers) - 1 - index) + ((1,) if index else ()))
        return paths

    @cached_property
    def narrowed_encodings(self) -> dict[Tensor | Parameter, Encoding]:
        """The values that all readers first round to another encoding, with that encoding."""
        narrowed = {
            value: encoding
            for operator in self.operators
            for value, encoding in operator.read_encodings.items()
            if encoding is not value.encoding
        }
        for operator in self.operators if narrowed else ():
            passes = operator.list_passes(operator.get_whole_shard(1))
            reads: set[Tensor | Parameter] = set(operator.parameters)
            reads.update(read.tensor for work in passes for read in work.reads)
            for value in reads:
                if operator.read_encodings.get(value) is not narrowed.get(value):
                    narrowed.pop(value, None)
        return narrowed

    def get_sent_encoding(self, value: Tensor | Parameter) -> Encoding:
        """Return the encoding in which a complete `value` travels between nodes."""
        return self.narrowed_encodings.get(value, value.encoding)

    @cached_property
    def sparsity(self) -> float:
        """The largest `Operator.sparsity`, which is 1 in a dense model."""
        return max(operator.sparsity for operator in self.operators)

    @cached_property
    def chunks(self) -> tuple[Chunk, ...]:
        """All chunks, in parameter order. They depend only on the model and `feature_block`."""
        total = self.parameter_count
        max_elements = max(total // 4096, min(total // 32, 1 << 18))
        chunks: list[Chunk] = []
        for parameter in self.parameters:
            column_count = parameter.region.column_count
            max_rows = max(1, max_elements // column_count)
            for start, stop in _cut_rows(parameter.rows.root, max_rows):
                chunks.append(Chunk(len(chunks), parameter, Region(start, stop, 0, column_count)))
        return tuple(chunks)

    @cached_property
    def max_chunk_elements(self) -> int:
        """The size of the largest chunk."""
        return max(chunk.region.element_count for chunk in self.chunks)

    @cached_property
    def message_chunk_count(self) -> int:
        """The most chunks whose gradients share a message."""
        return min(max(_MESSAGE_ELEMENTS // self.max_chunk_elements, 1), _MAX_MESSAGE_CHUNK_COUNT)

    @cached_property
    def expert_rows(self) -> dict[Parameter, int]:
        """The rows of one expert, for each parameter whose gradient may travel as factors."""
        return {
            parameter: parameter.rows.size // operator.expert_count
            for operator in self.operators
            if isinstance(operator, Experts)
            for parameter in operator.weights
            if not parameter.is_quantized
            and parameter.region.element_count >= MIN_FACTORED_ELEMENTS * operator.expert_count
        }

    @cached_property
    def max_weight_bytes(self) -> int:
        """The most bytes in which the whole weights of a chunk travel."""
        return max(r.get_size_bytes(self.get_sent_encoding(p)) for _, p, r in self.chunks)

    @cached_property
    def max_gradient_bytes(self) -> int:
        """The size of a buffer for a message of gradients.

        Only its last chunk needs the space of the worst case. The others get a byte an element.
        """
        return (self.message_chunk_count - 1) * self.max_chunk_elements + max(
            get_max_gradient_bytes(region.element_count, item.accumulator_encoding.get_row_bytes(1))
            for _, item, region in self.chunks
        )

    @cached_property
    def chunks_by_parameter(self) -> dict[Parameter, list[Chunk]]:
        """The chunks of each parameter, in row order."""
        chunks: dict[Parameter, list[Chunk]] = {parameter: [] for parameter in self.parameters}
        for chunk in self.chunks:
            chunks[chunk.parameter].append(chunk)
        return chunks


def _list_passes(operator: Operator, shard: Shard) -> list[Pass]:
    return operator.list_passes(shard)


def _cut_rows(rows: Subtree, max_rows: int) -> Iterator[tuple[int, int]]:
    """Yield the largest subtrees of at most `max_rows`, and equal parts of larger leaves."""
    if rows.size > max_rows and rows.children:
        for child in rows.children:
            yield from _cut_rows(child, max_rows)
    else:
        count = -(-rows.size // max_rows)
        yield from pairwise(rows.start + rows.size * index // count for index in range(count + 1))
