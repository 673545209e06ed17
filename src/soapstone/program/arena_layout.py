"""Everything that a worker allocates, at offsets that are fixed before the first step."""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Sequence
from itertools import chain
from operator import attrgetter
from typing import NamedTuple

from soapstone.graph.encoding import BFLOAT16, FLOAT32, Encoding
from soapstone.graph.graph import Chunk, Graph
from soapstone.graph.operator import ParameterShard
from soapstone.graph.tensor import Parameter
from soapstone.program.instructions import Template
from soapstone.program.layout import align_size
from soapstone.program.sparse_tables import measure_table_bytes, select_sparse_shards

SEND_BUFFER_COUNT = 3
RECEIVE_BUFFER_COUNT = 6
"""The most gradient messages that converge on one owner at a time."""

STAGING_BUFFER_COUNT = 4
"""The most chunks of weights that a node has packed or rounded and not yet sent."""

_DELTA_BUFFER_BYTES = 12 << 20
_MIN_DELTA_BUFFER_COUNT = 3
_MAX_DELTA_BUFFER_COUNT = 32
"""A node requests packed weights into as many buffers as fit those bytes, in this range."""

_MAX_DELTA_CACHE_BYTES = 8 << 20
"""A miss costs an owner another packing, and makes a relay send whole weights."""

_TEMPORARY_ELEMENT_BYTES = 32
"""The packer and the unpacker each allocate up to two chunks of embedding rows or of factors."""

_MIN_RECOMPUTATION_BYTES = 256 << 10
_MAX_RECOMPUTATION_BYTES = 8 << 20


def get_recomputation_bytes(graph: Graph) -> int:
    """Return the size of the memory into which a worker repeats sampled parts of passes."""
    return min(max(graph.parameter_count, _MIN_RECOMPUTATION_BYTES), _MAX_RECOMPUTATION_BYTES)


class ChunkOffsets(NamedTuple):
    """Where the arrays of an owned chunk start."""

    weights: int
    first_moment: int
    second_moment: int
    gradient: int


class SumOffset(NamedTuple):
    """Where an owned chunk's sum starts: in the arena, or in the resident accumulator `shard`."""

    offset: int
    shard: ParameterShard | None


class _Layout:
    """Consecutive aligned blocks, which take `size_bytes`."""

    size_bytes = 0

    def _reserve(self, size_bytes: int) -> int:
        offset = self.size_bytes
        self.size_bytes += align_size(size_bytes)
        return offset

    def _reserve_shards(
        self, shards: Iterable[ParameterShard], get_encoding: Callable[[Parameter], Encoding]
    ) -> dict[ParameterShard, int]:
        return {
            shard: self._reserve(shard.region.get_size_bytes(get_encoding(shard.parameter)))
            for shard in dict.fromkeys(shards)
        }

    def _reserve_chunk(
        self,
        chunk: Chunk,
        shard: ParameterShard | None,
        offsets: dict[ParameterShard, int],
        encoding: Encoding,
    ) -> int:
        """Return the offset of `chunk` inside `shard`, or without one that of a new block."""
        if shard is None:
            return self._reserve(chunk.region.get_size_bytes(encoding))
        skipped_rows = chunk.region.row_start - shard.region.row_start
        return offsets[shard] + encoding.get_size_bytes(skipped_rows, chunk.region.column_count)


class StateLayout(_Layout):
    """Byte offsets in the memory of the chunks `owned`.

    A chunk's weights lie inside a resident shard of `templates` that contains it, if that needs
    less memory than a copy of the shard. That memory therefore includes those float32 `shards`.
    A chunk of a quantized parameter is never inside one, and has `multipliers`, one for each row.
    """

    def __init__(self, owned: Sequence[Chunk], templates: Collection[Template]) -> None:
        self.owned = owned
        resident = dict.fromkeys(s for template in templates for s in template.resident_weights)
        sparse = select_sparse_shards(templates, attrgetter("resident_weights"))
        containing = _find_containing_shards(
            owned, (s for s in resident if not s.parameter.is_quantized and s not in sparse)
        )
        containing = _select_smaller_shards(owned, containing)
        self.shards = self._reserve_shards(containing.values(), lambda _: FLOAT32)
        self.multipliers = {
            number: self._reserve(FLOAT32.get_row_bytes(region.row_count))
            for number, parameter, region in owned
            if parameter.is_quantized
        }
        self.chunks = {
            chunk.number: ChunkOffsets(
                self._reserve_chunk(chunk, containing.get(chunk.number), self.shards, FLOAT32),
                *(self._reserve(chunk.region.get_size_bytes(FLOAT32)) for _ in range(3)),
            )
            for chunk in owned
        }


