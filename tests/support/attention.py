"""Generated cases of attention, rotary embedding and the loss."""

from dataclasses import dataclass, replace

import numpy as np

from soapstone.graph.batch import PassContext
from soapstone.graph.dimension import build_dimension, build_head_dimension
from soapstone.graph.encoding import BFLOAT16, FLOAT32, Encoding
from soapstone.graph.grid import GradientGrid
from soapstone.graph.operators.attention import Attention
from soapstone.graph.operators.cross_entropy import LinearCrossEntropy
from soapstone.graph.operators.rotary import Rotary, RotarySettings
from soapstone.graph.tensor import Parameter, Tensor
from soapstone.graph.totals import LOSS
from soapstone.spec.mode import Mode
from soapstone.spec.precision import Precision
from tests.support.rowwise import generate_matrix
from tests.support.sharding import build_batch, hash_arrays, run_shards


@dataclass(frozen=True)
class Case:
    lengths: tuple[int, ...]
    group_count: int
    group_heads: int
    head_size: int
    window: int | None = None
    dropout: float = 0.0
    magnitude: float = 2.0
    precision: Precision = Precision.FLOAT32
    encoding: Encoding = FLOAT32
    is_compensated: bool = False

    def generate_inputs(self):
        """Return the query, key, value and output gradient."""
        heads = (self.group_heads, 1, 1, self.group_heads)
        widths = [self.group_count * count * self.head_size for count in heads]
        shapes = enumerate((sum(self.lengths), width) for width in widths)
        return [generate_matrix(seed, shape, self.magnitude) for seed, shape in shapes]

    def compensate(self):
        """Return this case with the arithmetic of a new int8 job."""
        return replace(self, precision=Precision.INT8, encoding=BFLOAT16, is_compensated=True)

    def run(self, token_cuts=(), degree=1, inputs=None, mode=Mode.TRAINING, seed=3):
        """Return the output, and in training the gradients of the query, key and value."""
        queries = build_head_dimension("q", self.group_count, self.group_heads, self.head_size)
        keys = build_head_dimension("kv", self.group_count, 1, self.head_size)
        features = {"query": queries, "key": keys, "value": keys}
        tensors = [Tensor(*item, encoding=self.encoding) for item in features.items()]
        operator = Attention(
            "attention",
            *tensors,
            head_size=self.head_size,
            sliding_window=self.window,
            dropout=self.dropout,
            scale=self.head_size**-0.5,
            mean_sample_tokens=100,
            precision=self.precision,
            is_compensated=self.is_compensated,
        )
        sources = (*tensors, operator.output.gradient)
        values = dict(zip(sources, inputs or self.generate_inputs(), strict=True))
        context = PassContext(build_batch(self.lengths), seed, mode, 2.0**50)
        arrays = run_shards(operator, context, values, token_cuts, degree)
        return [
            arrays[operator.output],
            *(arrays[t.gradient] for t in tensors if mode is Mode.TRAINING),
        ]


CASES = {
    "grouped": Case((300, 1, 64, 65, 7), 3, 3, 64),
    "one_group": Case((700,), 1, 5, 128),
    "window": Case((450, 130), 2, 2, 32, window=100),
    "window_of_one": Case((140,), 2, 1, 16, window=1),
    "window_of_one_tile": Case((333,), 1, 2, 24, window=64),
    "smallest_heads": Case((129, 3), 5, 1, 2),
    "uneven_heads": Case((200, 63), 1, 7, 82),
    "large_heads": Case((150,), 1, 2, 256, window=10_000),
}
DROPOUT_CASE = Case((270, 90), 2, 3, 20, window=150, dropout=0.2)


ROTARY_LENGTHS = (5000, 1, 77)
ROTARY_SETTINGS = RotarySettings(10_000.0, 5000)


def run_rotary(head_size, settings=ROTARY_SETTINGS, token_cuts=(), degree=1):
    """Return the source, the output gradient, the output and the source gradient."""
    source = Tensor("source", build_head_dimension("heads", 1, 3, head_size))
    operator = Rotary("rotary", source, head_size=head_size, settings=settings)
    tensors = (source, operator.output.gradient, operator.output, source.gradient)
    shape = (sum(ROTARY_LENGTHS), 3 * head_size)
    inputs = {tensor: generate_matrix(seed, shape) for seed, tensor in enumerate(tensors[:2])}
    context = PassContext(build_batch(ROTARY_LENGTHS), 0, Mode.TRAINING, 2.0**50)
    arrays = run_shards(operator, context, inputs, token_cuts, degree)
    return [arrays[tensor] for tensor in tensors]


LOSS_LENGTHS = (70, 1, 33)
HIDDEN_SIZE = 72
TOKEN_BLOCK = 16


def generate_loss_inputs(vocabulary_size=1003, magnitude=1.0):
    source = generate_matrix(0, (sum(LOSS_LENGTHS), HIDDEN_SIZE), magnitude)
    return source, generate_matrix(1, (vocabulary_size, HIDDEN_SIZE), 1.0)


def run_loss(
    inputs,
    token_cuts=(),
    degree=1,
    *,
    mode=Mode.TRAINING,
    limit=2.0**55,
    precision=Precision.FLOAT32,
):
    """Return the context, the source's gradient and the weight's accumulator."""
    source = Tensor("source", build_dimension("hidden", HIDDEN_SIZE, 64))
    vocabulary = build_dimension("vocabulary", len(inputs[1]), 64)
    weight = Parameter("weight", vocabulary, source.features, 0.0, 1.0)
    weight = replace(weight, is_quantized=precision == Precision.INT8)
    operator = LinearCrossEntropy("a", source, weight, token_block=TOKEN_BLOCK, precision=precision)
    context = PassContext(build_batch(LOSS_LENGTHS, TOKEN_BLOCK, vocabulary.size), 0, mode, limit)
    multipliers = np.full(vocabulary.size, 2.0**12, np.float32)
    context.grid = GradientGrid({weight: multipliers}, {weight: 1}, 1000)
    values = dict(zip((source, weight), inputs, strict=True))
    arrays = run_shards(operator, context, values, token_cuts, degree)
    return context, arrays.get(source.gradient), arrays[weight]


def compute_digests():
    """Return the digest of the results of each case."""
    digests = {name: hash_arrays(case.run()) for name, case in CASES.items()}
    digests["dropout"] = hash_arrays(DROPOUT_CASE.run())
    cases = [*CASES.values(), DROPOUT_CASE]
    for name, precision in (("bfloat16", Precision.BFLOAT16), ("int8", Precision.INT8)):
        results = [array for case in cases for array in replace(case, precision=precision).run()]
        digests[name] = hash_arrays(results)
    digests["compensated"] = hash_arrays(a for case in cases for a in case.compensate().run())
    llama3 = RotarySettings(5e5, 5000, "llama3", 32.0, 1.0, 4.0, 1024)
    digests["rotary"] = hash_arrays(run_rotary(80, llama3))
    context, *gradients = run_loss(generate_loss_inputs())
    return digests | {"loss": context.get_total(LOSS)[0], "loss_gradients": hash_arrays(gradients)}
