"""Lossless packing of weights as differences from those of the previous step.

An update moves the upper 16 bits of most weights by a few units. Its kernel writes that difference
as a *symbol*: 1 plus its zigzag code, at most 255. Each row is packed in blocks of up to 64:

1. One byte for a width b of 0 to 7.
2. The symbols' low b bits, as b planes of 8 bytes. A symbol that needs more bits is stored as 0.
3. The new upper 16 bits of each weight with such a symbol.
4. The lower 16 bits of all weights, unless they are rounded to bfloat16.

Packing and unpacking run on the calling thread. journal/weight-deltas.md has the measurements.
"""

from typing import Annotated, Any

import numpy as np
from numba import types
from numba.cpython.unsafe.numbers import trailing_zeros
from numpy.typing import NDArray

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT, PACKED_BLOCK_SIZE, get_max_delta_bytes
from soapstone.kernels.jit.compiler import (
    Float32Matrix,
    FloatMatrix,
    Int64Array,
    UInt8Array,
    inline_function,
)
from soapstone.kernels.rowwise.rows import is_bfloat16, load_columns, load_values, store_columns
from soapstone.kernels.simd.bfloat16 import round_to_bfloat16
from soapstone.kernels.threadpool.pool import kernel

SymbolMatrix = Annotated[NDArray[np.uint8], types.uint8[:, :]]

_SYMBOL_BITS = 8
_PLANE_BYTES = 8


@inline_function
def _get_upper_halves(values: Any, is_rounded: bool) -> Any:
    return simd.bitcast(np.uint32, round_to_bfloat16(values) if is_rounded else values) >> 16


@inline_function
def compute_symbols(old_values: Any, new_values: Any, is_rounded: bool) -> Any:
    """Return the uint8 symbols of two float32 vectors, or of their nearest bfloat16 values."""
    halves = _get_upper_halves(new_values, is_rounded) - _get_upper_halves(old_values, is_rounded)
    differences = simd.bitcast(np.int32, halves)
    return simd.convert(np.uint8, simd.minimum(((differences << 1) ^ (differences >> 31)) + 1, 255))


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
def _count_bits(mask: Any) -> Any:
    bits = np.uint64(mask)
    bits -= (bits >> np.uint64(1)) & np.uint64(0x5555555555555555)
    pair_mask = np.uint64(0x3333333333333333)
    bits = (bits & pair_mask) + ((bits >> np.uint64(2)) & pair_mask)
    bits = (bits + (bits >> np.uint64(4))) & np.uint64(0x0F0F0F0F0F0F0F0F)
    return np.int64((bits * np.uint64(0x0101010101010101)) >> np.uint64(56))


@inline_function
def _write_symbols(target: int, symbols: int, count: int, scratch: int) -> tuple[int, int]:
    """Write parts 1 and 2 of a block. Return their size, and the mask of the wider symbols."""
    for bit in range(_SYMBOL_BITS):
        plane: Any = 0
        for first in range(0, PACKED_BLOCK_SIZE, LANE_COUNT):
            lanes = load_lanes(np.uint8, symbols + first, count - first)
            plane |= np.int64(simd.pack_mask((lanes & (1 << bit)) != 0)) << first
        simd.store(scratch + _PLANE_BYTES * bit, plane)
    wider = best_wider = best_width = 0
    best_bytes = 1 << 30
    for width in range(_SYMBOL_BITS - 1, -1, -1):
        wider |= simd.load_scalar(np.int64, scratch + _PLANE_BYTES * width)
        byte_count = _PLANE_BYTES * width + 2 * _count_bits(wider)
        if byte_count <= best_bytes:
            best_bytes = byte_count
            best_width = width
            best_wider = wider
    simd.store(target, np.uint8(best_width))
    for offset in range(0, _PLANE_BYTES * best_width, _PLANE_BYTES):
        simd.store(target + 1 + offset, simd.load_scalar(np.int64, scratch + offset) & ~best_wider)
    return 1 + _PLANE_BYTES * best_width, best_wider


