"""`Experts` has the bits of dense products on each expert's rows, for any routing and any cut."""

from dataclasses import replace
from itertools import pairwise
from typing import NamedTuple

import numpy as np
import pytest

from soapstone.graph.batch import PassContext
from soapstone.graph.dimension import build_dimension, build_expert_dimension
from soapstone.graph.encoding import BFLOAT16, FLOAT32
from soapstone.graph.grid import GradientGrid
from soapstone.graph.operator import ParameterShard
from soapstone.graph.operators.experts import Experts, ExpertWeights
from soapstone.graph.operators.int8_experts import Int8Experts
from soapstone.graph.tensor import Parameter, Region, Tensor
from soapstone.kernels.constants import EXPERT_BLOCK_ROWS
from soapstone.kernels.experts.int8_gradients import CHAIN_KEY_STRIDE
from soapstone.kernels.experts.int8_products import prepare_weights
from soapstone.kernels.experts.layout import get_prepared_bytes
from soapstone.kernels.int8.products import accumulate_int8, multiply_int8
from soapstone.kernels.matmul.products import accumulate_product, multiply
from soapstone.kernels.rowwise.activation import apply_activation, compute_activation_gradients
from soapstone.spec.mode import Mode
from soapstone.spec.precision import Precision
from tests.support.products import round_to_bfloat16
from tests.support.rowwise import generate_matrix
from tests.support.sharding import build_batch, encode, run_shards, use_threads

LIMIT = 2.0**55
PRODUCT_PRECISIONS = {precision: precision for precision in Precision}
PRODUCT_PRECISIONS[Precision.INT8] = Precision.BFLOAT16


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
    is_int8 = precision == Precision.INT8
    rows = replace(rows, max_whole_size=sizes.expert_size * is_int8)
    source = Tensor("source", hidden, encoding=BFLOAT16 if is_int8 else FLOAT32)
    gates = Tensor("gates", build_dimension("logits", sizes.expert_count, 512))
    weights = ExpertWeights(
        *(Parameter(name, rows, hidden, 0, 0, is_int8) for name in ExpertWeights._fields)
    )
    options = {"top_k": sizes.top_k, "function": "silu", "token_block": sizes.token_block}
    operator_type = Int8Experts if is_int8 else Experts
    operator = operator_type("experts", source, gates, weights, precision=precision, **options)
    batch = build_batch(sizes.sample_lengths, sizes.token_block)
    values = {gates: draw_gates(sizes, routing)}
    for seed, tensor in enumerate((source, operator.output.gradient)):
        values[tensor] = generate_matrix(seed, (batch.row_count, hidden.size))
    for seed, weight in enumerate(weights, start=2):
        values[weight] = generate_matrix(seed, (rows.size, hidden.size)) / np.float32(8)
    multipliers = {weight: 2.0 ** (np.arange(rows.size, dtype="f4") % 9) for weight in weights}
    grid = GradientGrid(multipliers, dict.fromkeys(weights, 1), 1000)
    return operator, PassContext(batch, 0, Mode.TRAINING, LIMIT, grid=grid), values


def sum_subtree(subtree, compute_part, max_whole_size):
    if subtree.children is None or subtree.size <= max_whole_size:
        return compute_part(subtree)
    left, right = (sum_subtree(child, compute_part, max_whole_size) for child in subtree.children)
    return left + right


def list_chains(context, rows):
    """Return the start of each chain in `rows`, with its token block and its number there."""
    stops = np.searchsorted(rows, context.batch.block_boundaries)
    return [
        (start, block, number)
        for block, bounds in enumerate(pairwise(stops))
        for number, start in enumerate(range(*bounds, EXPERT_BLOCK_ROWS))
    ]


