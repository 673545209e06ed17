"""The register tile of the matrix product, and the packing of its operands into 32-bit words.

Without `vdpbf16ps`, a bfloat16 operand is packed as rounded float32 words with each pair swapped,
so that the float32 tile adds the products in that instruction's order: odd element, then even.
"""

import functools
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from soapstone.kernels.cache import has_cpu_feature
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.simd.arithmetic import emit_fixed_point
from soapstone.kernels.simd.bfloat16 import (
    HAS_BFLOAT16_PAIRS,
    emit_pairs,
    emit_product,
    emit_rounding,
)
from soapstone.kernels.simd.codegen import (
    FLOAT32_VECTOR,
    INT64,
    emit_any,
    emit_broadcast,
    emit_load,
    emit_shuffle,
    emit_store,
)
from soapstone.kernels.simd.lanes import emit_four_columns, emit_transpose

HAS_WIDE_VECTORS = has_cpu_feature("avx512f")
TILE_ROWS = 6
# The accumulators take 24 of 32 registers with AVX-512, and 12 of 16 with AVX2.
TILE_VECTORS = 4 if HAS_WIDE_VECTORS else 1
TILE_COLUMNS = TILE_VECTORS * LANE_COUNT
TILE_BYTES = 4 * TILE_ROWS * TILE_COLUMNS

_TILE = types.UniTuple(FLOAT32_VECTOR, TILE_ROWS * TILE_VECTORS)
_FLOATS = ir.VectorType(ir.FloatType(), LANE_COUNT)


def _emit_offset(builder: Any, address: Any, index: int, stride: Any) -> Any:
    return builder.add(address, builder.mul(INT64(index), stride))


def _emit_vector_loads(builder: Any, address: Any, count: int) -> list[Any]:
    addresses = [builder.add(address, INT64(64 * index)) for index in range(count)]
    return [emit_load(builder, _FLOATS, vector_address) for vector_address in addresses]


@intrinsic
def get_zero_tile(typing: Any) -> Any:
    """Return a tile of +0."""
    return _TILE(), lambda context, *_: context.get_constant_null(_TILE)


@intrinsic
def load_tile(typing: Any, address: Any) -> Any:
    """Load a contiguous row-major tile."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return cgutils.pack_array(builder, _emit_vector_loads(builder, values[0], len(_TILE)))

    return _TILE(types.int64), lower


@intrinsic
def add_tile(typing: Any, address: Any, tile: Any) -> Any:
    """Return the sum of the contiguous tile at `address` and `tile`."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        stored = _emit_vector_loads(builder, values[0], len(_TILE))
        sums = map(builder.fadd, stored, cgutils.unpack_tuple(builder, values[1]))
        return cgutils.pack_array(builder, list(sums))

    return _TILE(types.int64, _TILE), lower


@intrinsic
def store_tile(typing: Any, address: Any, row_stride: Any, tile: Any) -> Any:
    """Store a tile whose rows are `row_stride` bytes apart."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> None:
        for index, vector in enumerate(cgutils.unpack_tuple(builder, values[2])):
            row, column = divmod(index, TILE_VECTORS)
            address = _emit_offset(builder, values[0], row, values[1])
            emit_store(builder, builder.add(address, INT64(64 * column)), vector)

    return types.none(types.int64, types.int64, _TILE), lower


@intrinsic
def accumulate_tile(typing: Any, address: Any, row_stride: Any, tile: Any, limit: Any) -> Any:
    """Like `accumulate_fixed_point`, for a tile of int64 rows that are `row_stride` bytes apart."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        masks = []
        for index, vector in enumerate(cgutils.unpack_tuple(builder, values[2])):
            row, column = divmod(index, TILE_VECTORS)
            address = _emit_offset(builder, values[0], row, values[1])
            address = builder.add(address, INT64(128 * column))
            integers, is_flagged = emit_fixed_point(builder, vector, values[3])
            total = builder.add(emit_load(builder, integers.type, address), integers)
            emit_store(builder, address, total)
            masks.append(is_flagged)
        return emit_any(builder, functools.reduce(builder.or_, masks))

    return types.boolean(types.int64, types.int64, _TILE, types.float64), lower


