"""Gradient conversion, clipping and AdamW against exact arithmetic and PyTorch in float64."""

import math
from fractions import Fraction

import numpy as np
import pytest
import torch

from soapstone.graph.dimension import build_dimension
from soapstone.graph.graph import Chunk
from soapstone.graph.tensor import Parameter
from soapstone.kernels.constants import FIXED_POINT_BITS
from soapstone.kernels.rowwise.adamw import apply_adamw
from soapstone.optimizer.adamw import (
    SQUARE_SUM_BITS,
    build_metrics,
    build_update,
    convert_gradients,
)
from soapstone.optimizer.state import ChunkState
from soapstone.spec.job import Optimizer
from tests.support.jobs import build_tiny_job
from tests.support.rowwise import generate_matrix
from tests.support.sharding import use_threads

TARGET_TOKENS = 300
ROWS = build_dimension("rows", 131, 64)
COLUMNS = build_dimension("columns", 75, 64)
PARAMETERS = [Parameter("matrix", ROWS, COLUMNS, 0.0, 1.0), Parameter("vector", ROWS, None, 1.0, 0)]
CHUNKS = [Chunk(number, item, item.region) for number, item in enumerate(PARAMETERS)]


def generate_accumulator(seed, size, scale=2.0**30):
    return generate_matrix(seed, (size,), scale).astype(np.int64)


def build_states():
    sizes = [chunk.region.element_count for chunk in CHUNKS]
    return [ChunkState(generate_matrix(n, (n,)), *np.zeros((2, n), np.float32)) for n in sizes]


def apply_step(job, step, states, accumulators):
    gradients = [np.empty(len(accumulator), np.float32) for accumulator in accumulators]
    pairs = zip(gradients, accumulators, strict=True)
    square_sum = sum(convert_gradients(pairs, TARGET_TOKENS))
    metrics = build_metrics(job, step, 0, square_sum, TARGET_TOKENS)
    for state, gradient, chunk in zip(states, gradients, CHUNKS, strict=True):
        apply_adamw(*state, gradient, build_update(job, metrics).get_coefficients(chunk))
    return metrics


@pytest.mark.parametrize("size", [1, 15, 4096, 10_001])
@pytest.mark.parametrize(("scale", "target_tokens"), [(2.0, 2**40), (2.0**30, 77), (2.0**62, 1)])
def test_convert_gradient(size, scale, target_tokens):
    integers = generate_accumulator(size, size + 1, scale)
    accumulator = integers.copy()
    gradient = np.full(size + 1, 9.0, np.float32)
    (square_sum,) = convert_gradients([(gradient[:size], accumulator[:size])], target_tokens)
    expected = integers[:size] / 2.0**FIXED_POINT_BITS / target_tokens
    np.testing.assert_allclose(gradient[:size], expected, rtol=6e-8)
    exact = sum(Fraction(value) ** 2 for value in gradient[:size].tolist()) * 2**SQUARE_SUM_BITS
    assert abs(square_sum - exact) <= exact / 10**14
    assert not accumulator[:size].any()
    assert (gradient[size], accumulator[size]) == (9.0, integers[size])


def test_metrics_are_means_over_target_tokens(tmp_path):
    job = build_tiny_job(tmp_path)
    metrics = build_metrics(job, 1, 10 << FIXED_POINT_BITS, 9 << SQUARE_SUM_BITS, 4)
    assert (metrics.step, metrics.loss, metrics.gradient_norm) == (1, 2.5, 3.0)
    assert (metrics.learning_rate, metrics.target_tokens) == (job.optimizer.learning_rate, 4)


@pytest.mark.parametrize(
    "overrides",
    [
        {},
        {"max_gradient_norm": 0.01, "epsilon": 1e-4, "warmup_steps": 5},
        {"max_gradient_norm": math.inf, "betas": (0.0, 0.0), "weight_decay": 0.0},
        {"max_gradient_norm": 0.0, "betas": (0.99, 0.999), "epsilon": 1e-2},
    ],
)
def test_steps_match_pytorch(tmp_path, overrides):
    settings = Optimizer(learning_rate=0.01, **overrides)
    job = build_tiny_job(tmp_path, last_step=20, optimizer=settings)
    states = build_states()
    tensors = [torch.tensor(state.weights, dtype=torch.float64) for state in states]
    groups = [
        {"params": tensors[:1], "weight_decay": settings.weight_decay},
        {"params": tensors[1:], "weight_decay": 0.0},
    ]
    optimizer = torch.optim.AdamW(groups, betas=settings.betas, eps=settings.epsilon)
    for step in range(1, 21):
        accumulators = [generate_accumulator(step, len(t), 2.0 ** (25 + step % 9)) for t in tensors]
        for tensor, accumulator in zip(tensors, accumulators, strict=True):
            tensor.grad = torch.tensor(accumulator / 2.0**FIXED_POINT_BITS / TARGET_TOKENS)
        norm = torch.nn.utils.clip_grad_norm_(tensors, settings.max_gradient_norm or math.inf)
        metrics = apply_step(job, step, states, accumulators)
        assert metrics.gradient_norm == pytest.approx(norm.item(), rel=1e-7)
        for group in optimizer.param_groups:
            group["lr"] = metrics.learning_rate
        optimizer.step()
    for state, tensor in zip(states, tensors, strict=True):
        moments = optimizer.state[tensor]
        references = (tensor, moments["exp_avg"], moments["exp_avg_sq"])
        for actual, expected in zip(state, references, strict=True):
            np.testing.assert_allclose(actual, expected, 0, 2e-6 * expected.abs().max().item())


def test_zero_gradient_only_decays_matrices(tmp_path):
    settings = Optimizer(learning_rate=0.5, weight_decay=1.0, epsilon=1e-60)
    states = build_states()
    initial = build_states()
    accumulators = [np.zeros(len(state.weights), np.int64) for state in states]
    apply_step(build_tiny_job(tmp_path, optimizer=settings), 1, states, accumulators)
    assert np.array_equal(states[0].weights, initial[0].weights / 2)
    assert np.array_equal(states[1].weights, initial[1].weights)


def test_bits_do_not_depend_on_the_thread_count(tmp_path):
    job = build_tiny_job(tmp_path)
    results = set()
    for thread_count in (5, 2, 1):
        states = build_states()
        accumulators = [generate_accumulator(0, len(state.weights), 2.0**40) for state in states]
        with use_threads(thread_count):
            metrics = apply_step(job, 1, states, accumulators)
        results.add((metrics, *(array.tobytes() for state in states for array in state)))
    assert len(results) == 1


def test_different_lengths_are_refused():
    with pytest.raises(ValueError, match=r"one shape, got \[\(3,\), \(4,\)\]"):
        convert_gradients([(np.zeros(3, np.float32), np.zeros(4, np.int64))], 1)
