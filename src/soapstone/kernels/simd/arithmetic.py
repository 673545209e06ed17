"""Vector construction, lane-wise arithmetic and conversions."""

from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import types
from numba.extending import intrinsic

from soapstone.kernels.constants import FIXED_POINT_BITS, LANE_COUNT
from soapstone.kernels.jit.target import has_cpu_feature
from soapstone.kernels.simd.codegen import (
    FLOAT32_VECTOR,
    INT32,
    INT64,
    Vector,
    emit_broadcast,
    emit_call,
    emit_conversion,
    emit_extremum,
    emit_lane_mask,
    emit_load,
    emit_math,
    emit_operands,
    emit_store,
    get_common_type,
    get_element,
    replace_element,
)


@intrinsic
def broadcast(typing: Any, dtype: Any, scalar: Any) -> Any:
    """Return a vector with `scalar`, cast to `dtype`, in every lane."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return emit_broadcast(builder, values[1])

    return Vector(dtype.instance_type)(dtype, dtype.instance_type), lower


@intrinsic
def get_lane_indices(typing: Any, dtype: Any) -> Any:
    """Return the vector 0, 1, ..., 15 of `dtype`."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return context.get_value_type(signature.return_type)(list(range(LANE_COUNT)))

    return Vector(dtype.instance_type)(dtype), lower


def _define_elementwise(emit: Callable[..., Any], *operands: Any) -> Any:
    common = get_common_type(*operands)

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return emit(builder, *emit_operands(context, builder, signature.args, values))

    return common(*operands), lower


@intrinsic
def fma(typing: Any, left: Any, right: Any, addend: Any) -> Any:
    """Return `left * right + addend` with one rounding."""
    return _define_elementwise(lambda b, *x: emit_math(b, "fma", *x), left, right, addend)


@intrinsic
def sqrt(typing: Any, value: Any) -> Any:
    """Return the correctly rounded square root."""
    return _define_elementwise(lambda builder, x: emit_math(builder, "sqrt", x), value)


@intrinsic
def round_even(typing: Any, value: Any) -> Any:
    """Return the nearest integral floating-point value, ties to even."""
    return _define_elementwise(lambda builder, x: emit_math(builder, "roundeven", x), value)


@intrinsic
def maximum(typing: Any, left: Any, right: Any) -> Any:
    """Return `left if left > right else right`: `right` if either is NaN or both are zeros."""
    element = get_element(get_common_type(left, right))
    return _define_elementwise(lambda b, *x: emit_extremum(b, element, ">", *x), left, right)


@intrinsic
def minimum(typing: Any, left: Any, right: Any) -> Any:
    """Return `left if left < right else right`: `right` if either is NaN or both are zeros."""
    element = get_element(get_common_type(left, right))
    return _define_elementwise(lambda b, *x: emit_extremum(b, element, "<", *x), left, right)


@intrinsic
def select(typing: Any, mask: Any, if_true: Any, if_false: Any) -> Any:
    """Choose lane by lane. With a vector `mask`, at least one alternative must be a vector."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        alternatives = emit_operands(context, builder, signature.args[1:], values[1:])
        return builder.select(values[0], *alternatives)

    return get_common_type(if_true, if_false)(mask, if_true, if_false), lower


@intrinsic
def convert(typing: Any, dtype: Any, value: Any) -> Any:
    """Convert to `dtype`, rounding to nearest even. Integers are extended or truncated.

    A floating-point value converts to int32 or int64 only and must be in range: clamp it first.
    """
    target = replace_element(value, dtype.instance_type)

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return emit_conversion(context, builder, values[1], value, target)

    return target(dtype, value), lower


@intrinsic
def bitcast(typing: Any, dtype: Any, value: Any) -> Any:
    """Reinterpret the bits as `dtype`, which has the same width."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return builder.bitcast(values[1], context.get_value_type(signature.return_type))

    return replace_element(value, dtype.instance_type)(dtype, value), lower


def emit_int64_rounding(builder: Any, vector: Any) -> Any:
    """Emit the nearest int64, ties to even, of float32 lanes whose magnitude is below 2 ** 63."""
    integers = ir.VectorType(INT64, LANE_COUNT)
    if has_cpu_feature("avx512dq"):
        return emit_call(builder, "llvm.llrint.v16i64.v16f32", integers, [vector])
    # LLVM would convert lane by lane. Adding 1.5 * 2 ** (52 + n) rounds a float64 to a multiple of
    # 2 ** n and leaves that multiple in the low mantissa bits.
    doubles = ir.VectorType(ir.DoubleType(), LANE_COUNT)
    high_bias, low_bias = (doubles([1.5 * 2.0**exponent] * LANE_COUNT) for exponent in (84, 52))
    wide = builder.fpext(vector, doubles)
    high = builder.fadd(wide, high_bias)
    low = builder.fadd(builder.fsub(wide, builder.fsub(high, high_bias)), low_bias)
    return builder.add(
        builder.shl(builder.bitcast(high, integers), integers([32] * LANE_COUNT)),
        builder.sub(builder.bitcast(low, integers), builder.bitcast(low_bias, integers)),
    )


def emit_fixed_point_scaling(builder: Any, vector: Any) -> Any:
    """Emit a float32 vector times 2 ** FIXED_POINT_BITS."""
    return builder.fmul(vector, vector.type([2.0**FIXED_POINT_BITS] * LANE_COUNT))


def _emit_fixed_point(builder: Any, vector: Any, limit: Any) -> Any:
    """Emit the int64 fixed-point value of a float32 vector, with 0 in lanes that reach `limit`."""
    limit = builder.select(
        builder.fcmp_ordered("<", limit, limit.type(2.0**63)), limit, limit.type(2.0**63)
    )
    # Round the float64 limit up to float32, so that the float32 comparison is exact.
    nearest = builder.fptrunc(limit, ir.FloatType())
    is_below = builder.fcmp_ordered("<", builder.fpext(nearest, limit.type), limit)
    bits = builder.add(builder.bitcast(nearest, INT32), builder.zext(is_below, INT32))
    bound = emit_broadcast(builder, builder.bitcast(bits, ir.FloatType()))
    scaled = emit_fixed_point_scaling(builder, vector)
    is_flagged = builder.fcmp_unordered(">=", emit_math(builder, "fabs", scaled), bound)
    scaled = builder.select(is_flagged, vector.type(None), scaled)
    return emit_int64_rounding(builder, scaled)


@intrinsic
def accumulate_fixed_point(typing: Any, address: Any, vector: Any, limit: Any, count: Any) -> Any:
    """Add the lanes below `count`, scaled to fixed point and rounded, to the int64s at `address`.

    Return the integers that were added. A scaled lane that is not finite or has a magnitude of at
    least `limit` (float64, positive) adds zero.
    """

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        address, vector, limit, count = values
        mask = emit_lane_mask(builder, count)
        integers = _emit_fixed_point(builder, vector, limit)
        total = builder.add(emit_load(builder, integers.type, address, mask), integers)
        emit_store(builder, address, total, mask)
        return builder.select(mask, integers, integers.type(None))

    return Vector(types.int64)(types.int64, FLOAT32_VECTOR, types.float64, types.int64), lower
