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

from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.jit.target import has_cpu_feature
from soapstone.kernels.simd.arithmetic import emit_fixed_point_scaling, emit_int64_rounding
from soapstone.kernels.simd.bfloat16 import (
    HAS_BFLOAT16_PAIRS,
    emit_pairs,
    emit_product,
    emit_rounding,
)
from soapstone.kernels.simd.codegen import (
    FLOAT32_VECTOR,
    INT32,
    INT64,
    Vector,
    emit_broadcast,
    emit_load,
    emit_math,
    emit_shuffle,
    emit_store,
)

HAS_WIDE_VECTORS = has_cpu_feature("avx512f")
TILE_ROWS = 6
# The accumulators take 24 of 32 registers with AVX-512, and 12 of 16 with AVX2.
TILE_VECTORS = 4 if HAS_WIDE_VECTORS else 1
TILE_COLUMNS = TILE_VECTORS * LANE_COUNT
TILE_BYTES = 4 * TILE_ROWS * TILE_COLUMNS
PATCH_ROWS = 4
"""Rows of 16 words that are packed at once. They fit the registers that the tile leaves free."""

TILE = types.UniTuple(FLOAT32_VECTOR, TILE_ROWS * TILE_VECTORS)
_FLOATS = ir.VectorType(ir.FloatType(), LANE_COUNT)


def _emit_offset(builder: Any, address: Any, index: int, stride: Any) -> Any:
    return builder.add(address, builder.mul(INT64(index), stride))


def _emit_vector_loads(builder: Any, address: Any, count: int) -> list[Any]:
    addresses = [builder.add(address, INT64(64 * index)) for index in range(count)]
    return [emit_load(builder, _FLOATS, vector_address) for vector_address in addresses]


@intrinsic
def get_zero_tile(typing: Any) -> Any:
    """Return a tile of +0."""
    return TILE(), lambda context, *_: context.get_constant_null(TILE)


@intrinsic
def load_tile(typing: Any, address: Any) -> Any:
    """Load a contiguous row-major tile."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return cgutils.pack_array(builder, _emit_vector_loads(builder, values[0], len(TILE)))

    return TILE(types.int64), lower


@intrinsic
def add_tile(typing: Any, address: Any, tile: Any) -> Any:
    """Return the sum of the contiguous tile at `address` and `tile`."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        stored = _emit_vector_loads(builder, values[0], len(TILE))
        sums = map(builder.fadd, stored, cgutils.unpack_tuple(builder, values[1]))
        return cgutils.pack_array(builder, list(sums))

    return TILE(types.int64, TILE), lower


@intrinsic
def store_tile(typing: Any, address: Any, row_stride: Any, tile: Any) -> Any:
    """Store a tile whose rows are `row_stride` bytes apart."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> None:
        for index, vector in enumerate(cgutils.unpack_tuple(builder, values[2])):
            row, column = divmod(index, TILE_VECTORS)
            address = _emit_offset(builder, values[0], row, values[1])
            emit_store(builder, builder.add(address, INT64(64 * column)), vector)

    return types.none(types.int64, types.int64, TILE), lower


@intrinsic
def get_tile_peaks(typing: Any, tile: Any) -> Any:
    """Return the largest magnitude in each lane of `tile`, as `headroom.update_peaks` does."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        magnitudes = [
            builder.bitcast(emit_math(builder, "fabs", vector), ir.VectorType(INT32, LANE_COUNT))
            for vector in cgutils.unpack_tuple(builder, values[0])
        ]
        return functools.reduce(functools.partial(emit_math, builder, "smax"), magnitudes)

    return Vector(types.int32)(TILE), lower


