"""Sums and lossless packing of int32 and int64 accumulators. All run on the calling thread.

The packed format covers the elements in row-major order, in blocks of 64; zeros pad the last block.
Each record starts with one byte h. For h >= 64 it stands for h - 63 blocks of zeros. Otherwise one
block follows, whose zigzag-coded values have at most h + 1 bits: a plane of 64 bytes for each whole
byte of that width, then a plane of 8 bytes for each remaining bit, least significant first.
The bytes do not depend on the type of the accumulator.
"""

from typing import Any, NamedTuple

import numpy as np
from numba.cpython.unsafe.numbers import leading_zeros
from numpy.typing import NDArray

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT, PACKED_BLOCK_SIZE, get_max_packed_bytes
from soapstone.kernels.jit.compiler import (
    Int32Matrix,
    Int64Array,
    Int64Matrix,
    UInt8Array,
    inline_function,
)
from soapstone.kernels.threadpool.pool import kernel

_FIRST_RUN_HEADER = 64
_LAST_RUN_HEADER = 255

IntegerMatrix = NDArray[np.int32] | NDArray[np.int64]


class Packing(NamedTuple):
    """The size of a packed accumulator, and the sum of the integers that were read, as an int64."""

    byte_count: int
    checksum: int


def add_integers(accumulator: IntegerMatrix, addend: IntegerMatrix) -> None:
    """Add `addend` to `accumulator`, which has the same type. Sums wrap."""
    if accumulator.shape != addend.shape:
        raise ValueError(f"accumulator has shape {accumulator.shape}, addend {addend.shape}")
    np.add(accumulator, addend, out=accumulator, casting="no")


@inline_function
def _locate_block(matrix: Any, first: int, buffer: int, item_bytes: int) -> int:
    """Return the address of the block at element `first` if one row holds it, else `buffer`."""
    row = 0 if matrix.shape[0] == 1 else first // matrix.shape[1]
    column = first - row * matrix.shape[1]
    if column + PACKED_BLOCK_SIZE <= matrix.shape[1]:
        return simd.get_row_address(matrix, row) + item_bytes * column
    return buffer


@inline_function
def _move_block(matrix: Any, first: int, buffer: int, is_into_buffer: bool, clears: bool) -> None:
    """Add the block at element `first` to `buffer`, or the reverse. `clears` zeroes the source."""
    dtype = matrix.dtype.type
    row, column = divmod(first, matrix.shape[1])
    for index in range(min(PACKED_BLOCK_SIZE, matrix.size - first)):
        source = buffer + matrix.itemsize * index
        target = simd.get_row_address(matrix, row) + matrix.itemsize * column
        if is_into_buffer:
            source, target = target, source
        simd.store(target, dtype(simd.load_scalar(dtype, target) + simd.load_scalar(dtype, source)))
        if clears:
            simd.store(source, dtype(0))
        column += 1
        if column == matrix.shape[1]:
            row = row + 1
            column = 0


@inline_function
def _clear_block(block: int, item_bytes: int) -> None:
    for offset in range(0, item_bytes * PACKED_BLOCK_SIZE, 4 * LANE_COUNT):
        simd.store(block + offset, simd.broadcast(np.int32, 0))


@inline_function
def _encode_zigzag(values: Any, unsigned: Any, item_bytes: int) -> Any:
    return simd.bitcast(unsigned, (values << 1) ^ (values >> (8 * item_bytes - 1)))


@inline_function
def _write_planes(planes: int, first: int, codes: Any, bit_width: int) -> None:
    """Write the `codes` of the elements from `first` on."""
    bit_planes = planes + PACKED_BLOCK_SIZE * (bit_width >> 3)
    for plane in range(bit_width >> 3):
        simd.store(planes + PACKED_BLOCK_SIZE * plane + first, simd.convert(np.uint8, codes))
        codes >>= 8
    top_bytes = simd.convert(np.uint8, codes)
    for bit in range(bit_width & 7):
        mask = (top_bytes & (1 << bit)) != 0
        simd.store(bit_planes + 8 * bit + (first >> 3), simd.pack_mask(mask))


@inline_function
def _read_planes(planes: int, first: int, unsigned: Any, bit_width: int) -> Any:
    """Return the codes of the elements from `first` on."""
    bit_planes = planes + PACKED_BLOCK_SIZE * (bit_width >> 3)
    top_bytes = simd.broadcast(np.uint8, 0)
    for bit in range(bit_width & 7):
        bits = simd.load_scalar(np.uint16, bit_planes + 8 * bit + (first >> 3))
        top_bytes = simd.select(simd.unpack_mask(bits), top_bytes | (1 << bit), top_bytes)
    codes = simd.convert(unsigned, top_bytes)
    for plane in range((bit_width >> 3) - 1, -1, -1):
        plane_bytes = simd.load(np.uint8, planes + PACKED_BLOCK_SIZE * plane + first)
        codes = (codes << 8) | simd.convert(unsigned, plane_bytes)
    return codes


