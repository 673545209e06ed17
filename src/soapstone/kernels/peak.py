"""Measurements of this node's arithmetic speed on the current thread pool, in GFLOP/s."""

import time
from collections.abc import Callable

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.matmul.products import multiply
from soapstone.kernels.simd import tile as tiles
from soapstone.kernels.simd.bfloat16 import HAS_BFLOAT16_PAIRS
from soapstone.kernels.threadpool import pool
from soapstone.kernels.threadpool.pool import kernel
from soapstone.spec.precision import Precision

_ITEM_REPEATS = 2**12
_ITEMS_PER_THREAD = 64


@kernel
def _repeat_tile_products(item: int, scratch: int, bfloat16: bool) -> None:
    """Multiply operands that stay in registers. Their values are arbitrary."""
    tile, factor = tiles.load_tile(scratch), simd.load(np.float32, scratch)
    if bfloat16:
        for _ in range(_ITEM_REPEATS):
            tile = tiles.add_product(tile, factor, True)
    else:
        for _ in range(_ITEM_REPEATS):
            tile = tiles.add_product(tile, factor, False)
    tiles.store_tile(scratch + tiles.TILE_BYTES, 4 * tiles.TILE_COLUMNS, tile)


def _measure_gflops(run: Callable[[], object], flop_count: int, seconds: float) -> float:
    run()
    run_count, start = 0, time.perf_counter()
    while True:
        run()
        run_count += 1
        if (elapsed := time.perf_counter() - start) >= seconds:
            return run_count * flop_count / elapsed / 1e9


def measure_fma_peak(seconds: float, *, precision: Precision = Precision.FLOAT32) -> float:
    """Return the rate of back-to-back FMAs (or bfloat16 pair products) on all pool threads."""
    bfloat16 = precision == Precision.BFLOAT16
    item_count = _ITEMS_PER_THREAD * pool.get_thread_count()
    term_count = _ITEM_REPEATS * (1 + (bfloat16 and HAS_BFLOAT16_PAIRS))
    flop_count = 2 * item_count * term_count * tiles.TILE_ROWS * tiles.TILE_COLUMNS
    return _measure_gflops(
        lambda: _repeat_tile_products.run(item_count, bfloat16), flop_count, seconds
    )


def measure_matmul_gflops(seconds: float, *, precision: Precision = Precision.FLOAT32) -> float:
    """Return the rate of `multiply` on a linear layer that is wide enough for all pool threads."""
    row_count, sum_length, column_count = 510, 1024, 256 * min(pool.get_thread_count(), 32)
    left = np.full((row_count, sum_length), 0.5, np.float32)
    right = np.full((column_count, sum_length), 0.25, np.float32)
    output = np.empty((row_count, column_count), np.float32)
    tree = np.array([0, sum_length // 2, sum_length]), np.array([0, 1])
    return _measure_gflops(
        lambda: multiply(output, left, right, *tree, transpose_right=True, precision=precision),
        2 * row_count * sum_length * column_count,
        seconds,
    )
