"""Unnormalized Hadamard transforms.

A stage of distance d replaces values i and i + d by their sum and their difference, for each i
without the bit d. Stages run in increasing distance.
"""

from typing import Any

from numba.core import cgutils
from numba.extending import intrinsic

from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.simd.codegen import FLOAT32_VECTOR, emit_math, emit_shuffle


@intrinsic
def transform_lanes(typing: Any, vector: Any) -> Any:
    """Return the transform of the 16 lanes of `vector`."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        value = values[0]
        lanes = range(LANE_COUNT)
        for distance in (1, 2, 4, 8):
            signs = value.type([-1.0 if lane & distance else 1.0 for lane in lanes])
            swapped = emit_shuffle(builder, value, value, [lane ^ distance for lane in lanes])
            value = emit_math(builder, "fma", value, signs, swapped)
        return value

    return FLOAT32_VECTOR(FLOAT32_VECTOR), lower


def _emit_transform(builder: Any, vectors: list[Any]) -> list[Any]:
    if len(vectors) == 1:
        return vectors
    middle = len(vectors) // 2
    halves = [_emit_transform(builder, half) for half in (vectors[:middle], vectors[middle:])]
    return [*map(builder.fadd, *halves), *map(builder.fsub, *halves)]


@intrinsic
def transform_vectors(typing: Any, vectors: Any) -> Any:
    """Return the transform, in each lane, of a tuple of `vectors` whose length is a power of 2."""

    def lower(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        operands = cgutils.unpack_tuple(builder, values[0])
        return cgutils.pack_array(builder, _emit_transform(builder, operands))

    return vectors(vectors), lower
