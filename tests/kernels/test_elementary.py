"""The elementary functions against the C library's float64 results."""

import math

import numpy as np
import pytest
from numba import njit

from soapstone.kernels import elementary
from soapstone.kernels.simd import get_address, load_masked, store_masked


def vectorize_function(function):
    @njit
    def apply_in_place(values):
        for index in range(0, len(values), 16):
            address = get_address(values) + 4 * index
            count = len(values) - index
            store_masked(address, function(load_masked(np.float32, address, count)), count)
        return values

    return lambda values: apply_in_place(np.array(values, np.float32))


def sample_range(low, high):
    magnitudes = np.geomspace(1e-30, max(-low, high), 50_000)
    values = np.concatenate([np.linspace(low, high, 100_000), magnitudes, -magnitudes])
    return values[(low <= values) & (values <= high)].astype(np.float32)


INF = math.inf
NAN = math.nan
VECTOR_CASES = {
    "exp": (np.exp, -87, 88, {0: 1, -88: 0, -INF: 0, 89: INF, 1e30: INF, INF: INF}),
    "exp2": (np.exp2, -125, 127, {0: 1, 10: 1024, -127: 0, -1e30: 0, -INF: 0}),
    "log": (np.log, 1e-30, 1e30, {1: 0, 0: -INF, 1e-40: -INF, -1: NAN, -INF: NAN, INF: INF}),
    "erf": (np.vectorize(math.erf), -6, 6, {0: 0, 1e30: 1, INF: 1, -INF: -1}),
}


@pytest.mark.parametrize("name", VECTOR_CASES)
def test_vector_function_is_within_two_ulp_and_handles_special_values(name):
    reference, low, high, special_values = VECTOR_CASES[name]
    function = vectorize_function(getattr(elementary, name))
    values = sample_range(low, high)
    expected = reference(values.astype(np.float64))
    errors = np.abs(function(values) - expected) / np.spacing(np.abs(expected).astype(np.float32))
    assert errors.max() < 2
    np.testing.assert_array_equal(function([*special_values, NAN]), [*special_values.values(), NAN])


@pytest.mark.parametrize(
    ("name", "low", "high"),
    [("exp", -700, 700), ("log", 1e-30, 1e30), ("sin", -1e6, 1e6), ("cos", -1e6, 1e6)],
)
def test_scalar_function_is_within_two_ulp(name, low, high):
    function = getattr(elementary, f"compute_{name}")
    reference = getattr(math, name)
    for value in sample_range(low, high)[::7].tolist():
        assert abs(function(value) - reference(value)) <= 2 * math.ulp(reference(value))


def test_scalar_special_values():
    assert [elementary.compute_exp(x) for x in (0.0, -800.0, 800.0)] == [1, 0, INF]
    assert [elementary.compute_log(x) for x in (1.0, 0.0, INF)] == [0, -INF, INF]
    assert math.isnan(elementary.compute_log(-1.0)) and math.isnan(elementary.compute_exp(NAN))
    assert (elementary.compute_cos(0.0), elementary.compute_cos(math.pi)) == (1, -1)


@pytest.mark.parametrize(
    ("base", "exponent"), [(0.9, 1.0), (0.999, 1e5), (1e4, 0.96875), (0.0, 3.0), (0.0, 0.0)]
)
def test_power(base, exponent):
    assert elementary.compute_power(base, exponent) == pytest.approx(base**exponent, 1e-13, 0)
