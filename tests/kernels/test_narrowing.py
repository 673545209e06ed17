"""Conversions between float32 and bfloat16, against ml_dtypes."""

import ml_dtypes
import numpy as np
import pytest

from soapstone.kernels.rowwise.narrowing import convert_matrix, get_upper_half

SHAPES = [(1, 1), (3, 16), (5, 37), (70, 300)]


def draw_matrix(shape):
    values = np.random.default_rng(0).normal(size=shape).astype(np.float32)
    values.flat[::7] = 1 + 2.0**-8  # A tie, which rounds to the even neighbor.
    return values


@pytest.mark.parametrize("shape", SHAPES)
def test_narrowing_rounds_to_nearest_even_and_keeps_the_neighbors(shape):
    values = draw_matrix(shape)
    padded = np.full((shape[0], shape[1] + 3), 7, np.uint16)
    convert_matrix(padded[:, :-3], values)
    assert np.array_equal(padded[:, :-3], values.astype(ml_dtypes.bfloat16).view(np.uint16))
    assert (padded[:, -3:] == 7).all()


@pytest.mark.parametrize("shape", SHAPES)
def test_a_matrix_widens_from_its_own_upper_half(shape):
    values = draw_matrix(shape)
    target = np.zeros(shape, np.float32)
    convert_matrix(get_upper_half(target), values, is_serial=True)
    convert_matrix(target, get_upper_half(target), is_serial=True)
    assert np.array_equal(target, values.astype(ml_dtypes.bfloat16).astype(np.float32))
