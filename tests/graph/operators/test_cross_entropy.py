"""The language-model loss against float64 PyTorch, and its bits under cuts."""

import numpy as np
import pytest
import torch

from soapstone.graph.totals import LOSS
from soapstone.kernels.constants import FIXED_POINT_BITS
from soapstone.spec.mode import Mode
from soapstone.spec.precision import Precision
from tests.support.attention import generate_loss_inputs, run_loss
from tests.support.sharding import (
    get_relative_error,
    hash_arrays,
    use_threads,
)


@pytest.mark.parametrize(
    ("vocabulary_size", "magnitude", "tolerance"),
    [(1003, 1.0, 2e-6), (5, 1.0, 2e-6), (512, 50.0, 1e-4)],
)
def test_results_match_float64(vocabulary_size, magnitude, tolerance):
    inputs = generate_loss_inputs(vocabulary_size, magnitude)
    context, gradient, accumulator = run_loss(inputs)
    source, weight = (torch.tensor(x, dtype=torch.float64, requires_grad=True) for x in inputs)
    targets = torch.tensor(context.batch.targets)
    loss = torch.nn.functional.cross_entropy(source @ weight.T, targets, reduction="sum")
    loss.backward()
    assert not context.overflow
    assert context.get_total(LOSS)[0] / 2**FIXED_POINT_BITS == pytest.approx(loss.item(), rel=2e-7)
    assert get_relative_error(gradient, source.grad.numpy()) < tolerance
    assert get_relative_error(accumulator / 2**FIXED_POINT_BITS, weight.grad.numpy()) < tolerance


@pytest.mark.parametrize("precision", Precision)
@pytest.mark.parametrize(
    ("token_cuts", "degree", "thread_count"),
    [((), 2, 1), ((16, 71), 1, 3), ((40,), 3, 2), ((), 7, 4), (range(16, 104, 16), 16, 1)],
)
def test_bits_do_not_depend_on_cuts_or_threads(token_cuts, degree, thread_count, precision):
    expected_context, *expected = run_loss(generate_loss_inputs(), precision=precision)
    with use_threads(thread_count):
        context, *arrays = run_loss(generate_loss_inputs(), token_cuts, degree, precision=precision)
    assert all(array.any() for array in expected)
    assert context.totals == expected_context.totals
    assert hash_arrays(arrays) == hash_arrays(expected)


@pytest.mark.parametrize("degree", [1, 3])
def test_validation_computes_only_the_loss(degree):
    context, gradient, accumulator = run_loss(
        generate_loss_inputs(), degree=degree, mode=Mode.VALIDATION
    )
    assert context.totals == run_loss(generate_loss_inputs())[0].totals
    assert gradient is None and not accumulator.any()


@pytest.mark.parametrize("degree", [1, 3])
@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_non_finite_logit_is_flagged(value, degree):
    source, weight = generate_loss_inputs()
    weight[1001, 5] = value
    assert run_loss((source, weight), degree=degree, mode=Mode.VALIDATION)[0].overflow


def test_the_loss_has_no_fixed_point_limit():
    context = run_loss(
        generate_loss_inputs(), mode=Mode.VALIDATION, limit=2.0**FIXED_POINT_BITS * 50
    )[0]
    assert not context.overflow
    assert context.totals == run_loss(generate_loss_inputs())[0].totals
