"""The vector intrinsics against NumPy."""

import platform

import numpy as np
import pytest

from soapstone.kernels import simd
from soapstone.kernels.constants import FIXED_POINT_BITS
from soapstone.kernels.jit.compiler import Float32Array, Float32Matrix, Int64Array, Int64Matrix
from soapstone.kernels.threadpool.pool import kernel
from tests.support.kernel_processes import AVX2_ENVIRONMENT, run_python


@kernel
def compute_floats(item: int, scratch: int, output: Float32Matrix, source: Float32Matrix):
    left = simd.load(np.float32, simd.get_row_address(source, 0))
    right = simd.load(np.float32, simd.get_row_address(source, 1))
    total = left
    total += 0.1
    results = (
        total,
        1 - left * right / 3,
        simd.sqrt(abs(-left)),
        simd.fma(left, right, 2),
        simd.maximum(left, right),
        simd.minimum(left, right),
        simd.select(~(left < right) & (left != 0), left, 7),
        simd.round_even(left),
        simd.convert(np.float32, simd.convert(np.float64, left) * 0.1),
        simd.broadcast(np.float32, simd.sum_lanes(left)),
        simd.broadcast(np.float32, simd.max_lanes(left)),
        simd.load_masked(np.float32, simd.get_address(source), 5),
        simd.get_lane_indices(np.float32) + left[3],
    )
    for row in range(len(results)):
        simd.store(simd.get_row_address(output, row), results[row])
    return simd.any_lane(right != right)


def test_float_operations_equal_numpy():
    source = np.random.default_rng(0).normal(0, 3, (2, 16)).astype(np.float32)
    source[:, :3] = [[2.5, -0.0, 1], [1, 0.0, np.nan]]
    left, right = source
    output = np.empty((13, 16), np.float32)
    assert compute_floats.run(1, output, source)
    total = left
    for width in (8, 4, 2, 1):
        total = total[:width] + total[width:]
    expected = [
        left + np.float32(0.1),
        1 - left * right / 3,
        np.sqrt(abs(left)),
        left.astype(np.float64) * right + 2,
        np.where(left > right, left, right),
        np.where(left < right, left, right),
        np.where(~(left < right) & (left != 0), left, 7),
        np.rint(left),
        left.astype(np.float64) * 0.1,
        np.full(16, total),
        np.full(16, left.max()),
        np.where(np.arange(16) < 5, left, 0),
        np.arange(16, dtype=np.float32) + left[3],
    ]
    np.testing.assert_array_equal(output.view(np.int32), np.float32(expected).view(np.int32))


@kernel
def compute_integers(item: int, scratch: int, output: Int64Matrix, source: Float32Array):
    values = simd.load(np.float32, simd.get_address(source))
    signed = simd.bitcast(np.int32, values)
    unsigned = simd.bitcast(np.uint32, values)
    results = (
        simd.convert(np.int64, values),
        simd.convert(np.int64, simd.convert(np.int32, values)),
        simd.convert(np.int64, signed >> 5),
        simd.convert(np.int64, ((unsigned >> 5) * 0x9E3779B9 ^ 3 | 8) << 1),
        simd.broadcast(np.int64, simd.convert(np.int64, source[1])),
    )
    for row in range(len(results)):
        simd.store_masked(simd.get_row_address(output, row), results[row], 15)


def test_integer_operations_equal_numpy():
    source = np.arange(-8, 8, dtype=np.float32) + 0.5
    output = np.full((5, 16), 99)
    compute_integers.run(1, output, source)
    expected = np.int64(
        [
            np.rint(source),
            np.rint(source),
            source.view(np.int32) >> 5,
            ((source.view(np.uint32) >> 5) * 0x9E3779B9 ^ 3 | 8) << 1,
            np.full(16, -6),
        ]
    )
    expected[:, 15] = 99
    np.testing.assert_array_equal(output, expected)


@kernel
def transpose_matrix(item: int, scratch: int, output: Float32Matrix, source: Float32Matrix):
    target = simd.get_address(output)
    (row_count, column_count) = source.shape
    address = simd.get_address(source)
    simd.transpose_tile(target, 64, address, source.strides[0], row_count, column_count)


@pytest.mark.parametrize("shape", [(16, 16), (5, 11), (20, 30)])
def test_transpose_pads_with_zeros(shape):
    source = np.random.default_rng(0).random(shape, np.float32)
    output = np.ones((16, 16), np.float32)
    transpose_matrix.run(1, output, source)
    np.testing.assert_array_equal(output, np.pad(source.T, (0, 16))[:16, :16])


@kernel
def accumulate(item: int, scratch: int, totals: Int64Array, source: Float32Array, limit: float):
    values = simd.load(np.float32, simd.get_address(source))
    integers = simd.accumulate_fixed_point(simd.get_address(totals), values, limit, len(totals))
    return simd.sum_lanes(integers) % 2**60


def test_fixed_point_rounds_ties_to_even_and_ignores_masked_lanes():
    source = np.float32([0.5, 1.5, -2.5, 2.0**40, *[np.nan] * 12]) / 2**FIXED_POINT_BITS
    totals = np.full(16, 10)
    assert accumulate.run(1, totals[:4], source, 2.0**40 + 1) == 2**40
    assert totals.tolist() == [10, 12, 8, 2**40 + 10, *[10] * 12]


@pytest.mark.parametrize(
    ("value", "limit"),
    [(np.nan, 1e9), (np.inf, np.inf), (-1.0, 2.0**FIXED_POINT_BITS), (2.0**35, 1e30), (3e38, 1e9)],
)
def test_fixed_point_adds_no_values_beyond_the_limit(value, limit):
    totals = np.zeros(16, np.int64)
    assert accumulate.run(1, totals, np.full(16, value, np.float32), limit) == 0
    assert not totals.any()


def test_fixed_point_is_exact_at_every_magnitude():
    generator = np.random.default_rng(0)
    mantissas = [1, 1.5, 1.25, 1.75, 2 - 2.0**-23, 1 + 2.0**-23, *generator.uniform(1, 2, 2)]
    for exponent in range(-2, 63):
        scaled = np.outer([1, -1], np.float32(mantissas)).ravel() * 2.0**exponent
        totals = np.zeros(16, np.int64)
        accumulate.run(1, totals, np.float32(scaled / 2**FIXED_POINT_BITS), 2.0**63)
        assert totals.tolist() == [round(value) for value in scaled.tolist()]


@pytest.mark.skipif(platform.machine() != "x86_64", reason="AVX2 needs an x86-64 CPU")
def test_fixed_point_is_exact_with_avx2():
    function = test_fixed_point_is_exact_at_every_magnitude.__name__
    run_python(f"from tests.kernels.test_simd import {function}; {function}()", AVX2_ENVIRONMENT)
