"""Exact products of *byte words*, which hold four integers in -127..127.

x86 multiplies an unsigned byte by a signed one. With `vpdpbusd`, each left byte is therefore stored
plus `LEFT_OFFSET`. Without it, the right byte's magnitude multiplies the left byte or its
complement. Either way a product has a *bias* that depends only on the right operand. It is the
product with a left word of zeros, and a sum starts at minus the sum of its biases.
"""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.jit.cache import has_cpu_feature
from soapstone.kernels.simd.codegen import (
    FLOAT32_VECTOR,
    INT32,
    Vector,
    emit_call,
    emit_math,
    emit_shuffle,
)

HAS_WIDE_BYTES = has_cpu_feature("avx512bw")
HAS_DOT_PRODUCT = has_cpu_feature("avx512vnni" if HAS_WIDE_BYTES else "avxvnni")

LEFT_OFFSET = 128 if HAS_DOT_PRODUCT else 0
TILE_ROWS = 4

_INT32_VECTOR = Vector(types.int32)
_WORDS = ir.VectorType(INT32, LANE_COUNT)
_FLOATS = ir.VectorType(ir.FloatType(), LANE_COUNT)


def _emit_register_products(builder: Any, sums: Any, left: Any, right: Any) -> Any:
    """Emit `emit_byte_products` for words that fill one x86 register."""
    count = sums.type.count
    if HAS_DOT_PRODUCT:
        name = f"llvm.x86.avx512.vpdpbusd.{32 * count}"
        return emit_call(builder, name, sums.type, [sums, left, right])
    bytes_type = ir.VectorType(ir.IntType(8), 4 * count)
    pairs_type = ir.VectorType(ir.IntType(16), 2 * count)
    left = builder.bitcast(left, bytes_type)
    right = builder.bitcast(right, bytes_type)
    # Magnitudes of at most 127 keep the sums of pairs from saturating.
    magnitudes = emit_call(
        builder, f"llvm.abs.v{4 * count}i8", bytes_type, [right, ir.IntType(1)(0)]
    )
    # A complement is a few percent faster than a negation (journal/packed-products.md).
    is_negative = builder.icmp_signed("<", right, bytes_type(None))
    signed = builder.xor(left, builder.sext(is_negative, bytes_type))
    if HAS_WIDE_BYTES:
        names = "llvm.x86.avx512.pmaddubs.w.512", "llvm.x86.avx512.pmaddw.d.512"
    else:
        names = "llvm.x86.avx2.pmadd.ub.sw", "llvm.x86.avx2.pmadd.wd"
    pairs = emit_call(builder, names[0], pairs_type, [magnitudes, signed])
    ones = pairs_type([1] * pairs_type.count)
    return builder.add(sums, emit_call(builder, names[1], sums.type, [pairs, ones]))


def emit_byte_products(builder: Any, sums: Any, left: Any, right: Any) -> Any:
    """Emit `sums` plus the biased dot product of the byte words `left` and `right` in each lane."""
    if HAS_WIDE_BYTES:
        return _emit_register_products(builder, sums, left, right)
    if has_cpu_feature("avx2"):
        low, high = (
            _emit_register_products(
                builder, *(emit_shuffle(builder, x, x, lanes) for x in (sums, left, right))
            )
            for lanes in (range(8), range(8, 16))
        )
        return emit_shuffle(builder, low, high, range(LANE_COUNT))
    for shift in (0, 8, 16, 24):
        factors = (
            builder.ashr(builder.shl(x, _WORDS([shift] * LANE_COUNT)), _WORDS([24] * LANE_COUNT))
            for x in (left, right)
        )
        sums = builder.add(sums, builder.mul(*factors))
    return sums


@intrinsic
def add_byte_products(typing: Any, sums: Any, left: Any, right: Any) -> Any:
    """Return `sums` plus each lane's biased dot product. `left` includes `LEFT_OFFSET`."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        return emit_byte_products(builder, *values)

    return _INT32_VECTOR(_INT32_VECTOR, _INT32_VECTOR, _INT32_VECTOR), lower


@intrinsic
def transform_lanes(typing: Any, vector: Any) -> Any:
    """Return the Hadamard transform of the 16 lanes: butterflies at distances 1, 2, 4 and 8."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        value = values[0]
        for distance in (1, 2, 4, 8):
            lanes = range(LANE_COUNT)
            signs = _FLOATS([-1.0 if lane & distance else 1.0 for lane in lanes])
            swapped = emit_shuffle(builder, value, value, [lane ^ distance for lane in lanes])
            value = emit_math(builder, "fma", value, signs, swapped)
        return value

    return FLOAT32_VECTOR(FLOAT32_VECTOR), lower


@intrinsic
def interleave_words(typing: Any, first: Any, second: Any) -> Any:
    """Return the two vectors that hold first[0], second[0], first[1], second[1] and so on."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        lanes = [lane // 2 + LANE_COUNT * (lane % 2) for lane in range(2 * LANE_COUNT)]
        parts = lanes[:LANE_COUNT], lanes[LANE_COUNT:]
        vectors = [emit_shuffle(builder, values[0], values[1], part) for part in parts]
        return cgutils.pack_array(builder, vectors)

    return types.UniTuple(_INT32_VECTOR, 2)(_INT32_VECTOR, _INT32_VECTOR), lower
