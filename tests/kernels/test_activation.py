"""Activations in place. Their values are tested through the operators."""

import itertools

import numpy as np
import pytest

from soapstone.kernels.experts.activation import activate_slots, compute_slot_gradients
from soapstone.kernels.rowwise.activation import apply_activation, compute_activation_gradients
from soapstone.kernels.rowwise.elementwise import add_matrices
from tests.support.products import encode_bfloat16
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


def compute_dense_results(function, operands):
    results = np.empty((4, *operands[0].shape), operands.dtype)
    apply_activation(function, results[0], operands[1:])
    compute_activation_gradients(function, results[1:3], operands[0], operands[1:])
    add_matrices(results[3], *operands[1:])
    return results


def compute_slot_results(function, operands):
    results = np.empty((4, *operands[0].shape), operands.dtype)
    gates = np.full((len(operands[0]), 1), 0.75, np.float32)
    tree = np.array([0, operands.shape[2]]), np.array([0])
    activate_slots(function, results[0], gates, 1, *operands[1:])
    compute_slot_gradients(function, results[1:], np.empty_like(gates), gates, operands, tree)
    return results


@pytest.mark.parametrize("compute_results", [compute_dense_results, compute_slot_results])
@pytest.mark.parametrize("function", ["silu", "gelu"])
@pytest.mark.parametrize("encode", [np.asarray, encode_bfloat16])
def test_loops_over_whole_vectors_equal_the_general_ones(compute_results, function, encode):
    operands = encode(generate_matrix(0, (3, 5, 49)))
    expected = compute_results(function, operands)[..., :48]
    assert compute_results(function, operands[..., :48]).tobytes() == expected.tobytes()
