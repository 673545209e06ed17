"""Rounds a weight matrix to bfloat16, and quantizes it for sums over either dimension."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from soapstone.kernels import simd
from soapstone.kernels.checksums import add_checksum_terms, get_checksum_terms
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.int8.layout import (
    LENGTH,
    LINE_TERMS,
    MAX_BLOCK_LENGTH,
    MAX_PANEL_COLUMNS,
    PADDED_LENGTH,
    POSITION,
    RIGHT_HEADER_BYTES,
    START,
)
from soapstone.kernels.int8.packed_weights import PackedWeights
from soapstone.kernels.int8.pairs import pair_right_strip
from soapstone.kernels.int8.quantization import (
    STRIP_BYTES,
    quantize_right_strip,
    quantize_strip_remainders,
)
from soapstone.kernels.int8.rotation import (
    finish_rotation,
    get_hadamard_size,
    start_column_rotation,
)
from soapstone.kernels.jit.compiler import (
    Int64Array,
    Int64Matrix,
    UInt8Array,
    UInt8Matrix,
    inline_function,
    native_function,
)
from soapstone.kernels.rowwise.elements import describe_matrix, load_elements
from soapstone.kernels.simd import system
from soapstone.kernels.simd.bfloat16 import HAS_BFLOAT16_PAIRS, round_to_bfloat16
from soapstone.kernels.simd.tile import TILE_COLUMNS
from soapstone.kernels.threadpool.pool import kernel

_ITEM_INDICES = 4 * MAX_PANEL_COLUMNS
_PREFETCH_ROWS = 4
_BUFFER_BYTES = 8 * MAX_BLOCK_LENGTH
"""The scratch memory before the strips: for a tile to transpose, or for the rows' checksums."""

# Columns of the table of rows. A checksum counts elements from the row _CHECKSUM_ORIGIN.
_ADDRESS, _ELEMENT_BYTES, _CHECKSUM_ORIGIN, _CHECKSUM = range(4)


class WeightRows:
    """Where each row of a weight matrix is, in float32 or bfloat16. The rows must outlive this."""

    def __init__(self, matrix: NDArray[Any]) -> None:
        self.shape = matrix.shape
        self.table = np.zeros((len(matrix), 4), np.int64)
        self.set_band(0, matrix)

    def set_band(self, first_row: int, band: NDArray[Any]) -> None:
        """Take the rows from `first_row` on from `band`."""
        if band.shape[1] != self.shape[1]:
            raise ValueError(f"a band of shape {band.shape} does not fit the shape {self.shape}")
        memory, element_bytes = describe_matrix(band)
        rows = self.table[first_row : first_row + len(band)]
        rows[:, _ADDRESS] = memory.ctypes.data + memory.strides[0] * np.arange(len(band))
        rows[:, _ELEMENT_BYTES] = element_bytes

    def start_checksum(self, rows: slice) -> None:
        """Make `pack_weights` compute the checksum of `rows`."""
        self.table[rows, _CHECKSUM_ORIGIN] = rows.start

    def get_checksum(self, rows: slice) -> int:
        """Return the checksum of the rounded values of `rows`, as `pack_weights` read them last."""
        return int(self.table[rows, _CHECKSUM].sum())


