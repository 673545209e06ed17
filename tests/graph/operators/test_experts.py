"""Grouped products have the bits of the dense kernels, applied to one expert at a time."""

import numpy as np
import pytest

from soapstone.graph.operators.experts import SPAN_TOKEN_BLOCKS
from soapstone.kernels.experts.routing import route_tokens
from soapstone.kernels.int8.accumulation import accumulate_quantized_product
from soapstone.kernels.int8.multiplication import multiply_packed
from soapstone.kernels.matmul.products import accumulate_product, multiply
from soapstone.kernels.rowwise.activation import apply_activation, compute_activation_gradients
from tests.support.experts import ExpertLayer, draw_experts
from tests.support.int8 import round_to_bfloat16
from tests.support.jobs import FAMILY_CONFIGS
from tests.support.sharding import use_threads

PRECISIONS = ["fp32", "bf16", "int8"]
SHARES = [1, 1e-9, 200, 0.05, 2, 1, 1]
# Name: (hidden size, expert size, sample lengths, token_block, feature_block).
SHAPES = {
    "odd": (54, 21, [1, 70, 9], 8, 16),
    "many rows": (128, 64, [1300], 600, 64),
    "long sums": (2250, 1100, [41], 512, 600),
}


def create_layer(precision, shape):
    hidden_size, expert_size, *options = SHAPES[shape]
    sizes = {"hidden_size": hidden_size, "moe_intermediate_size": expert_size, "head_dim": 8}
    return ExpertLayer(FAMILY_CONFIGS["qwen3_moe"] | sizes, precision, *options)


def widen(matrix):
    return matrix if matrix.itemsize == 4 else (matrix.astype(np.uint32) << 16).view(np.float32)


