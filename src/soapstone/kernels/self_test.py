"""The known-answer test that a node passes before it may join a cluster."""

from collections.abc import Callable
from functools import partial

import numpy as np
import xxhash

from soapstone.kernels import integers
from soapstone.kernels.attention import causal as attention
from soapstone.kernels.constants import get_max_packed_bytes
from soapstone.kernels.experts import activation as slot_activation
from soapstone.kernels.experts import gradients as slot_gradients
from soapstone.kernels.experts import products as slot_products
from soapstone.kernels.experts import routing, slots
from soapstone.kernels.experts.int8_gradients import accumulate_slot_products_int8
from soapstone.kernels.experts.int8_products import multiply_slots_int8, prepare_weights
from soapstone.kernels.experts.layout import get_prepared_bytes
from soapstone.kernels.int8.layout import EXPONENT_COUNT, GradientRounding
from soapstone.kernels.int8.products import accumulate_int8, multiply_int8
from soapstone.kernels.matmul import products as matmul
from soapstone.kernels.rowwise import (
    activation,
    adamw,
    combine,
    cross_entropy,
    dropout,
    elementwise,
    embedding,
    head_norm,
    norm,
    normal,
    rotary,
)
from soapstone.spec.precision import Precision

_LIMIT = 2.0**50
_BLOCKS = np.array([0, 3, 40])
_TREE = np.array([0, 21, 40, 75]), np.array([0, 0, 2])


class KernelMismatchError(RuntimeError):
    """A kernel's result on this machine differs from the known answer."""


def _create_matrix(seed: int, row_count: int, column_count: int) -> np.ndarray:
    """Return values in [-2, 2) from integer arithmetic, which is the same on every machine."""
    bits = np.arange(seed << 32, (seed << 32) + row_count * column_count, dtype=np.uint64)
    for _ in range(2):
        bits = (bits ^ (bits >> np.uint64(29))) * np.uint64(0x9E3779B97F4A7C15)
    values = (bits >> np.uint64(40)).astype(np.float32) / 2**22 - 2
    return values.reshape(row_count, column_count)


def _run_matmul(precision: Precision) -> list[np.ndarray]:
    left = _create_matrix(1, 55, 701)
    right = _create_matrix(2, 701, 150)
    left[:4] *= 2.0**-62  # Products near the smallest normal value check flush-to-zero.
    right[:, :4] *= 2.0**-62
    boundaries = np.array([0, 5, 350, 701])
    merge_counts = np.array([0, 0, 2])
    outputs = np.empty((2, 55, 150), np.float32)
    for output, operand in zip(outputs, (right, right.T.copy()), strict=True):
        is_transposed = operand is not right
        tree = boundaries, merge_counts
        matmul.multiply(
            output, left, operand, *tree, transpose_right=is_transposed, precision=precision
        )
    accumulator = np.zeros((55, 150), np.int64)
    matmul.accumulate_product(
        accumulator, left.T.copy(), right, boundaries, _LIMIT, precision=precision
    )
    return [outputs, accumulator]


def _run_int8_products() -> list[np.ndarray]:
    left = _create_matrix(1, 55, 701)
    right = _create_matrix(2, 701, 150)
    tree = np.array([0, 5, 150, 701]), np.array([0, 0, 2])
    forward = np.empty((55, 150), np.uint16)
    multiply_int8(forward, left, right.T.copy(), *tree, transpose_right=True, wide_rows=_BLOCKS)
    backward = np.empty((55, 150), np.float32)
    targets = np.arange(701) * 13 % 60
    multiply_int8(backward, left, right, *tree, transpose_right=False, targets=targets[:55])
    accumulator = np.zeros((55, 150), np.int32)
    rounding = GradientRounding(np.full(55, 4, np.float32), 2.0, _BLOCKS, 7, 9, 600, _LIMIT)
    accumulate_int8(accumulator, left.T.copy(), right, tree[0], rounding, targets=targets)
    return [forward, backward, accumulator]