@intrinsic(prefer_literal=True)
def update_tile(
    typing: Any, tile: Any, left: Any, left_stride: Any, right: Any, count: Any, bfloat16: Any
) -> Any:
    """Add `count` outer products to `tile`, in order. `count` and `bfloat16` are literals.

    `left` has `TILE_ROWS` rows of consecutive words, `left_stride` bytes apart. `right` has `count`
    contiguous rows of `TILE_COLUMNS` words.
    """
    is_rounded = bfloat16.literal_value

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        sums = cgutils.unpack_tuple(builder, values[0])
        # Pointer offsets, unlike integer sums, become displacements in the loads.
        right_rows = builder.inttoptr(values[3], _FLOATS.as_pointer())
        addresses = [_emit_offset(builder, values[1], row, values[2]) for row in range(TILE_ROWS)]
        rows = [builder.inttoptr(address, ir.FloatType().as_pointer()) for address in addresses]
        for word in range(count.literal_value):
            indices = map(INT64, range(TILE_VECTORS * word, TILE_VECTORS * (word + 1)))
            vectors = [builder.load(builder.gep(right_rows, [i]), align=1) for i in indices]
            for row, pointer in enumerate(rows):
                factor = emit_broadcast(builder, builder.load(builder.gep(pointer, [INT64(word)])))
                for index, vector in enumerate(vectors, start=row * TILE_VECTORS):
                    sums[index] = emit_product(builder, factor, vector, sums[index], is_rounded)
        return cgutils.pack_array(builder, sums)

    return _TILE(_TILE, types.int64, types.int64, types.int64, count, bfloat16), lower


@intrinsic(prefer_literal=True)
def add_product(typing: Any, tile: Any, factor: Any, bfloat16: Any) -> Any:
    """Add the square of one vector of words to every vector of `tile`, without memory accesses."""
    is_rounded = bfloat16.literal_value

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        sums = cgutils.unpack_tuple(builder, values[0])
        products = [
            emit_product(builder, values[1], values[1], total, is_rounded) for total in sums
        ]
        return cgutils.pack_array(builder, products)

    return _TILE(_TILE, FLOAT32_VECTOR, bfloat16), lower


def _emit_words(builder: Any, load: Any, row: int, is_sum_contiguous: bool, bfloat16: bool) -> Any:
    """Emit `row` of a block of words; `load(row, vector)` emits a load from the source."""
    if not bfloat16:
        return load(row, 0)
    if HAS_BFLOAT16_PAIRS and is_sum_contiguous:
        return emit_pairs(builder, load(row, 0), load(row, 1), interleave=False)
    if HAS_BFLOAT16_PAIRS:
        return emit_pairs(builder, load(2 * row, 0), load(2 * row + 1, 0), interleave=True)
    if not is_sum_contiguous:
        return emit_rounding(builder, load(row ^ 1, 0))
    rounded = emit_rounding(builder, load(row, 0))
    return emit_shuffle(builder, rounded, rounded, [lane ^ 1 for lane in range(LANE_COUNT)])


def _emit_narrow_transpose(
    builder: Any, addresses: list[Any], is_sum_contiguous: bool, bfloat16: bool
) -> None:
    """Emit a transposing `pack_block` for a CPU without AVX-512, 4 source columns at a time."""
    target, target_stride, source, source_stride = addresses
    row_swap, column_swap = bfloat16 and not is_sum_contiguous, bfloat16 and is_sum_contiguous
    rows = [_emit_offset(builder, source, i ^ row_swap, source_stride) for i in range(LANE_COUNT)]
    for first in range(0, LANE_COUNT, 4):
        columns = emit_four_columns(builder, [builder.add(row, INT64(4 * first)) for row in rows])
        for column, values in enumerate(columns, start=first):
            words = emit_rounding(builder, values) if bfloat16 else values
            address = _emit_offset(builder, target, column ^ column_swap, target_stride)
            emit_store(builder, address, words)


@intrinsic(prefer_literal=True)
def pack_block(
    typing: Any, addresses: Any, is_sum_contiguous: Any, transpose: Any, bfloat16: Any
) -> Any:
    """Write 16 x 16 words, transposed or not, from float32 values. The three flags are literals.

    `addresses` holds the target, its stride, the source and its stride, in bytes.
    `is_sum_contiguous` says that the summed index runs along the rows of the source.
    """

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> None:
        operands = cgutils.unpack_tuple(builder, values[0])
        target, target_stride, source, source_stride = operands
        layout = is_sum_contiguous.literal_value, bfloat16.literal_value
        if transpose.literal_value and not HAS_WIDE_VECTORS:
            _emit_narrow_transpose(builder, operands, *layout)
            return

        def load(row: int, vector: int) -> Any:
            address = _emit_offset(builder, source, row, source_stride)
            return emit_load(builder, _FLOATS, builder.add(address, INT64(64 * vector)))

        rows: Any = (_emit_words(builder, load, row, *layout) for row in range(LANE_COUNT))
        if transpose.literal_value:
            rows = emit_transpose(builder, rows)
        for row, words in enumerate(rows):
            emit_store(builder, _emit_offset(builder, target, row, target_stride), words)

    return types.none(types.UniTuple(types.int64, 4), is_sum_contiguous, transpose, bfloat16), lower
