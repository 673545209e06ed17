"""Products of 32-bit lanes that keep all 64 bits."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.extending import intrinsic

from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.jit.target import has_cpu_feature
from soapstone.kernels.simd.codegen import INT64, Vector, emit_shuffle

_PAIRS = ir.VectorType(INT64, LANE_COUNT // 2)
_HALVES = range(LANE_COUNT // 4), range(LANE_COUNT // 4, LANE_COUNT // 2)


@intrinsic
def multiply_widening(typing: Any, left: Any, right: Any) -> Any:
    """Return int64 lanes whose sum is that of the products of two uint32 vectors.

    Only the lanes of one register are not zero, so a sum of such vectors takes one register. With
    AVX2, AdamW's seven sums would otherwise not fit.
    """

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        pairs = [builder.bitcast(vector, _PAIRS) for vector in values]
        even = builder.mul(*(builder.and_(pair, _PAIRS(2**32 - 1)) for pair in pairs))
        odd = builder.mul(*(builder.lshr(pair, _PAIRS(32)) for pair in pairs))
        sums = builder.add(even, odd)
        if not has_cpu_feature("avx512f"):
            sums = builder.add(*(emit_shuffle(builder, sums, sums, half) for half in _HALVES))
        count = sums.type.count
        return emit_shuffle(
            builder, sums, sums.type(None), [min(i, count) for i in range(LANE_COUNT)]
        )

    return Vector(types.int64)(Vector(types.uint32), Vector(types.uint32)), lower


@intrinsic
def concatenate_halves(typing: Any, first: Any, second: Any) -> Any:
    """Return the uint32 words that the lanes of two uint16 vectors form, in order."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        halves = emit_shuffle(builder, values[0], values[1], range(2 * LANE_COUNT))
        return builder.bitcast(halves, context.get_value_type(signature.return_type))

    return Vector(types.uint32)(Vector(types.uint16), Vector(types.uint16)), lower