def _run_outer_products() -> list[np.ndarray]:
    left = _create_matrix(1, 701, 75)
    right = _create_matrix(2, 701, 150)
    accumulator = np.zeros((75, 150), np.int32)
    counts = np.zeros(EXPONENT_COUNT, np.int64)
    multipliers = np.full(75, 4, np.float32)
    rounding = GradientRounding(multipliers, 2.0, _BLOCKS, 7, 9, 20, _LIMIT, 4.0, counts)
    boundaries = np.array([0, 5, 150, 701])
    accumulate_int8(accumulator, left, right, boundaries, rounding, wide_rows=np.arange(0, 701, 99))
    return [accumulator, counts]


def _run_attention(precision: Precision) -> list[np.ndarray]:
    query = _create_matrix(1, 150, 48)
    gradient = _create_matrix(2, 150, 48)
    key = _create_matrix(3, 150, 24)
    value = _create_matrix(4, 150, 24)
    output, query_gradient = np.zeros((2, 150, 48), np.float32)
    key_gradient, value_gradient = np.zeros((2, 150, 24), np.float32)
    log_sums, deltas = np.zeros((2, 150, 2), np.float32)
    problem = attention.AttentionProblem(
        np.array([0, 9, 150]), range(150), 24, 0.25, 100, precision=precision
    )
    attention.compute_attention(problem, query, key, value, output, log_sums)
    attention.compute_deltas(output, gradient, deltas, precision=precision)
    gradients = query_gradient, key_gradient, value_gradient
    inputs = query, key, value, gradient, log_sums, deltas
    head_terms = np.zeros((2, 150, 48), np.float32)
    attention.compute_attention_gradients(
        problem, np.array([0, 1]), *inputs, *gradients, *head_terms
    )
    return [output, *gradients]


def _run_rotary(head_size: int) -> list[np.ndarray]:
    table = rotary.build_rotation_table(abs(_create_matrix(1, 1, 12)[0]), 40)
    output = np.zeros((40, 48), np.float32)
    rotary.rotate_heads(
        output, _create_matrix(2, 40, 48), np.arange(40), table, head_size, inverse=False
    )
    return [table, output]


def _run_cross_entropy(z_loss: float) -> list[np.ndarray]:
    logits = _create_matrix(1, 40, 75) * 4
    targets = np.arange(40)
    maxima = np.zeros((40, 1), np.float32)
    sums = np.zeros((40, 2), np.float32)
    cross_entropy.compute_row_maxima(maxima, logits)
    cross_entropy.sum_exponentials(sums, logits, maxima, targets, *_TREE)
    mask = np.ones(40, np.int64)
    loss = cross_entropy.sum_losses(maxima, sums, mask, _BLOCKS)
    cross_entropy.convert_logits_to_gradient(logits, maxima, sums, targets, mask, 1.0, z_loss)
    return [np.array(loss), logits]


def _run_norm() -> list[np.ndarray]:
    source = _create_matrix(1, 40, 75)
    gradient = _create_matrix(2, 40, 75)
    parameters = [_create_matrix(3, 75, 1), _create_matrix(4, 75, 1)]
    results: list[np.ndarray] = []
    for parameter_count in (1, 2):
        output, source_gradient = np.zeros((2, 40, 75), np.float32)
        sums = list(np.zeros((parameter_count, 75, 1), np.int64))
        norm.normalize_rows(output, source, parameters[:parameter_count], _TREE, 1e-5)
        norm.compute_norm_gradients(
            source_gradient, sums, gradient, source, parameters[0], _TREE, 1e-5, _BLOCKS, _LIMIT
        )
        results += [output, source_gradient, *sums]
    return results


def _run_query_key_norms() -> list[np.ndarray]:
    source = _create_matrix(1, 40, 75)
    weight = _create_matrix(2, 75, 1)
    gradient, output, source_gradient = np.zeros((3, 40, 75), np.float32)
    sums = np.zeros((25, 1), np.int64)
    row_sums = np.zeros((40, 2), np.float32)
    elementwise.scale_matrix(gradient, _create_matrix(3, 40, 75), 1.7)
    norm.sum_row_products(row_sums, source, _TREE, (gradient, weight))
    head_norm.normalize_heads(output, source, weight[:25], 1e-5, has_unit_offset=True)
    head_norm.compute_head_norm_gradients(
        source_gradient, sums, gradient, source, weight[:25], 1e-5, _BLOCKS, _LIMIT
    )
    return [row_sums, output, source_gradient, sums]