def pack_weights(target: PackedWeights, rows: WeightRows) -> int:
    """Fill `target` from `rows`, and return the checksum of its memory, taken as float32."""
    shape = len(target.summed_rows.summed), len(target.summed_rows.free)
    if rows.shape != shape:
        raise ValueError(f"expected weights of shape {shape}, got {rows.shape}")
    checksum = np.zeros(1, np.int64)
    for operand, sums_rows in ((target.summed_columns, False), (target.summed_rows, True)):
        if not operand.words.size:
            continue
        _pack_item.run(
            len(operand.blocks) * -(-len(operand.free) // _ITEM_INDICES),
            *operand.get_panels(TILE_COLUMNS),
            operand.blocks,
            rows.table,
            len(operand.free),
            sums_rows,
            operand.term_bytes,
            target.memory,
            checksum,
        )
    return checksum.item()


@native_function
def _sum_packed_words(memory: UInt8Array, start: int, byte_count: int) -> Any:
    """Return the checksum terms of the part of `memory` from the address `start` on."""
    terms = simd.broadcast(np.int64, 0)
    for address in range(start, start + byte_count, 64):
        index = (address - simd.get_address(memory)) >> 2
        terms += get_checksum_terms(simd.load(np.float32, address), index, LANE_COUNT)
    return terms


@inline_function
def _load_weights(rows: Int64Matrix, row: int, row_stop: int, column: int, column_stop: int) -> Any:
    if row >= row_stop or column >= column_stop:
        return simd.broadcast(np.float32, 0)
    values = load_elements((rows[row, _ADDRESS], rows[row, _ELEMENT_BYTES]), column, column_stop)
    return round_to_bfloat16(values)


@inline_function
def _prefetch_weights(rows: Int64Matrix, row: int, column: int) -> None:
    if row < len(rows):
        simd.prefetch(rows[row, _ADDRESS] + rows[row, _ELEMENT_BYTES] * column)


@kernel
def _pack_item(
    item: int,
    scratch: int,
    words: UInt8Matrix,
    remainders: UInt8Matrix,
    blocks: Int64Matrix,
    rows: Int64Matrix,
    free_count: int,
    sums_rows: bool,
    term_bytes: int,
    memory: UInt8Array,
    checksum: Int64Array,
) -> None:
    """Pack one block of up to `_ITEM_INDICES` free indices."""
    group, block = divmod(item, len(blocks))
    first_index = group * _ITEM_INDICES
    stop_index = min(first_index + _ITEM_INDICES, len(words) * TILE_COLUMNS)
    start = blocks[block, START]
    stop = start + blocks[block, LENGTH]
    block_bytes = blocks[block, PADDED_LENGTH]
    length = block_bytes // term_bytes
    strip = scratch + _BUFFER_BYTES
    for row in range(start, start + length * sums_rows):
        terms = simd.broadcast(np.int64, 0)
        first_element = (row - rows[min(row, stop - 1), _CHECKSUM_ORIGIN]) * free_count
        for index in range(first_index, stop_index, LANE_COUNT):
            _prefetch_weights(rows, row + _PREFETCH_ROWS, index)
            values = _load_weights(rows, row, stop, index, free_count)
            terms += get_checksum_terms(values, first_element + index, LANE_COUNT)
            simd.store(
                strip + ((index - first_index) >> 4) * STRIP_BYTES + 64 * (row - start), values
            )
        simd.store(scratch + 8 * (row - start), simd.sum_lanes(terms))
    for row in range(start, stop * sums_rows):
        row_checksum = simd.load_scalar(np.int64, scratch + 8 * (row - start))
        system.atomic_add(simd.get_row_address(rows, row) + 8 * _CHECKSUM, row_checksum)
    terms = simd.broadcast(np.int64, 0)
    for index in range(first_index, stop_index, LANE_COUNT):
        for term in range(0, length * (not sums_rows), LINE_TERMS):
            for lane in range(LANE_COUNT):
                _prefetch_weights(rows, index + lane + LANE_COUNT, start + term)
                values = _load_weights(rows, index + lane, free_count, start + term, stop)
                simd.store(scratch + 64 * lane, values)
            simd.transpose_tile(strip + 64 * term, 64, scratch, 64, LANE_COUNT, LANE_COUNT)
        panel, column = divmod(index, TILE_COLUMNS)
        finished_columns = TILE_COLUMNS * (column + LANE_COUNT == TILE_COLUMNS)
        target = simd.get_row_address(words, panel)
        target += TILE_COLUMNS * (blocks[block, POSITION] + RIGHT_HEADER_BYTES * block)
        if term_bytes == 1:
            start_column_rotation(strip, length)
            finish_rotation(strip, length, LINE_TERMS)
            hadamard_size = get_hadamard_size(length)
            inverses = quantize_right_strip(target + 4 * column, strip, length, hadamard_size)
            if len(remainders):
                nibbles = simd.get_row_address(remainders, panel)
                nibbles += TILE_COLUMNS // 2 * blocks[block, POSITION]
                quantize_strip_remainders(nibbles + 4 * column, strip, length, inverses)
                terms += _sum_packed_words(memory, nibbles, finished_columns * length // 2)
        elif HAS_BFLOAT16_PAIRS:
            pair_right_strip(target + 4 * column, strip, block_bytes)
        finished_bytes = finished_columns * (RIGHT_HEADER_BYTES + block_bytes)
        terms += _sum_packed_words(memory, target, finished_bytes)
        strip += STRIP_BYTES * sums_rows
    add_checksum_terms(checksum, 0, terms)
