"""Sums and lossless packing of int32 and int64 accumulators. All run on the calling thread.

The packed format covers the elements in row-major order, in blocks of 64; zeros pad the last block.
Each record starts with one byte h. For h >= 64 it stands for h - 63 blocks of zeros. Otherwise the
planes (`bit_planes.py`) of one block follow, whose zigzag codes have at most h + 1 bits.

The kernels see either type as int32 words, and `is_wide` says that an element has two.
"""

from typing import Any

import numpy as np
from numba.cpython.unsafe.numbers import leading_zeros
from numpy.typing import NDArray

from soapstone.kernels import simd
from soapstone.kernels.bit_planes import (
    PREFETCH_BYTES,
    decode_zigzag,
    encode_zigzag,
    read_planes,
    write_planes,
)
from soapstone.kernels.constants import LANE_COUNT, PACKED_BLOCK_SIZE, get_max_packed_bytes
from soapstone.kernels.jit.compiler import Int32Matrix, Int64Array, UInt8Array, inline_function
from soapstone.kernels.threadpool.pool import kernel

_FIRST_RUN_HEADER = 64
_LAST_RUN_HEADER = 255


@inline_function
def _add_row(dtype: Any, element_bytes: int, target: int, source: int, count: int) -> None:
    vector_stop = count - count % LANE_COUNT
    for offset in range(0, element_bytes * vector_stop, element_bytes * LANE_COUNT):
        total = simd.load(dtype, target + offset) + simd.load(dtype, source + offset)
        simd.store(target + offset, total)
    offset = element_bytes * vector_stop
    total = simd.load_masked(dtype, target + offset, count - vector_stop)
    total += simd.load_masked(dtype, source + offset, count - vector_stop)
    simd.store_masked(target + offset, total, count - vector_stop)


@kernel
def _add_integers(
    item: int, scratch: int, words: Int32Matrix, addend: Int32Matrix, is_wide: bool
) -> None:
    for row in range(words.shape[0]):
        target = simd.get_row_address(words, row)
        source = simd.get_row_address(addend, row)
        if is_wide:
            _add_row(np.int64, 8, target, source, words.shape[1] >> 1)
        else:
            _add_row(np.int32, 4, target, source, words.shape[1])


def _is_wide(accumulator: NDArray[Any]) -> bool:
    if accumulator.dtype not in (np.int32, np.int64):
        raise TypeError(f"an accumulator must be int32 or int64, got {accumulator.dtype}")
    return bool(accumulator.dtype == np.int64)


def add_integers(accumulator: NDArray[Any], addend: NDArray[Any]) -> None:
    """Add `addend` to `accumulator`."""
    if (accumulator.shape, accumulator.dtype) != (addend.shape, addend.dtype):
        raise ValueError(
            f"accumulator is {accumulator.dtype} with shape {accumulator.shape}, but addend is "
            f"{addend.dtype} with shape {addend.shape}"
        )
    if accumulator.flags.c_contiguous and addend.flags.c_contiguous:
        accumulator = accumulator.reshape(1, -1)
        addend = addend.reshape(1, -1)
    is_wide = _is_wide(accumulator)
    _add_integers.run_serial(1, accumulator.view(np.int32), addend.view(np.int32), is_wide)


@inline_function
def _locate_block(words: Int32Matrix, first: int, block_words: int, buffer: int) -> int:
    """Return the address of the block at word `first`, or `buffer` with a copy if it spans rows."""
    row = 0 if words.shape[0] == 1 else first // words.shape[1]
    column = first - row * words.shape[1]
    if column + block_words <= words.shape[1]:
        return simd.get_row_address(words, row) + 4 * column
    for offset in range(0, 4 * block_words, 4 * LANE_COUNT):
        simd.store(buffer + offset, simd.broadcast(np.int32, 0))
    _copy_block(words, first, block_words, buffer, True)
    return buffer


