"""Partitions of a product's output, and threads that steal from each other's queues."""

import ctypes
import mmap

import numpy as np
import pytest

from soapstone.kernels.constants import FIXED_POINT_BITS, SCRATCH_BYTES_PER_THREAD
from soapstone.kernels.matmul import partition as matmul_partition
from soapstone.kernels.matmul.products import accumulate_product, multiply
from soapstone.kernels.simd.tile import TILE_BYTES, TILE_COLUMNS, TILE_ROWS
from soapstone.kernels.threadpool import pool
from tests.support.products import FLOAT_PRECISIONS


@pytest.mark.parametrize("seed", range(4))
def test_segments_cover_the_output_once_and_fit_in_scratch_memory(seed):
    generator = np.random.default_rng(seed)
    part_counts = set()
    for _ in range(150):
        row_count, column_count = (2 ** generator.uniform(0, 11.5, 2)).astype(int).tolist()
        words = 16 * int(generator.integers(1, 41))
        depth = int(generator.choice([0, 1, 3, 9, 64]))
        thread_count = int(generator.integers(1, 70))
        group_count = int(generator.integers(1, 9))
        accumulate = bool(generator.integers(2))
        segments, queues, part_count = matmul_partition.build_partition(
            (row_count, column_count, 4096), (group_count, words, depth), thread_count, accumulate
        )
        assert part_count == len(set(segments[:-1, matmul_partition.FIRST_GROUP]))
        assert part_count == 1 or (accumulate and not depth)
        part_counts.add(part_count)
        visits = np.zeros((group_count, row_count, column_count), np.int8)
        for segment, unit_count in zip(segments, np.diff(segments[:, 0]), strict=False):
            _, first_row, stop_row, first_column, stop_column, first_group = segment
            strip_count = -(-(stop_row - first_row) // matmul_partition.STRIP_ROWS)
            groups = slice(first_group, first_group + unit_count // strip_count)
            visits[groups, first_row:stop_row, first_column:stop_column] += 1
            panel_count = -(-(stop_column - first_column) // TILE_COLUMNS)
            stack_bytes = -(-(stop_row - first_row) // TILE_ROWS) * panel_count * depth * TILE_BYTES
            assert matmul_partition.BLOCK_STACK + stack_bytes <= SCRATCH_BYTES_PER_THREAD
            assert 4 * panel_count * TILE_COLUMNS * words <= matmul_partition.PACKED_RIGHT_BYTES
        assert (visits == 1).all()
        assert len(queues) <= thread_count
        cuts = [0, *queues[:, matmul_partition.STOP_UNIT]]
        assert cuts == [*queues[:, matmul_partition.NEXT_UNIT], segments[-1, 0]]
    assert max(part_counts) > 1


@pytest.mark.parametrize("shape", [(6, 64), (13, 70)])
def test_threads_that_add_to_the_same_tiles_lose_no_token_block(shape):
    left, right = (np.ones((2**16, count), np.float32) for count in shape)
    accumulator = np.zeros(shape, np.int64)
    boundaries = np.arange(0, 2**16 + 1, 16)
    try:
        pool.start_threads(8)
        for _ in range(50):
            accumulate_product(accumulator, left, right, boundaries, 2.0**60)
    finally:
        pool.start_threads(1)
    assert (accumulator == 50 * 2**16 << FIXED_POINT_BITS).all()


@pytest.mark.parametrize("precision", FLOAT_PRECISIONS)
def test_more_threads_than_cores_give_the_same_bits_every_time(precision):
    generator = np.random.default_rng(0)
    left = generator.standard_normal((700, 2800), np.float32)
    right = generator.standard_normal((2800, 200), np.float32)
    boundaries = np.arange(0, 2801, 350)
    merge_counts = np.array([0, 1, 0, 2, 0, 1, 0, 3])
    transposed = left.T.copy()

    def compute_products():
        output = np.empty((700, 200), np.float32)
        sums = np.zeros((700, 200), np.int64)
        tree = boundaries, merge_counts
        multiply(output, left, right, *tree, transpose_right=False, precision=precision)
        accumulate_product(sums, transposed, right, boundaries, 2.0**60, precision=precision)
        return output.tobytes(), sums.tobytes()

    expected = compute_products()
    try:
        for thread_count in (2, 5, 40):
            pool.start_threads(thread_count)
            assert all(compute_products() == expected for _ in range(15))
    finally:
        pool.start_threads(1)


def create_guarded_ones(shape):
    """Return a matrix of ones that ends where an inaccessible page starts."""
    byte_count = 4 * shape[0] * shape[1]
    end = -(-byte_count // mmap.PAGESIZE) * mmap.PAGESIZE
    memory = np.frombuffer(mmap.mmap(-1, end + mmap.PAGESIZE), np.uint8)
    guard = ctypes.c_void_p(memory.ctypes.data + end)
    assert ctypes.CDLL(None).mprotect(guard, ctypes.c_size_t(mmap.PAGESIZE), 0) == 0
    matrix = memory[end - byte_count : end].view(np.float32).reshape(shape)
    matrix[:] = 1
    return matrix


@pytest.mark.parametrize("precision", FLOAT_PRECISIONS)
@pytest.mark.parametrize("shape", [(1, 1, 1), (50, 33, 70), (97, 48, 15), (64, 71, 129)])
def test_packing_reads_nothing_beyond_the_operands(shape, precision):
    row_count, length, column_count = shape
    tree = np.array([0, length]), np.array([0])
    left = create_guarded_ones(shape[:2])
    right = create_guarded_ones(shape[1:])
    transposed_left = create_guarded_ones((length, row_count))
    transposed_right = create_guarded_ones((column_count, length))
    outputs = np.zeros((2, row_count, column_count), np.float32)
    sums = np.zeros((row_count, column_count), np.int64)
    multiply(outputs[0], left, right, *tree, transpose_right=False, precision=precision)
    multiply(outputs[1], left, transposed_right, *tree, transpose_right=True, precision=precision)
    accumulate_product(sums, transposed_left, right, tree[0], 2.0**60, precision=precision)
    assert (outputs == length).all() and (sums == length * 2**30).all()
