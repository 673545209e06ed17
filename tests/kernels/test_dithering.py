"""Dithered rounding is unbiased, and independent of how a gradient is cut into tiles."""

import numpy as np
import pytest

from soapstone.kernels import simd
from soapstone.kernels.checksums import compute_checksum, track_accumulators
from soapstone.kernels.constants import OVERFLOW_MASK
from soapstone.kernels.dithering import accumulate_dithered, add_target_checksum, build_target
from soapstone.kernels.gradient_rounding import (
    INT32_LIMIT,
    ROW_CODE_COUNT,
    ROW_CODE_FACTOR,
    GradientRounding,
)
from soapstone.kernels.jit.compiler import Float32Matrix, Int64Array
from soapstone.kernels.rowwise.adamw import Coefficients, apply_adamw, compute_row_codes
from soapstone.kernels.rowwise.dithered_embedding import accumulate_dithered_rows
from soapstone.kernels.rowwise.dithered_sums import convert_dithered_sums
from soapstone.kernels.threadpool.pool import kernel
from tests.support.sharding import use_threads

SHAPE = (13, 151)
SCALES = (0.7 * 2.0 ** (np.arange(ROW_CODE_COUNT) % 8)).astype(np.float32)
ROW_CODES = np.arange(SHAPE[0], dtype=np.uint16) * 19 * ROW_CODE_FACTOR
both_types = pytest.mark.parametrize("dtype", [np.int32, np.int64])


@kernel
def _add_blocks(item: int, scratch: int, target: Int64Array, values: Float32Matrix) -> int:
    row_count, column_count = values.shape
    mask, checksum = accumulate_dithered(
        target, simd.get_address(values), values.strides[0], 0, row_count, 0, column_count, item
    )
    add_target_checksum(target, checksum)
    return mask


def add_blocks(sums, values, block_count=1, first_row=0, first_column=0):
    row_codes = ROW_CODES[first_row : first_row + len(sums)]
    rounding = GradientRounding(row_codes, SCALES, first_row, first_column, -77, 2.0**50)
    mask = _add_blocks.run_serial(block_count, build_target(sums, rounding), values)
    return mask & -mask


def create_values(deviation=1.0):
    return np.random.default_rng(0).normal(0, deviation, SHAPE).astype(np.float32)


@both_types
@pytest.mark.parametrize("deviation", [1e-2, 30.0])
def test_errors_of_equal_blocks_average_out(dtype, deviation):
    values = create_values(deviation)
    values[:, 5] = 0
    sums = np.zeros(SHAPE, dtype)
    checksum = np.zeros(1, np.int64)
    with track_accumulators([(sums, checksum)]):
        add_blocks(sums, values, 4096)
    errors = sums - 4096 * (values * SCALES[ROW_CODES >> 8, None]).astype(np.float64)
    assert abs(errors).max() < 5 * 32  # The deviation is at most 0.5 * sqrt(4096).
    assert abs(errors.mean()) < 5 * 32 / errors.size**0.5
    assert not sums[:, 5].any()
    assert checksum[0] == sums.sum()


@both_types
@pytest.mark.parametrize("deviation", [1.0, 1e5])
def test_bits_depend_on_neither_the_cut_nor_the_type(dtype, deviation):
    values = create_values(deviation)
    expected = np.zeros(SHAPE, np.int32)
    add_blocks(expected, values, 3)
    sums = np.zeros(SHAPE, dtype)
    for rows in (slice(0, 4), slice(4, 13)):
        for columns in (slice(0, 3), slice(3, 70), slice(70, 151)):
            add_blocks(sums[rows, columns], values[rows, columns], 3, rows.start, columns.start)
    np.testing.assert_array_equal(sums, expected)


@both_types
@pytest.mark.parametrize("column", [0, 150])
@pytest.mark.parametrize("value", [np.nan, -np.inf, 2.0**51])
def test_overflow_is_flagged_and_keeps_the_checksum(dtype, column, value):
    values = create_values()
    values[0, column] = value
    sums = np.zeros(SHAPE, dtype)
    checksum = np.zeros(1, np.int64)
    with track_accumulators([(sums, checksum)]):
        assert add_blocks(sums, values, 2) == OVERFLOW_MASK
    assert (int(checksum[0]) - int(sums.sum())) % 2 ** (8 * sums.itemsize) == 0


def test_int64_sums_hold_values_beyond_the_int32_limit():
    values = np.zeros(SHAPE, np.float32)
    values[0, 20] = 64 * INT32_LIMIT
    sums = np.zeros(SHAPE, np.int64)
    assert add_blocks(sums, values) == 1 << 16
    assert sums[0, 20] == values[0, 20] * SCALES[0]
    assert add_blocks(np.zeros(SHAPE, np.int32), values) == OVERFLOW_MASK


