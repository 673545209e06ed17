"""Lossless conversion of mean gradients to the small integers that they were computed from.

A mean gradient is float32(integer * power of two * `unit`), with the product in float64. Each block
of 64 values gets one power of two, as the exponent byte of a float32. A block that has no such form
gets `_RAW_EXPONENT`, and its integers are the values' bits. So any values are restored exactly.
Both functions run on the calling thread.
"""

from typing import Any

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.constants import (
    FIXED_POINT_BITS,
    LANE_COUNT,
    PACKED_BLOCK_SIZE,
    count_blocks,
    get_max_packed_bytes,
)
from soapstone.kernels.integers import pack_blocks
from soapstone.kernels.jit.compiler import (
    Float32Array,
    Int32Array,
    Int32Matrix,
    UInt8Array,
    inline_function,
)
from soapstone.kernels.rowwise.rows import load_columns, store_columns
from soapstone.kernels.threadpool.pool import kernel

_RAW_EXPONENT = 0
_MANTISSA_BITS = 23
_NOISE_BITS = 3
"""Rounding a value, 1 / `unit` and their product to float32 changes at most these low bits."""

_MAX_INTEGER_BITS = 30
_MAX_EXPONENT = 253
_FIXED_POINT_EXPONENT = 127 - FIXED_POINT_BITS
"""The usual one of int64 sums. Rounding to float32 hides it in a block without small values."""

_MAGNITUDE_MASK = 0x7FFFFFFF


@inline_function
def _load_multiples(values: Float32Array, index: int, inverse_unit: np.float32) -> Any:
    """Return the bits of `values` / `unit` from `index` on, without the errors of rounding."""
    quotients = load_columns(simd.get_address(values), index, len(values)) * inverse_unit
    return (simd.bitcast(np.int32, quotients) + (1 << _NOISE_BITS - 1)) & -(1 << _NOISE_BITS)


@inline_function
def _find_exponents(values: Float32Array, start: int, inverse_unit: np.float32) -> tuple[int, int]:
    """Return the exponents of the lowest and of the highest set bit of any multiple."""
    lowest = simd.broadcast(np.int32, _MAGNITUDE_MASK)
    highest = simd.broadcast(np.int32, 0)
    for index in range(start, start + PACKED_BLOCK_SIZE, LANE_COUNT):
        bits = _load_multiples(values, index, inverse_unit) & _MAGNITUDE_MASK
        has_mantissa = (bits & (1 << _MANTISSA_BITS) - 1) != 0
        rest = simd.bitcast(np.float32, simd.select(has_mantissa, bits & (bits - 1), 0))
        low_bits = simd.bitcast(np.int32, simd.bitcast(np.float32, bits) - rest) & _MAGNITUDE_MASK
        lowest = simd.select(bits != 0, simd.minimum(lowest, low_bits), lowest)
        highest = simd.maximum(highest, bits)
    exponent: Any = -np.int64(simd.max_lanes(-lowest)) >> _MANTISSA_BITS
    top_exponent: Any = np.int64(simd.max_lanes(highest)) >> _MANTISSA_BITS
    return exponent, top_exponent


@inline_function
def _check_range(exponent: int, top_exponent: int) -> int:
    """Return `exponent` if the block's integers then fit an int32, and else `_RAW_EXPONENT`."""
    is_valid = exponent <= top_exponent <= min(exponent + _MAX_INTEGER_BITS - 1, _MAX_EXPONENT)
    return exponent if is_valid else _RAW_EXPONENT


@inline_function
def _get_power(exponent: int) -> Any:
    return simd.bitcast(np.float32, np.int32(exponent << _MANTISSA_BITS))


@inline_function
def _restore_vector(integers: Any, exponent: int, unit: float) -> Any:
    if exponent == _RAW_EXPONENT:
        return simd.bitcast(np.float32, integers)
    scale = np.float64(_get_power(exponent)) * unit
    return simd.convert(np.float32, simd.convert(np.float64, integers) * scale)


@inline_function
def _write_block(
    address: int, values: Float32Array, start: int, exponent: int, unit: float
) -> bool:
    """Write the block's integers into the array at `address`. Return whether they are exact."""
    differences = simd.broadcast(np.int32, 0)
    inverse_scale = np.float64(_get_power(_MAX_EXPONENT + 1 - exponent)) / unit
    for index in range(start, start + PACKED_BLOCK_SIZE, LANE_COUNT):
        bits = simd.bitcast(np.int32, load_columns(simd.get_address(values), index, len(values)))
        results = bits
        if exponent != _RAW_EXPONENT:
            multiples = simd.convert(np.float64, simd.bitcast(np.float32, bits)) * inverse_scale
            results = simd.convert(np.int32, simd.round_even(multiples))
        differences |= bits ^ simd.bitcast(np.int32, _restore_vector(results, exponent, unit))
        simd.store_masked(address + 4 * index, results, len(values) - index)
    return not simd.any_lane(differences != 0)


@kernel
def _pack_values(
    item: int,
    scratch: int,
    packed: UInt8Array,
    integers: Int32Matrix,
    values: Float32Array,
    unit: float,
) -> int:
    block_count = (len(values) + PACKED_BLOCK_SIZE - 1) // PACKED_BLOCK_SIZE
    for block in range(block_count):
        start = block * PACKED_BLOCK_SIZE
        exponent, top_exponent = _find_exponents(values, start, np.float32(1 / unit))
        exponent = _check_range(exponent, top_exponent)
        while not _write_block(simd.get_row_address(integers, 0), values, start, exponent, unit):
            if exponent > _FIXED_POINT_EXPONENT:
                exponent = _check_range(_FIXED_POINT_EXPONENT, top_exponent)
            else:
                exponent = _RAW_EXPONENT
        packed[block] = exponent
    return pack_blocks(scratch, packed[block_count:], integers, np.uint32, 4, False)[0]


@kernel
def _restore_blocks(
    item: int,
    scratch: int,
    values: Float32Array,
    integers: Int32Array,
    exponents: UInt8Array,
    unit: float,
) -> None:
    for index in range(0, len(values), LANE_COUNT):
        vector = simd.load_masked(
            np.int32, simd.get_address(integers) + 4 * index, len(values) - index
        )
        restored = _restore_vector(vector, np.int64(exponents[index // PACKED_BLOCK_SIZE]), unit)
        store_columns(simd.get_address(values), index, len(values), restored)


def pack_values(packed: UInt8Array, values: Float32Array, unit: float) -> int:
    """Write an exponent for each block of `values` to `packed`, and then the packed integers.

    Return the size of the latter, which have the format of `integers.pack_integers`.
    """
    required_bytes = count_blocks(len(values)) + get_max_packed_bytes(1, len(values), 4)
    if len(packed) < required_bytes:
        raise ValueError(f"packed has {len(packed)} bytes, expected at least {required_bytes}")
    return _pack_values.run_serial(1, packed, np.empty((1, len(values)), np.int32), values, unit)


def restore_values(
    values: Float32Array, integers: Int32Array, exponents: UInt8Array, unit: float
) -> None:
    """Write the `values` for which `pack_values` gave `integers` and `exponents`."""
    expected = (len(values), count_blocks(len(values)))
    if (actual := (len(integers), len(exponents))) != expected:
        raise ValueError(f"(integers, exponents) have lengths {actual}, expected {expected}")
    _restore_blocks.run_serial(1, values, integers, exponents, unit)
