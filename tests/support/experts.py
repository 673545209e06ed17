"""One `Experts` operator with arrays of its own, for tests and benchmarks of its passes."""

import numpy as np

from soapstone.graph.batch import GradientGrid, MicroBatch, PassContext
from soapstone.graph.operators.experts import Experts
from soapstone.kernels.gradient_rounding import ROW_CODE_COUNT
from soapstone.kernels.int8.packed_weights import count_weight_bytes, view_packed_weights
from soapstone.kernels.int8.packing import WeightRows, pack_weights
from soapstone.kernels.threadpool.pool import allocate_huge_pages
from soapstone.models.builder import BuildOptions
from soapstone.models.registry import parse_architecture
from soapstone.models.tensor_file import encode_values
from soapstone.spec.precision import Precision


def allocate_matrix(shape, dtype):
    """Return zeros in huge pages, as the arena has them."""
    return allocate_huge_pages(np.prod(shape) * np.dtype(dtype).itemsize).view(dtype).reshape(shape)


def draw_experts(generator, token_count, top_k, shares):
    """Return `top_k` distinct experts for each token, which are about as busy as `shares`."""
    keys = np.log(shares) + generator.gumbel(size=(token_count, len(shares)))
    return np.argsort(-keys, axis=1)[:, :top_k]


class ExpertLayer:
    """The first experts of `config`, with random weights, for micro-batches of `sample_lengths`."""

    def __init__(self, config, precision, sample_lengths, token_block=512, feature_block=512):
        options = BuildOptions(feature_block, token_block, precision=Precision(precision))
        operators = parse_architecture(config).list_operators(options)
        self.operator = next(operator for operator in operators if isinstance(operator, Experts))
        self.passes = self.operator.list_passes(self.operator.get_whole_shard(sum(sample_lengths)))
        self.generator = np.random.default_rng(0)
        self.weights = {}
        self.sums = {}
        for parameter in self.operator.parameters:
            shape = parameter.rows.size, parameter.columns.size
            self.weights[parameter] = allocate_matrix(shape, np.float32)
            self.generator.random(dtype=np.float32, out=self.weights[parameter])
            self.weights[parameter] -= 0.5
            self.weights[parameter] *= 0.1
            self.sums[parameter] = allocate_matrix(shape, parameter.gradient_format.dtype)
        self.operands = dict(self.weights)
        for parameter, packing in zip(self.weights, self.passes[0].packings, strict=False):
            packed = view_packed_weights(allocate_huge_pages(count_weight_bytes(packing)), packing)
            pack_weights(packed, WeightRows(self.weights[parameter]))
            self.operands[parameter] = packed
        self._options = options
        self._sample_lengths = sample_lengths

    def create_micro_batch(self, experts):
        """Return the context and the arrays, by tensor, of tokens that have chosen `experts`."""
        epoch = self.generator.integers(1000)
        samples = [(epoch, i, np.arange(n + 1) // 2) for i, n in enumerate(self._sample_lengths)]
        context = PassContext(MicroBatch(samples, self._options.token_block), 1, True, 2.0**50)
        codes = {parameter: np.zeros(parameter.rows.size, np.uint16) for parameter in self.sums}
        scales = np.full(ROW_CODE_COUNT, 1024, np.float32)
        context.gradient_grid = GradientGrid(codes, scales, 1 / scales)
        tensors = {access.tensor for work in self.passes for access in work.reads + work.writes}
        arrays = {t: allocate_matrix((len(experts), t.features.size), np.float32) for t in tensors}
        source, routes = self.operator.inputs
        arrays[routes][:] = np.hstack([np.sort(experts), self.generator.random(experts.shape)])
        for tensor in (source, self.operator.output.gradient):
            self.generator.standard_normal(dtype=np.float32, out=arrays[tensor])
            if self._options.precision == Precision.INT8:
                values = encode_values(arrays[tensor], "BF16")
                arrays[tensor] = allocate_matrix(values.shape, np.uint16)
                arrays[tensor][:] = values
        return context, arrays

    def run_pass(self, work, micro_batches):
        """Run `work` on each of `micro_batches`, in one call if it can."""
        calls = [(c, [arrays[read.tensor] for read in work.reads]) for c, arrays in micro_batches]
        if work.run_merged:
            work.run_merged(calls, self.sums[work.accumulators[0].parameter])
            return
        for (context, reads), (_, arrays) in zip(calls, micro_batches, strict=True):
            writes = (arrays[write.tensor] for write in work.writes)
            work.run(context, *reads, *self.operands.values(), *writes)
