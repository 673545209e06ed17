"""Everything that a worker allocates, at offsets that are fixed before the first step."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple

from soapstone.graph.graph import Chunk, Graph
from soapstone.graph.operator import ParameterShard
from soapstone.kernels.constants import get_max_packed_bytes
from soapstone.kernels.int8.packed_weights import Packing, count_weight_bytes
from soapstone.program.instructions import ParameterUse, Template
from soapstone.program.layout import align_size
from soapstone.program.row_lookups import find_row_lookups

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
    """Byte offsets in a worker's arena. The task memory of its programs starts at 0.

    Each of `resident_weights` is in `weights` as float32, or in `packed_weights`, or in both.
    A CPU without `packs_bfloat16` needs less memory than planned.
    `mirrored_chunks` has the weights, both moments and the gradient of each `mirrored` chunk.
    """

    def __init__(
        self,
        graph: Graph,
        templates: Collection[Template],
        task_bytes: int,
        owned: Sequence[Chunk],
        mirrored: Sequence[Chunk] = (),
        packs_bfloat16: bool = True,
    ) -> None:
        self.size_bytes = align_size(task_bytes)
        self.weights: dict[ParameterShard, int] = {}
        self.accumulators: dict[ParameterShard, int] = {}
        self.packed_weights: dict[ParameterShard, tuple[int, Packing]] = {}
        self.resident_weights: dict[ParameterShard, None] = {}
        for template in templates:
            self.resident_weights |= template.resident_weights
            self._reserve_shards(self.weights, template.resident_matrices, 4)
            for resident, packing in template.resident_packings.items():
                if packing.is_optional and not packs_bfloat16:
                    self._reserve_shards(self.weights, [resident], 4)
                elif resident not in self.packed_weights:
                    offset = self._reserve(count_weight_bytes(packing))
                    self.packed_weights[resident] = offset, packing
            for resident in template.resident_accumulators:
                item_bytes = resident.parameter.gradient_format.element_bytes
                self._reserve_shards(self.accumulators, [resident], item_bytes)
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
                self._place_chunk(
                    chunk, shard, self.accumulators, chunk.parameter.gradient_format.element_bytes
                ),
                shard,
            )
        self.mirrored_chunks: dict[int, list[int]] = {}
        whole_shards = _list_whole_weights(graph, templates) if mirrored else []
        mirror_shards = _find_containing_shards(mirrored, whole_shards)
        for chunk in mirrored:
            self.mirrored_chunks[chunk.number] = [
                self._place_chunk(chunk, mirror_shards.get(chunk.number), self.weights, 4),
                *(self._reserve(4 * chunk.region.element_count) for _ in range(3)),
            ]
        self.row_codes = self._reserve(2 * graph.row_code_count)
        self.message_bytes = max(get_max_packed_bytes(*shape) for shape in graph.chunk_shapes)
        self.send_buffers = [self._reserve(self.message_bytes) for _ in range(SEND_BUFFER_COUNT)]
        self.staging_elements = max(rows * columns for rows, columns in graph.chunk_shapes)
        self.staging_buffers = [
            self._reserve(2 * self.staging_elements)
            for _ in range(STAGING_BUFFER_COUNT if graph.rounded_values else 0)
        ]
        self.receive_buffers = [
            self._reserve(self.message_bytes) for _ in range(RECEIVE_BUFFER_COUNT)
        ]
        in_place = self.packed_weights.keys() - self.weights.keys()
        element_count = max((resident.region.element_count for resident in in_place), default=0)
        self.packing_buffer = self._reserve(2 * element_count)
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


def list_mirror_bytes(
    graph: Graph, templates: Collection[Template], shares: Iterable[Sequence[Chunk]]
) -> list[int]:
    """Return what mirroring each of `shares` would add to the arena of a node with `templates`."""
    contained = _find_containing_shards(graph.chunks, _list_whole_weights(graph, templates))
    return [
        sum((4 - (c.number in contained)) * align_size(4 * c.region.element_count) for c in chunks)
        for chunks in shares
    ]


def _list_whole_weights(graph: Graph, templates: Collection[Template]) -> list[ParameterShard]:
    """Return the resident weights, except those into which single rows arrive at any time."""
    lookups = find_row_lookups(graph, templates)
    shards = (shard for template in templates for shard in template.resident_matrices)
    return [shard for shard in shards if ParameterUse(shard, None) not in lookups]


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