def test_the_checksum_of_large_int32_terms_is_exact():
    values = np.tile(
        (0.9 * INT32_LIMIT / SCALES[ROW_CODES >> 8, None]).astype(np.float32), SHAPE[1]
    )
    sums = np.zeros(SHAPE, np.int32)
    checksum = np.zeros(1, np.int64)
    with track_accumulators([(sums, checksum)]):
        assert add_blocks(sums, values) == 1 << 1
    assert checksum[0] == sums.sum()


def test_errors_of_neighbors_are_uncorrelated():
    values = np.tile(0.5 / SCALES[ROW_CODES >> 8, None], SHAPE[1])
    sums = np.zeros(SHAPE, np.int32)
    add_blocks(sums, values, 4096)
    errors = (sums - 2048) / 32
    assert errors.std() == pytest.approx(1, abs=0.1)
    for shift in ((0, 1), (1, 0), (1, 1), (0, 16), (0, 64)):
        assert abs((errors * np.roll(errors, shift, (0, 1))).mean()) < 0.1


def test_mismatched_row_codes_are_rejected():
    rounding = GradientRounding(ROW_CODES, SCALES, 0, 0, 0, 2.0**50)
    with pytest.raises(ValueError, match="expected 14 uint16 row_codes"):
        build_target(np.zeros((14, 3), np.int32), rounding)


@pytest.mark.parametrize("thread_count", [1, 3])
def test_an_embedding_rounds_each_row_once_for_each_block(thread_count):
    generator = np.random.default_rng(0)
    gradient = generator.standard_normal((300, SHAPE[1]), np.float32)
    indices = 99 + generator.zipf(1.4, 300) % 16
    block_keys = np.arange(300) // 100
    terms = np.zeros((3, 16, SHAPE[1]), np.float32)
    np.add.at(terms, (block_keys, indices - 99), gradient)
    terms[:, 3] = 0
    expected, sums = np.zeros((2, *SHAPE), np.int64)
    for key, term in enumerate(terms):
        earlier_keys = np.zeros(SHAPE, np.int64)
        add_blocks(earlier_keys, term[1:14], key)
        add_blocks(expected, term[1:14], key + 1)
        expected -= earlier_keys
    target = build_target(sums, GradientRounding(ROW_CODES, SCALES, 0, 0, -77, 2.0**50))
    with use_threads(thread_count):
        accumulate_dithered_rows(target, gradient, indices, range(100, 113), block_keys, 102)
    np.testing.assert_array_equal(sums, expected)


@both_types
@pytest.mark.parametrize("dropped_bits", [0, 4])
def test_conversion_is_unbiased_and_reports_its_checksums(dtype, dropped_bits):
    integers = 16 * create_values(100.0).astype(dtype) + 3
    accumulator = integers.flatten()
    gradient = np.empty(integers.size, np.float32)
    checksums = np.zeros(2, np.int64)
    units = (2.0 ** -(np.arange(ROW_CODE_COUNT) % 40)).astype(np.float32)
    square_sums, _ = convert_dithered_sums(
        gradient, accumulator, ROW_CODES, units, dropped_bits, 5, checksums
    )
    errors = gradient.reshape(SHAPE) / units[ROW_CODES >> 8, None] - integers
    assert set(errors.flat) == ({-3, 13} if dropped_bits else {0})
    assert abs(errors.mean()) < 0.7
    assert square_sums.sum() == pytest.approx(np.square(gradient, dtype=np.float64).sum())
    assert checksums.tolist() == [integers.sum(), compute_checksum(gradient)]
    assert not accumulator.any()


def test_the_update_writes_the_row_codes_of_its_second_moment():
    row_magnitudes = np.append(2.0 ** np.arange(-48, 48, 8), 0)[:, None]
    weights, first_moment, second_moment = np.zeros((3, SHAPE[0] * SHAPE[1]), np.float32)
    gradient = (create_values() * row_magnitudes).astype(np.float32).ravel()
    coefficients = Coefficients(1.0, 0.9, 0.1, 0.95, 0.05, 1.0, 1e-3, 1.0, 1e-8)
    row_codes, loaded_codes = np.ones((2, SHAPE[0]), np.uint16)
    apply_adamw(weights, first_moment, second_moment, gradient, coefficients, None, row_codes)
    compute_row_codes(loaded_codes, second_moment)
    exponents = second_moment.reshape(SHAPE).mean(axis=1).view(np.int32) >> 23
    assert row_codes.tolist() == loaded_codes.tolist() == (exponents * ROW_CODE_FACTOR).tolist()
