"""Lossless packing of float32 values that are small multiples of a power of two.

The mean gradients of int8 jobs are such values. Each block of 64 starts with two bytes: the bit
width of its zigzag-coded multiples, and the biased exponent of their unit. Its planes follow
(`bit_planes.py`). Width 32 means that the planes hold the values' own bits. Width 0 means that the
second byte counts blocks of +0. Zeros pad the last block. All functions run on the calling thread.
"""

from typing import Any

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.bit_planes import (
    PREFETCH_BYTES,
    decode_zigzag,
    encode_zigzag,
    read_planes,
    write_planes,
)
from soapstone.kernels.constants import LANE_COUNT, PACKED_BLOCK_SIZE
from soapstone.kernels.jit.compiler import Float32Array, UInt8Array, inline_function
from soapstone.kernels.rowwise.rows import load_columns, store_columns
from soapstone.kernels.threadpool.pool import kernel

_HEADER_BYTES = 2
_RAW_WIDTH = 32
_MAX_RUN_BLOCKS = 255
_MAX_EXPONENT = 253
"""The largest biased exponent whose power of two has a normal reciprocal."""

_NO_BYTES = np.empty(0, np.uint8)


def get_max_gradient_bytes(element_count: int) -> int:
    """Return the buffer size that `pack_gradient` needs for `element_count` values."""
    return -(-element_count // PACKED_BLOCK_SIZE) * (_HEADER_BYTES + 8 * _RAW_WIDTH)


@inline_function
def _load_vector(gradient: Float32Array, index: int) -> Any:
    simd.prefetch(simd.get_address(gradient) + 4 * index + PREFETCH_BYTES)
    return load_columns(simd.get_address(gradient), index, len(gradient))


@inline_function
def _find_format(block: Any) -> tuple[int, int]:
    """Return the bit width and the unit's exponent for the four vectors of `block`."""
    largest = simd.broadcast(np.int32, 0)
    negated_unit = simd.broadcast(np.int32, -(255 << 23))
    for values in block:
        bits = simd.bitcast(np.int32, abs(values))
        upper_bits = simd.select(bits << 9 != 0, bits & (bits - 1), 0)
        lowest_bit = simd.bitcast(np.int32, abs(values) - simd.bitcast(np.float32, upper_bits))
        is_zero = simd.bitcast(np.int32, values) == 0
        negated_unit = simd.select(is_zero, negated_unit, simd.maximum(negated_unit, -lowest_bit))
        largest = simd.maximum(largest, bits)
    unit_exponent = -np.int64(simd.max_lanes(negated_unit)) >> 23
    top_exponent = np.int64(simd.max_lanes(largest)) >> 23
    if unit_exponent == 0 or top_exponent > _MAX_EXPONENT:
        return _RAW_WIDTH, 0
    return min(max(int(top_exponent - unit_exponent) + 2, 0), _RAW_WIDTH), int(unit_exponent)


@inline_function
def _get_power_of_two(biased_exponent: int) -> Any:
    return simd.bitcast(np.float32, np.int32(biased_exponent << 23))


@inline_function
def _encode_values(values: Any, bit_width: int, exponent: int) -> Any:
    if bit_width == _RAW_WIDTH:
        return simd.bitcast(np.uint32, values)
    return encode_zigzag(simd.convert(np.int32, values * _get_power_of_two(254 - exponent)))


@inline_function
def _decode_values(codes: Any, bit_width: int, exponent: int) -> Any:
    if bit_width == _RAW_WIDTH:
        return simd.bitcast(np.float32, codes)
    multiples = simd.convert(np.float32, simd.bitcast(np.int32, decode_zigzag(codes)))
    return multiples * _get_power_of_two(exponent)


@kernel
def _pack_values(item: int, scratch: int, packed: UInt8Array, gradient: Float32Array) -> int:
    """Return the number of bytes. If `packed` is empty, only count them."""
    offset = 0
    run_blocks = 0
    for first in range(0, len(gradient), PACKED_BLOCK_SIZE):
        block = (
            _load_vector(gradient, first),
            _load_vector(gradient, first + LANE_COUNT),
            _load_vector(gradient, first + 2 * LANE_COUNT),
            _load_vector(gradient, first + 3 * LANE_COUNT),
        )
        bit_width, exponent = _find_format(block)
        run_blocks = 0 if bit_width else run_blocks % _MAX_RUN_BLOCKS + 1
        if run_blocks > 1:
            offset -= _HEADER_BYTES
        if len(packed):
            packed[offset] = bit_width
            packed[offset + 1] = exponent if bit_width else run_blocks
            codes = (
                _encode_values(block[0], bit_width, exponent),
                _encode_values(block[1], bit_width, exponent),
                _encode_values(block[2], bit_width, exponent),
                _encode_values(block[3], bit_width, exponent),
            )
            write_planes(simd.get_address(packed) + offset + _HEADER_BYTES, codes, bit_width)
        offset += _HEADER_BYTES + 8 * bit_width
    return offset


@kernel
def _unpack_values(
    item: int, scratch: int, packed: UInt8Array, gradient: Float32Array, is_comparison: bool
) -> bool:
    """Return whether `packed` is malformed or, with `is_comparison`, differs from `gradient`."""
    address = simd.get_address(gradient)
    offset = 0
    run_blocks: Any = 0
    differences = simd.broadcast(np.int32, 0)
    for first in range(0, len(gradient), PACKED_BLOCK_SIZE):
        bit_width: Any = 0
        exponent: Any = 0
        if not run_blocks:
            if offset + _HEADER_BYTES > len(packed):
                return True
            bit_width = np.int64(packed[offset])
            exponent = np.int64(packed[offset + 1]) if bit_width else 0
            run_blocks = 1 if bit_width else np.int64(packed[offset + 1])
            offset += _HEADER_BYTES
            if bit_width > _RAW_WIDTH or offset + 8 * bit_width > len(packed) or not run_blocks:
                return True
        index = first
        for codes in read_planes(simd.get_address(packed) + offset, bit_width):
            values = _decode_values(codes, bit_width, exponent)
            if is_comparison:
                expected = load_columns(address, index, len(gradient))
                differences |= simd.bitcast(np.int32, values) ^ simd.bitcast(np.int32, expected)
            else:
                store_columns(address, index, len(gradient), values)
            index += LANE_COUNT
        offset += 8 * bit_width
        run_blocks -= 1
    return offset != len(packed) or run_blocks != 0 or simd.any_lane(differences != 0)


def count_gradient_bytes(gradient: Float32Array) -> int:
    """Return the number of bytes that `pack_gradient` writes."""
    return _pack_values.run_serial(1, _NO_BYTES, gradient)


def pack_gradient(packed: UInt8Array, gradient: Float32Array) -> int:
    """Write `gradient` to the start of `packed`, and return the number of bytes."""
    if len(packed) < (required_bytes := get_max_gradient_bytes(len(gradient))):
        raise ValueError(
            f"packed has {len(packed)} bytes, {len(gradient)} values need {required_bytes}"
        )
    return _pack_values.run_serial(1, packed, gradient)


def unpack_gradient(gradient: Float32Array, packed: UInt8Array) -> None:
    """Fill `gradient` from exactly the bytes of `pack_gradient`, or raise ValueError."""
    if _unpack_values.run_serial(1, packed, gradient, False):
        raise ValueError(f"{len(packed)} packed bytes do not encode {len(gradient)} values")


def is_packed_gradient(gradient: Float32Array, packed: UInt8Array) -> bool:
    """Return whether `packed` unpacks to the bits of `gradient`."""
    return not _unpack_values.run_serial(1, packed, gradient, True)
