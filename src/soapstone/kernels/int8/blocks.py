"""The rotation and quantization of one block, for use inside kernels.

Values are rounded to bfloat16. Each whole group of `ROTATION_SIZE` terms is multiplied by
`ROTATION_FACTORS` and transformed; later terms stay as they are. The largest magnitude becomes 127.
Targets are written up to a multiple of `ROTATION_SIZE` terms, with zeros after the block's length.
"""

from typing import Any

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.headroom import update_peaks
from soapstone.kernels.int8.layout import MAX_BLOCK_LENGTH, ROTATION_SIZE
from soapstone.kernels.jit.compiler import inline_function, unspecialized_function
from soapstone.kernels.matmul.packing import PANEL_ROW_BYTES
from soapstone.kernels.simd import system
from soapstone.kernels.simd.bfloat16 import round_to_bfloat16
from soapstone.kernels.simd.hadamard import transform_lanes, transform_vectors
from soapstone.kernels.simd.int8 import (
    HEADER_WORDS,
    LEFT_OFFSET,
    add_offset_products,
    concatenate_low_bytes,
)

_SIGN_BITS = 0x9E3779B97F4A7C15
ROTATION_FACTORS = np.array(
    [(-1) ** (_SIGN_BITS >> index & 1) * ROTATION_SIZE**-0.5 for index in range(ROTATION_SIZE)],
    np.float32,
)
MIN_MAGNITUDE = 2.0**-100

ROW_BUFFER_BYTES = 4 * MAX_BLOCK_LENGTH
"""The `buffer` of `quantize_row`."""

PANEL_BUFFER_BYTES = ROW_BUFFER_BYTES + LANE_COUNT * MAX_BLOCK_LENGTH
"""The `buffer` of `pack_rows`."""

COLUMN_BUFFER_BYTES = 64 * (MAX_BLOCK_LENGTH + LANE_COUNT + 1)
"""The `buffer` of `rotate_columns`, `pack_columns` and `quantize_columns`."""

# Adding this rounds a value to the nearest even integer, and leaves it in the low mantissa bits.
_ROUNDING_BIAS = 1.5 * 2**23
_GROUP_WORDS = ROTATION_SIZE // 4


@inline_function
def get_padded_length(length: int) -> int:
    """Return the bytes that a block of `length` terms has for each free index."""
    return (length + ROTATION_SIZE - 1) & -ROTATION_SIZE


@inline_function
def _widen_bfloat16(halves: Any) -> Any:
    return simd.bitcast(np.float32, simd.convert(np.uint32, halves) << 16)


@inline_function
def load_rounded(address: int, index: int, count: int, is_bfloat16: bool) -> Any:
    """Return `count` values from `index` on, rounded to bfloat16, and +0 in the other lanes."""
    if count >= LANE_COUNT:
        if is_bfloat16:
            return _widen_bfloat16(simd.load(np.uint16, address + 2 * index))
        return round_to_bfloat16(simd.load(np.float32, address + 4 * index))
    if count <= 0:  # A load with no active lane is slow on an unmapped page.
        return simd.broadcast(np.float32, 0.0)
    if is_bfloat16:
        return _widen_bfloat16(simd.load_masked(np.uint16, address + 2 * index, count))
    return round_to_bfloat16(simd.load_masked(np.float32, address + 4 * index, count))


@inline_function
def get_initial_peaks() -> Any:
    """Return the peaks of a block without terms."""
    return simd.bitcast(np.int32, simd.broadcast(np.float32, MIN_MAGNITUDE))


@inline_function
def get_scale(magnitude: Any) -> Any:
    """Return the scale of a block with the largest `magnitude`: NaN unless that is finite."""
    return magnitude * np.float32(1 / 127) + (magnitude - magnitude)


@inline_function
def round_product(values: Any, multiplier: Any, offset: int) -> Any:
    """Return int32 lanes whose low bytes are the rounded products plus `offset`."""
    return simd.bitcast(np.int32, simd.fma(values, multiplier, np.float32(_ROUNDING_BIAS + offset)))


@inline_function
def _round_vector(address: int, multiplier: Any, offset: int) -> Any:
    return round_product(simd.load(np.float32, address), multiplier, offset)


@inline_function
def pack_word(integers: Any) -> Any:
    """Return the words that the low bytes of 4 vectors of `integers` form in each lane."""
    low = (integers[0] & 0xFF) | (integers[1] << 8)
    high = (integers[2] & 0xFF) | (integers[3] << 8)
    return (low & 0xFFFF) | (high << 16)


@inline_function
def _store_vectors(address: int, stride: int, vectors: Any, peaks: Any) -> Any:
    """Store the tuple `vectors`, `stride` bytes apart, and return the updated `peaks`."""
    for index in range(len(vectors)):
        simd.store(address + index * stride, vectors[index])
        peaks = update_peaks(peaks, vectors[index])
    return peaks


