"""The register tile of products of packed operands, in int8 and in bfloat16."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.simd.bfloat16 import emit_product
from soapstone.kernels.simd.codegen import (
    FLOAT32_VECTOR,
    INT32,
    INT64,
    POINTER,
    emit_broadcast,
    emit_call,
    emit_shuffle,
    emit_store,
)
from soapstone.kernels.simd.int8 import TILE_ROWS, emit_byte_products
from soapstone.kernels.simd.tile import TILE_COLUMNS, TILE_VECTORS

_TILE = types.UniTuple(FLOAT32_VECTOR, TILE_ROWS * TILE_VECTORS)
_WORDS = ir.VectorType(INT32, LANE_COUNT)
_FLOATS = ir.VectorType(ir.FloatType(), LANE_COUNT)
_LEFT_PREFETCH_BYTES = 1024


def _emit_load(builder: Any, llvm_type: Any, pointer: Any, offset: int) -> Any:
    """Pointer offsets, unlike integer sums, become displacements in the loads."""
    pointer = builder.bitcast(builder.gep(pointer, [INT64(offset)]), llvm_type.as_pointer())
    return builder.load(pointer, align=1)


def _emit_panel_row(builder: Any, llvm_type: Any, pointer: Any, row: int) -> list[Any]:
    offsets = range(4 * TILE_COLUMNS * row, 4 * TILE_COLUMNS * (row + 1), 64)
    return [_emit_load(builder, llvm_type, pointer, offset) for offset in offsets]


def _emit_tile_sums(builder: Any, values: Any, initial_sums: list[Any], emit_add: Any) -> list[Any]:
    """Emit the loop of `multiply_tile`. `emit_add` takes the sums, then left and right words."""
    vector_type = initial_sums[0].type
    sums = [cgutils.alloca_once_value(builder, vector) for vector in initial_sums * TILE_ROWS]
    with cgutils.for_range(builder, builder.lshr(values[2], INT64(4))) as loop:
        left, right, upcoming = (
            builder.gep(builder.inttoptr(values[index], POINTER), [builder.mul(loop.index, step)])
            for index, step in ((0, INT64(64)), (1, INT64(16 * TILE_COLUMNS)), (3, values[4]))
        )
        upcoming_left = builder.gep(left, [INT64(_LEFT_PREFETCH_BYTES)])
        for pointer, locality in ((upcoming, 2), (upcoming_left, 3)):
            operands = [pointer, INT32(0), INT32(locality), INT32(1)]
            emit_call(builder, "llvm.prefetch.p0", ir.VoidType(), operands)
        for word in range(4):
            vectors = _emit_panel_row(builder, vector_type, right, 2 + word)
            for row in range(TILE_ROWS):
                scalar = _emit_load(builder, vector_type.element, left, 64 + 16 * row + 4 * word)
                factor = emit_broadcast(builder, scalar)
                for total, vector in zip(sums[row * TILE_VECTORS :], vectors, strict=False):
                    builder.store(emit_add(builder, builder.load(total), factor, vector), total)
    return [builder.load(total) for total in sums]


@intrinsic
def multiply_tile(
    typing: Any, left: Any, right: Any, length: Any, upcoming: Any, upcoming_step: Any
) -> Any:
    """Return `(sum * column scale) * row scale` of two packed blocks of `length` padded bytes.

    `kernels/int8/layout.py` describes the operands. For each 16 bytes, one address is prefetched:
    `upcoming`, which then advances by `upcoming_step` bytes.
    """

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        left, right = (builder.inttoptr(address, POINTER) for address in values[:2])
        initial_sums = _emit_panel_row(builder, _WORDS, right, 1)
        sums = _emit_tile_sums(builder, values, initial_sums, emit_byte_products)
        column_scales = _emit_panel_row(builder, _FLOATS, right, 0)
        results = []
        for index, total in enumerate(sums):
            row, column = divmod(index, TILE_VECTORS)
            row_scale = emit_broadcast(builder, _emit_load(builder, ir.FloatType(), left, 16 * row))
            vector = builder.sitofp(total, _FLOATS)
            results.append(builder.fmul(builder.fmul(vector, column_scales[column]), row_scale))
        return cgutils.pack_array(builder, results)

    return _TILE(*[types.int64] * 5), lower


@intrinsic
def multiply_pair_tile(
    typing: Any, left: Any, right: Any, length: Any, upcoming: Any, upcoming_step: Any
) -> Any:
    """Like `multiply_tile`, for bfloat16 pairs: one chain from +0. It needs `vdpbf16ps`."""

    def emit_add(builder: Any, sums: Any, left: Any, right: Any) -> Any:
        return emit_product(builder, left, right, sums, True)

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        zeros = [_FLOATS(None)] * TILE_VECTORS
        return cgutils.pack_array(builder, _emit_tile_sums(builder, values, zeros, emit_add))

    return _TILE(*[types.int64] * 5), lower


@intrinsic
def store_halves(typing: Any, address: Any, stride: Any, vector: Any) -> Any:
    """Store the first 8 lanes of `vector` at `address`, and the others `stride` bytes further."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> None:
        address, stride, vector = values
        for target, lanes in ((address, range(8)), (builder.add(address, stride), range(8, 16))):
            emit_store(builder, target, emit_shuffle(builder, vector, vector, lanes))

    return types.none(types.int64, types.int64, vector), lower
