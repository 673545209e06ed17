"""Partitions of a product's output, and threads that help with each other's queues."""

import numpy as np
import pytest

from soapstone.kernels import matmul_partition, pool
from soapstone.kernels.constants import SCRATCH_BYTES_PER_THREAD
from soapstone.kernels.matmul import accumulate_product, multiply
from soapstone.kernels.simd.tile import TILE_BYTES, TILE_COLUMNS, TILE_ROWS


@pytest.mark.parametrize("seed", range(4))
def test_segments_cover_the_output_once_and_fit_in_scratch_memory(seed):
    generator = np.random.default_rng(seed)
    for _ in range(150):
        row_count, column_count = (2 ** generator.uniform(0, 11.5, 2)).astype(int).tolist()
        words, depth = 16 * int(generator.integers(1, 41)), int(generator.choice([0, 1, 3, 9, 64]))
        thread_count = int(generator.integers(1, 70))
        segments, queues = matmul_partition.build_partition(
            (row_count, column_count, 4096), (3, words, depth), thread_count
        )
        visits = np.zeros((row_count, column_count), np.int8)
        for _, first_row, stop_row, first_column, stop_column in segments[:-1]:
            visits[first_row:stop_row, first_column:stop_column] += 1
            panel_count = -(-(stop_column - first_column) // TILE_COLUMNS)
            stack_bytes = -(-(stop_row - first_row) // TILE_ROWS) * panel_count * depth * TILE_BYTES
            assert matmul_partition.BLOCK_STACK + stack_bytes <= SCRATCH_BYTES_PER_THREAD
            assert 4 * panel_count * TILE_COLUMNS * words <= matmul_partition.PACKED_RIGHT_BYTES
        assert (visits == 1).all()
        assert len(queues) <= thread_count
        cuts = [0, *queues[:, matmul_partition.STOP_UNIT]]
        assert cuts == [*queues[:, matmul_partition.NEXT_UNIT], segments[-1, 0]]


@pytest.mark.parametrize("bfloat16", [False, True])
def test_more_threads_than_cores_give_the_same_bits_every_time(bfloat16):
    generator = np.random.default_rng(0)
    left = generator.standard_normal((700, 2800), np.float32)
    right = generator.standard_normal((2800, 200), np.float32)
    boundaries, merge_counts = np.arange(0, 2801, 350), np.array([0, 1, 0, 2, 0, 1, 0, 3])
    transposed = left.T.copy()

    def compute_products():
        output, sums = np.empty((700, 200), np.float32), np.zeros((700, 200), np.int64)
        tree = boundaries, merge_counts
        multiply(output, left, right, *tree, transpose_right=False, bfloat16=bfloat16)
        accumulate_product(sums, transposed, right, boundaries, 2.0**60, bfloat16=bfloat16)
        return output.tobytes(), sums.tobytes()

    expected = compute_products()
    try:
        for thread_count in (2, 5, 40):
            pool.start_threads(thread_count)
            assert all(compute_products() == expected for _ in range(15))
    finally:
        pool.start_threads(1)
