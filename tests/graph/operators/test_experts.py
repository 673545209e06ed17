"""`Experts` has the bits of dense products on each expert's rows, for any routing and any cut."""

from itertools import pairwise
from typing import NamedTuple

import numpy as np
import pytest

from soapstone.graph.batch import PassContext
from soapstone.graph.dimension import build_dimension, build_expert_dimension
from soapstone.graph.operators.experts import Experts, ExpertWeights
from soapstone.graph.tensor import Parameter, Tensor
from soapstone.kernels.constants import EXPERT_BLOCK_ROWS
from soapstone.kernels.matmul.products import accumulate_product, multiply
from soapstone.kernels.rowwise.activation import apply_activation, compute_activation_gradients
from soapstone.spec.mode import Mode
from soapstone.spec.precision import Precision
from tests.support.rowwise import generate_matrix
from tests.support.sharding import build_batch, run_shards, use_threads

LIMIT = 2.0**55


class Sizes(NamedTuple):
    expert_count: int
    top_k: int
    expert_size: int
    hidden_size: int
    feature_block: int
    token_block: int
    sample_lengths: tuple[int, ...]


SIZES = {
    "odd": Sizes(7, 3, 37, 50, 16, 8, (29, 1, 40)),
    "one expert": Sizes(1, 1, 5, 3, 2, 8, (9,)),
    "many idle experts": Sizes(70, 2, 6, 20, 16, 16, (20, 11)),
    "several bands and chains": Sizes(3, 2, 270, 70, 128, 1100, (1300, 30)),
    "long leaves": Sizes(3, 2, 1100, 2700, 1024, 64, (70,)),
    "long rows": Sizes(5, 4, 3, 4200, 512, 8, (11,)),
}


def draw_gates(sizes, routing):
    """Return gates that are "skewed", the "same" in all rows, or "sparse" with underflows."""
    generator = np.random.default_rng(0)
    shape = (sum(sizes.sample_lengths), sizes.expert_count)
    scores = generator.gumbel(size=shape) * (routing != "same") + np.linspace(0, 3, shape[1])
    is_selected = scores >= np.sort(scores)[:, -sizes.top_k, None]
    if routing == "sparse":
        is_selected &= generator.random(shape) < 0.5
    return (is_selected * generator.uniform(0.1, 1, shape)).astype(np.float32)


def build_case(sizes, routing, precision):
    hidden = build_dimension("hidden", sizes.hidden_size, sizes.feature_block)
    rows = build_expert_dimension(
        "experts", sizes.expert_count, sizes.expert_size, sizes.feature_block
    )
    source = Tensor("source", hidden)
    gates = Tensor("gates", build_dimension("logits", sizes.expert_count, 512))
    weights = ExpertWeights(
        *(Parameter(name, rows, hidden, 0, 0) for name in ExpertWeights._fields)
    )
    options = {"top_k": sizes.top_k, "function": "silu", "token_block": sizes.token_block}
    operator = Experts("experts", source, gates, weights, precision=precision, **options)
    batch = build_batch(sizes.sample_lengths, sizes.token_block)
    values = {gates: draw_gates(sizes, routing)}
    for seed, tensor in enumerate((source, operator.output.gradient)):
        values[tensor] = generate_matrix(seed, (batch.row_count, hidden.size))
    for seed, weight in enumerate(weights, start=2):
        values[weight] = generate_matrix(seed, (rows.size, hidden.size)) / np.float32(8)
    return operator, PassContext(batch, 0, Mode.TRAINING, LIMIT), values


def sum_subtree(subtree, compute_leaf):
    if subtree.children is None:
        return compute_leaf(subtree)
    left, right = (sum_subtree(child, compute_leaf) for child in subtree.children)
    return left + right


