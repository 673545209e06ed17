"""Generated cases of the rowwise operators, and a driver that runs any cut of one."""

import itertools
from collections import defaultdict
from dataclasses import dataclass, field

import numpy as np

from soapstone.graph.batch import MicroBatch, PassContext, Sample
from soapstone.graph.dimension import build_dimension, count_merges
from soapstone.graph.operator import Operator, Shard
from soapstone.graph.operators.activation import Activation, GatedActivation
from soapstone.graph.operators.add import Add
from soapstone.graph.operators.bias import Bias
from soapstone.graph.operators.dropout import Dropout
from soapstone.graph.operators.embedding import Embedding
from soapstone.graph.operators.norm import LayerNorm, RmsNorm
from soapstone.graph.tensor import Parameter, Tensor
from soapstone.kernels.rowwise.combine import combine_tree
from soapstone.spec.mode import Mode

TOKEN_BLOCK = 32
VOCABULARY_SIZE = 101
PADDING_INDEX = 3
EPSILON = 1e-5
DROPOUT_PROBABILITY = 0.25
FUNCTIONS = ("silu", "gelu", "gelu_tanh", "relu")
CASE_NAMES = (
    *("add", "bias", "rms_norm", "layer_norm", "dropout", "inputs", "positions"),
    *FUNCTIONS,
    *(f"gated_{function}" for function in FUNCTIONS),
)


def generate_matrix(seed, shape, scale=4.0):
    """Return values that are the same with every NumPy version, uniform in (-scale, scale)."""
    bits = np.random.PCG64(seed).random_raw(int(np.prod(shape))) >> np.uint64(40)
    return ((bits * 2.0**-23 - 1.0) * scale).astype(np.float32).reshape(shape)


@dataclass
class Case:
    """An operator with a value for each input, each parameter and the output's gradient."""

    operator: Operator
    batch: MicroBatch
    values: dict
    block_limit: float = 2.0**50
    mode: Mode = Mode.TRAINING
    seed: int = 7


@dataclass
class Result:
    """The output and input gradients by tensor, and the accumulators by parameter."""

    arrays: dict = field(default_factory=dict)
    overflow: bool = False

    def get_bytes(self):
        return [self.arrays[key].tobytes() for key in sorted(self.arrays, key=lambda x: x.name)]


def _build_operator(name, feature_count):
    features = build_dimension("hidden", feature_count, 64)
    source = Tensor("source", features)
    second = Tensor("second", features)
    weight, bias = (Parameter(label, features, None, 0.0, 0.0) for label in ("weight", "bias"))
    if name in ("inputs", "positions"):
        table = Parameter("table", build_dimension("rows", VOCABULARY_SIZE, 16), features, 0.0, 1.0)
        padding = PADDING_INDEX if name == "inputs" else None
        return Embedding(name, table, lookup=name, token_block=TOKEN_BLOCK, padding_index=padding)
    if name in FUNCTIONS:
        return Activation(name, source, name)
    if name.startswith("gated_"):
        return GatedActivation(name, source, second, name.removeprefix("gated_"))
    return {
        "add": Add(name, source, second),
        "bias": Bias(name, source, bias),
        "rms_norm": RmsNorm(name, source, weight, EPSILON),
        "layer_norm": LayerNorm(name, source, weight, bias, EPSILON),
        "dropout": Dropout(name, source, DROPOUT_PROBABILITY),
    }[name]


def build_case(name, feature_count=333, lengths=(100, 1, 64, 37)):
    """Return the case `name`, with skewed token ids and samples of `lengths`."""
    operator = _build_operator(name, feature_count)
    samples = []
    for index, length in enumerate(lengths):
        fractions = np.abs(generate_matrix(index, (length + 1,), 1.0))
        tokens = (fractions * fractions * (VOCABULARY_SIZE - 1)).astype(np.int64)
        samples.append(Sample(index % 2, 10 * index, tokens))
    batch = MicroBatch(samples, TOKEN_BLOCK)
    tensors = (*operator.inputs, operator.output.gradient)
    shapes = dict.fromkeys(tensors, (batch.row_count, feature_count))
    shapes |= {p: (p.region.row_count, p.region.column_count) for p in operator.parameters}
    values = {key: generate_matrix(100 + seed, shapes[key]) for seed, key in enumerate(shapes)}
    return Case(operator, batch, values)


def _list_shards(case, token_degree, feature_degrees):
    budget = case.batch.row_count
    cuts = [budget * index // token_degree for index in range(token_degree + 1)]
    degrees = feature_degrees or (1,) * len(case.operator.dimensions)
    parts = [d.cut(degree) for d, degree in zip(case.operator.dimensions, degrees, strict=True)]
    return [
        Shard(range(*tokens), budget, features)
        for tokens in itertools.pairwise(cuts)
        for features in itertools.product(*parts)
        if case.batch.get_row(tokens[0]) < case.batch.get_row(tokens[1])
    ]


def run_case(case, token_degree=1, feature_degrees=()):
    """Run every pass of every shard on views of whole arrays, and combine the partial values."""
    context = PassContext(case.batch, case.seed, case.mode, case.block_limit)
    sums = {p: np.zeros(case.values[p].shape, np.int64) for p in case.operator.parameters}
    values = dict(case.values)
    partials = defaultdict(dict)

    def create_array(tensor):
        return np.full((case.batch.row_count, tensor.features.size), np.nan, np.float32)

    def view_tensor(array, region):
        return array[case.batch.get_rows(range(*region[:2])), slice(*region[2:])]

    def view_write(access):
        array = partials[access.tensor].setdefault(access.path, create_array(access.tensor))
        return view_tensor(array, access.region)

    shards = _list_shards(case, token_degree, feature_degrees)
    for passes in zip(*map(case.operator.list_passes, shards), strict=True):
        for item in passes:
            item.run(
                context,
                *(view_tensor(values[read.tensor], read.region) for read in item.reads),
                *(values[p][region.get_slices(p.region)] for p, region in item.weights),
                *map(view_write, item.writes),
                *(sums[p][region.get_slices(p.region)] for p, region in item.accumulators),
            )
        for tensor, arrays in partials.items():
            paths = sorted(arrays)
            values[tensor] = create_array(tensor)
            merge_counts = np.array([count_merges(path) for path in paths])
            combine_tree(values[tensor], [arrays[path] for path in paths], merge_counts, "sum")
        partials.clear()
    results = (case.operator.output, *(tensor.gradient for tensor in case.operator.inputs))
    return Result(sums | {tensor: values[tensor] for tensor in results}, context.overflow)
