"""A row-wise kernel gives the same bits for bfloat16 operands as for their float32 values."""

import itertools

import ml_dtypes
import numpy as np
import pytest

from soapstone.graph.encoding import decode_values
from soapstone.kernels.rowwise.activation import apply_activation, compute_activation_gradients
from soapstone.kernels.rowwise.combine import combine_tree
from soapstone.kernels.rowwise.elementwise import add_matrices, scale_matrix
from soapstone.kernels.rowwise.norm import compute_norm_gradients, normalize_rows
from tests.support.checksums import compute_view_checksum, run_with_checksums

ROW_COUNT = 9


def narrow_values(values):
    return values.astype(ml_dtypes.bfloat16).view(np.uint16)


def get_norm_arguments(width):
    weight = np.linspace(0.5, 1.5, width, dtype=np.float32)[:, None]
    return weight, (np.array([0, width]), np.array([0]))


def run_layer_norm(output, source):
    weight, tree = get_norm_arguments(source.shape[1])
    normalize_rows(output, source, (weight, weight), tree, 1e-5)


def run_norm_gradient(output, gradient, source):
    weight, tree = get_norm_arguments(source.shape[1])
    sums = np.zeros(weight.shape, np.int64)
    blocks = np.array([0, 4, ROW_COUNT])
    compute_norm_gradients(output, [sums], gradient, source, weight, tree, 1e-5, blocks, 2.0**60)
    return sums


KERNELS = {
    "add": (2, add_matrices),
    "scale": (1, lambda output, source: scale_matrix(output, source, 0.3)),
    "gate": (2, lambda output, *inputs: apply_activation("silu", output, inputs)),
    "gelu gradient": (
        2,
        lambda output, gradient, x: compute_activation_gradients("gelu", [output], gradient, [x]),
    ),
    "combine": (3, lambda output, *terms: combine_tree(output, terms, np.array([0, 0, 2]), "sum")),
    "layer norm": (1, run_layer_norm),
    "norm gradient": (2, run_norm_gradient),
}


@pytest.mark.parametrize("width", [1, 37, 530])
@pytest.mark.parametrize("name", KERNELS)
def test_any_mix_of_types_equals_float32_with_one_rounding(name, width):
    input_count, run_kernel = KERNELS[name]
    values = np.random.default_rng(width).normal(size=(input_count, ROW_COUNT, width + 3))
    inputs = narrow_values(values)[:, :, 1:-2]
    expected = np.empty((ROW_COUNT, width), np.float32)
    expected_sums = run_kernel(expected, *map(decode_values, inputs))
    for is_output_narrow, *are_narrow in itertools.product([False, True], repeat=1 + input_count):
        output = np.empty(expected.shape, np.uint16 if is_output_narrow else np.float32)
        operands = [output]
        operands += [x if n else decode_values(x) for x, n in zip(inputs, are_narrow, strict=True)]
        assert np.array_equal(run_kernel(*operands), expected_sums)
        assert np.array_equal(output, narrow_values(expected) if is_output_narrow else expected)
        checksums = run_with_checksums(lambda: run_kernel(*operands), operands)  # noqa: B023
        assert checksums == list(map(compute_view_checksum, operands))
