"""A driver that runs any cut of an operator whose passes exchange private tensors."""

import hashlib
from collections import defaultdict
from contextlib import contextmanager
from itertools import pairwise

import numpy as np

from soapstone.graph.batch import MicroBatch, Sample
from soapstone.graph.encoding import BFLOAT16, decode_values
from soapstone.graph.operator import Shard
from soapstone.kernels.threadpool import pool
from soapstone.spec.mode import Mode
from tests.support.products import round_to_bfloat16


def build_batch(lengths, token_block=8, vocabulary_size=100):
    """Return a micro-batch of samples with `lengths` rows of generated tokens."""
    samples = [
        Sample(1, 10 + index, np.random.PCG64(index).random_raw(length + 1) % vocabulary_size)
        for index, length in enumerate(lengths)
    ]
    return MicroBatch(samples, token_block)


@contextmanager
def use_threads(thread_count):
    """Run the kernels inside the block on `thread_count` threads."""
    previous_count = pool.get_thread_count()
    pool.start_threads(thread_count)
    try:
        yield
    finally:
        pool.start_threads(previous_count)


def encode(values, encoding):
    """Return float32 `values` as the items of `encoding`."""
    if encoding is not BFLOAT16:
        return values
    return (round_to_bfloat16(values).view(np.uint32) >> 16).astype(np.uint16)


def _combine_partials(partials, reduction, path=()):
    if path in partials:
        return decode_values(partials[path])
    left, right = (_combine_partials(partials, reduction, (*path, branch)) for branch in (0, 1))
    return np.maximum(left, right) if reduction == "max" else left + right


def run_shards(operator, context, inputs, token_cuts=(), degree=1):
    """Return the arrays by tensor and the accumulators by parameter after all passes.

    `inputs` holds the tensors and parameters that the passes read. Tokens are cut at the budget
    rows `token_cuts`, and the operator's one dimension into `degree` parts.
    """
    batch = context.batch
    arrays = dict(inputs)
    sums = {p: np.zeros(inputs[p].shape, p.accumulator_encoding.dtype) for p in operator.parameters}
    shards = [
        Shard(range(start, stop), batch.row_count, (features,))
        for start, stop in pairwise([0, *token_cuts, batch.row_count])
        for features in operator.dimensions[0].cut(degree)
        if batch.get_row(start) < batch.get_row(stop)
    ]

    def view_tensor(tensor, region):
        empty = np.full((batch.row_count, tensor.features.size), np.nan, np.float32)
        rows = batch.get_rows(range(*region[:2]))
        return arrays.setdefault(tensor, empty)[rows, slice(*region[2:])]

    for passes in zip(*map(operator.list_passes, shards), strict=True):
        partials = defaultdict(dict)
        for work in (
            work for work in passes if context.mode is Mode.TRAINING or not work.is_gradient
        ):
            for tensor, region, path in work.writes:
                assert path not in partials[tensor, region], "two shards write the same value"
                unwritten = np.full_like(view_tensor(tensor, region), np.nan)
                partials[tensor, region][path] = encode(unwritten, work.get_encoding(tensor, path))
            work.run(
                context,
                *(
                    encode(view_tensor(t, region), work.get_encoding(t))
                    for t, region, _ in work.reads
                ),
                *(encode(inputs[p][r.get_slices(p.region)], p.encoding) for p, r in work.weights),
                *(partials[tensor, region][path] for tensor, region, path in work.writes),
                *(sums[p][region.get_slices(p.region)] for p, region in work.accumulators),
            )
        for (tensor, region), values in partials.items():
            total = _combine_partials(values, tensor.reduction)
            view_tensor(tensor, region)[:] = decode_values(encode(total, tensor.encoding))
    return arrays | sums


def hash_arrays(arrays):
    """Return a digest of the bits of `arrays`."""
    return hashlib.sha256(b"".join(array.tobytes() for array in arrays)).hexdigest()[:16]


def get_relative_error(actual, expected):
    """Return the largest difference, relative to the largest magnitude in `expected` or to 1."""
    return np.abs(actual - expected).max() / max(1.0, np.abs(expected).max())