class DenseModel:
    """Computes one micro-batch of `layer` with the dense kernels, and adds to `sums`."""

    def __init__(self, layer, precision, micro_batch, token_block, sums):
        self._layer = layer
        self._precision = precision
        self._context, arrays = micro_batch
        self._token_block = token_block
        self._sums = sums
        self._round = np.asarray if precision == "fp32" else round_to_bfloat16
        self._source, routes = (widen(arrays[tensor]) for tensor in layer.operator.inputs)
        self._experts, self._route_weights = np.hsplit(routes, 2)
        self._gradient = widen(arrays[layer.operator.output.gradient])

    def compute_subtree(self, experts):
        """Return the output and the input gradient."""
        if experts.children:
            return np.add(*map(self.compute_subtree, experts.children))
        tokens, slots = np.nonzero(self._experts == experts.start)
        results = np.zeros((2, *self._source.shape), np.float32)
        if len(tokens):
            results[:, tokens] = self._compute_expert(experts, tokens, slots)
        return results

    def _compute_expert(self, expert, tokens, slots):
        first, second = self._layer.operator.parameters
        weights = self._route_weights[tokens, slots][:, None]
        wide_tokens = self._context.batch.list_wide_rows(range(len(self._source)))
        wide_rows = np.flatnonzero(np.isin(tokens, wide_tokens))
        inputs = np.hsplit(self._multiply(self._source[tokens], first, expert, True, wide_rows), 2)
        activations = np.empty_like(inputs[0])
        apply_activation("silu", activations, inputs)
        activations = self._round(activations * weights)
        gradient = self._multiply(self._gradient[tokens], second, expert, True, wide_rows[:0])
        gradients = np.hstack(inputs)
        compute_activation_gradients("silu", np.hsplit(gradients, 2), gradient * weights, inputs)
        gradients = self._round(gradients)
        self._accumulate(second, expert, tokens, activations, self._gradient[tokens])
        self._accumulate(first, expert, tokens, gradients, self._source[tokens])
        return (
            self._multiply(activations, second, expert, False, wide_rows),
            self._multiply(gradients, first, expert, False, wide_rows[:0]),
        )

    def _multiply(self, left, parameter, expert, from_hidden, wide_rows):
        rows = next(tree for tree in parameter.rows.root.walk() if tree.path == expert.path)
        kept, summed = (rows, parameter.columns.root)[:: 1 if from_hidden else -1]
        weights = self._layer.operands[parameter][rows.start : rows.stop, :]
        output = np.empty((len(left), kept.size), np.float32)
        if self._precision == "int8":
            right = weights.summed_columns if from_hidden else weights.summed_rows
            multiply_packed(output, left, right, summed.sum_tree, wide_rows)
        else:
            options = {"transpose_right": from_hidden, "bfloat16": self._precision == "bf16"}
            multiply(output, left, weights, summed.boundaries, summed.merge_counts, **options)
        return self._round(output)

    def _accumulate(self, parameter, expert, tokens, left, right):
        batch = self._context.batch
        spans = np.cumsum(batch.positions % (SPAN_TOKEN_BLOCKS * self._token_block) == 0)[tokens]
        ranks = np.arange(len(tokens)) - np.searchsorted(spans, spans)
        blocks = np.append(np.flatnonzero(ranks % min(self._token_block, 512) == 0), len(tokens))
        operator = self._layer.operator
        shard = operator.get_whole_shard(1)._replace(features=(expert,))
        weight = operator.list_passes(shard)[0].weights[operator.parameters.index(parameter)]
        sums = self._sums[parameter][weight.region.row_start : weight.region.row_stop]
        if self._precision == "int8":
            rounding = self._context.get_rounding(operator.name, weight)
            accumulate_quantized_product(
                sums, left, right, blocks, batch.row_keys[tokens], rounding
            )
        else:
            limit = self._context.block_limit
            accumulate_product(sums, left, right, blocks, limit, bfloat16=self._precision == "bf16")


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("precision", PRECISIONS)
def test_skewed_experts_have_the_bits_of_dense_products(precision, shape):
    layer = create_layer(precision, shape)
    _, _, lengths, token_block, _ = SHAPES[shape]
    choices = [draw_experts(layer.generator, sum(lengths), 3, SHARES) for _ in range(3)]
    micro_batches = list(map(layer.create_micro_batch, choices))
    with use_threads(3):
        for work in layer.passes:
            layer.run_pass(work, micro_batches)

    sums = {parameter: np.zeros_like(matrix) for parameter, matrix in layer.sums.items()}
    operator = layer.operator
    for micro_batch in micro_batches:
        model = DenseModel(layer, precision, micro_batch, token_block, sums)
        actual = [micro_batch[1][t] for t in (operator.output, operator.inputs[0].gradient)]
        np.testing.assert_array_equal(actual, model.compute_subtree(operator.dimensions[0].root))
    for parameter, expected in sums.items():
        assert expected.any()
        assert np.array_equal(layer.sums[parameter], expected)


@pytest.mark.parametrize("precision", PRECISIONS)
def test_corrupt_routes_change_only_their_own_tokens(precision):
    """After an overflow, other nodes skip their kernels and send what their buffers hold."""
    layer = create_layer(precision, "odd")
    micro_batch = layer.create_micro_batch(draw_experts(layer.generator, 80, 3, SHARES))
    arrays = micro_batch[1]
    layer.run_pass(layer.passes[0], [micro_batch])
    expected = arrays[layer.operator.output][1::2].copy()
    values = [np.nan, np.inf, -3e38, -1, 0.5, 2, 6, 7, 1e12]
    arrays[layer.operator.inputs[1]][::2] = layer.generator.choice(values, (40, 6))
    for work in layer.passes:
        layer.run_pass(work, [micro_batch])
    np.testing.assert_array_equal(arrays[layer.operator.output][1::2], expected)


def test_ties_go_to_the_lower_index_and_any_logits_give_distinct_experts():
    logits = (
        np.random.default_rng(0).choice([-np.inf, -1, -0.0, 0, 1], (300, 37)).astype(np.float32)
    )
    logits[0] = np.nan
    logits[1] = -np.inf
    routes = np.empty((300, 2 * 19), np.float32)
    route_tokens(routes, logits, is_normalized=True)
    expected = np.sort(np.argsort(-logits, axis=1, kind="stable")[:, :19])
    np.testing.assert_array_equal(routes[:, :19], expected)
    assert np.isnan(routes[:2, 19:]).all()
    np.testing.assert_allclose(routes[2:, 19:].sum(axis=1), 1, rtol=1e-6)
