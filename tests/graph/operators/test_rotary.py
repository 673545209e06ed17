"""Rotary position embedding against Transformers and float64, and its bits under cuts."""

import numpy as np
import pytest
import torch
from transformers import LlamaConfig
from transformers.models.llama.modeling_llama import LlamaRotaryEmbedding, rotate_half

from soapstone.graph.operators.rotary import RotarySettings, compute_frequencies
from tests.support.attention import ROTARY_LENGTHS, ROTARY_SETTINGS, run_rotary
from tests.support.sharding import build_batch, hash_arrays, use_threads


@pytest.mark.parametrize("head_size", [2, 40, 64])
def test_results_match_float64(head_size):
    source, gradient, output, source_gradient = run_rotary(head_size)
    positions = build_batch(ROTARY_LENGTHS).positions.astype(np.float32)
    angles = positions[:, None, None] * np.tile(compute_frequencies(ROTARY_SETTINGS, head_size), 2)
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
