"""Sums and lossless packing of fixed-point accumulators. All run on the calling thread.

The packed format covers the elements in row-major order, in blocks of 64; zeros pad the last block.
Each record starts with one byte h. For h >= 64 it stands for h - 63 blocks of zeros. Otherwise one
block follows, whose zigzag-coded values have at most h + 1 bits: a plane of 64 bytes for each whole
byte of that width, then a plane of 8 bytes for each remaining bit, least significant first.
"""

from typing import Any

import numpy as np
from numba.cpython.unsafe.numbers import leading_zeros

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT, PACKED_BLOCK_SIZE, get_max_packed_bytes
from soapstone.kernels.jit.compiler import Int64Array, Int64Matrix, UInt8Array, inline_function
from soapstone.kernels.threadpool.pool import kernel

_FIRST_RUN_HEADER = 64
_LAST_RUN_HEADER = 255


@kernel
def _add_integers(item: int, scratch: int, accumulator: Int64Matrix, addend: Int64Matrix) -> None:
    width = accumulator.shape[1]
    vector_stop = width - width % LANE_COUNT
    for row in range(accumulator.shape[0]):
        target, source = simd.get_row_address(accumulator, row), simd.get_row_address(addend, row)
        for offset in range(0, 8 * vector_stop, 8 * LANE_COUNT):
            total = simd.load(np.int64, target + offset) + simd.load(np.int64, source + offset)
            simd.store(target + offset, total)
        offset, count = 8 * vector_stop, width - vector_stop
        total = simd.load_masked(np.int64, target + offset, count)
        total += simd.load_masked(np.int64, source + offset, count)
        simd.store_masked(target + offset, total, count)


def add_integers(accumulator: Int64Matrix, addend: Int64Matrix) -> None:
    """Add `addend` to `accumulator`."""
    if accumulator.shape != addend.shape:
        raise ValueError(f"accumulator has shape {accumulator.shape}, addend {addend.shape}")
    if accumulator.flags.c_contiguous and addend.flags.c_contiguous:
        accumulator, addend = accumulator.reshape(1, -1), addend.reshape(1, -1)
    _add_integers.run_serial(1, accumulator, addend)


@inline_function
def _locate_block(matrix: Int64Matrix, first: int, buffer: int) -> int:
    """Return the address of the block at element `first` if one row holds it, else `buffer`."""
    row = 0 if matrix.shape[0] == 1 else first // matrix.shape[1]
    column = first - row * matrix.shape[1]
    if column + PACKED_BLOCK_SIZE <= matrix.shape[1]:
        return simd.get_row_address(matrix, row) + 8 * column
    return buffer


@inline_function
def _move_block(matrix: Int64Matrix, first: int, buffer: int, is_into_buffer: bool) -> None:
    """Add the block at element `first` to `buffer`, or the reverse, and zero what was read."""
    row, column = divmod(first, matrix.shape[1])
    for index in range(min(PACKED_BLOCK_SIZE, matrix.size - first)):
        source, target = buffer + 8 * index, simd.get_row_address(matrix, row) + 8 * column
        if is_into_buffer:
            source, target = target, source
        simd.store(target, simd.load_scalar(np.int64, target) + simd.load_scalar(np.int64, source))
        simd.store(source, np.int64(0))
        column += 1
        if column == matrix.shape[1]:
            row, column = row + 1, 0


@inline_function
def _clear_block(block: int) -> None:
    for first in range(0, PACKED_BLOCK_SIZE, LANE_COUNT):
        simd.store(block + 8 * first, simd.broadcast(np.int64, 0))


@inline_function
def _load_zigzag(address: int) -> Any:
    values = simd.load(np.int64, address)
    return simd.bitcast(np.uint64, (values << 1) ^ (values >> 63))


@inline_function
def _get_bit_width(block: int) -> Any:
    bits = simd.broadcast(np.uint64, 0)
    for first in range(0, PACKED_BLOCK_SIZE, LANE_COUNT):
        bits |= _load_zigzag(block + 8 * first)
    return 64 - np.int64(leading_zeros(simd.max_lanes(bits)))


@inline_function
def _write_planes(planes: int, block: int, bit_width: int) -> None:
    bit_planes = planes + PACKED_BLOCK_SIZE * (bit_width >> 3)
    for first in range(0, PACKED_BLOCK_SIZE, LANE_COUNT):
        codes = _load_zigzag(block + 8 * first)
        for plane in range(bit_width >> 3):
            simd.store(planes + PACKED_BLOCK_SIZE * plane + first, simd.convert(np.uint8, codes))
            codes >>= 8
        top_bytes = simd.convert(np.uint8, codes)
        for bit in range(bit_width & 7):
            mask = (top_bytes & (1 << bit)) != 0
            simd.store(bit_planes + 8 * bit + (first >> 3), simd.pack_mask(mask))