def compute_with_dense_kernels(operator, context, values, precision):
    """Return the results by tensor and parameter, from each expert's gathered rows."""
    source, gates = (values[tensor] for tensor in operator.inputs)
    gradient = values[operator.output.gradient]
    gate_weights, up_weights, down_weights = (values[weight] for weight in operator.weights)
    expert_size = len(gate_weights) // operator.expert_count
    hidden = operator.output.features.root
    results = {w: np.zeros(values[w].shape, w.accumulator_encoding.dtype) for w in operator.weights}
    is_int8 = precision == Precision.INT8
    narrow = round_to_bfloat16 if is_int8 else np.asarray

    def project(left, weights, summed, wide_rows=()):
        options = {"transpose_right": summed is hidden}
        product = np.empty((len(left), weights.shape[summed is not hidden]), np.float32)
        tree = summed.boundaries, summed.merge_counts
        multiply(product, left, weights, *tree, precision=PRODUCT_PRECISIONS[precision], **options)
        if is_int8:
            wide_products = product[list(wide_rows)]
            multiply_int8(product, left, weights, [0, summed.size], [0], **options)
            product[list(wide_rows)] = wide_products
        return product

    def accumulate(weight, part, left, right, chains):
        sums = results[weight][part.start : part.stop]
        starts, blocks, numbers = np.array(chains).T
        boundaries = np.append(starts, len(left))
        if not is_int8:
            accumulate_product(sums, left, right, boundaries, LIMIT, precision=precision)
            return
        shard = ParameterShard(weight, Region(part.start, part.stop, 0, hidden.size))
        tokens = range(len(source))
        rounding = context.build_rounding("experts", shard, tokens, operator.chains_per_block)
        keys = rounding.block_keys[blocks] + numbers * CHAIN_KEY_STRIDE
        accumulate_int8(sums, left, right, boundaries, rounding._replace(block_keys=keys))

    def compute_part(part):
        features = slice(part.start, part.stop)
        rows = np.flatnonzero(gates[:, part.start // expert_size])
        terms = np.full((2, *source.shape), -0.0, np.float32)
        if not len(rows):
            return terms
        wide_rows = np.flatnonzero(np.isin(rows, context.batch.leading_rows))
        factors = gates[rows, part.start // expert_size, None]
        inputs = [
            narrow(project(source[rows], weights[features], hidden, wide_rows))
            for weights in (gate_weights, up_weights)
        ]
        product, *gradients = np.empty((3, len(rows), part.size), np.float32)
        apply_activation("silu", product, inputs)
        product *= factors
        product_gradient = narrow(project(gradient[rows], down_weights[features], hidden))
        compute_activation_gradients("silu", gradients, product_gradient * factors, inputs)
        terms[0, rows] = project(product, down_weights[features], part, wide_rows)
        terms[1, rows] = project(gradients[0], gate_weights[features], part)
        terms[1, rows] += project(gradients[1], up_weights[features], part)
        pairs = zip((*gradients, product), (source, source, gradient), strict=True)
        for weight, (left, right) in zip(operator.weights, pairs, strict=True):
            accumulate(weight, part, left, right[rows], list_chains(context, rows))
        return narrow(terms)

    rows = operator.dimensions[0]
    output, source_gradient = narrow(sum_subtree(rows.root, compute_part, rows.max_whole_size))
    return results | {operator.output: output, operator.inputs[0].gradient: source_gradient}


def assert_equal_bits(actual, expected, *labels):
    for key, array in expected.items():
        assert actual[key].tobytes() == array.tobytes(), (key.name, *labels)


@pytest.mark.parametrize("precision", Precision)
@pytest.mark.parametrize("routing", ["skewed", "same", "sparse"])
@pytest.mark.parametrize("name", SIZES)
def test_every_cut_has_the_bits_of_dense_products(name, routing, precision):
    operator, context, values = build_case(SIZES[name], routing, precision)
    expected = compute_with_dense_kernels(operator, context, values, precision)
    gate_gradient = operator.inputs[1].gradient
    expected[gate_gradient] = run_shards(operator, context, values)[gate_gradient]
    max_degree = operator.dimensions[0].max_degree
    cuts = [((), 1), ((5,), min(2, max_degree)), ((3, 20), (max_degree + 1) // 2), ((), max_degree)]
    with use_threads(3):
        for token_cuts, degree in cuts:
            token_cuts = [cut for cut in token_cuts if cut < context.batch.row_count]
            actual = run_shards(operator, context, values, token_cuts, degree)
            assert_equal_bits(actual, expected, token_cuts, degree)
    assert not context.overflow


@pytest.mark.parametrize("precision", Precision)
def test_threads_share_the_chains_of_a_busy_expert(precision):
    """With 8 threads, an expert has 4 shares of its entries for each of 2 parts of its columns."""
    sizes = Sizes(2, 2, 20, 600, 512, 1100, (2500, 1700, 600))
    operator, context, values = build_case(sizes, "same", precision)
    expected = compute_with_dense_kernels(operator, context, values, precision)
    for thread_count in (3, 8):
        with use_threads(thread_count):
            assert_equal_bits(run_shards(operator, context, values), expected, thread_count)


@pytest.mark.parametrize("name", SIZES)
def test_products_read_the_prepared_copy_and_keep_their_bits(name):
    operator, context, values = build_case(SIZES[name], "skewed", Precision.INT8)
    context.batch.leading_rows = context.batch.leading_rows[:0]
    expected = run_shards(operator, context, values)
    for weight in operator.weights:
        size_bytes = get_prepared_bytes(values[weight].shape, operator.expert_count)
        copy = context.prepared[ParameterShard(weight, weight.region)] = np.zeros(size_bytes, "u1")
        prepare_weights(copy, values[weight], operator.expert_count)
        values[weight] = np.zeros_like(values[weight])
    assert_equal_bits(run_shards(operator, context, values), expected)


@pytest.mark.parametrize("precision", Precision)
@pytest.mark.parametrize("name", ["odd", "several bands and chains"])
def test_one_call_adds_the_gradients_of_several_micro_batches(name, precision):
    sizes = SIZES[name]
    operator, first_context, values = build_case(sizes, "skewed", precision)
    tokens = sum(sizes.sample_lengths)
    batches = [build_batch(lengths, sizes.token_block) for lengths in ((7, 2), (tokens - 3,))]
    contexts = [first_context, *(replace(first_context, batch=batch) for batch in batches)]
    results = []
    for context in contexts:
        rows = slice(-context.batch.row_count, None)
        inputs = {key: v[rows] if type(key) is Tensor else v for key, v in values.items()}
        results.append(run_shards(operator, context, inputs))
    for work in operator.list_passes(operator.get_whole_shard(tokens))[-3:]:
        ((weight, _),) = work.accumulators
        calls = [
            (context, *(encode(arrays[tensor], tensor.encoding) for tensor, *_ in work.reads))
            for context, arrays in zip(contexts, results, strict=True)
        ]
        sums = np.zeros_like(results[0][weight])
        work.run_many(calls, sums)
        np.testing.assert_array_equal(sums, sum(arrays[weight] for arrays in results))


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