@intrinsic
def accumulate_tile(typing: Any, address: Any, row_stride: Any, tile: Any) -> Any:
    """Add a tile in fixed point, without a range check, to int64 rows `row_stride` bytes apart.

    Return the sum of the added integers in each lane.
    """

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        lane_sums = context.get_constant_null(signature.return_type)
        for index, vector in enumerate(cgutils.unpack_tuple(builder, values[2])):
            row, column = divmod(index, TILE_VECTORS)
            address = _emit_offset(builder, values[0], row, values[1])
            address = builder.add(address, INT64(128 * column))
            integers = emit_int64_rounding(builder, emit_fixed_point_scaling(builder, vector))
            total = builder.add(emit_load(builder, integers.type, address), integers)
            emit_store(builder, address, total)
            lane_sums = builder.add(lane_sums, integers)
        return lane_sums

    return Vector(types.int64)(types.int64, types.int64, TILE), lower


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

    return TILE(TILE, types.int64, types.int64, types.int64, count, bfloat16), lower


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

    return TILE(TILE, FLOAT32_VECTOR, bfloat16), lower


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


def _emit_transposed_stores(builder: Any, target: Any, stride: Any, rows: list[Any]) -> None:
    """Emit stores of the 16 columns of 4 vectors, `stride` bytes apart."""

    def interleave(first: Any, second: Any, pattern: tuple[int, ...]) -> list[Any]:
        lanes = [group + lane for group in range(0, LANE_COUNT, 4) for lane in pattern]
        return [emit_shuffle(builder, first, second, [i + half for i in lanes]) for half in (0, 2)]

    upper = interleave(rows[0], rows[1], (0, LANE_COUNT, 1, LANE_COUNT + 1))
    lower = interleave(rows[2], rows[3], (0, LANE_COUNT, 1, LANE_COUNT + 1))
    pattern = (0, 1, LANE_COUNT, LANE_COUNT + 1)
    vectors = [*interleave(upper[0], lower[0], pattern), *interleave(upper[1], lower[1], pattern)]
    if HAS_WIDE_VECTORS:  # Without this barrier, LLVM repeats each shuffle for all 128-bit groups.
        barrier_type = ir.FunctionType(_FLOATS, [_FLOATS])
        vectors = [builder.asm(barrier_type, "", "=v,0", [vector], False) for vector in vectors]
    for column in range(LANE_COUNT):
        vector = vectors[column % 4]
        first = column & -4
        words = emit_shuffle(builder, vector, vector, range(first, first + 4))
        emit_store(builder, _emit_offset(builder, target, column, stride), words)


@intrinsic(prefer_literal=True)
def pack_patch(
    typing: Any,
    addresses: Any,
    is_sum_contiguous: Any,
    transpose: Any,
    bfloat16: Any,
    value_bytes: Any,
) -> Any:
    """Write 4 x 16 words, transposed or not, from float32 or bfloat16 values of `value_bytes`.

    `addresses` holds the target, its stride, the source and its stride, in bytes.
    `is_sum_contiguous` says that the summed index runs along the rows of the source.
    All arguments but `addresses` are literals.
    """

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> None:
        target, target_stride, source, source_stride = cgutils.unpack_tuple(builder, values[0])
        layout = is_sum_contiguous.literal_value, bfloat16.literal_value

        def load(row: int, vector: int) -> Any:
            address = _emit_offset(builder, source, row, source_stride)
            address = builder.add(address, INT64(LANE_COUNT * value_bytes.literal_value * vector))
            if value_bytes.literal_value == 4:
                return emit_load(builder, _FLOATS, address)
            halves = emit_load(builder, ir.VectorType(ir.IntType(16), LANE_COUNT), address)
            words = builder.zext(halves, ir.VectorType(INT32, LANE_COUNT))
            return builder.bitcast(builder.shl(words, words.type(16)), _FLOATS)

        rows = (_emit_words(builder, load, row, *layout) for row in range(PATCH_ROWS))
        if transpose.literal_value:
            _emit_transposed_stores(builder, target, target_stride, list(rows))
        else:
            for row, words in enumerate(rows):
                emit_store(builder, _emit_offset(builder, target, row, target_stride), words)

    literals = is_sum_contiguous, transpose, bfloat16, value_bytes
    return types.none(types.UniTuple(types.int64, 4), *literals), lower