@inline_function
def _copy_block(
    words: Int32Matrix, first: int, block_words: int, buffer: int, is_into_buffer: bool
) -> None:
    """Copy the block at word `first` to `buffer`, or the reverse."""
    index = first
    stop = min(first + block_words, words.size)
    while index < stop:
        row, column = divmod(index, words.shape[1])
        count = min(LANE_COUNT, words.shape[1] - column, stop - index)
        source = buffer + 4 * (index - first)
        target = simd.get_row_address(words, row) + 4 * column
        if is_into_buffer:
            source, target = target, source
        simd.store_masked(target, simd.load_masked(np.int32, source, count), count)
        index += count


@inline_function
def _take_vector(dtype: Any, vector_bytes: int, address: int) -> Any:
    """Load a vector, and leave zeros."""
    for offset in range(0, vector_bytes, 64):
        simd.prefetch_for_write(address + PREFETCH_BYTES + offset)
    integers = simd.load(dtype, address)
    simd.store(address, simd.broadcast(dtype, 0))
    return integers


@inline_function
def _take_block(dtype: Any, vector_bytes: int, block: int) -> Any:
    return (
        _take_vector(dtype, vector_bytes, block),
        _take_vector(dtype, vector_bytes, block + vector_bytes),
        _take_vector(dtype, vector_bytes, block + 2 * vector_bytes),
        _take_vector(dtype, vector_bytes, block + 3 * vector_bytes),
    )


@inline_function
def _find_bit_width(codes: Any) -> Any:
    largest = simd.max_lanes(codes[0] | codes[1] | codes[2] | codes[3])
    return 64 - np.int64(leading_zeros(np.uint64(largest)))


@inline_function
def _pack_narrow_block(planes: int, block: int) -> tuple[int, Any]:
    """Move an int32 block to `planes`. Return its bit width, and lane sums modulo 2 ** 32."""
    first, second, third, fourth = _take_block(np.int32, 64, block)
    codes = encode_zigzag(first), encode_zigzag(second), encode_zigzag(third), encode_zigzag(fourth)
    bit_width = _find_bit_width(codes)
    write_planes(planes, codes, bit_width)
    return bit_width, simd.convert(np.int64, first + second + third + fourth)


@inline_function
def _encode_wide(integers: Any) -> Any:
    return simd.bitcast(np.uint64, (integers << 1) ^ (integers >> 63))


@inline_function
def _get_words(codes: Any, shift: int) -> Any:
    return (
        simd.convert(np.uint32, codes[0] >> shift),
        simd.convert(np.uint32, codes[1] >> shift),
        simd.convert(np.uint32, codes[2] >> shift),
        simd.convert(np.uint32, codes[3] >> shift),
    )


@inline_function
def _pack_wide_block(planes: int, block: int) -> tuple[int, Any]:
    """Move an int64 block to `planes`. Return its bit width and its lane sums."""
    first, second, third, fourth = _take_block(np.int64, 128, block)
    codes = _encode_wide(first), _encode_wide(second), _encode_wide(third), _encode_wide(fourth)
    bit_width = _find_bit_width(codes)
    for shift in range(0, bit_width, 32):
        write_planes(planes + 8 * shift, _get_words(codes, shift), min(bit_width - shift, 32))
    return bit_width, first + second + third + fourth


@inline_function
def _add_planes(block: int, planes: int, bit_width: int, is_wide: bool) -> None:
    low_words = read_planes(planes, min(bit_width, 32))
    high_words = read_planes(planes + 8 * 32, max(bit_width - 32, 0))
    for index in range(4):
        if is_wide:
            address = block + 128 * index
            codes = simd.convert(np.uint64, high_words[index]) << 32
            codes |= simd.convert(np.uint64, low_words[index])
            simd.store(address, simd.load(np.uint64, address) + decode_zigzag(codes))
            simd.prefetch_for_write(address + PREFETCH_BYTES + 64)
        else:
            address = block + 64 * index
            simd.store(address, simd.load(np.uint32, address) + decode_zigzag(low_words[index]))
        simd.prefetch_for_write(address + PREFETCH_BYTES)


