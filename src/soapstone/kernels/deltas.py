"""Lossless packing of weights as Rice codes of their differences from the previous step's.

An update moves all weights of a row by about the same amount, which is more units of the upper 16
bits for a smaller weight. So a weight's Rice parameter is the `base` of its segment minus its
previous exponent. A segment has up to `_SEGMENT_SIZE` weights of one row:

1. One byte for `base`.
2. The quotients, in unary. Blocks of 64 are padded, and ordered by lane and then by vector.
3. The remainders, in the same order.
4. The new upper 16 bits of each weight whose quotient is `_ESCAPE`.
5. The lower 16 bits of all weights, unless they are rounded to bfloat16.

Packing and unpacking run on the calling thread. journal/weight-deltas.md has the measurements.
"""

from typing import Annotated, Any

import numpy as np
from numba import types
from numba.cpython.unsafe.numbers import trailing_zeros
from numpy.typing import NDArray

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT, PACKED_BLOCK_SIZE
from soapstone.kernels.jit.compiler import (
    Float32Matrix,
    FloatMatrix,
    Int64Array,
    UInt8Array,
    inline_function,
)
from soapstone.kernels.rowwise.rows import (
    load_bfloat16_columns,
    load_columns,
    load_elements,
    store_columns,
)
from soapstone.kernels.simd.bfloat16 import round_to_bfloat16
from soapstone.kernels.threadpool.pool import kernel

UInt16Matrix = Annotated[NDArray[np.uint16], types.uint16[:, :]]

_SEGMENT_SIZE = 2048
_PREFETCH_BYTES = 2048
_MAX_FIELD_BITS = 14
"""The four fields of one lane of a block, and up to 7 earlier bits, fit one 64-bit word."""

_ESCAPE = _MAX_FIELD_BITS - 1
_MAX_PARAMETER = 6
"""Above it, the update can change the sign. The code is then the new upper 16 bits themselves."""

_BASE_FACTOR = 256.0
"""`base` is the exponent of the mean change times this: 128 units, and 2 for the zigzag code."""

_PADDING_BYTES = 8
"""The end of a message, so that each of its bytes can start a 64-bit load."""

# Byte offsets in a thread's scratch memory. No stream of a segment exceeds `_STREAM_BYTES`.
_STREAM_BYTES = 4 * _SEGMENT_SIZE
_WORDS, _QUOTIENTS, _REMAINDERS, _ESCAPES = range(0, 4 * _STREAM_BYTES, _STREAM_BYTES)
_WIDTHS = _WORDS + 8 * LANE_COUNT


def _build_unary_table() -> NDArray[np.int64]:
    """Return for each byte: the zeros before each set bit, those bits' count and the last zeros."""
    table = np.zeros((256, 3), np.int64)
    for value, entry in enumerate(table):
        *runs, tail = map(len, f"{value:08b}"[::-1].split("1"))
        entry[:] = int.from_bytes(runs, "little"), len(runs), tail
    return table


_UNARY_TABLE = _build_unary_table()


@inline_function
def get_upper_halves(values: Any, is_rounded: bool) -> Any:
    """Return the upper 16 bits of float32 `values` or of their nearest bfloat16, as int32."""
    bits = simd.bitcast(np.uint32, round_to_bfloat16(values) if is_rounded else values)
    return simd.bitcast(np.int32, bits >> 16)


@inline_function
def load_lanes(dtype: Any, address: int, count: int) -> Any:
    """Load the first `count` lanes. The others are zero."""
    if count >= LANE_COUNT:
        return simd.load(dtype, address)
    return simd.load_masked(dtype, address, count)


@inline_function
def store_lanes(address: int, values: Any, count: int) -> None:
    """Store the first `count` of `values`."""
    if count >= LANE_COUNT:
        simd.store(address, values)
    else:
        simd.store_masked(address, values, count)


@inline_function
def _get_widths(old_halves: Any, base: int, count: int) -> Any:
    """Return the bits of each remainder. Lanes from `count` on have none."""
    widths = simd.maximum(base - ((old_halves >> 7) & 0xFF), 0)
    widths = simd.select(widths > _MAX_PARAMETER, _MAX_FIELD_BITS, widths)
    if count >= LANE_COUNT:
        return widths
    return simd.select(simd.get_lane_indices(np.int32) < count, widths, 0)