class ArenaLayout(_Layout):
    """Byte offsets of all that a plan needs besides `state`. The task memory starts at 0.

    The resident `accumulators` have an allocation of their own, of `accumulator_bytes`. With
    `retains_gradients`, no sum lies inside them.
    `resident_weights` are in order of use, and `weights` has those that `state` lacks.
    `multipliers` has two copies of the row multipliers of each quantized parameter in `templates`.
    With `has_deltas`, each owned chunk of a matrix has `previous_weights`, and the node has a
    `delta_cache` of `delta_cache_bytes`.

    `sparse_weights` and `sparse_accumulators` have the row limits of the resident shards that are
    outside the arena (`sparse_tables.py`). They take at most `sparse_bytes`.
    """

    def __init__(
        self,
        graph: Graph,
        templates: Collection[Template],
        task_bytes: int,
        state: StateLayout,
        has_deltas: bool,
        retains_gradients: bool = False,
    ) -> None:
        self._reserve(task_bytes)
        self.resident_weights = dict.fromkeys(s for t in templates for s in t.resident_weights)
        sparse = select_sparse_shards(templates, attrgetter("resident_weights"))
        self.sparse_weights = {s: count for s, count in sparse.items() if s not in state.shards}
        self.sparse_accumulators = select_sparse_shards(
            templates, attrgetter("resident_accumulators")
        )
        self.sparse_bytes = sum(
            measure_table_bytes(shard, shard.parameter.encoding, count)
            for shard, count in self.sparse_weights.items()
        ) + sum(
            measure_table_bytes(shard, shard.parameter.accumulator_encoding, count)
            for shard, count in self.sparse_accumulators.items()
        )
        self.weights = self._reserve_shards(
            (s for s in self.resident_weights if s not in state.shards and s not in sparse),
            attrgetter("encoding"),
        )
        accumulators = chain(*(template.resident_accumulators for template in templates))
        accumulator_layout = _Layout()
        self.accumulators = accumulator_layout._reserve_shards(
            (shard for shard in accumulators if shard not in self.sparse_accumulators),
            attrgetter("accumulator_encoding"),
        )
        self.accumulator_bytes = accumulator_layout.size_bytes
        self.preparations = {s: p for item in templates for s, p in item.preparations.items()}
        self.prepared_weights = {
            s: self._reserve(p.size_bytes) for s, p in self.preparations.items()
        }
        self.workspace_bytes = max((item.workspace_bytes for item in templates), default=0)
        self.workspace = self._reserve(self.workspace_bytes)
        self.multipliers = {
            parameter: self._reserve(FLOAT32.get_size_bytes(2, parameter.rows.size))
            for parameter in dict.fromkeys(chain(*(item.parameters for item in templates)))
            if parameter.is_quantized
        }
        shared_accumulators = () if retains_gradients else self.accumulators
        containing = _find_containing_shards(state.owned, shared_accumulators)
        self.sums: dict[int, SumOffset] = {}
        for chunk in state.owned:
            shard = containing.get(chunk.number)
            encoding = chunk.parameter.accumulator_encoding
            offset = self._reserve_chunk(chunk, shard, self.accumulators, encoding)
            self.sums[chunk.number] = SumOffset(offset, shard)
        self.message_bytes = graph.max_gradient_bytes
        self.send_buffers = [self._reserve(self.message_bytes) for _ in range(SEND_BUFFER_COUNT)]
        self.receive_buffers = [
            self._reserve(self.message_bytes) for _ in range(RECEIVE_BUFFER_COUNT)
        ]
        self.recomputation_bytes = get_recomputation_bytes(graph)
        self.recomputation_buffer = self._reserve(self.recomputation_bytes)
        self._reserve_weight_buffers(graph, state.owned, has_deltas)

    def _reserve_weight_buffers(
        self, graph: Graph, owned: Sequence[Chunk], has_deltas: bool
    ) -> None:
        item_sizes = {graph.get_sent_encoding(p).get_row_bytes(1) for p in graph.parameters}
        item_bytes = max(item_sizes) if has_deltas else min(item_sizes)
        self.weight_bytes = item_bytes * graph.max_chunk_elements
        if graph.message_chunk_count == 1:
            self.weight_bytes = min(self.weight_bytes, graph.max_weight_bytes)
        staging_count = STAGING_BUFFER_COUNT if has_deltas or len(item_sizes) > 1 else 0
        self.staging_buffers = [self._reserve(self.weight_bytes) for _ in range(staging_count)]
        count = _DELTA_BUFFER_BYTES // self.weight_bytes
        count = min(max(count, _MIN_DELTA_BUFFER_COUNT), _MAX_DELTA_BUFFER_COUNT) * has_deltas
        self.delta_buffers = [self._reserve(self.weight_bytes) for _ in range(count)]
        regions = [shard.region for shard in self.resident_weights] + [c.region for c in owned]
        element_count = sum(region.element_count for region in regions) * has_deltas
        self.delta_cache_bytes = min(element_count * (item_bytes - 1), _MAX_DELTA_CACHE_BYTES)
        self.delta_cache = self._reserve(self.delta_cache_bytes)
        self.previous_weights = {
            number: self._reserve(region.get_size_bytes(BFLOAT16))
            for number, parameter, region in owned
            if has_deltas and parameter.columns
        }


def measure_worker_bytes(
    graph: Graph,
    templates: Collection[Template],
    task_bytes: int,
    owned: Sequence[Chunk],
    has_deltas: bool,
    retains_gradients: bool = False,
) -> int:
    """Return the size of a new worker's state, arena, sparse tables and copies of their rows."""
    state = StateLayout(owned, templates)
    arena = ArenaLayout(graph, templates, task_bytes, state, has_deltas, retains_gradients)
    outside_bytes = arena.sparse_bytes + _TEMPORARY_ELEMENT_BYTES * graph.max_chunk_elements
    return state.size_bytes + arena.size_bytes + arena.accumulator_bytes + outside_bytes


def _select_smaller_shards(
    owned: Iterable[Chunk], containing: dict[int, ParameterShard]
) -> dict[int, ParameterShard]:
    """Keep the shards that are smaller in float32 than their copy plus their `owned` chunks."""
    separate_bytes = {s: s.region.get_size_bytes(s.parameter.encoding) for s in containing.values()}
    for number, _, region in owned:
        if number in containing:
            separate_bytes[containing[number]] += region.get_size_bytes(FLOAT32)
    return {
        number: shard
        for number, shard in containing.items()
        if shard.region.get_size_bytes(FLOAT32) < separate_bytes[shard]
    }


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
