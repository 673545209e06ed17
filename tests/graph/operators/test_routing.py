"""The selection of experts, against float64."""

import numpy as np
import pytest
import torch

from soapstone.kernels.constants import MAX_EXPERT_COUNT
from soapstone.kernels.experts.routing import (
    compute_gates,
    compute_logit_gradient,
    compute_penalties,
)
from tests.support.rowwise import generate_matrix


def select_experts(logits, top_k, renormalize=False):
    logits = np.array(logits, np.float32)
    gates = np.full_like(logits, np.nan)
    compute_gates(gates, logits, top_k, renormalize)
    return gates


@pytest.mark.parametrize("renormalize", [False, True])
@pytest.mark.parametrize(
    ("expert_count", "top_k"), [(1, 1), (7, 7), (33, 4), (MAX_EXPERT_COUNT, MAX_EXPERT_COUNT)]
)
def test_gates_their_gradient_and_the_loads_match_float64(expert_count, top_k, renormalize):
    values = 3 * generate_matrix(1, (9, expert_count))
    logits = torch.tensor(values, dtype=torch.float64, requires_grad=True)
    probabilities, experts = logits.softmax(-1).topk(top_k)
    probabilities = probabilities / (probabilities.sum(-1, keepdim=True) if renormalize else 1)
    expected = torch.zeros_like(logits).scatter(1, experts, probabilities)
    gates = select_experts(values, top_k, renormalize)
    np.testing.assert_allclose(gates, expected.detach(), rtol=3e-6)

    gradient = generate_matrix(2, values.shape) * (gates != 0)
    expected.backward(torch.from_numpy(gradient))
    actual = np.empty_like(values)
    loads = compute_logit_gradient(actual, gradient, values, top_k, renormalize).sum(axis=0)
    np.testing.assert_allclose(actual, logits.grad, atol=1e-6)
    np.testing.assert_array_equal(loads, np.bincount(experts.ravel(), minlength=expert_count))


def test_a_tie_goes_to_the_lower_index():
    gates = select_experts([[0, -0.0, 0, 0, 0], [1, 2, 1, 2, 1], [0, 1, 3, 1, 1]], 3)
    assert [np.flatnonzero(row).tolist() for row in gates] == [[0, 1, 2], [0, 1, 3], [1, 2, 3]]


@pytest.mark.parametrize("renormalize", [False, True])
@pytest.mark.parametrize("column", range(5))
@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf])
def test_a_logit_that_is_not_finite_selects_no_further_expert(value, column, renormalize):
    logits = np.arange(5.0)[None]
    logits[0, column] = value
    assert np.count_nonzero(select_experts(logits, 2, renormalize)) == 2


def test_a_sample_weighs_in_the_balancing_loss_by_its_unmasked_targets():
    """Three samples of two tokens select one of two experts in each of two layers."""
    counts = np.array([[2, 0], [1, 1]] * 3, np.float32)
    loss_mask = np.array([1, 1, 0, 1, 0, 0])
    penalties = np.full((5, 2), np.nan, np.float32)
    compute_penalties(penalties, 1, counts, np.array([0, 2, 4, 6]), loss_mask, 2)
    expected = np.outer([2, 1, 1, 0, 0], [3, 1]) * 2 / 4**2
    np.testing.assert_array_equal(penalties, expected)


def test_the_counts_of_many_experts_take_at_most_1_mib():
    logits = np.random.default_rng(0).normal(size=(256, 4096)).astype(np.float32)
    loads = compute_logit_gradient(np.empty_like(logits), np.zeros_like(logits), logits, 1, False)
    assert loads.nbytes <= 1 << 20
    assert np.array_equal(loads.sum(axis=0), np.bincount(logits.argmax(axis=1), minlength=4096))
