"""An operator and its kernels that the package does not know: `source * (1 + source @ weight)`.

It has a parameter, sums over a dimension that plans may cut, and private tensors, one of which the
backward pass reads. The terms of its weight's gradient are kept as bfloat16. It logs
the share of tokens whose gate is positive.
"""

import numpy as np

from soapstone.graph.dimension import build_uncut_dimension
from soapstone.graph.encoding import BFLOAT16
from soapstone.graph.operator import Cost, Operator, ParameterShard, Pass, build_access
from soapstone.graph.tensor import Region, Tensor
from soapstone.graph.totals import Total
from soapstone.kernels import simd
from soapstone.kernels.jit.compiler import Float32Matrix, Int64Array
from soapstone.kernels.rowwise.column_sums import accumulate_column_sums
from soapstone.kernels.threadpool.pool import kernel, submit_launch
from soapstone.spec.plan import Phase

ONE = np.float32(1)
ZERO = np.float32(0)


@kernel
def _sum_products(
    row: int,
    scratch: int,
    total: Float32Matrix,
    left: Float32Matrix,
    right: Float32Matrix,
    boundaries: Int64Array,
    merge_counts: Int64Array,
) -> None:
    """Sum each leaf in order, and combine the leaves on a stack in `scratch`."""
    top = scratch
    for leaf in range(len(merge_counts)):
        value = ZERO
        for column in range(boundaries[leaf], boundaries[leaf + 1]):
            value += left[row, column] * right[row, column]
        for _ in range(merge_counts[leaf]):
            top -= 4
            value = simd.load_scalar(np.float32, top) + value
        simd.store(top, value)
        top += 4
    total[row, 0] = simd.load_scalar(np.float32, scratch)


@kernel
def _apply_gate(
    row: int, scratch: int, output: Float32Matrix, source: Float32Matrix, gate: Float32Matrix
) -> None:
    for column in range(source.shape[1]):
        output[row, column] = source[row, column] * (ONE + gate[row, 0])


@kernel
def _compute_gradients(
    row: int,
    scratch: int,
    gradient: Float32Matrix,
    source: Float32Matrix,
    gate: Float32Matrix,
    gate_gradient: Float32Matrix,
    weight: Float32Matrix,
    source_gradient: Float32Matrix,
    weight_terms: Float32Matrix,
) -> None:
    for column in range(source.shape[1]):
        direct = gradient[row, column] * (ONE + gate[row, 0])
        source_gradient[row, column] = direct + gate_gradient[row, 0] * weight[column, 0]
        weight_terms[row, column] = gate_gradient[row, 0] * source[row, column]


class LinearGate(Operator):
    """Scale each token of `source` by one plus its product with the vector `weight`."""

    def __init__(self, name, source, weight):
        self.name = name
        self.inputs = (source,)
        self.parameters = (weight,)
        self.dimensions = (source.features,)
        self.output = Tensor(name, source.features)
        self.totals = (Total("positive_gates", 1, lambda sums, count: sums[0] / count),)
        self._gate = Tensor(f"{name}.gate", build_uncut_dimension("gate", 1))
        self._weight_terms = Tensor(f"{name}.weight_terms", source.features, encoding=BFLOAT16)

    def list_passes(self, shard):
        tokens = shard.tokens
        (features,) = shard.features
        source, output, gradient, source_gradient, terms = (
            build_access(tensor, tokens, features)
            for tensor in (
                self.inputs[0],
                self.output,
                self.output.gradient,
                self.inputs[0].gradient,
                self._weight_terms,
            )
        )
        gate, gate_gradient = (build_access(t, tokens) for t in (self._gate, self._gate.gradient))
        weight = (ParameterShard(self.parameters[0], Region(features.start, features.stop, 0, 1)),)
        cost = Cost("rowwise", 2.0 * len(tokens) * features.size, 8.0 * len(tokens) * features.size)

        def sum_products(_, left, right, total):
            _sum_products.run(
                len(total), total, left, right, features.boundaries, features.merge_counts
            )

        def compute_gate(context, values, weights, total):
            sum_products(context, values, np.broadcast_to(weights[:, 0], values.shape), total)

        def apply_gate(_, values, gates, result):
            _apply_gate.run(len(result), result, values, gates)

        def count_gates(context, gates):
            def add_count():
                context.add_total(self.totals[0], [np.count_nonzero(gates > 0)])
                return 0

            if features.start == 0:
                submit_launch(add_count)

        def compute_gradients(_, *arrays):
            _compute_gradients.run(len(arrays[0]), *arrays)

        def accumulate(context, values, sums):
            blocks = context.batch.get_block_boundaries(tokens)
            context.headroom_mask |= accumulate_column_sums(
                sums, values, blocks, context.block_limit
            )

        def build_pass(phase, run, reads, **accesses):
            return Pass(phase, run, cost, reads, is_gradient=phase != Phase.FORWARD, **accesses)

        partial_gate, partial_gradient = (
            access._replace(path=features.path) for access in (gate, gate_gradient)
        )
        forward = Phase.FORWARD
        backward = Phase.INPUT_GRADIENT
        return [
            build_pass(forward, compute_gate, (source,), weights=weight, writes=(partial_gate,)),
            build_pass(forward, apply_gate, (source, gate), writes=(output,)),
            build_pass(forward, count_gates, (gate,)),
            build_pass(backward, sum_products, (gradient, source), writes=(partial_gradient,)),
            build_pass(
                backward,
                compute_gradients,
                (gradient, source, gate, gate_gradient),
                weights=weight,
                writes=(source_gradient, terms),
            ),
            build_pass(Phase.WEIGHT_GRADIENT, accumulate, (terms,), accumulators=weight),
        ]