@inline_function
def _choose_base(old: int, new: int, count: int, is_rounded: bool) -> int:
    """Return `base` for the `count` weights at `new`, from every fourth vector."""
    changes = simd.broadcast(np.float32, 0.0)
    sample_count = 0
    for first in range(0, count, PACKED_BLOCK_SIZE):
        halves = get_upper_halves(load_columns(new, first, count), is_rounded)
        values = simd.bitcast(np.float32, halves << 16)
        changes += abs(values - load_bfloat16_columns(old, first, count))
        sample_count += min(LANE_COUNT, count - first)
    mean = np.float32(simd.sum_lanes(changes) * _BASE_FACTOR / sample_count)
    return (simd.bitcast(np.int32, mean) >> 23) & 0xFF


@inline_function
def _append_fields(fields: tuple[Any, Any], values: Any, widths: Any) -> tuple[Any, Any]:
    """Return the word and bit count of each lane of `fields`, with `values` appended."""
    words, bit_counts = fields
    words |= simd.convert(np.uint64, values) << simd.convert(np.uint64, bit_counts)
    return words, bit_counts + widths


@inline_function
def _write_fields(
    scratch: int, stream: int, state: tuple[int, int], fields: tuple[Any, Any]
) -> tuple[int, int]:
    """Append `fields` to `stream`. `state` is its bit count and its last, incomplete byte."""
    simd.store(scratch + _WORDS, fields[0])
    simd.store(scratch + _WIDTHS, fields[1])
    position, pending = state
    for lane in range(LANE_COUNT):
        pending |= simd.load_scalar(np.int64, scratch + _WORDS + 8 * lane) << (position & 7)
        simd.store(stream + (position >> 3), pending)
        start = position & -8
        position += simd.load_scalar(np.int32, scratch + _WIDTHS + 4 * lane)
        pending >>= (position & -8) - start
    return position, pending


@inline_function
def _encode_block(old: int, new: int, count: int, base: int, is_rounded: bool) -> Any:
    """Return the fields of the unary quotients and of the remainders, and the escapes' mask."""
    unary = remainders = simd.broadcast(np.uint64, 0), simd.broadcast(np.int32, 0)
    escapes: Any = 0
    for first in range(0, PACKED_BLOCK_SIZE, LANE_COUNT):
        old_halves = simd.convert(np.int32, load_lanes(np.uint16, old + 2 * first, count - first))
        halves = get_upper_halves(load_columns(new, first, count), is_rounded)
        widths = _get_widths(old_halves, base, count - first)
        differences = halves - old_halves
        codes = (differences << 1) ^ (differences >> 31)
        codes = simd.select(widths == _MAX_FIELD_BITS, halves, codes)
        quotients = simd.minimum(codes >> widths, _ESCAPE)
        escapes |= np.int64(simd.pack_mask(quotients == _ESCAPE)) << first
        unary = _append_fields(unary, 1 << quotients, quotients + 1)
        remainders = _append_fields(remainders, codes & ((1 << widths) - 1), widths)
    return unary, remainders, escapes


@inline_function
def _encode_segment(
    scratch: int, old: int, new: int, count: int, base: int, is_rounded: bool
) -> tuple[int, int, int]:
    """Write parts 2, 3 and 4 to `scratch`, and return their sizes."""
    zero: Any = np.int64(0)
    quotient_state = remainder_state = zero, zero
    escape_bytes = 0
    for start in range(0, count, PACKED_BLOCK_SIZE):
        unary, remainders, escapes = _encode_block(
            old + 2 * start, new + 4 * start, count - start, base, is_rounded
        )
        quotient_state = _write_fields(scratch, scratch + _QUOTIENTS, quotient_state, unary)
        remainder_state = _write_fields(scratch, scratch + _REMAINDERS, remainder_state, remainders)
        while escapes:
            value = simd.load_scalar(np.float32, new + 4 * (start + trailing_zeros(escapes)))
            half = get_upper_halves(simd.broadcast(np.float32, value), is_rounded)[0]
            simd.store(scratch + _ESCAPES + escape_bytes, np.uint16(half))
            escape_bytes += 2
            escapes &= escapes - 1
    return (quotient_state[0] + 7) >> 3, (remainder_state[0] + 7) >> 3, escape_bytes


@inline_function
def _copy_bytes(target: int, source: int, byte_count: int) -> int:
    """Return the end of the copy. Up to 7 bytes after it change too."""
    for offset in range(0, byte_count, 8):
        simd.store(target + offset, simd.load_scalar(np.int64, source + offset))
    return target + byte_count


