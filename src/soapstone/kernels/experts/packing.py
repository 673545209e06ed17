"""Packing of gathered rows for the float32 and bfloat16 tiles.

Rows are copied to the L1 cache, from where `matmul/packing.py` packs them.
"""

from typing import Any

from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.experts.operands import gather_entry
from soapstone.kernels.jit.compiler import (
    unspecialized_function,
)
from soapstone.kernels.matmul import partition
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