@inline_function
def _rotate_vector(source: int, start: int, lane: int, is_bfloat16: bool) -> Any:
    factors = simd.load(np.float32, simd.get_address(ROTATION_FACTORS) + 4 * lane)
    return transform_lanes(load_rounded(source, start + lane, LANE_COUNT, is_bfloat16) * factors)


@inline_function
def _quantize_terms(
    target: int, source: int, length: int, is_bfloat16: bool, buffer: int, offset: int
) -> Any:
    peaks = get_initial_peaks()
    rotated_length = length & -ROTATION_SIZE
    for start in range(0, rotated_length, ROTATION_SIZE):
        vectors = (
            _rotate_vector(source, start, 0, is_bfloat16),
            _rotate_vector(source, start, 16, is_bfloat16),
            _rotate_vector(source, start, 32, is_bfloat16),
            _rotate_vector(source, start, 48, is_bfloat16),
        )
        peaks = _store_vectors(buffer + 4 * start, 64, transform_vectors(vectors), peaks)
    for start in range(rotated_length, get_padded_length(length), LANE_COUNT):
        values = load_rounded(source, start, length - start, is_bfloat16)
        peaks = _store_vectors(buffer + 4 * start, 64, (values,), peaks)
    magnitude = simd.bitcast(np.float32, simd.max_lanes(peaks))
    multiplier = np.float32(127) / magnitude
    for start in range(0, length, ROTATION_SIZE):
        address = buffer + 4 * start
        integers = (
            _round_vector(address, multiplier, offset),
            _round_vector(address + 64, multiplier, offset),
            _round_vector(address + 128, multiplier, offset),
            _round_vector(address + 192, multiplier, offset),
        )
        simd.store(target + start, concatenate_low_bytes(integers))
    return get_scale(magnitude)


@inline_function
def quantize_row(target: int, source: int, length: int, is_bfloat16: bool, buffer: int) -> Any:
    """Write the `length` values at `source` as a row of a left block, and return its scale."""
    return _quantize_terms(target, source, length, is_bfloat16, buffer, LEFT_OFFSET)


@inline_function
def write_start_values(block: int, word_count: int) -> None:
    """Complete the header of 16 columns of a right block from its even `word_count` words."""
    even = odd = simd.broadcast(np.int32, 0)
    for word in range(HEADER_WORDS, HEADER_WORDS + word_count, 2):
        address = block + word * PANEL_ROW_BYTES
        even = add_offset_products(even, simd.load(np.int32, address))
        odd = add_offset_products(odd, simd.load(np.int32, address + PANEL_ROW_BYTES))
    simd.store(block + PANEL_ROW_BYTES, -(even + odd))


@unspecialized_function
def pack_rows(
    block: int,
    source: int,
    stride: int,
    row_count: int,
    length: int,
    is_bfloat16: bool,
    buffer: int,
) -> None:
    """Write up to 16 rows of `length` values as the 16 columns of a right panel at `block`."""
    system.prevent_inlining()
    rows = buffer + ROW_BUFFER_BYTES
    row_bytes = get_padded_length(length)
    simd.store(block, simd.broadcast(np.float32, 0.0))
    for row in range(min(row_count, LANE_COUNT)):
        # The next 16 rows are likely to follow. The panel is written only at the end.
        for offset in range(0, length << (2 - is_bfloat16), 64):
            simd.prefetch(source + (row + LANE_COUNT) * stride + offset)
        for word in range(HEADER_WORDS + row, HEADER_WORDS + (row_bytes >> 2), LANE_COUNT):
            simd.prefetch_for_write(block + word * PANEL_ROW_BYTES)
        target = rows + row * row_bytes
        scale = _quantize_terms(target, source + row * stride, length, is_bfloat16, buffer, 0)
        simd.store(block + 4 * row, scale)
    for word in range(0, row_bytes >> 2, _GROUP_WORDS):
        target = block + (HEADER_WORDS + word) * PANEL_ROW_BYTES
        simd.transpose_tile(target, PANEL_ROW_BYTES, rows + 4 * word, row_bytes, 16, 16)
    write_start_values(block, row_bytes >> 2)


@inline_function
def _load_term(source: int, stride: int, row: int, count: int, is_bfloat16: bool) -> Any:
    return load_rounded(source + row * stride, 0, count, is_bfloat16) * ROTATION_FACTORS[row]


@inline_function
def _transform_octets(buffer: int, source: int, stride: int, count: int, is_bfloat16: bool) -> None:
    """Write a group after the stages within each 8 rows."""
    for row in range(0, ROTATION_SIZE, 8):
        vectors = (
            _load_term(source, stride, row, count, is_bfloat16),
            _load_term(source, stride, row + 1, count, is_bfloat16),
            _load_term(source, stride, row + 2, count, is_bfloat16),
            _load_term(source, stride, row + 3, count, is_bfloat16),
            _load_term(source, stride, row + 4, count, is_bfloat16),
            _load_term(source, stride, row + 5, count, is_bfloat16),
            _load_term(source, stride, row + 6, count, is_bfloat16),
            _load_term(source, stride, row + 7, count, is_bfloat16),
        )
        _store_vectors(buffer + 64 * row, 64, transform_vectors(vectors), get_initial_peaks())


