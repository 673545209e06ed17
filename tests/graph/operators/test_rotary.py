"""Rotary position embedding against Transformers and float64, and its bits under cuts."""

import numpy as np
import pytest
import torch
from transformers import LlamaConfig
from transformers.models.llama.modeling_llama import LlamaRotaryEmbedding, rotate_half

from soapstone.graph.batch import PassContext
from soapstone.graph.dimension import build_head_dimension
from soapstone.graph.operators.rotary import Rotary, RotarySettings, compute_frequencies
from soapstone.graph.tensor import Tensor
from tests.support.rowwise import generate_matrix
from tests.support.sharding import build_batch, hash_arrays, run_shards, use_threads

LENGTHS = (5000, 1, 77)
SETTINGS = RotarySettings(10_000.0, 5000)


def run_rotary(head_size, settings=SETTINGS, token_cuts=(), degree=1):
    """Return the source, the output gradient, the output and the source gradient."""
    source = Tensor("source", build_head_dimension("heads", 1, 3, head_size))
    operator = Rotary("rotary", source, head_size=head_size, settings=settings)
    tensors = (source, operator.output.gradient, operator.output, source.gradient)
    shape = (sum(LENGTHS), 3 * head_size)
    inputs = {tensor: generate_matrix(seed, shape) for seed, tensor in enumerate(tensors[:2])}
    context = PassContext(build_batch(LENGTHS), 0, True, 2.0**50)
    arrays = run_shards(operator, context, inputs, token_cuts, degree)
    return [arrays[tensor] for tensor in tensors]


@pytest.mark.parametrize("head_size", [2, 40, 64])
def test_results_match_float64(head_size):
    source, gradient, output, source_gradient = run_rotary(head_size)
    positions = build_batch(LENGTHS).positions.astype(np.float32)
    angles = positions[:, None, None] * np.tile(compute_frequencies(SETTINGS, head_size), 2)
    angles = torch.tensor(angles, dtype=torch.float64)
    leaf = torch.tensor(source, dtype=torch.float64, requires_grad=True)
    heads = leaf.unflatten(1, (3, head_size))
    expected = (heads * angles.cos() + rotate_half(heads) * angles.sin()).flatten(1)
    expected.backward(torch.tensor(gradient, dtype=torch.float64))
    np.testing.assert_allclose(output, expected.detach(), rtol=0, atol=1e-6)
    np.testing.assert_allclose(source_gradient, leaf.grad, rtol=0, atol=1e-6)


@pytest.mark.parametrize("head_size", [64, 80, 128])
@pytest.mark.parametrize(
    ("settings", "parameters"),
    [
        (RotarySettings(1e4, 8), {}),
        (RotarySettings(1e6, 8, "linear", 3.0), {"factor": 3.0}),
        (
            RotarySettings(5e5, 8, "llama3", 32.0, 1.0, 4.0, 1024),
            {
                "factor": 32.0,
                "low_freq_factor": 1.0,
                "high_freq_factor": 4.0,
                "original_max_position_embeddings": 1024,
            },
        ),
    ],
)
def test_frequencies_match_transformers(head_size, settings, parameters):
    parameters = {"rope_type": settings.scaling, "rope_theta": settings.theta, **parameters}
    expected = LlamaRotaryEmbedding(LlamaConfig(head_dim=head_size, rope_parameters=parameters))
    np.testing.assert_allclose(compute_frequencies(settings, head_size), expected.inv_freq, 5e-7)


def test_bits_do_not_depend_on_cuts_or_threads():
    expected = hash_arrays(run_rotary(40))
    with use_threads(3):
        assert hash_arrays(run_rotary(40, token_cuts=(8, 4001, 5001), degree=3)) == expected


def test_position_outside_the_table_is_rejected():
    with pytest.raises(ValueError, match="position 4999 is outside a table of 4999"):
        run_rotary(2, RotarySettings(10_000.0, 4999))