@kernel
def _pack_rows(
    item: int,
    scratch: int,
    packed: UInt8Array,
    previous: UInt16Matrix,
    weights: Float32Matrix,
    is_rounded: bool,
    byte_count: Int64Array,
) -> None:
    """Leave `byte_count` unchanged if `packed` is too small."""
    target = simd.get_address(packed)
    stop = target + len(packed) - _PADDING_BYTES
    for row in range(weights.shape[0]):
        for column in range(0, weights.shape[1], _SEGMENT_SIZE):
            count = min(_SEGMENT_SIZE, weights.shape[1] - column)
            old = simd.get_row_address(previous, row) + 2 * column
            new = simd.get_row_address(weights, row) + 4 * column
            base = _choose_base(old, new, count, is_rounded)
            sizes = _encode_segment(scratch, old, new, count, base, is_rounded)
            if target + 1 + sizes[0] + sizes[1] + sizes[2] + 2 * count * (not is_rounded) > stop:
                return
            simd.store(target, np.uint8(base))
            target = _copy_bytes(target + 1, scratch + _QUOTIENTS, sizes[0])
            target = _copy_bytes(target, scratch + _REMAINDERS, sizes[1])
            target = _copy_bytes(target, scratch + _ESCAPES, sizes[2])
            if not is_rounded:
                for first in range(0, count, LANE_COUNT):
                    bits = simd.bitcast(np.uint32, load_columns(new, first, count))
                    store_lanes(target + 2 * first, simd.convert(np.uint16, bits), count - first)
                target += 2 * count
    simd.store(target, np.int64(0))
    byte_count[0] = target + _PADDING_BYTES - simd.get_address(packed)


@inline_function
def _read_quotients(quotients: int, source: int, stop: int, count: int) -> int:
    """Write `count` `quotients` as bytes, and return the end of their codes at `source`."""
    end = quotients + count
    zero_count = 0
    while quotients < end and source <= stop:
        value = simd.load_scalar(np.uint8, source)
        simd.store(quotients, _UNARY_TABLE[value, 0] + zero_count)
        quotients += _UNARY_TABLE[value, 1]
        zero_count = _UNARY_TABLE[value, 2] + (0 if value else zero_count)
        source += 1
    return source


@inline_function
def _read_fields(scratch: int, source: int, stop: int, position: int, bit_counts: Any) -> int:
    """Write each lane's word from bit `position` of `source` on, and return the next position."""
    simd.store(scratch + _WIDTHS, bit_counts)
    for lane in range(LANE_COUNT):
        word = simd.load_scalar(np.int64, min(source + (position >> 3), stop))
        simd.store(scratch + _WORDS + 8 * lane, word >> (position & 7))
        position += simd.load_scalar(np.int32, scratch + _WIDTHS + 4 * lane)
    return position


@inline_function
def _load_halves(block: tuple[int, int], first: int, count: int) -> Any:
    return get_upper_halves(load_elements(block, first, count), False)


@inline_function
def _decode_block(
    scratch: int, index: int, block: tuple[int, int], count: int, base: int, stream: Any
) -> int:
    """Update `block`, an address and its elements' bytes, and record the mask of its escapes.

    `stream` has the arguments of `_read_fields`, whose result is returned.
    """
    address, item_bytes = block
    bit_counts = simd.broadcast(np.int32, 0)
    for first in range(0, PACKED_BLOCK_SIZE, LANE_COUNT):
        bit_counts += _get_widths(_load_halves(block, first, count), base, count - first)
    source, stop, position = stream
    position = _read_fields(scratch, source, stop, position, bit_counts)
    words = simd.load(np.uint64, scratch + _WORDS)
    quotient_words = simd.load(np.int32, scratch + _QUOTIENTS + PACKED_BLOCK_SIZE * index)
    escapes: Any = 0
    for first in range(0, PACKED_BLOCK_SIZE, LANE_COUNT):
        old_halves = _load_halves(block, first, count)
        widths = _get_widths(old_halves, base, count - first)
        quotients = quotient_words & 0xFF
        codes = (quotients << widths) | (simd.convert(np.int32, words) & ((1 << widths) - 1))
        quotient_words >>= 8
        words >>= simd.convert(np.uint64, widths)
        halves = old_halves + ((codes >> 1) ^ -(codes & 1))
        halves = simd.select(widths == _MAX_FIELD_BITS, codes, halves)
        if item_bytes == 2:
            store_lanes(address + 2 * first, simd.convert(np.uint16, halves), count - first)
        else:
            store_columns(address, first, count, simd.bitcast(np.float32, halves << 16))
        escapes |= np.int64(simd.pack_mask(quotients == _ESCAPE)) << first
    simd.store(scratch + _ESCAPES + 8 * index, escapes)
    return position


