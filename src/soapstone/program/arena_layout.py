"""Everything that a worker allocates, at offsets that are fixed before the first step."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from soapstone.graph.graph import Chunk, Graph
from soapstone.graph.operator import ParameterShard
from soapstone.kernels.constants import get_max_packed_bytes
from soapstone.program.instructions import Template
from soapstone.program.layout import align_size

SEND_BUFFER_COUNT = 3
RECEIVE_BUFFER_COUNT = 6
"""The most gradient messages that converge on one owner at a time."""

STAGING_BUFFER_COUNT = 4
"""The most chunks of weights that a node has rounded to bfloat16 and not yet sent."""

_MIN_RECOMPUTATION_BYTES = 256 << 10
_MAX_RECOMPUTATION_BYTES = 8 << 20


def get_recomputation_bytes(graph: Graph) -> int:
    """Return the size of the memory into which a worker repeats sampled parts of passes."""
    return min(max(graph.parameter_count, _MIN_RECOMPUTATION_BYTES), _MAX_RECOMPUTATION_BYTES)


class ChunkOffsets(NamedTuple):
    """Where the arrays of an owned chunk start.

    Weights and accumulator lie inside a resident shard that contains the chunk, if there is one;
    `accumulator_shard` names it.
    """

    weights: int
    first_moment: int
    second_moment: int
    gradient: int
    accumulator: int
    accumulator_shard: ParameterShard | None


class ArenaLayout:
    """Byte offsets in a worker's arena. The task memory of its programs starts at 0."""

    def __init__(
        self, graph: Graph, templates: Iterable[Template], task_bytes: int, owned: Sequence[Chunk]
    ) -> None:
        self.size_bytes = align_size(task_bytes)
        self.weights: dict[ParameterShard, int] = {}
        self.accumulators: dict[ParameterShard, int] = {}
        for template in templates:
            self._reserve_shards(self.weights, template.resident_weights, 4)
            self._reserve_shards(self.accumulators, template.resident_accumulators, 8)
        weight_shards = _find_containing_shards(owned, self.weights)
        accumulator_shards = _find_containing_shards(owned, self.accumulators)
        self.chunks: dict[int, ChunkOffsets] = {}
        for chunk in owned:
            size, shard = 4 * chunk.region.element_count, accumulator_shards.get(chunk.number)
            self.chunks[chunk.number] = ChunkOffsets(
                self._place_chunk(chunk, weight_shards.get(chunk.number), self.weights, 4),
                self._reserve(size),
                self._reserve(size),
                self._reserve(size),
                self._place_chunk(chunk, shard, self.accumulators, 8),
                shard,
            )
        self.message_bytes = max(get_max_packed_bytes(*shape) for shape in graph.chunk_shapes)
        self.send_buffers = [self._reserve(self.message_bytes) for _ in range(SEND_BUFFER_COUNT)]
        self.staging_elements = max(rows * columns for rows, columns in graph.chunk_shapes)
        self.staging_buffers = [
            self._reserve(2 * self.staging_elements)
            for _ in range(STAGING_BUFFER_COUNT if graph.narrowed_encodings else 0)
        ]
        self.receive_buffers = [
            self._reserve(self.message_bytes) for _ in range(RECEIVE_BUFFER_COUNT)
        ]
        self.recomputation_bytes = get_recomputation_bytes(graph)
        self.recomputation_buffer = self._reserve(self.recomputation_bytes)

    def _reserve(self, size_bytes: int) -> int:
        offset = self.size_bytes
        self.size_bytes += align_size(size_bytes)
        return offset

    def _reserve_shards(
        self, offsets: dict[ParameterShard, int], shards: Iterable[ParameterShard], item_bytes: int
    ) -> None:
        for shard in shards:
            if shard not in offsets:
                offsets[shard] = self._reserve(item_bytes * shard.region.element_count)

    def _place_chunk(
        self,
        chunk: Chunk,
        shard: ParameterShard | None,
        offsets: dict[ParameterShard, int],
        item_bytes: int,
    ) -> int:
        if shard is None:
            return self._reserve(item_bytes * chunk.region.element_count)
        skipped_rows = chunk.region.row_start - shard.region.row_start
        return offsets[shard] + item_bytes * skipped_rows * chunk.region.column_count


def _find_containing_shards(
    chunks: Iterable[Chunk], shards: Iterable[ParameterShard]
) -> dict[int, ParameterShard]:
    chunks_by_parameter = defaultdict(list)
    for chunk in chunks:
        chunks_by_parameter[chunk.parameter].append(chunk)
    return {
        chunk.number: shard
        for shard in shards
        for chunk in chunks_by_parameter[shard.parameter]
        if shard.region.contains(chunk.region)
    }
