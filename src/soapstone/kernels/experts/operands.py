"""Access to the rows of an expert's entries, which lie anywhere in float32 or bfloat16 matrices."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.fused_checksums import add_claimed_terms, claim_checksums, sum_segment_terms
from soapstone.kernels.jit.compiler import (
    Int32Matrix,
    Int64Matrix,
    inline_function,
    unspecialized_function,
)
from soapstone.kernels.rowwise.rows import load_elements, store_elements

ROW, SLOT, BATCH = range(3)
"""The columns of `Assignments.entries`. Rows are counted through all micro-batches."""

_ADDRESS, _STRIDE, _SLOT_BYTES, _ELEMENT_BYTES = range(4)


def describe_rows(matrices: Sequence[NDArray[Any]], slot_count: int | None) -> Int64Matrix:
    """Return the layouts of one operand's matrices, which have no slots if `slot_count` is None.

    There is one matrix for each micro-batch. The caller keeps them alive.
    """
    layouts = []
    first_row = 0
    for matrix in matrices:
        stride, element_bytes = matrix.strides
        if matrix.dtype not in (np.float32, np.uint16) or matrix.dtype != matrices[0].dtype:
            raise TypeError(f"operands must all be float32 or all bfloat16, got {matrix.dtype}")
        if element_bytes != matrix.itemsize and matrix.shape[1] > 1:
            raise TypeError(f"operands must have unit column stride, got {matrix.strides}")
        slot_bytes = matrix.shape[1] // slot_count * matrix.itemsize if slot_count else 0
        address = matrix.ctypes.data - first_row * stride
        layouts.append((address, stride, slot_bytes, matrix.itemsize))
        first_row += len(matrix)
    return np.array(layouts, np.int64)


def describe_operands(*matrices: NDArray[Any]) -> Int64Matrix:
    """Return the layouts of the operands of a row-wise kernel, for `get_row`."""
    return np.concatenate([describe_rows([matrix], None) for matrix in matrices])


def claim_slot_checksums(output: NDArray[Any], slot_count: int) -> Int64Matrix:
    """Claim the checksum of `output` if its slots are whole words. Unused slots have no terms."""
    has_whole_words = output.shape[1] // slot_count * output.itemsize % 4 == 0
    return claim_checksums(output) if has_whole_words else claim_checksums()


def check_shape(name: str, matrix: NDArray[Any], shape: tuple[int, int]) -> None:
    """Raise ValueError unless `matrix` has `shape`."""
    if matrix.shape != shape:
        raise ValueError(f"{name} has shape {matrix.shape}, expected {shape}")


@inline_function
def copy_elements(target: tuple[int, int], source: tuple[int, int], column_count: int) -> None:
    """Copy `column_count` values between two rows as in `load_elements`."""
    for column in range(0, column_count, LANE_COUNT):
        store_elements(target, column, column_count, load_elements(source, column, column_count))


@inline_function
def fill_elements(row: tuple[int, int], start: int, stop: int, value: float) -> None:
    """Write `value` to the columns `start` to `stop` of a `row` as in `load_elements`."""
    for column in range(start, stop, LANE_COUNT):
        store_elements(row, column, stop, simd.broadcast(np.float32, value))


@inline_function
def get_row(layouts: Int64Matrix, operand: int, row: int) -> tuple[int, int]:
    """Return the address of `row` of the matrix `operand` of `layouts`, and its element's bytes."""
    address = layouts[operand, _ADDRESS] + row * layouts[operand, _STRIDE]
    return address, layouts[operand, _ELEMENT_BYTES]


@inline_function
def round_up(value: int, unit: int) -> int:
    """Return the first multiple of `unit` from `value` on."""
    return -(-value // unit) * unit


@inline_function
def get_element_bytes(rows: Int64Matrix) -> int:
    """Return 4 if the layouts `rows` describe float32 values, and 2 for bfloat16."""
    return rows[0, _ELEMENT_BYTES]


@inline_function
def get_slot_offset(rows: Int64Matrix, entries: Int32Matrix, index: int, column: int) -> int:
    """Return the bytes between the start of its row and `column` of the entry `index`."""
    return entries[index, SLOT] * rows[0, _SLOT_BYTES] + column * rows[0, _ELEMENT_BYTES]


@inline_function
def get_entry_address(rows: Int64Matrix, entries: Int32Matrix, index: int, column: int) -> int:
    """Return the address of `column` of the entry `index`."""
    batch = entries[index, BATCH]
    row = rows[batch, _ADDRESS] + entries[index, ROW] * rows[batch, _STRIDE]
    return row + get_slot_offset(rows, entries, index, column)


@inline_function
def prefetch_entry(rows: Int64Matrix, entries: Int32Matrix, index: int, columns: range) -> None:
    """Start to load `columns` of the entry `index`, if there is one."""
    if index < len(entries):
        address = get_entry_address(rows, entries, index, columns.start)
        for offset in range(0, len(columns) * get_element_bytes(rows), 64):
            simd.prefetch(address + offset)


@inline_function
def gather_entry(
    target: int, rows: Int64Matrix, entries: Int32Matrix, index: int, columns: range
) -> None:
    """Store `columns` of the entry `index` as float32, with zeros up to a whole vector."""
    address = get_entry_address(rows, entries, index, columns.start)
    for column in range(0, len(columns), LANE_COUNT):
        values = load_elements((address, get_element_bytes(rows)), column, len(columns))
        simd.store(target + 4 * column, values)


@unspecialized_function
def add_entry_checksums(
    checksums: Int64Matrix, scratch: int, rows: Int64Matrix, entries: Int32Matrix, columns: range
) -> None:
    """Add the finished `columns` of `entries` to the result of `claim_slot_checksums`."""
    for claim in range(len(checksums)):
        terms = simd.broadcast(np.int64, 0)
        for index in range(len(entries)):
            start = get_slot_offset(rows, entries, index, columns.start)
            offsets = range(start, start + len(columns) * get_element_bytes(rows))
            terms += sum_segment_terms(checksums, claim, np.int64(entries[index, ROW]), offsets)
        add_claimed_terms(checksums, claim, scratch, terms)


@inline_function
def find_chain_stop(entries: Int32Matrix, first: int, boundaries: Any, max_length: int) -> int:
    """Return the end of the up to `max_length` entries from `first` on in one token block."""
    stop_row = boundaries[np.searchsorted(boundaries, entries[first, ROW], side="right")]
    stop = first + 1
    while stop < min(len(entries), first + max_length) and entries[stop, ROW] < stop_row:
        stop += 1
    return stop
