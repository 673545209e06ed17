"""Packing of gathered rows for the float32 and bfloat16 tiles.

Rows are copied to the L1 cache, from where `matmul/packing.py` packs them.
"""

from typing import Any

import numpy as np

from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.experts.operands import gather_entry, prefetch_entry
from soapstone.kernels.jit.compiler import (
    Int32Matrix,
    Int64Matrix,
    unspecialized_function,
)
from soapstone.kernels.matmul import partition
from soapstone.kernels.matmul.packing import (
    Block,
    Operand,
    get_target_offset,
    list_patches,
    run_patches,
    start_patch_list,
)
from soapstone.kernels.simd import system
from soapstone.kernels.simd.bfloat16 import HAS_BFLOAT16_PAIRS
from soapstone.kernels.simd.tile import PATCH_ROWS, pack_patch

_GATHERED_ROWS = 32
_GATHERED_COLUMNS = 128
_GATHERED_STRIDE = 4 * (_GATHERED_COLUMNS + LANE_COUNT)

# Byte offsets in a thread's scratch memory, after those of `partition`.
_GATHERED = partition.BLOCK_STACK
PATCH_LIST = _GATHERED + _GATHERED_ROWS * _GATHERED_STRIDE
"""A list with space for the patches of a right operand, and the prefetches of a strip."""

FREE_SCRATCH = PATCH_LIST + partition.PACKED_RIGHT_BYTES // 4


@unspecialized_function
def pack_entry(
    scratch: int, target: int, source: tuple[Any, Any, int], columns: range, bfloat16: bool
) -> None:
    """Pack `columns` of an entry as one row of a left operand, and up to 63 further words.

    `source` has the layouts, the entries and the entry's index.
    """
    buffer = scratch + _GATHERED
    vector_count = 2 if bfloat16 and HAS_BFLOAT16_PAIRS else 1
    gather_entry(buffer, *source, columns)
    for offset in range(0, 4 * len(columns), PATCH_ROWS * 64 * vector_count):
        # The rows of these patches follow each other.
        addresses = target + offset // vector_count, 64, buffer + offset, 64 * vector_count
        if bfloat16:
            pack_patch(addresses, True, False, True, 4)
        else:
            pack_patch(addresses, True, False, False, 4)


@unspecialized_function
def pack_chain(
    scratch: int,
    target: int,
    operand: Operand,
    steps: Int64Matrix,
    rows: Int64Matrix,
    entries: Int32Matrix,
    chain: range,
    columns: range,
) -> None:
    """Pack `columns` of the entries `chain`, which are summed. Step n of `steps` has n terms.

    Only the side, the precision and the panel size of `operand` count.
    """
    system.prevent_inlining()
    buffer = scratch + _GATHERED
    start = scratch + partition.PATCH_LIST
    for first in range(chain.start, chain.stop, _GATHERED_ROWS):
        for column in range(columns.start, columns.stop, _GATHERED_COLUMNS):
            part = range(column, min(column + _GATHERED_COLUMNS, columns.stop))
            for index in range(first, min(first + _GATHERED_ROWS, chain.stop)):
                prefetch_entry(rows, entries, index + _GATHERED_ROWS, part)
                row = buffer + (index - first) * _GATHERED_STRIDE
                gather_entry(row, rows, entries, index, part)
            term = first - chain.start
            index = column - columns.start
            origin = buffer - term * _GATHERED_STRIDE
            gathered = Operand(origin, _GATHERED_STRIDE, _GATHERED_COLUMNS, *operand[3:])
            block = Block(0, len(part), len(chain), len(chain) + 1)
            offset = get_target_offset(operand, index, np.int64(0))
            terms = term, term + _GATHERED_ROWS
            end = list_patches(
                start_patch_list(start), target + offset, gathered, block, steps, terms
            )
            run_patches(start, end, operand.bfloat16)