@inline_function
def _rotate_group(
    buffer: int, source: int, stride: int, count: int, is_bfloat16: bool, peaks: Any
) -> Any:
    if count < LANE_COUNT:
        _transform_octets(buffer, source, stride, count, is_bfloat16)
    elif is_bfloat16:
        _transform_octets(buffer, source, stride, LANE_COUNT, True)
    else:
        _transform_octets(buffer, source, stride, LANE_COUNT, False)
    for address in range(buffer, buffer + 512, 64):
        vectors = (
            simd.load(np.float32, address),
            simd.load(np.float32, address + 512),
            simd.load(np.float32, address + 1024),
            simd.load(np.float32, address + 1536),
            simd.load(np.float32, address + 2048),
            simd.load(np.float32, address + 2560),
            simd.load(np.float32, address + 3072),
            simd.load(np.float32, address + 3584),
        )
        peaks = _store_vectors(address, 512, transform_vectors(vectors), peaks)
    return peaks


@unspecialized_function
def rotate_columns(
    buffer: int, source: int, stride: int, rows: tuple[int, int], count: int, is_bfloat16: bool
) -> None:
    """Write the terms `rows[0]`..`rows[1]` of the blocks of up to 16 columns to `buffer`.

    `source` is the address of the first of these terms, in rows `stride` bytes apart. A block's
    calls are in order, and all but the last end at a multiple of `ROTATION_SIZE`.
    """
    system.prevent_inlining()
    start, stop = rows
    peaks_address = buffer + 64 * MAX_BLOCK_LENGTH
    peaks = simd.load(np.int32, peaks_address) if start else get_initial_peaks()
    rotated_stop = stop & -ROTATION_SIZE
    for row in range(start, rotated_stop, ROTATION_SIZE):
        address = source + (row - start) * stride
        peaks = _rotate_group(buffer + 64 * row, address, stride, count, is_bfloat16, peaks)
    for row in range(rotated_stop, get_padded_length(stop)):
        values = load_rounded(source + (row - start) * stride, 0, count * (row < stop), is_bfloat16)
        peaks = _store_vectors(buffer + 64 * row, 64, (values,), peaks)
    simd.store(peaks_address, peaks)


@inline_function
def _load_magnitudes(buffer: int) -> Any:
    return simd.load(np.float32, buffer + 64 * MAX_BLOCK_LENGTH)


@inline_function
def _round_word(address: int, multipliers: Any, offset: int) -> Any:
    """Return the words of the 4 consecutive vectors at `address`."""
    first = _round_vector(address, multipliers, offset)
    second = _round_vector(address + 64, multipliers, offset)
    third = _round_vector(address + 128, multipliers, offset)
    fourth = _round_vector(address + 192, multipliers, offset)
    return pack_word((first, second, third, fourth))


@unspecialized_function
def pack_columns(block: int, buffer: int, length: int) -> None:
    """Write the result of `rotate_columns` as the 16 columns of a right panel at `block`."""
    system.prevent_inlining()
    magnitudes = _load_magnitudes(buffer)
    multipliers = 127.0 / magnitudes
    sums = simd.broadcast(np.int32, 0)
    for word in range(get_padded_length(length) >> 2):
        simd.prefetch_for_write(block + (HEADER_WORDS + word + _GROUP_WORDS) * PANEL_ROW_BYTES)
        words = _round_word(buffer + 256 * word, multipliers, 0)
        simd.store(block + (HEADER_WORDS + word) * PANEL_ROW_BYTES, words)
        sums = add_offset_products(sums, words)
    simd.store(block, get_scale(magnitudes))
    simd.store(block + PANEL_ROW_BYTES, -sums)


@unspecialized_function
def quantize_columns(target: int, stride: int, scales: int, buffer: int, length: int) -> None:
    """Write the result of `rotate_columns` as 16 rows of a left block, and their 16 `scales`."""
    system.prevent_inlining()
    magnitudes = _load_magnitudes(buffer)
    multipliers = 127.0 / magnitudes
    words = buffer + 64 * (MAX_BLOCK_LENGTH + 1)
    for start in range(0, length, ROTATION_SIZE):
        for word in range(_GROUP_WORDS):
            simd.prefetch_for_write(target + (LANE_COUNT + word) * stride + start)
            address = buffer + 64 * start + 256 * word
            simd.store(words + 64 * word, _round_word(address, multipliers, LEFT_OFFSET))
        simd.transpose_tile(target + start, stride, words, 64, 16, 16)
    simd.store(scales, get_scale(magnitudes))
