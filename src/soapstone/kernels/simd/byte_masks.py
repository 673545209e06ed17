"""Masks of the 64 bytes of a uint32 vector."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.extending import intrinsic

from soapstone.kernels.simd.codegen import INT64, Vector

_BYTES = ir.VectorType(ir.IntType(8), 64)
_WORD_VECTOR = Vector(types.uint32)


@intrinsic
def pack_byte_signs(typing: Any, words: Any) -> Any:
    """Return the uint64 whose bit i is the highest bit of byte i of `words`."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        is_negative = builder.icmp_signed("<", builder.bitcast(values[0], _BYTES), _BYTES(None))
        return builder.bitcast(is_negative, INT64)

    return types.uint64(_WORD_VECTOR), lower


@intrinsic
def unpack_byte_mask(typing: Any, bits: Any) -> Any:
    """Return the uint32 vector whose byte i is bit i of the uint64 `bits`."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        flags = builder.bitcast(values[0], ir.VectorType(ir.IntType(1), 64))
        return builder.bitcast(builder.zext(flags, _BYTES), context.get_value_type(_WORD_VECTOR))

    return _WORD_VECTOR(types.uint64), lower