def _run_activation() -> list[np.ndarray]:
    inputs = [_create_matrix(1, 40, 75) * 4, _create_matrix(2, 40, 75)]
    results: list[np.ndarray] = []
    for function in ("silu", "gelu", "gelu_tanh", "relu"):
        output, *gradients = np.zeros((3, 40, 75), np.float32)
        activation.apply_activation(function, output, inputs)
        activation.compute_activation_gradients(function, gradients, output, inputs)
        results += [output, *gradients]
    return results


def _run_routing() -> list[np.ndarray]:
    logits = _create_matrix(1, 40, 21)
    gates, counts, penalties, *gradients = np.zeros((5, 40, 21), np.float32)
    routing.compute_gates(gates, logits, 3, renormalize=False)
    loads = routing.compute_logit_gradient(gradients[0], gates, logits, 3, renormalize=True)
    routing.count_selections(counts, logits, None, 3)
    routing.compute_penalties(penalties, 0, counts, _BLOCKS, np.ones(40, np.int64), 1)
    losses = routing.compute_balancing_gradient(gradients[1], penalties, logits, 0.01)
    return [gates, loads, penalties, losses, *gradients]


def _run_experts(precision: Precision) -> list[np.ndarray]:
    source = _create_matrix(1, 40, 75)
    weights = _create_matrix(2, 3 * 75, 75) / 8
    gates, gate_gradient = np.zeros((2, 40, 3), np.float32)
    routing.compute_gates(gates, _create_matrix(3, 40, 3), 2, renormalize=True)
    up, product, terms, *gradients = np.zeros((5, 40, 2 * 75), np.float32)
    multiply = partial(slot_products.multiply_slots, precision=precision)
    multiply(up, gates, 2, [(source, weights)], _TREE, transpose_weights=True)
    slot_activation.activate_slots("silu", terms, gates, 2, up, up)
    slot_activation.compute_slot_gradients(
        "silu", [product, *gradients], gate_gradient, gates, [terms, up, up], _TREE
    )
    pairs = [(gradient, weights) for gradient in gradients]
    multiply(terms, gates, 2, pairs, _TREE, transpose_weights=False)
    output = np.zeros((40, 75), np.float32)
    slots.sum_slots(output, terms, gates, _TREE[1])
    sums = np.zeros(weights.shape, np.int64)
    operands = slot_gradients.GradientOperands(gates, product, source, _BLOCKS)
    slot_gradients.accumulate_slot_products(sums, [operands], 2, _LIMIT, precision=precision)
    return [gate_gradient, output, sums]


def _run_int8_experts() -> list[np.ndarray]:
    source = _create_matrix(1, 40, 75)
    weights = _create_matrix(2, 3 * 75, 75) / 8
    gates = np.zeros((40, 3), np.float32)
    routing.compute_gates(gates, _create_matrix(3, 40, 3), 2, renormalize=True)
    prepared = np.zeros(get_prepared_bytes(weights.shape, 3), np.uint8)
    prepare_weights(prepared, weights, 3)
    up, terms = np.zeros((2, 40, 2 * 75), np.uint16)
    multiply_slots_int8(up, gates, 2, [(source, weights)], transpose_weights=True)
    pairs = [(up, weights)] * 2
    multiply_slots_int8(terms, gates, 2, pairs, transpose_weights=False, prepared=[prepared] * 2)
    sums = np.zeros(weights.shape, np.int32)
    rounding = GradientRounding(np.full(225, 4, np.float32), 2.0, _BLOCKS[1:], 7, 9, 600, _LIMIT)
    operands = slot_gradients.GradientOperands(gates, up, source, _BLOCKS)
    accumulate_slot_products_int8(sums, [operands], 2, rounding)
    return [terms, sums]


