"""Activations in place. Their values are tested through the operators."""

import itertools

import numpy as np
import pytest

from soapstone.kernels.rowwise.activation import apply_activation, compute_activation_gradients
from tests.support.rowwise import generate_matrix

SHAPE = (3, 37)


@pytest.mark.parametrize("index", range(2))
def test_output_may_replace_an_input(index):
    inputs = generate_matrix(0, (2, *SHAPE))
    expected = np.empty(SHAPE, np.float32)
    apply_activation("silu", expected, inputs)
    apply_activation("silu", inputs[index], inputs)
    assert np.array_equal(inputs[index], expected)


@pytest.mark.parametrize("indices", list(itertools.permutations(range(3), 2)))
def test_gradients_may_replace_operands(indices):
    operands = generate_matrix(0, (3, *SHAPE))
    expected = np.empty((2, *SHAPE), np.float32)
    compute_activation_gradients("silu", expected, operands[0], operands[1:])
    outputs = [operands[index] for index in indices]
    compute_activation_gradients("silu", outputs, operands[0], operands[1:])
    assert np.array_equal(outputs, expected)
