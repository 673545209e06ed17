"""The checksums that kernels compute equal their definitions."""

import numpy as np
import pytest
from ml_dtypes import bfloat16

from soapstone.kernels.checksums import add_checksum, compute_checksum, track_accumulators
from soapstone.kernels.matmul.products import accumulate_product
from soapstone.kernels.rowwise.adamw import Coefficients, apply_adamw, convert_fixed_point
from soapstone.kernels.rowwise.column_sums import accumulate_column_sums
from soapstone.kernels.rowwise.embedding import accumulate_rows
from tests.support.sharding import use_threads


def compute_expected_checksum(values):
    words = values.flatten().view(np.uint32).astype(np.int64)
    return int((words * (2 * np.arange(words.size) + 1)).sum())


@pytest.mark.parametrize("shape", [(1, 1), (37, 1), (5, 23), (700, 61), (3, 40_001)])
def test_checksum_does_not_depend_on_the_layout(shape):
    padded = np.random.default_rng(0).standard_normal((shape[0], shape[1] + 3), np.float32)
    for matrix in (padded[:, :-3], padded[:, :-3].copy()):
        checksum = np.zeros(1, np.int64)
        with use_threads(3):
            add_checksum(checksum, matrix)
        assert checksum[0] == compute_checksum(matrix) == compute_expected_checksum(matrix)
        rounded = matrix.astype(bfloat16).astype(np.float32)
        assert compute_checksum(matrix, is_rounded=True) == compute_expected_checksum(rounded)


@pytest.mark.parametrize("limit", [2.0**50, 2.0**32])
@pytest.mark.parametrize("shape", [(7, 70), (200, 300)])
def test_accumulating_kernels_report_what_they_add(shape, limit):
    generator = np.random.default_rng(0)
    left, right = (generator.standard_normal((3000, size), np.float32) for size in shape)
    blocks = np.arange(0, 3001, 250)
    accumulators = [np.zeros(size, np.int64) for size in (shape, shape, (shape[1], 1))]
    checksums = np.zeros((3, 1), np.int64)
    with use_threads(4), track_accumulators(list(zip(accumulators, checksums, strict=True))):
        accumulate_product(accumulators[0], left, right, blocks, limit)
        accumulate_rows(accumulators[1], right, np.arange(3000) % 9, 0, limit)
        accumulate_column_sums(accumulators[2], right, blocks, limit)
    assert checksums[:, 0].tolist() == [accumulator.sum() for accumulator in accumulators]
    assert checksums.all()


@pytest.mark.parametrize("weight_scale", [0.99, -0.5])
@pytest.mark.parametrize("size", [5, 4096, 20_003])
def test_optimizer_kernels_report_what_they_read_and_write(size, weight_scale):
    generator = np.random.default_rng(0)
    arrays = generator.random((4, size), np.float32)
    accumulator = generator.integers(-(2**62), 2**62, size)
    integer_sum = accumulator.sum()
    checksums = np.zeros(2, np.int64)
    convert_fixed_point(arrays[3], accumulator, 2.0**-62, checksums)
    assert checksums.tolist() == [integer_sum, compute_expected_checksum(arrays[3])]
    coefficients = Coefficients(0.7, 0.9, 0.1, 0.95, 0.05, weight_scale, 3e-3, 1.1, 1e-8)
    expected = list(map(compute_expected_checksum, arrays))
    checksums = np.zeros((2, 7), np.int64)
    with use_threads(3):
        apply_adamw(*arrays, coefficients, checksums[0], is_dry_run=True)
        apply_adamw(*arrays, coefficients, checksums[1])
    expected += map(compute_expected_checksum, arrays[:3])
    assert checksums.tolist() == [expected, expected]