@inline_function
def _decode_segment(
    scratch: int, target: int, item_bytes: int, count: int, source: int, stop: int
) -> int:
    """Apply parts 1 to 4 at `source`. Return their end, which is above `stop` if malformed."""
    base = np.int64(simd.load_scalar(np.uint8, source))
    block_count = (count + PACKED_BLOCK_SIZE - 1) // PACKED_BLOCK_SIZE
    padded_count = PACKED_BLOCK_SIZE * block_count
    source = _read_quotients(scratch + _QUOTIENTS, source + 1, stop, padded_count)
    position = 0
    for index in range(block_count):
        start = PACKED_BLOCK_SIZE * index
        block = target + item_bytes * start, item_bytes
        simd.prefetch_for_write(block[0] + _PREFETCH_BYTES)
        simd.prefetch_for_write(block[0] + _PREFETCH_BYTES + 128)
        stream = source, stop, position
        if start + PACKED_BLOCK_SIZE <= count:  # The constant removes all masks.
            position = _decode_block(scratch, index, block, PACKED_BLOCK_SIZE, base, stream)
        else:
            position = _decode_block(scratch, index, block, count - start, base, stream)
    source += (position + 7) >> 3
    for index in range(block_count):
        escapes = simd.load_scalar(np.int64, scratch + _ESCAPES + 8 * index)
        while escapes and source <= stop:
            column = PACKED_BLOCK_SIZE * index + trailing_zeros(escapes)
            if column >= count:
                return stop + 1
            simd.store(target + item_bytes * (column + 1) - 2, simd.load_scalar(np.uint16, source))
            source += 2
            escapes &= escapes - 1
    return source


@kernel
def _unpack_rows(
    item: int, scratch: int, weights: FloatMatrix, packed: UInt8Array, is_rounded: bool
) -> bool:
    """Return whether `packed` is malformed."""
    source = simd.get_address(packed)
    stop = source + len(packed) - _PADDING_BYTES
    for row in range(weights.shape[0]):
        for column in range(0, weights.shape[1], _SEGMENT_SIZE):
            count = min(_SEGMENT_SIZE, weights.shape[1] - column)
            if source >= stop:
                return True
            target = simd.get_row_address(weights, row) + weights.strides[1] * column
            source = _decode_segment(scratch, target, weights.strides[1], count, source, stop)
            if is_rounded:
                continue
            if source + 2 * count > stop:
                return True
            for first in range(0, count, LANE_COUNT):
                bits = simd.bitcast(np.uint32, load_columns(target, first, count))
                lower = load_lanes(np.uint16, source + 2 * first, count - first)
                bits |= simd.convert(np.uint32, lower)
                store_columns(target, first, count, simd.bitcast(np.float32, bits))
            source += 2 * count
    return source != stop


def pack_deltas(
    packed: UInt8Array, previous: UInt16Matrix, weights: Float32Matrix, is_rounded: bool
) -> int:
    """Write the new `weights` to `packed`. Return the bytes written, or 0 if they do not fit.

    `previous` has the `get_upper_halves` of the weights that the receiver has.
    """
    if previous.shape != weights.shape:
        raise ValueError(f"previous has shape {previous.shape}, weights {weights.shape}")
    byte_count = np.zeros(1, np.int64)
    _pack_rows.run_serial(1, packed, previous, weights, is_rounded, byte_count)
    return int(byte_count[0])


def apply_deltas(weights: FloatMatrix, packed: UInt8Array, is_rounded: bool) -> None:
    """Turn the old float32 or bfloat16 `weights` into those that `pack_deltas` had.

    Raise ValueError if `packed` is malformed. `weights` may then have changed in part.
    """
    if _unpack_rows.run_serial(1, weights, packed, is_rounded):
        raise ValueError(f"{len(packed)} packed bytes do not encode weights of {weights.shape}")