@inline_function
def pack_blocks(
    scratch: int, packed: UInt8Array, matrix: Any, unsigned: Any, item_bytes: int, clears: bool
) -> tuple[int, int]:
    """Return the fields of `Packing`."""
    dtype = matrix.dtype.type
    offset = 0
    is_run_open = False
    sums = simd.broadcast(np.int64, 0)
    _clear_block(scratch, item_bytes)
    for start in range(0, matrix.size, PACKED_BLOCK_SIZE):
        block = _locate_block(matrix, start, scratch, item_bytes)
        if block == scratch:
            _move_block(matrix, start, scratch, True, clears)
        bits = simd.broadcast(unsigned, 0)
        for first in range(0, PACKED_BLOCK_SIZE, LANE_COUNT):
            values = simd.load(dtype, block + item_bytes * first)
            sums += simd.convert(np.int64, values)
            bits |= _encode_zigzag(values, unsigned, item_bytes)
        bit_width: Any = 64 - np.int64(leading_zeros(np.uint64(simd.max_lanes(bits))))
        if bit_width:
            packed[offset] = bit_width - 1
            for first in range(0, PACKED_BLOCK_SIZE, LANE_COUNT):
                values = simd.load(dtype, block + item_bytes * first)
                codes = _encode_zigzag(values, unsigned, item_bytes)
                _write_planes(simd.get_address(packed) + offset + 1, first, codes, bit_width)
            if clears or block == scratch:
                _clear_block(block, item_bytes)
            offset += 1 + 8 * bit_width
        elif is_run_open and packed[offset - 1] != _LAST_RUN_HEADER:
            packed[offset - 1] += 1
        else:
            packed[offset] = _FIRST_RUN_HEADER
            offset += 1
        is_run_open = bit_width == 0
    return offset, simd.sum_lanes(sums)


@inline_function
def _add_blocks(
    scratch: int, matrix: Any, packed: UInt8Array, unsigned: Any, item_bytes: int
) -> bool:
    """Return whether `packed` is malformed."""
    dtype = matrix.dtype.type
    offset = start = 0
    _clear_block(scratch, item_bytes)
    while start < matrix.size and offset < len(packed):
        header: Any = np.int64(packed[offset])
        offset += 1
        if header >= _FIRST_RUN_HEADER:
            start += PACKED_BLOCK_SIZE * (header - _FIRST_RUN_HEADER + 1)
            continue
        bit_width = header + 1
        if offset + 8 * bit_width > len(packed) or bit_width > 8 * item_bytes:
            return True
        block = _locate_block(matrix, start, scratch, item_bytes)
        for first in range(0, PACKED_BLOCK_SIZE, LANE_COUNT):
            codes = _read_planes(simd.get_address(packed) + offset, first, unsigned, bit_width)
            values = simd.bitcast(dtype, (codes >> 1) ^ -(codes & 1))
            address = block + item_bytes * first
            simd.store(address, simd.load(dtype, address) + values)
        if block == scratch:
            _move_block(matrix, start, scratch, False, True)
        offset += 8 * bit_width
        start += PACKED_BLOCK_SIZE
    return offset != len(packed) or not 0 <= start - matrix.size < PACKED_BLOCK_SIZE


@kernel
def _pack_int32(
    item: int,
    scratch: int,
    packed: UInt8Array,
    matrix: Int32Matrix,
    results: Int64Array,
    clears: bool,
) -> None:
    results[0], results[1] = pack_blocks(scratch, packed, matrix, np.uint32, 4, clears)


@kernel
def _pack_int64(
    item: int,
    scratch: int,
    packed: UInt8Array,
    matrix: Int64Matrix,
    results: Int64Array,
    clears: bool,
) -> None:
    results[0], results[1] = pack_blocks(scratch, packed, matrix, np.uint64, 8, clears)


@kernel
def _add_packed_int32(item: int, scratch: int, matrix: Int32Matrix, packed: UInt8Array) -> bool:
    return _add_blocks(scratch, matrix, packed, np.uint32, 4)


@kernel
def _add_packed_int64(item: int, scratch: int, matrix: Int64Matrix, packed: UInt8Array) -> bool:
    return _add_blocks(scratch, matrix, packed, np.uint64, 8)


def _merge_rows(matrix: IntegerMatrix) -> IntegerMatrix:
    return matrix.reshape(1, -1) if matrix.flags.c_contiguous else matrix


def pack_integers(packed: UInt8Array, accumulator: IntegerMatrix, clears: bool = True) -> Packing:
    """Write `accumulator` to the start of `packed`, and zero it if `clears`."""
    required_bytes = get_max_packed_bytes(1, accumulator.size, accumulator.itemsize)
    if len(packed) < required_bytes:
        raise ValueError(
            f"packed has {len(packed)} bytes, shape {accumulator.shape} needs {required_bytes}"
        )
    results = np.empty(len(Packing._fields), np.int64)
    pack = _pack_int32 if accumulator.dtype == np.int32 else _pack_int64
    pack.run_serial(1, packed, _merge_rows(accumulator), results, clears)
    return Packing(*results.tolist())


def add_packed_integers(accumulator: IntegerMatrix, packed: UInt8Array) -> None:
    """Add exactly the bytes that `pack_integers` wrote for the same shape to `accumulator`.

    Raise ValueError if they are malformed. `accumulator` may then hold a part of the sum.
    """
    add = _add_packed_int32 if accumulator.dtype == np.int32 else _add_packed_int64
    if add.run_serial(1, _merge_rows(accumulator), packed):
        raise ValueError(
            f"{len(packed)} packed bytes do not encode a matrix of shape {accumulator.shape}"
        )
