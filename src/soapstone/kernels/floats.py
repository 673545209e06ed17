"""Lossless packing of float32 and bfloat16 values, whose exponents lie close together.

The packed bytes are the records of the first blocks of 64 values, and then all other values
unchanged. The records end where they have saved the most. So packed bytes at the end of the values'
own memory can be unpacked in place, which is complete when the output has reached the input.

A record starts with one byte h. `_CONSTANT` precedes the one value of a block, and `_RAW` all its
values. Otherwise these parts follow:

1. For float32, one byte that says whether any lower 16 bits are nonzero, and if so, those bits.
2. One byte for each value, with its sign and its upper 7 mantissa bits.
3. Each exponent's distance from h, as 3 planes of 8 bytes. Any distance outside 0 to 6 is coded 7.
4. One byte for each exponent with the code 7.

Both functions run on the calling thread. journal/packed-activations.md has the measurements.
"""

from typing import Any

import numpy as np
from numba.cpython.unsafe.numbers import trailing_zeros

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT, PACKED_BLOCK_SIZE
from soapstone.kernels.jit.compiler import UInt8Array, inline_function
from soapstone.kernels.threadpool.pool import kernel

_RAW = 254
_CONSTANT = 255
_CODE_BITS = 3
_ESCAPE_CODE = (1 << _CODE_BITS) - 1
_PLANE_BYTES = 8
_UPPER_BYTES = PACKED_BLOCK_SIZE + _CODE_BITS * _PLANE_BYTES
"""The size of parts 2 and 3."""

_MAX_RECORD_BYTES = 2 + 3 * PACKED_BLOCK_SIZE + _UPPER_BYTES


@inline_function
def _load_upper_halves(block: int, first: int, item_bytes: int) -> Any:
    if item_bytes == 2:
        return simd.load(np.uint16, block + 2 * first)
    return simd.convert(np.uint16, simd.load(np.uint32, block + 4 * first) >> 16)


@inline_function
def _copy_bytes(target: int, source: int, byte_count: int) -> None:
    for offset in range(0, byte_count, LANE_COUNT):
        values = simd.load_masked(np.uint8, source + offset, byte_count - offset)
        simd.store_masked(target + offset, values, byte_count - offset)


@inline_function
def _is_constant(block: int, item_bytes: int) -> bool:
    word = simd.load_scalar(np.uint32, block)
    if simd.load_scalar(np.uint32, block + item_bytes) != word:
        return False
    differences = simd.broadcast(np.uint32, 0)
    for offset in range(0, item_bytes * PACKED_BLOCK_SIZE, 4 * LANE_COUNT):
        differences |= simd.load(np.uint32, block + offset) ^ word
    return not simd.any_lane(differences != 0)


