"""Operations across the lanes of a vector: reductions and transposition."""

from collections.abc import Callable, Sequence
from typing import Any

from llvmlite import ir
from numba import types
from numba.extending import intrinsic

from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.simd.codegen import (
    FLOAT32_VECTOR,
    INT32,
    INT64,
    MASK,
    emit_any,
    emit_extremum,
    emit_lane_mask,
    emit_load,
    emit_shuffle,
    emit_store,
)


def _define_reduction(vector: Any, combine: Callable[..., Any]) -> Any:
    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        value = values[0]
        for width in (8, 4, 2, 1):
            low = emit_shuffle(builder, value, value, range(width))
            high = emit_shuffle(builder, value, value, range(width, 2 * width))
            value = combine(builder, low, high)
        return builder.extract_element(value, INT32(0))

    return vector.element(vector), lower


@intrinsic
def sum_lanes(typing: Any, vector: Any) -> Any:
    """Return the sum of the lanes: lane i += lane i + width, for width = 8, 4, 2, 1."""
    is_float = isinstance(vector.element, types.Float)
    return _define_reduction(vector, ir.IRBuilder.fadd if is_float else ir.IRBuilder.add)


@intrinsic
def max_lanes(typing: Any, vector: Any) -> Any:
    """Return the largest lane: lane i = maximum(lane i, lane i + width), for width = 8, 4, 2, 1."""
    return _define_reduction(vector, lambda b, *x: emit_extremum(b, vector.element, ">", *x))


@intrinsic
def any_lane(typing: Any, mask: Any) -> Any:
    """Return whether any lane of `mask` is true."""
    return types.boolean(MASK), lambda context, builder, _, values: emit_any(builder, values[0])


@intrinsic
def pack_mask(typing: Any, mask: Any) -> Any:
    """Return the uint16 whose bit i is lane i of `mask`."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return builder.bitcast(values[0], ir.IntType(LANE_COUNT))

    return types.uint16(MASK), lower


@intrinsic
def unpack_mask(typing: Any, bits: Any) -> Any:
    """Return the mask whose lane i is bit i of the uint16 `bits`."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return builder.bitcast(values[0], context.get_value_type(MASK))

    return MASK(types.uint16), lower


def _emit_transpose(builder: Any, rows: Sequence[Any]) -> list[Any]:
    """Emit the transpose of 16 vectors of 32-bit lanes; only two stages cross 128-bit groups."""
    rows = list(rows)
    for distance in (1, 2, 4, 8):
        lanes = range(LANE_COUNT)
        low = [lane - distance + LANE_COUNT if lane & distance else lane for lane in lanes]
        high = [lane + LANE_COUNT if lane & distance else lane + distance for lane in lanes]
        for row in (row for row in lanes if not row & distance):
            pair = rows[row], rows[row + distance]
            rows[row] = emit_shuffle(builder, *pair, low)
            rows[row + distance] = emit_shuffle(builder, *pair, high)
    return rows


@intrinsic
def transpose_tile(
    typing: Any,
    target: Any,
    target_stride: Any,
    source: Any,
    source_stride: Any,
    row_count: Any,
    column_count: Any,
) -> Any:
    """Write the transpose of a 16 x 16 tile of 32-bit values. Strides are in bytes.

    Only the first `row_count` rows and `column_count` columns of `source` are read (counts above
    16 mean 16); the rest is taken as zero. All 16 x 16 values of `target` are written.
    """

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> None:
        target, target_stride, source, source_stride, row_count, column_count = values
        columns = emit_lane_mask(builder, column_count)
        rows = []
        for row in map(INT64, range(LANE_COUNT)):
            is_valid = builder.icmp_signed("<", row, row_count)
            mask = builder.select(is_valid, columns, columns.type(None))
            address = builder.add(source, builder.mul(source_stride, row))
            rows.append(emit_load(builder, context.get_value_type(FLOAT32_VECTOR), address, mask))
        for row, vector in enumerate(_emit_transpose(builder, rows)):
            emit_store(builder, builder.add(target, builder.mul(target_stride, INT64(row))), vector)

    return types.none(*[types.int64] * 6), lower
