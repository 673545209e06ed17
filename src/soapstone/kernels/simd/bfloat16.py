"""Rounding to bfloat16, and products of *words*.

A word is one float32 value, or a pair of bfloat16 values on a CPU with a fast `vdpbf16ps`. That
instruction equals two FMAs: one for the high halves of the words, then one for the low halves.
Other CPUs get the same bits from float32 words that hold rounded values.
"""

from typing import Any

from llvmlite import ir
from numba import types
from numba.extending import intrinsic

from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.simd.codegen import (
    FLOAT32_VECTOR,
    INT32,
    Vector,
    emit_broadcast,
    emit_call,
    emit_math,
    emit_shuffle,
)
from soapstone.kernels.simd.paths import BFloat16Type, select_paths

HAS_BFLOAT16_PAIRS = select_paths().bfloat16_dot_product

_FLOATS = ir.VectorType(ir.FloatType(), LANE_COUNT)
_WORDS = ir.VectorType(INT32, LANE_COUNT)
_HALVES = ir.VectorType(ir.IntType(16), LANE_COUNT)


_PAIRS = ir.VectorType(BFloat16Type(), 2 * LANE_COUNT)


def emit_rounding(builder: Any, vector: Any) -> Any:
    """Emit what `vcvtne2ps2bf16` computes, as float32: denormals become zero, NaN stays NaN."""
    bits = builder.bitcast(vector, _WORDS)

    def emit_constant(value: int) -> Any:
        return emit_broadcast(builder, INT32(value))

    is_odd = builder.and_(builder.lshr(bits, emit_constant(16)), emit_constant(1))
    rounded = builder.add(builder.add(bits, emit_constant(0x7FFF)), is_odd)
    magnitude = builder.and_(bits, emit_constant(0x7FFFFFFF))
    is_nan = builder.icmp_signed(">", magnitude, emit_constant(0x7F800000))
    rounded = builder.select(is_nan, builder.or_(bits, emit_constant(0x400000)), rounded)
    is_denormal = builder.icmp_signed("<", magnitude, emit_constant(0x800000))
    rounded = builder.select(is_denormal, builder.xor(bits, magnitude), rounded)
    return builder.bitcast(builder.and_(rounded, emit_constant(-0x10000)), _FLOATS)


def emit_pairs(builder: Any, first: Any, second: Any, *, interleave: bool) -> Any:
    """Emit 16 words: the bfloat16 values of two vectors, concatenated or interleaved."""
    values = emit_call(builder, "llvm.x86.avx512bf16.cvtne2ps2bf16.512", _PAIRS, [second, first])
    if interleave:
        halves = builder.bitcast(values, ir.VectorType(ir.IntType(16), 2 * LANE_COUNT))
        lanes = [lane // 2 + LANE_COUNT * (lane % 2) for lane in range(2 * LANE_COUNT)]
        values = emit_shuffle(builder, halves, halves, lanes)
    return builder.bitcast(values, _FLOATS)


def emit_product(builder: Any, left: Any, right: Any, addend: Any, bfloat16: bool) -> Any:
    """Emit `addend` plus the lane-wise product of two vectors of words."""
    if not (bfloat16 and HAS_BFLOAT16_PAIRS):
        return emit_math(builder, "fma", left, right, addend)
    pairs = [builder.bitcast(operand, _PAIRS) for operand in (left, right)]
    return emit_call(builder, "llvm.x86.avx512bf16.dpbf16ps.512", _FLOATS, [addend, *pairs])


@intrinsic
def round_to_bfloat16(typing: Any, vector: Any) -> Any:
    """Return the nearest bfloat16 values, ties to even, as float32."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        if not HAS_BFLOAT16_PAIRS:
            return emit_rounding(builder, values[0])
        words = emit_pairs(builder, values[0], values[0], interleave=False)
        halves = builder.bitcast(words, ir.VectorType(ir.IntType(16), 2 * LANE_COUNT))
        lanes = [lane // 2 if lane % 2 else 2 * LANE_COUNT for lane in range(2 * LANE_COUNT)]
        return builder.bitcast(emit_shuffle(builder, halves, halves.type(None), lanes), _FLOATS)

    return FLOAT32_VECTOR(FLOAT32_VECTOR), lower


@intrinsic
def narrow_to_bfloat16(typing: Any, vector: Any) -> Any:
    """Return the upper halves of `round_to_bfloat16(vector)`, as uint16."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        if HAS_BFLOAT16_PAIRS:
            name = "llvm.x86.avx512bf16.cvtneps2bf16.512"
            result_type = ir.VectorType(BFloat16Type(), LANE_COUNT)
            return builder.bitcast(emit_call(builder, name, result_type, values), _HALVES)
        words = builder.bitcast(emit_rounding(builder, values[0]), _WORDS)
        return builder.trunc(builder.lshr(words, emit_broadcast(builder, INT32(16))), _HALVES)

    return Vector(types.uint16)(FLOAT32_VECTOR), lower


@intrinsic
def pair_vectors(typing: Any, first: Any, second: Any) -> Any:
    """Return the words whose products take a lane of `first`, then that lane of `second`."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return emit_pairs(builder, values[1], values[0], interleave=True)

    return FLOAT32_VECTOR(FLOAT32_VECTOR, FLOAT32_VECTOR), lower


@intrinsic
def pair_lanes(typing: Any, first: Any, second: Any) -> Any:
    """Return the words whose products take the 32 lanes of `first` and `second` in order."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        words = builder.bitcast(emit_pairs(builder, *values, interleave=False), _WORDS)
        rotated = emit_math(builder, "fshl", words, words, emit_broadcast(builder, INT32(16)))
        return builder.bitcast(rotated, _FLOATS)

    return FLOAT32_VECTOR(FLOAT32_VECTOR, FLOAT32_VECTOR), lower


@intrinsic(prefer_literal=True)
def multiply_words(typing: Any, left: Any, right: Any, addend: Any, bfloat16: Any) -> Any:
    """Return `addend` plus the product of two vectors of words. `bfloat16` is a literal."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return emit_product(builder, values[0], values[1], values[2], bfloat16.literal_value)

    return FLOAT32_VECTOR(*[FLOAT32_VECTOR] * 3, bfloat16), lower