def _run_random() -> list[np.ndarray]:
    weights, dropped = np.zeros((2, 40, 75), np.float32)
    normal.fill_normal(weights, 12345, 7, 0.0, 0.02)
    indices = np.arange(40)
    dropout.apply_dropout(dropped, weights, 0.25, 6789, (indices // 32, indices // 8, indices), 5)
    return [weights, dropped]


def _run_sums() -> list[np.ndarray]:
    total = np.zeros((40, 75), np.float32)
    indices = np.arange(40) % 7
    sources = [_create_matrix(seed, 40, 75) for seed in range(3)]
    embedding.gather_rows(sources[0], sources[1], indices, 0)
    combine.combine_tree(total, sources, _TREE[1], "sum")
    sums, received = np.zeros((2, 9, 75), np.int64)
    embedding.accumulate_rows(sums, total, indices, 0, _LIMIT)
    packed = np.zeros(get_max_packed_bytes(*sums.shape), np.uint8)
    integers.add_packed_integers(received, packed[: integers.pack_integers(packed, sums)[0]])
    return [total, received]


def _run_adamw() -> list[np.ndarray]:
    weights, first_moment, second_moment, gradient = abs(_create_matrix(1, 4, 5000))
    integers = (gradient * 2**30).astype(np.int64)
    (square_sums,) = adamw.convert_sums([adamw.Conversion(gradient, integers, 1e-10)])
    coefficients = adamw.Coefficients(0.7, 0.9, 0.1, 0.95, 0.05, 0.999, 3e-3, 1.1, 1e-8)
    adamw.apply_adamw(weights, first_moment, second_moment, gradient, coefficients)
    return [square_sums, weights, first_moment, second_moment]


_KNOWN_ANSWERS: dict[str, tuple[Callable[[], list[np.ndarray]], str]] = {
    "matmul": (lambda: _run_matmul(Precision.FLOAT32), "fb05343e94c6f597"),
    "matmul in bfloat16": (lambda: _run_matmul(Precision.BFLOAT16), "017f9b708c20487b"),
    "matmul in int8": (_run_int8_products, "3fd074ecaf09ef9f"),
    "outer products": (_run_outer_products, "12985730450e4017"),
    "attention": (lambda: _run_attention(Precision.FLOAT32), "c52e8a5c447e78da"),
    "attention in bfloat16": (lambda: _run_attention(Precision.BFLOAT16), "1a7757545279cadb"),
    "attention in int8": (lambda: _run_attention(Precision.INT8), "b03ba721b9c7b541"),
    "rotary": (lambda: _run_rotary(24), "855fdf787ac45f00"),
    "partial rotary": (lambda: _run_rotary(48), "1157ca2c9bc3d497"),
    "cross-entropy": (lambda: _run_cross_entropy(0.0), "0b70b58d5c8d392d"),
    "z-loss": (lambda: _run_cross_entropy(0.01), "4c633d72f5486cea"),
    "norm": (_run_norm, "06a210d222a3a5be"),
    "query and key norms": (_run_query_key_norms, "a9abe9bc29674366"),
    "activation": (_run_activation, "a1ea2c05ec63764d"),
    "routing": (_run_routing, "7a48ec8b6e843223"),
    "experts": (lambda: _run_experts(Precision.FLOAT32), "cc7062fa61beece5"),
    "experts in bfloat16": (lambda: _run_experts(Precision.BFLOAT16), "f57d4ac02ea75563"),
    "experts in int8": (_run_int8_experts, "e2f6bc9ab53fcba1"),
    "initialization and dropout": (_run_random, "e9d4d71ab407d1fb"),
    "embedding, tree and integer sums": (_run_sums, "cbbd72399796b6f2"),
    "AdamW": (_run_adamw, "820f2b940eca7570"),
}


def compute_digest(name: str) -> str:
    """Return the digest of the results of the kernel family `name` on fixed operands."""
    results = _KNOWN_ANSWERS[name][0]()
    return xxhash.xxh3_64_hexdigest(b"".join(result.tobytes() for result in results))


def verify_kernels() -> None:
    """Raise `KernelMismatchError`, naming the kernel, unless all results have the known bits."""
    for name, (_, expected) in _KNOWN_ANSWERS.items():
        if (digest := compute_digest(name)) != expected:
            raise KernelMismatchError(
                f"kernel {name!r} gave the digest {digest} on this machine, expected {expected}"
            )
