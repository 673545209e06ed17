"""The rows of an int8 product's tile, written to the output and summed from the same registers.

A later sum would miss the cache: rows with a stride of a power of two share few of its sets.
"""

from typing import Any

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.checksums import sum_row_terms
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.jit.compiler import inline_function, unspecialized_function
from soapstone.kernels.rowwise.rows import store_elements
from soapstone.kernels.simd import system
from soapstone.kernels.simd.bfloat16 import narrow_to_bfloat16
from soapstone.kernels.simd.tile import TILE_COLUMNS
from soapstone.kernels.simd.widening import concatenate_halves, multiply_widening


@unspecialized_function
def _write_edge(target: tuple[int, int], source: int, count: int, index: int, totals: int) -> None:
    system.prevent_inlining()
    for column in range(0, count, LANE_COUNT):
        store_elements(target, column, count, simd.load(np.float32, source + 4 * column))
    add_terms(totals, sum_row_terms(target[0], count * target[1], index))


@inline_function
def add_terms(totals: int, terms: Any) -> None:
    """Add the checksum's `terms` to the int64 vector at `totals`."""
    simd.store(totals, simd.load(np.int64, totals) + terms)


@inline_function
def write_row(target: tuple[int, int], source: int, count: int, index: int, totals: int) -> Any:
    """Write `count` values of the tile's row at `source`, and return terms of their checksum.

    `target` is as in `store_elements`, and starts at the word number `index` of the output. The
    terms of an incomplete row are added to `totals` instead.
    """
    address, value_bytes = target
    terms = simd.broadcast(np.int64, 0)
    factors = simd.get_lane_indices(np.uint32) * 2 + (2 * index + 1)
    if count < TILE_COLUMNS:
        _write_edge(target, source, count, index, totals)
    elif value_bytes == 4:
        for column in range(0, TILE_COLUMNS, LANE_COUNT):
            words = simd.load(np.uint32, source + 4 * column)
            simd.store(address + 4 * column, words)
            terms += multiply_widening(words, factors + 2 * column)
    else:
        for column in range(0, TILE_COLUMNS, 2 * LANE_COUNT):
            first = narrow_to_bfloat16(simd.load(np.float32, source + 4 * column))
            if TILE_COLUMNS > LANE_COUNT:
                second = narrow_to_bfloat16(simd.load(np.float32, source + 4 * column + 64))
                words = concatenate_halves(first, second)
                simd.store(address + 2 * column, words)
            else:
                words = concatenate_halves(first, simd.broadcast(np.uint16, 0))
                simd.store(address, first)
            terms += multiply_widening(words, factors + column)
    return terms
