"""Operators that accept bfloat16 arrays give the rounded results of float32 arrays."""

import numpy as np
import pytest

from soapstone.graph.batch import PassContext
from soapstone.graph.dimension import build_dimension, build_head_dimension
from soapstone.graph.operators.activation import GatedActivation
from soapstone.graph.operators.attention import Attention
from soapstone.graph.operators.head_norm import HeadRmsNorm
from soapstone.graph.operators.norm import LayerNorm, RmsNorm
from soapstone.graph.operators.rotary import Rotary, RotarySettings
from soapstone.graph.tensor import Parameter, Tensor
from soapstone.kernels.rowwise.narrowing import convert_matrix
from soapstone.spec.precision import Precision
from tests.support.rowwise import generate_matrix
from tests.support.sharding import build_batch, use_threads

SOURCE, UP = (Tensor(name, build_head_dimension("heads", 2, 6, 22)) for name in ("source", "up"))
KEY, VALUE = (Tensor(name, build_head_dimension("groups", 2, 1, 22)) for name in ("key", "value"))
WEIGHT, BIAS = (Parameter(name, SOURCE.features, None, 1.0, 0.0) for name in ("weight", "bias"))
HEAD_WEIGHT = Parameter("head_weight", build_dimension("head", 22, 64), None, 1.0, 0.0)
OPERATORS = [
    RmsNorm("rms_norm", SOURCE, WEIGHT, 1e-5),
    LayerNorm("layer_norm", SOURCE, WEIGHT, BIAS, 1e-5),
    HeadRmsNorm("head_norm", SOURCE, HEAD_WEIGHT, 1e-5),
    GatedActivation("activation", SOURCE, UP, "silu"),
    Rotary("rotary", SOURCE, head_size=22, settings=RotarySettings(1e4, 300, feature_count=18)),
    Attention(
        "attention",
        *(SOURCE, KEY, VALUE),
        head_size=22,
        sliding_window=None,
        dropout=0.0,
        scale=0.2,
        mean_sample_tokens=100,
        precision=Precision.INT8,
    ),
]


def convert_array(array, dtype):
    if array.dtype == dtype:
        return array
    converted = np.empty(array.shape, dtype)
    convert_matrix(converted, array)
    return converted


def run_operator(operator, get_dtype):
    """Return the rounded output and gradients, and the accumulators."""
    batch = build_batch((300, 41), token_block=128)
    tensors = [t for value in (*operator.inputs, operator.output) for t in (value, value.gradient)]
    arrays = {}
    for index, tensor in enumerate(tensors):
        values = generate_matrix(index, (batch.row_count, tensor.features.size))
        arrays[tensor] = convert_array(convert_array(values, np.uint16), get_dtype(index))
    sums = {
        parameter: np.zeros(parameter.region[1::2], np.int64) for parameter in operator.parameters
    }
    for work in operator.list_passes(operator.get_whole_shard(batch.row_count)):
        for tensor, _, _ in work.writes:
            arrays.setdefault(tensor, np.empty((batch.row_count, tensor.features.size), np.float32))
        work.run(
            PassContext(batch, 0, True, 2.0**50),
            *(arrays[read.tensor] for read in work.reads),
            *(generate_matrix(9, weight.parameter.region[1::2]) for weight in work.weights),
            *(arrays[write.tensor] for write in work.writes),
            *(sums[accumulator.parameter] for accumulator in work.accumulators),
        )
        output = arrays[operator.output]
        output[:] = convert_array(convert_array(output, np.uint16), output.dtype)
    return [*(convert_array(arrays[tensor], np.uint16) for tensor in tensors), *sums.values()]


@pytest.mark.parametrize("operator", OPERATORS, ids=lambda operator: operator.name)
@pytest.mark.parametrize(("period", "thread_count"), [(1, 1), (2, 2), (3, 8)])
def test_results_do_not_depend_on_the_encodings(operator, period, thread_count):
    assert operator.accepts_bfloat16
    with use_threads(thread_count):
        results = run_operator(operator, lambda index: np.float32 if index % period else np.uint16)
    for actual, expected in zip(results, run_operator(operator, lambda _: np.float32), strict=True):
        np.testing.assert_array_equal(actual, expected)
