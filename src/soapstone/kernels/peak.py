"""Measurements of this node's arithmetic speed on the current thread pool, in GFLOP/s."""

import functools
import time
from collections.abc import Callable

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.int8.products import multiply_int8
from soapstone.kernels.matmul.products import multiply
from soapstone.kernels.simd import int8
from soapstone.kernels.simd import tile as tiles
from soapstone.kernels.simd.bfloat16 import HAS_BFLOAT16_PAIRS
from soapstone.kernels.threadpool import pool
from soapstone.kernels.threadpool.pool import kernel
from soapstone.spec.precision import Precision

_ITEM_REPEATS = 2**12
_ITEMS_PER_THREAD = 64
_BLOCK_WORDS = 128


@kernel
def _repeat_tile_products(item: int, scratch: int, bfloat16: bool) -> None:
    """Multiply operands that stay in registers. Their values are arbitrary."""
    tile = tiles.load_tile(scratch)
    factor = simd.load(np.float32, scratch)
    if bfloat16:
        for _ in range(_ITEM_REPEATS):
            tile = tiles.add_product(tile, factor, True)
    else:
        for _ in range(_ITEM_REPEATS):
            tile = tiles.add_product(tile, factor, False)
    tiles.store_tile(scratch + tiles.TILE_BYTES, 4 * tiles.TILE_COLUMNS, tile)


@kernel
def _repeat_block_products(item: int, scratch: int) -> None:
    """Multiply an int8 block that stays in the L1 cache. Its values are arbitrary."""
    left = scratch + (int8.HEADER_WORDS + _BLOCK_WORDS) * 4 * tiles.TILE_COLUMNS
    rows = left, left + 512, left + 1024, left + 1536, left + 2048, left + 2560
    for _ in range(_ITEM_REPEATS // _BLOCK_WORDS):
        tile = int8.multiply_block(rows, scratch, _BLOCK_WORDS, (scratch, 0, scratch, 0))
        tiles.store_tile(left + 3072, 4 * tiles.TILE_COLUMNS, tile)


def _measure_gflops(run: Callable[[], object], flop_count: int, seconds: float) -> float:
    run()
    run_count = 0
    start = time.perf_counter()
    while True:
        run()
        run_count += 1
        if (elapsed := time.perf_counter() - start) >= seconds:
            return run_count * flop_count / elapsed / 1e9


def measure_fma_peak(seconds: float, *, precision: Precision = Precision.FLOAT32) -> float:
    """Return the rate of back-to-back products in `precision` on all pool threads."""
    item_count = _ITEMS_PER_THREAD * pool.get_thread_count()
    word_flops = 2 * item_count * _ITEM_REPEATS * tiles.TILE_ROWS * tiles.TILE_COLUMNS
    if precision == Precision.INT8:
        return _measure_gflops(
            lambda: _repeat_block_products.run(item_count), 4 * word_flops, seconds
        )
    bfloat16 = precision == Precision.BFLOAT16
    flop_count = word_flops * (1 + (bfloat16 and HAS_BFLOAT16_PAIRS))
    return _measure_gflops(
        lambda: _repeat_tile_products.run(item_count, bfloat16), flop_count, seconds
    )


def measure_matmul_gflops(seconds: float, *, precision: Precision = Precision.FLOAT32) -> float:
    """Return the rate of a forward product that is wide enough for all pool threads.

    In int8 it includes the quantization of both operands, from bfloat16 as in training.
    """
    sum_length = 1024
    column_count = 256 * min(pool.get_thread_count(), 32)
    if precision == Precision.INT8:
        row_count = 1020
        column_count = max(column_count, 1024)
        value: np.generic = np.uint16(0x3F00)
        run = functools.partial(multiply_int8)
    else:
        row_count = 510
        value = np.float32(0.5)
        run = functools.partial(multiply, precision=precision)
    left = np.full((row_count, sum_length), value)
    right = np.full((column_count, sum_length), value)
    output = np.empty((row_count, column_count), value.dtype)
    tree = np.array([0, sum_length // 2, sum_length]), np.array([0, 1])
    return _measure_gflops(
        lambda: run(output, left, right, *tree, transpose_right=True),
        2 * row_count * sum_length * column_count,
        seconds,
    )
