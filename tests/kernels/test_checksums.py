"""The checksums that kernels compute equal their definitions."""

import numpy as np
import pytest
from ml_dtypes import bfloat16

from soapstone.kernels import array_tables
from soapstone.kernels.checksums import (
    add_checksum,
    compute_checksum,
    compute_checksums,
    copy_with_checksums,
    track_accumulators,
)
from soapstone.kernels.matmul.products import accumulate_product
from soapstone.kernels.rowwise.adamw import (
    ChunkUpdate,
    Coefficients,
    Conversion,
    apply_updates,
    convert_sums,
)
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
def test_optimizer_kernels_report_what_they_read_and_write(weight_scale):
    """One launch has chunks of less than one work item, of exactly one, and of several."""
    generator = np.random.default_rng(0)
    chunks = [generator.random((4, size), np.float32) for size in (5, 16384, 4096, 70_003, 1)]
    accumulators = [generator.integers(-(2**62), 2**62, len(arrays[0])) for arrays in chunks]
    integer_sums = [accumulator.sum() for accumulator in accumulators]
    checksums = np.zeros((len(chunks), 2), np.int64)
    operands = zip(chunks, accumulators, checksums, strict=True)
    convert_sums([Conversion(a[3], sums, 2.0**-62, checksums=row) for a, sums, row in operands])
    assert checksums[:, 0].tolist() == integer_sums
    assert checksums[:, 1].tolist() == [compute_expected_checksum(a[3]) for a in chunks]
    coefficients = Coefficients(0.7, 0.9, 0.1, 0.95, 0.05, weight_scale, 3e-3, 1.1, 1e-8)
    expected = [list(map(compute_expected_checksum, arrays)) for arrays in chunks]
    checksums = np.zeros((2, len(chunks), 7), np.int64)
    with use_threads(3):
        for rows, is_dry_run in zip(checksums, (True, False), strict=True):
            updates = list(map(ChunkUpdate, chunks, [coefficients] * len(chunks), rows))
            apply_updates(updates, is_dry_run=is_dry_run)
    for row, arrays in zip(expected, chunks, strict=True):
        row += map(compute_expected_checksum, arrays[:3])
    assert checksums.tolist() == [expected, expected]


@pytest.mark.parametrize("dtype", [np.float32, np.uint16])
def test_copies_of_several_launches_have_their_checksums(monkeypatch, dtype):
    monkeypatch.setattr(array_tables, "_LAUNCH_ELEMENTS_PER_THREAD", 5000)
    generator = np.random.default_rng(0)
    shapes = [(1, 1), (300, 61), (37, 1), (5, 23), (2, 20_001), (9, 9)]
    sources = [generator.standard_normal((n, m + 2), np.float32)[:, 2:] for n, m in shapes]
    targets = [np.empty(shape, dtype) for shape in shapes]
    with use_threads(3):
        checksums = copy_with_checksums(list(zip(sources, targets, strict=True)))
        assert compute_checksums(targets) == checksums
    value_type = np.float32 if dtype is np.float32 else bfloat16
    for source, target, checksum in zip(sources, targets, checksums, strict=True):
        assert np.array_equal(target.view(value_type), source.astype(value_type))
        assert checksum == compute_expected_checksum(source.astype(value_type).astype(np.float32))