@kernel
def _pack_rows(
    item: int,
    scratch: int,
    packed: UInt8Array,
    symbols: SymbolMatrix,
    weights: Float32Matrix,
    is_rounded: bool,
    byte_count: Int64Array,
) -> None:
    target = simd.get_address(packed)
    upper_halves = scratch + _PLANE_BYTES * _SYMBOL_BITS
    for row in range(weights.shape[0]):
        for column in range(0, weights.shape[1], PACKED_BLOCK_SIZE):
            count = min(PACKED_BLOCK_SIZE, weights.shape[1] - column)
            source = simd.get_row_address(weights, row) + 4 * column
            for first in range(0, PACKED_BLOCK_SIZE, LANE_COUNT):
                halves = _get_upper_halves(load_columns(source, first, count), is_rounded)
                simd.store(upper_halves + 2 * first, simd.convert(np.uint16, halves))
            block = simd.get_row_address(symbols, row) + column
            size, wider = _write_symbols(target, block, count, scratch)
            target += size
            while wider:
                lane = trailing_zeros(wider)
                simd.store(target, simd.load_scalar(np.uint16, upper_halves + 2 * lane))
                target += 2
                wider &= wider - 1
            if not is_rounded:
                for first in range(0, PACKED_BLOCK_SIZE, LANE_COUNT):
                    bits = simd.bitcast(np.uint32, load_columns(source, first, count))
                    store_lanes(target + 2 * first, simd.convert(np.uint16, bits), count - first)
                target += 2 * count
    byte_count[0] = target - simd.get_address(packed)


@inline_function
def _read_differences(planes: int, first: int, width: int) -> Any:
    """Return the uint32 differences from element `first` on. That of a symbol 0 is arbitrary."""
    symbols = simd.broadcast(np.uint8, 0)
    for bit in range(width):
        mask = simd.load_scalar(np.uint16, planes + _PLANE_BYTES * bit + (first >> 3))
        symbols = simd.select(simd.unpack_mask(mask), symbols | (1 << bit), symbols)
    codes = simd.convert(np.uint32, symbols) - 1
    return (codes >> 1) ^ -(codes & 1)


@kernel
def _unpack_rows(
    item: int, scratch: int, weights: FloatMatrix, packed: UInt8Array, is_rounded: bool
) -> bool:
    """Return whether `packed` is malformed."""
    source = simd.get_address(packed)
    stop = source + len(packed)
    item_bytes = weights.strides[1]
    for row in range(weights.shape[0]):
        for column in range(0, weights.shape[1], PACKED_BLOCK_SIZE):
            count = min(PACKED_BLOCK_SIZE, weights.shape[1] - column)
            width: Any = np.int64(simd.load_scalar(np.uint8, source)) if source < stop else 0
            planes = source + 1
            source = planes + _PLANE_BYTES * width
            if source > stop or width >= _SYMBOL_BITS:
                return True
            wider = ~(-2 << count - 1)
            for bit in range(width):
                wider &= ~simd.load_scalar(np.int64, planes + _PLANE_BYTES * bit)
            lower_halves = source + 2 * _count_bits(wider)
            block_stop = lower_halves + (0 if is_rounded else 2 * count)
            if block_stop > stop:
                return True
            target = simd.get_row_address(weights, row) + item_bytes * column
            for first in range(0, count, LANE_COUNT):
                halves = simd.bitcast(np.uint32, load_values(weights, row, column + first)) >> 16
                halves += _read_differences(planes, first, width)
                if is_bfloat16(weights):
                    store_lanes(target + 2 * first, simd.convert(np.uint16, halves), count - first)
                    continue
                bits = halves << 16
                if not is_rounded:
                    lower = load_lanes(np.uint16, lower_halves + 2 * first, count - first)
                    bits |= simd.convert(np.uint32, lower)
                store_columns(target, first, count, simd.bitcast(np.float32, bits))
            while wider:
                address = target + item_bytes * (trailing_zeros(wider) + 1) - 2
                simd.store(address, simd.load_scalar(np.uint16, source))
                source += 2
                wider &= wider - 1
            source = block_stop
    return source != stop


def pack_deltas(
    packed: UInt8Array, symbols: SymbolMatrix, weights: Float32Matrix, is_rounded: bool
) -> int:
    """Write the new `weights` with their `symbols` to `packed`, and return the bytes written."""
    required_bytes = get_max_delta_bytes(weights.shape[0], weights.shape[1], 2 if is_rounded else 4)
    if len(packed) < required_bytes or symbols.shape != weights.shape:
        raise ValueError(
            f"packed has {len(packed)} bytes and symbols the shape {symbols.shape}, expected"
            f" {required_bytes} and {weights.shape}"
        )
    byte_count = np.empty(1, np.int64)
    _pack_rows.run_serial(1, packed, symbols, weights, is_rounded, byte_count)
    return int(byte_count[0])


def apply_deltas(weights: FloatMatrix, packed: UInt8Array, is_rounded: bool) -> None:
    """Turn the old float32 or bfloat16 `weights` into those that `pack_deltas` had.

    Raise ValueError if `packed` is malformed. `weights` may then have changed in part.
    """
    if _unpack_rows.run_serial(1, weights, packed, is_rounded):
        raise ValueError(f"{len(packed)} packed bytes do not encode weights of {weights.shape}")
