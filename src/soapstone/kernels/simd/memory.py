"""Loads, stores, prefetches and addresses."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.extending import intrinsic

from soapstone.kernels.simd.codegen import (
    INT32,
    INT64,
    POINTER,
    Vector,
    emit_call,
    emit_lane_mask,
    emit_load,
    emit_store,
)


@intrinsic
def load(typing: Any, dtype: Any, address: Any) -> Any:
    """Load a vector of `dtype`."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return emit_load(builder, context.get_value_type(signature.return_type), values[1])

    return Vector(dtype.instance_type)(dtype, types.int64), lower


@intrinsic
def load_masked(typing: Any, dtype: Any, address: Any, count: Any) -> Any:
    """Load the lanes below `count` (which may be outside 0..16); the others are zero."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        llvm_type = context.get_value_type(signature.return_type)
        return emit_load(builder, llvm_type, values[1], emit_lane_mask(builder, values[2]))

    return Vector(dtype.instance_type)(dtype, types.int64, types.int64), lower


@intrinsic
def load_scalar(typing: Any, dtype: Any, address: Any) -> Any:
    """Load one value of `dtype`."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return emit_load(builder, context.get_value_type(signature.return_type), values[1])

    return dtype.instance_type(dtype, types.int64), lower


@intrinsic
def store(typing: Any, address: Any, value: Any) -> Any:
    """Store a vector or a scalar, with the width of its own type."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> None:
        emit_store(builder, *values)

    return types.none(types.int64, types.unliteral(value)), lower


@intrinsic
def store_masked(typing: Any, address: Any, vector: Any, count: Any) -> Any:
    """Store the lanes below `count`, which may be outside 0..16."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> None:
        emit_store(builder, values[0], values[1], emit_lane_mask(builder, values[2]))

    return types.none(types.int64, vector, types.int64), lower


def _define_prefetch(is_write: bool, locality: int = 3) -> Any:
    def lower(context: Any, builder: Any, signature: Any, values: Any) -> None:
        operands = [builder.inttoptr(values[0], POINTER), *map(INT32, (int(is_write), locality, 1))]
        emit_call(builder, "llvm.prefetch.p0", ir.VoidType(), operands)

    return types.none(types.int64), lower


@intrinsic
def prefetch(typing: Any, address: Any) -> Any:
    """Start to load the cache line at `address`, which need not be valid."""
    return _define_prefetch(is_write=False)


@intrinsic
def prefetch_for_write(typing: Any, address: Any) -> Any:
    """Start to load the cache line at `address` in the exclusive state."""
    return _define_prefetch(is_write=True)


@intrinsic
def prefetch_to_l2(typing: Any, address: Any) -> Any:
    """Start to load the cache line at `address` without evicting one from the L1 cache."""
    return _define_prefetch(is_write=False, locality=2)


@intrinsic
def get_address(typing: Any, array: Any) -> Any:
    """Return the address of the first element of `array`."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return builder.ptrtoint(context.make_array(array)(context, builder, values[0]).data, INT64)

    return types.int64(array), lower


@intrinsic
def get_row_address(typing: Any, array: Any, row: Any) -> Any:
    """Return the address of `array[row]`."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        fields = context.make_array(array)(context, builder, values[0])
        offset = builder.mul(builder.extract_value(fields.strides, 0), values[1])
        return builder.add(builder.ptrtoint(fields.data, INT64), offset)

    return types.int64(array, types.int64), lower
