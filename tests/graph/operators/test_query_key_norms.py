"""Norms over the head dimension: of each head, and of the whole projection."""

import numpy as np
import pytest
import torch

from soapstone.graph.dimension import build_head_dimension, build_uncut_dimension
from soapstone.graph.operators.head_norm import HeadRmsNorm
from soapstone.graph.operators.norm import RmsNorm
from soapstone.graph.tensor import Parameter, Tensor
from soapstone.kernels.constants import FIXED_POINT_BITS
from tests.support.rowwise import EPSILON, TOKEN_BLOCK, Case, build_case, generate_matrix, run_case
from tests.support.sharding import use_threads

HEAD_COUNT = 6


def build_norm_case(is_per_head, head_size, has_unit_offset=False):
    source = Tensor("source", build_head_dimension("heads", 2, HEAD_COUNT // 2, head_size))
    features = build_uncut_dimension("features", head_size) if is_per_head else source.features
    weight = Parameter("weight", features, None, 0.0, 0.0)
    arguments = ("norm", source, weight, EPSILON)
    if is_per_head:
        operator = HeadRmsNorm(*arguments, has_unit_offset=has_unit_offset)
    else:
        operator = RmsNorm(*arguments, has_unit_offset=has_unit_offset, allows_feature_cuts=True)
    batch = build_case("add").batch
    shape = (batch.row_count, source.features.size)
    values = {
        source: generate_matrix(1, shape),
        operator.output.gradient: generate_matrix(2, shape),
        weight: generate_matrix(3, (features.size, 1)),
    }
    return Case(operator, batch, values)


@pytest.mark.parametrize("has_unit_offset", [False, True])
@pytest.mark.parametrize("head_size", [2, 20, 128, 1600])
@pytest.mark.parametrize("is_per_head", [False, True])
def test_values_match_float64_and_no_cut_changes_a_bit(is_per_head, head_size, has_unit_offset):
    case = build_norm_case(is_per_head, head_size, has_unit_offset)
    source, gradient, weight = (
        torch.tensor(array, dtype=torch.float64, requires_grad=True)
        for array in case.values.values()
    )
    factors = weight[:, 0] + has_unit_offset
    output = torch.rms_norm(source.view(-1, len(weight)), factors.shape, factors, EPSILON)
    output.view_as(source).backward(gradient)
    result = run_case(case)
    for key, expected in (
        (case.operator.output, output.detach().view_as(source)),
        (case.operator.inputs[0].gradient, source.grad),
        (case.operator.parameters[0], weight.grad * 2**FIXED_POINT_BITS),
    ):
        tolerance = 3e-6 * expected.abs().max().item()
        np.testing.assert_allclose(result.arrays[key], expected.numpy(), 0, tolerance)
    with use_threads(3):
        for degree in range(1, HEAD_COUNT + 1):
            assert run_case(case, degree + 2, (degree,)).get_bytes() == result.get_bytes()


def test_the_heads_of_a_token_block_share_its_limit():
    case = build_norm_case(is_per_head=True, head_size=20)
    for array in case.values.values():
        array[:] = 1.0
    block_sum = HEAD_COUNT * TOKEN_BLOCK * 2.0**FIXED_POINT_BITS
    for ratio in (0.999, 1.001):
        case.block_limit = ratio * block_sum
        assert run_case(case).overflow == run_case(case, 2, (4,)).overflow == (ratio < 1)


@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_a_non_finite_gradient_of_a_head_is_flagged(value):
    case = build_norm_case(is_per_head=True, head_size=20)
    case.values[case.operator.output.gradient][-1, -1] = value
    assert run_case(case).overflow