@inline_function
def _choose_base(block: int, item_bytes: int, previous_base: int) -> int:
    """Return the lowest of the 7 exponents around the mean. A zero counts as the previous mean."""
    sums = bits = simd.broadcast(np.uint16, 0)
    for first in range(0, PACKED_BLOCK_SIZE, LANE_COUNT):
        exponents = (_load_upper_halves(block, first, item_bytes) >> 7) & 0xFF
        sums += simd.select(exponents != 0, exponents, previous_base + _ESCAPE_CODE // 2)
        bits |= exponents
    if not simd.any_lane(bits != 0):
        return 0
    mean: Any = (np.int64(simd.sum_lanes(sums)) + PACKED_BLOCK_SIZE // 8) // PACKED_BLOCK_SIZE
    return min(max(mean - _ESCAPE_CODE // 2, 0), _RAW - 1)


@inline_function
def _write_lower_halves(target: int, block: int) -> int:
    """Write part 1, and return its size."""
    bits = simd.broadcast(np.uint16, 0)
    for first in range(0, PACKED_BLOCK_SIZE, LANE_COUNT):
        halves = simd.convert(np.uint16, simd.load(np.uint32, block + 4 * first))
        simd.store(target + 1 + 2 * first, halves)
        bits |= halves
    has_bits = simd.any_lane(bits != 0)
    simd.store(target, np.uint8(has_bits))
    return 1 + 2 * PACKED_BLOCK_SIZE * has_bits


@inline_function
def _write_upper_halves(target: int, block: int, item_bytes: int, base: int) -> int:
    """Write parts 2 to 4, and return their size."""
    escapes: Any = 0
    for first in range(0, PACKED_BLOCK_SIZE, LANE_COUNT):
        halves = _load_upper_halves(block, first, item_bytes)
        simd.store(target + first, simd.convert(np.uint8, (halves & 0x7F) | ((halves >> 8) & 0x80)))
        codes = simd.minimum(((halves >> 7) & 0xFF) - base, _ESCAPE_CODE)
        escapes |= np.int64(simd.pack_mask(codes == _ESCAPE_CODE)) << first
        for bit in range(_CODE_BITS):
            plane = target + PACKED_BLOCK_SIZE + _PLANE_BYTES * bit
            simd.store(plane + (first >> 3), simd.pack_mask((codes & (1 << bit)) != 0))
    size = _UPPER_BYTES
    while escapes:
        half = simd.load_scalar(np.uint16, block + item_bytes * (trailing_zeros(escapes) + 1) - 2)
        simd.store(target + size, np.uint8(half >> 7))
        size += 1
        escapes &= escapes - 1
    return size


@inline_function
def _pack_blocks(packed: UInt8Array, values: UInt8Array, item_bytes: int) -> int:
    block_bytes = item_bytes * PACKED_BLOCK_SIZE
    start = simd.get_address(packed)
    offset = best_offset = best_index = 0
    base = 127
    for index in range(0, len(values) - block_bytes + 1, block_bytes):
        if offset + _MAX_RECORD_BYTES > len(packed):
            break
        block = simd.get_address(values) + index
        if _is_constant(block, item_bytes):
            packed[offset] = _CONSTANT
            simd.store(start + offset + 1, simd.load_scalar(np.uint32, block))
            size = item_bytes
        else:
            packed[offset] = base = _choose_base(block, item_bytes, base)
            size = _write_lower_halves(start + offset + 1, block) if item_bytes == 4 else 0
            size += _write_upper_halves(start + offset + 1 + size, block, item_bytes, base)
            if size > block_bytes:
                packed[offset] = _RAW
                _copy_bytes(start + offset + 1, block, block_bytes)
                size = block_bytes
        offset += 1 + size
        if index + block_bytes - offset > best_index - best_offset:
            best_offset = offset
            best_index = index + block_bytes
    _copy_bytes(
        start + best_offset, simd.get_address(values) + best_index, len(values) - best_index
    )
    return best_offset + len(values) - best_index


@inline_function
def _read_parts(block: int, source: int, item_bytes: int, base: int) -> int:
    """Write the `block` whose parts 1 to 4 are at `source`, and return their size."""
    has_lower_halves = item_bytes == 4 and simd.load_scalar(np.uint8, source) != 0
    upper = source + (item_bytes == 4) + 2 * PACKED_BLOCK_SIZE * has_lower_halves
    planes = upper + PACKED_BLOCK_SIZE
    for first in range(0, PACKED_BLOCK_SIZE, LANE_COUNT):
        halves = simd.convert(np.uint16, simd.load(np.uint8, upper + first))
        exponents = simd.broadcast(np.uint16, base << 7)
        for bit in range(_CODE_BITS):
            mask = simd.load_scalar(np.uint16, planes + _PLANE_BYTES * bit + (first >> 3))
            exponents = simd.select(simd.unpack_mask(mask), exponents + (0x80 << bit), exponents)
        halves = ((halves | (halves << 8)) & 0x807F) | (exponents & 0x7F80)
        if item_bytes == 2:
            simd.store(block + 2 * first, halves)
            continue
        bits = simd.convert(np.uint32, halves) << 16
        if has_lower_halves:
            bits |= simd.convert(np.uint32, simd.load(np.uint16, source + 1 + 2 * first))
        simd.store(block + 4 * first, bits)
    escapes: Any = -1
    for bit in range(_CODE_BITS):
        escapes &= simd.load_scalar(np.int64, planes + _PLANE_BYTES * bit)
    stop = upper + _UPPER_BYTES
    while escapes:
        lane = trailing_zeros(escapes)
        rest: Any = np.int64(simd.load_scalar(np.uint8, upper + lane))
        exponent: Any = np.int64(simd.load_scalar(np.uint8, stop))
        half = np.uint16((rest & 0x7F) | ((rest & 0x80) << 8) | (exponent << 7))
        simd.store(block + item_bytes * (lane + 1) - 2, half)
        stop += 1
        escapes &= escapes - 1
    return stop - source


@inline_function
def _unpack_blocks(values: UInt8Array, packed_bytes: int, copy: int, item_bytes: int) -> bool:
    """Return whether the bytes are malformed. A record is read from `copy` if that is safer."""
    block_bytes = item_bytes * PACKED_BLOCK_SIZE
    block = simd.get_address(values)
    stop = block + len(values)
    source = stop - packed_bytes
    while block < source:
        if block + block_bytes > stop or source >= stop:
            return True
        record = source
        if source < block + block_bytes or source + _MAX_RECORD_BYTES > stop:
            _copy_bytes(copy, source, min(_MAX_RECORD_BYTES, stop - source))
            record = copy
        header: Any = np.int64(simd.load_scalar(np.uint8, record))
        if header == _CONSTANT:
            word = simd.load_scalar(np.uint32, record + 1)
            word = word if item_bytes == 4 else np.uint32((word & 0xFFFF) * 0x10001)
            for offset in range(0, block_bytes, 4 * LANE_COUNT):
                simd.store(block + offset, simd.broadcast(np.uint32, word))
            source += 1 + item_bytes
        elif header == _RAW:
            _copy_bytes(block, record + 1, block_bytes)
            source += 1 + block_bytes
        else:
            source += 1 + _read_parts(block, record + 1, item_bytes, header)
        block += block_bytes
    return block != source


@kernel
def _pack_values(
    item: int, scratch: int, packed: UInt8Array, values: UInt8Array, item_bytes: int
) -> int:
    return _pack_blocks(packed, values, 2) if item_bytes == 2 else _pack_blocks(packed, values, 4)


@kernel
def _unpack_values(
    item: int,
    scratch: int,
    values: UInt8Array,
    packed_bytes: int,
    copy: UInt8Array,
    item_bytes: int,
) -> bool:
    if item_bytes == 2:
        return _unpack_blocks(values, packed_bytes, simd.get_address(copy), 2)
    return _unpack_blocks(values, packed_bytes, simd.get_address(copy), 4)


def pack_floats(packed: memoryview, values: memoryview, item_bytes: int) -> int:
    """Write the bytes `values` to `packed`, and return that size. It is at most that of `values`.

    An `item_bytes` of 2 means bfloat16, and one of 4 float32.
    """
    if len(packed) < len(values) or item_bytes not in (2, 4):
        raise ValueError(f"packed has {len(packed)} bytes for {len(values)}, and {item_bytes=}")
    arrays = np.frombuffer(packed, np.uint8), np.frombuffer(values, np.uint8)
    return _pack_values.run_serial(1, *arrays, item_bytes)


def unpack_floats(values: memoryview, packed_bytes: int, item_bytes: int) -> None:
    """Fill `values` from its last `packed_bytes` bytes. Malformed ones raise ValueError."""
    array = np.frombuffer(values, np.uint8)
    copy = np.empty(_MAX_RECORD_BYTES, np.uint8)  # Touching the scratch would take a huge page.
    if not 0 <= packed_bytes <= len(array) or _unpack_values.run_serial(
        1, array, packed_bytes, copy, item_bytes
    ):
        raise ValueError(f"{packed_bytes} packed bytes do not encode {len(array)} bytes of values")
