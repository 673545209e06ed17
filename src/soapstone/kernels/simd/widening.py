"""Products of 32-bit lanes that keep all 64 bits."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.extending import intrinsic

from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.simd.codegen import INT64, Vector, emit_shuffle

_PAIRS = ir.VectorType(INT64, LANE_COUNT // 2)


@intrinsic
def multiply_widening(typing: Any, left: Any, right: Any) -> Any:
    """Return the int64 products of two uint32 vectors: those of the even lanes, then of the odd.

    That order needs no shuffle, unlike a conversion of the operands to int64.
    """

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        pairs = [builder.bitcast(vector, _PAIRS) for vector in values]
        even = builder.mul(*(builder.and_(pair, _PAIRS(2**32 - 1)) for pair in pairs))
        odd = builder.mul(*(builder.lshr(pair, _PAIRS(32)) for pair in pairs))
        return emit_shuffle(builder, even, odd, range(LANE_COUNT))

    return Vector(types.int64)(Vector(types.uint32), Vector(types.uint32)), lower