def compute_with_dense_kernels(operator, context, values, precision):
    """Return the results by tensor and parameter, from each expert's gathered rows."""
    source, gates = (values[tensor] for tensor in operator.inputs)
    gradient = values[operator.output.gradient]
    gate_weights, up_weights, down_weights = (values[weight] for weight in operator.weights)
    expert_size = len(gate_weights) // operator.expert_count
    hidden = operator.output.features.root
    results = {weight: np.zeros(gate_weights.shape, np.int64) for weight in operator.weights}

    def project(left, weights, transpose):
        tree = (hidden.boundaries, hidden.merge_counts) if transpose else ([0, len(weights)], [0])
        product = np.empty((len(left), weights.shape[not transpose]), np.float32)
        multiply(product, left, weights, *tree, transpose_right=transpose, precision=precision)
        return product

    def compute_leaf(leaf):
        features = slice(leaf.start, leaf.stop)
        rows = np.flatnonzero(gates[:, leaf.start // expert_size])
        terms = np.full((2, *source.shape), -0.0, np.float32)
        if not len(rows):
            return terms
        factors = gates[rows, leaf.start // expert_size, None]
        inputs = [project(source[rows], w[features], True) for w in (gate_weights, up_weights)]
        product, *gradients = np.empty((3, len(rows), leaf.size), np.float32)
        apply_activation("silu", product, inputs)
        product *= factors
        product_gradient = project(gradient[rows], down_weights[features], True)
        compute_activation_gradients("silu", gradients, product_gradient * factors, inputs)
        terms[0, rows] = project(product, down_weights[features], False)
        terms[1, rows] = project(gradients[0], gate_weights[features], False)
        terms[1, rows] += project(gradients[1], up_weights[features], False)
        stops = np.searchsorted(rows, context.batch.block_boundaries)
        starts = [s for a, b in pairwise(stops) for s in range(a, b, EXPERT_BLOCK_ROWS)]
        pairs = zip((*gradients, product), (source, source, gradient), strict=True)
        for weight, (left, right) in zip(operator.weights, pairs, strict=True):
            arguments = left, right[rows], np.array([*starts, len(rows)]), LIMIT
            accumulate_product(results[weight][features], *arguments, precision=precision)
        return terms

    output, source_gradient = sum_subtree(operator.dimensions[0].root, compute_leaf)
    return results | {operator.output: output, operator.inputs[0].gradient: source_gradient}


@pytest.mark.parametrize("precision", [Precision.FLOAT32, Precision.BFLOAT16])
@pytest.mark.parametrize("routing", ["skewed", "same", "sparse"])
@pytest.mark.parametrize("name", SIZES)
def test_every_cut_has_the_bits_of_dense_products(name, routing, precision):
    operator, context, values = build_case(SIZES[name], routing, precision)
    expected = compute_with_dense_kernels(operator, context, values, precision)
    gate_gradient = operator.inputs[1].gradient
    expected[gate_gradient] = run_shards(operator, context, values)[gate_gradient]
    max_degree = operator.dimensions[0].max_degree
    cuts = [((), 1), ((5,), 2), ((3, 20), (max_degree + 1) // 2), ((), max_degree)]
    with use_threads(3):
        for token_cuts, degree in cuts:
            token_cuts = [cut for cut in token_cuts if cut < context.batch.row_count]
            actual = run_shards(operator, context, values, token_cuts, degree)
            for key, array in expected.items():
                assert actual[key].tobytes() == array.tobytes(), (key.name, token_cuts, degree)
    assert not context.overflow


def test_a_gradient_at_the_limit_of_its_chain_is_flagged():
    """A token block of 1,100 tokens can have three chains, each with a third of its limit."""
    sizes = SIZES["several bands and chains"]._replace(sample_lengths=(1,))
    operator, context, values = build_case(sizes, "same", Precision.FLOAT32)
    sums = run_shards(operator, context, values)
    largest = max(np.abs(sums[weight]).max() for weight in operator.weights)
    for factor, has_overflow in ((3.01, False), (2.99, True)):
        context = PassContext(context.batch, 0, Mode.TRAINING, factor * largest)
        run_shards(operator, context, values)
        assert context.overflow == has_overflow


def test_more_gates_than_slots_cause_no_access_outside_the_slots():
    """A flipped bit can select a further expert. The activation's checksum then ends the step."""
    operator, context, values = build_case(SIZES["odd"], "same", Precision.FLOAT32)
    gates = values[operator.inputs[1]]
    gates[:] = np.arange(7) < 3
    expected = run_shards(operator, context, values)[operator.output]
    gates[:] = 1
    np.testing.assert_array_equal(run_shards(operator, context, values)[operator.output], expected)