@kernel
def _pack_blocks(
    item: int,
    scratch: int,
    packed: UInt8Array,
    words: Int32Matrix,
    is_wide: bool,
    checksum: Int64Array,
) -> int:
    offset = 0
    is_run_open = False
    lane_sums = simd.broadcast(np.int64, 0)
    block_words = PACKED_BLOCK_SIZE << is_wide
    for first in range(0, words.size, block_words):
        block = _locate_block(words, first, block_words, scratch)
        planes = simd.get_address(packed) + offset + 1
        if is_wide:
            bit_width, block_sums = _pack_wide_block(planes, block)
        else:
            bit_width, block_sums = _pack_narrow_block(planes, block)
        lane_sums += block_sums
        if block == scratch:
            _copy_block(words, first, block_words, scratch, False)
        if bit_width:
            packed[offset] = bit_width - 1
            offset += 1 + 8 * bit_width
        elif is_run_open and packed[offset - 1] != _LAST_RUN_HEADER:
            packed[offset - 1] += 1
        else:
            packed[offset] = _FIRST_RUN_HEADER
            offset += 1
        is_run_open = bit_width == 0
    checksum[0] += simd.sum_lanes(lane_sums)
    return offset


@kernel
def _add_blocks(
    item: int, scratch: int, packed: UInt8Array, words: Int32Matrix, is_wide: bool
) -> bool:
    """Return whether `packed` is malformed."""
    offset = 0
    first = 0
    block_words = PACKED_BLOCK_SIZE << is_wide
    while first < words.size and offset < len(packed):
        header: Any = np.int64(packed[offset])
        offset += 1
        if header >= _FIRST_RUN_HEADER:
            first += block_words * (header - _FIRST_RUN_HEADER + 1)
            continue
        bit_width = header + 1
        if offset + 8 * bit_width > len(packed) or bit_width > 32 << is_wide:
            return True
        block = _locate_block(words, first, block_words, scratch)
        _add_planes(block, simd.get_address(packed) + offset, bit_width, is_wide)
        if block == scratch:
            _copy_block(words, first, block_words, scratch, False)
        offset += 8 * bit_width
        first += block_words
    return offset != len(packed) or not 0 <= first - words.size < block_words


def _view_words(accumulator: NDArray[Any]) -> tuple[Int32Matrix, bool]:
    """Return the kernel arguments `words` and `is_wide`, with one row if that is possible."""
    is_wide = _is_wide(accumulator)
    matrix = accumulator.reshape(1, -1) if accumulator.flags.c_contiguous else accumulator
    return matrix.view(np.int32), is_wide


def pack_integers(
    packed: UInt8Array, accumulator: NDArray[Any], checksum: Int64Array | None = None
) -> int:
    """Write `accumulator` to the start of `packed`, zero it, and return the bytes written.

    The checksum of the integers that were read is added to `checksum[0]`.
    """
    required_bytes = get_max_packed_bytes(*accumulator.shape)
    if len(packed) < required_bytes:
        raise ValueError(
            f"packed has {len(packed)} bytes, shape {accumulator.shape} needs {required_bytes}"
        )
    checksum = np.zeros(1, np.int64) if checksum is None else checksum
    return _pack_blocks.run_serial(1, packed, *_view_words(accumulator), checksum)


def add_packed_integers(accumulator: NDArray[Any], packed: UInt8Array) -> None:
    """Add exactly the bytes that `pack_integers` wrote for the same shape to `accumulator`.

    Raise ValueError if they are malformed. `accumulator` may then hold a part of the sum.
    """
    if _add_blocks.run_serial(1, packed, *_view_words(accumulator)):
        raise ValueError(
            f"{len(packed)} packed bytes do not encode a matrix of shape {accumulator.shape}"
        )
