"""Statistics of the counter-based generator. Limits are five standard deviations."""

import math

import numpy as np
import pytest

from soapstone.kernels import simd
from soapstone.kernels.jit.compiler import Int32Matrix, Int64Array
from soapstone.kernels.random import derive_key, derive_stream_key, generate_bits
from soapstone.kernels.threadpool.pool import kernel


@kernel
def _generate_row(
    row: int, scratch: int, output: Int32Matrix, key: int, counters: Int64Array
) -> None:
    for column in range(0, output.shape[1], 16):
        lanes = simd.convert(
            np.uint32, simd.load(np.int64, simd.get_address(counters) + 8 * column)
        )
        bits = generate_bits(derive_key(key, row), lanes)
        simd.store(simd.get_row_address(output, row) + 4 * column, bits)


def generate_values(counters, row_count):
    """Return one row of values for each of `row_count` consecutive child keys."""
    output = np.empty((row_count, len(counters)), np.int32)
    _generate_row.run(row_count, output, derive_stream_key(0, "test"), counters)
    return output.view(np.uint32)


def assert_uniform(values, bin_count):
    counts = np.bincount(values.ravel(), minlength=bin_count)
    chi_square = ((counts - counts.mean()) ** 2).sum() / counts.mean()
    assert abs(chi_square - (bin_count - 1)) < 5 * math.sqrt(2 * (bin_count - 1))


@pytest.mark.parametrize("shift", [0, 8, 16, 24])
@pytest.mark.parametrize(("row_lag", "column_lag"), [(0, 1), (0, 2), (0, 16), (1, 0), (1, 1)])
def test_pairs_of_neighbouring_bytes_are_uniform(shift, row_lag, column_lag):
    values = generate_values(np.arange(1024), 1024) >> shift & 255
    first = values[: 1024 - row_lag, : 1024 - column_lag]
    assert_uniform(first << 8 | values[row_lag:, column_lag:], 1 << 16)


def test_one_long_stream_is_uniform():
    values = generate_values(np.arange(1 << 21), 1)
    assert_uniform(values >> 16, 1 << 16)
    assert_uniform(values & 0xFFFF, 1 << 16)


def test_each_counter_bit_flips_each_output_bit_half_of_the_time():
    counters = np.arange(256)
    values = generate_values(counters, 256)
    for bit in range(32):
        flips = values ^ generate_values(counters ^ (1 << bit), 256)
        rates = np.unpackbits(flips.view(np.uint8)).reshape(-1, 32).mean(axis=0)
        # Flipping a low bit yields each pair twice, so only half of the samples are independent.
        assert np.abs(rates - 0.5).max() < 5 * 0.5 / math.sqrt(flips.size / 2)


def test_stream_keys_are_distinct_int64_values():
    keys = {derive_stream_key(seed, name) for seed in range(-5, 200) for name in ("1", "11", "a")}
    assert len(keys) == 205 * 3
    assert all(-(2**63) <= key < 2**63 for key in keys)