@inline_function
def _add_planes(block: int, planes: int, bit_width: int) -> None:
    bit_planes = planes + PACKED_BLOCK_SIZE * (bit_width >> 3)
    for first in range(0, PACKED_BLOCK_SIZE, LANE_COUNT):
        top_bytes = simd.broadcast(np.uint8, 0)
        for bit in range(bit_width & 7):
            bits = simd.load_scalar(np.uint16, bit_planes + 8 * bit + (first >> 3))
            top_bytes = simd.select(simd.unpack_mask(bits), top_bytes | (1 << bit), top_bytes)
        codes = simd.convert(np.uint64, top_bytes)
        for plane in range((bit_width >> 3) - 1, -1, -1):
            plane_bytes = simd.load(np.uint8, planes + PACKED_BLOCK_SIZE * plane + first)
            codes = (codes << 8) | simd.convert(np.uint64, plane_bytes)
        values = simd.bitcast(np.int64, (codes >> 1) ^ -(codes & 1))
        simd.store(block + 8 * first, simd.load(np.int64, block + 8 * first) + values)


@kernel
def _pack_blocks(
    item: int, scratch: int, packed: UInt8Array, accumulator: Int64Matrix, byte_count: Int64Array
) -> None:
    offset, is_run_open = 0, False
    _clear_block(scratch)
    for first in range(0, accumulator.size, PACKED_BLOCK_SIZE):
        block = _locate_block(accumulator, first, scratch)
        if block == scratch:
            _move_block(accumulator, first, scratch, True)
        bit_width = _get_bit_width(block)
        if bit_width:
            packed[offset] = bit_width - 1
            _write_planes(simd.get_address(packed) + offset + 1, block, bit_width)
            _clear_block(block)
            offset += 1 + 8 * bit_width
        elif is_run_open and packed[offset - 1] != _LAST_RUN_HEADER:
            packed[offset - 1] += 1
        else:
            packed[offset] = _FIRST_RUN_HEADER
            offset += 1
        is_run_open = bit_width == 0
    byte_count[0] = offset


@kernel
def _add_blocks(item: int, scratch: int, accumulator: Int64Matrix, packed: UInt8Array) -> bool:
    """Return whether `packed` is malformed."""
    offset = first = 0
    _clear_block(scratch)
    while first < accumulator.size and offset < len(packed):
        header: Any = np.int64(packed[offset])
        offset += 1
        if header >= _FIRST_RUN_HEADER:
            first += PACKED_BLOCK_SIZE * (header - _FIRST_RUN_HEADER + 1)
            continue
        bit_width = header + 1
        if offset + 8 * bit_width > len(packed):
            return True
        block = _locate_block(accumulator, first, scratch)
        _add_planes(block, simd.get_address(packed) + offset, bit_width)
        if block == scratch:
            _move_block(accumulator, first, scratch, False)
        offset += 8 * bit_width
        first += PACKED_BLOCK_SIZE
    return offset != len(packed) or not 0 <= first - accumulator.size < PACKED_BLOCK_SIZE


def _merge_rows(matrix: Int64Matrix) -> Int64Matrix:
    return matrix.reshape(1, -1) if matrix.flags.c_contiguous else matrix


def pack_integers(packed: UInt8Array, accumulator: Int64Matrix) -> int:
    """Write `accumulator` to the start of `packed`, zero it, and return the bytes written."""
    required_bytes = get_max_packed_bytes(*accumulator.shape)
    if len(packed) < required_bytes:
        raise ValueError(
            f"packed has {len(packed)} bytes, shape {accumulator.shape} needs {required_bytes}"
        )
    byte_count = np.empty(1, np.int64)
    _pack_blocks.run_serial(1, packed, _merge_rows(accumulator), byte_count)
    return int(byte_count[0])


def add_packed_integers(accumulator: Int64Matrix, packed: UInt8Array) -> None:
    """Add exactly the bytes that `pack_integers` wrote for the same shape to `accumulator`.

    Raise ValueError if they are malformed. `accumulator` may then hold a part of the sum.
    """
    if _add_blocks.run_serial(1, _merge_rows(accumulator), packed):
        raise ValueError(
            f"{len(packed)} packed bytes do not encode a matrix of shape {accumulator.shape}"
        )
