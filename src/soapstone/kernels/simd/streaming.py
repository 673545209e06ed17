"""Stores that bypass the caches, and the conversions of the rows that they write."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.extending import intrinsic

from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.simd.bfloat16 import HAS_BFLOAT16_PAIRS, emit_pairs, emit_rounding
from soapstone.kernels.simd.codegen import (
    FLOAT32_VECTOR,
    INT32,
    INT64,
    emit_load,
    emit_shuffle,
    emit_store,
)


@intrinsic
def stream_vector(typing: Any, address: Any, vector: Any) -> Any:
    """Store 64 bytes, without reading their line if aligned. `fence_stores` must follow."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> None:
        pointer = builder.inttoptr(values[0], values[1].type.as_pointer())
        is_aligned = builder.icmp_signed("==", builder.and_(values[0], INT64(63)), INT64(0))
        with builder.if_else(is_aligned, likely=True) as (if_aligned, otherwise):
            with if_aligned:
                store = builder.store(values[1], pointer, align=64)
                store.set_metadata("nontemporal", builder.module.add_metadata([INT32(1)]))
            with otherwise:
                # Without the barriers, LLVM merges both branches into one ordinary store.
                barrier: Any = ir.FunctionType(ir.VoidType(), []), "", "~{memory}", [], True
                builder.asm(*barrier)
                builder.store(values[1], pointer, align=1)
                builder.asm(*barrier)

    return types.none(types.int64, vector), lower


@intrinsic
def fence_stores(typing: Any) -> Any:
    """Order this thread's streamed vectors before its later stores."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> None:
        builder.fence("seq_cst")

    return types.none(), lower


@intrinsic
def narrow_vectors(typing: Any, low: Any, high: Any) -> Any:
    """Return the bits of the 32 bfloat16 values nearest to `low` and then `high`."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        if HAS_BFLOAT16_PAIRS:
            return emit_pairs(builder, *values, interleave=False)
        half_type = ir.VectorType(ir.IntType(16), 2 * LANE_COUNT)
        first, second = (builder.bitcast(emit_rounding(builder, v), half_type) for v in values)
        halves = emit_shuffle(builder, first, second, range(1, 4 * LANE_COUNT, 2))
        return builder.bitcast(halves, values[0].type)

    return FLOAT32_VECTOR(FLOAT32_VECTOR, FLOAT32_VECTOR), lower


@intrinsic
def copy_quarter(typing: Any, target: Any, source: Any) -> Any:
    """Copy 16 bytes."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> None:
        emit_store(builder, values[0], emit_load(builder, ir.VectorType(INT32, 4), values[1]))

    return types.none(types.int64, types.int64), lower


@intrinsic
def swap_lane_pairs(typing: Any, vector: Any) -> Any:
    """Exchange each even lane with the next one."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return emit_shuffle(builder, values[0], values[0], [i ^ 1 for i in range(LANE_COUNT)])

    return vector(vector), lower
