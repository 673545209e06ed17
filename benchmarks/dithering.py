"""Times the rounding of one tile of a gradient block, with its sums in the cache.

python -m benchmarks.dithering
"""

import timeit
from functools import partial

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.dithering import accumulate_dithered, add_target_checksum, build_target
from soapstone.kernels.gradient_rounding import ROW_CODE_COUNT, GradientRounding
from soapstone.kernels.jit.compiler import Float32Matrix, Int64Array
from soapstone.kernels.simd.tile import TILE_COLUMNS
from soapstone.kernels.threadpool.pool import allocate_huge_pages, kernel

BLOCK_COUNT = 100_000


@kernel
def add_blocks(item: int, scratch: int, target: Int64Array, tile: Float32Matrix) -> int:
    """Add `tile` to `target` as each of `BLOCK_COUNT` blocks."""
    headroom_mask = 0
    total = 0
    for key in range(BLOCK_COUNT):
        mask, checksum = accumulate_dithered(
            target, simd.get_address(tile), tile.strides[0], 0, len(tile), 0, tile.shape[1], key
        )
        headroom_mask |= mask
        total += checksum
    add_target_checksum(target, total)
    return headroom_mask


def main():
    """Print the time for each vector of 16 elements."""
    for dtype in (np.int32, np.int64):
        for row_count in (4, 16):
            memory = allocate_huge_pages(1 << 16)
            tile = np.ndarray((row_count, TILE_COLUMNS), np.float32, memory)
            sums = np.ndarray(tile.shape, dtype, memory, 6 << 10)
            np.random.default_rng(0).standard_normal(dtype=np.float32, out=tile)
            scales = np.full(ROW_CODE_COUNT, 20, np.float32)
            rounding = GradientRounding(np.zeros(row_count, np.uint16), scales, 0, 0, 0, 2.0**50)
            run = partial(add_blocks.run_serial, 1, build_target(sums, rounding), tile)
            seconds = min(timeit.repeat(run, number=1, repeat=15)) / BLOCK_COUNT
            print(f"{sums.dtype}, {tile.shape}: {16e9 * seconds / tile.size:.2f} ns")


if __name__ == "__main__":
    main()
