"""Converts the complete integer sums of chunks to their float32 mean gradients."""

import math
from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.graph.batch import GradientGrid
from soapstone.graph.graph import Chunk
from soapstone.kernels.constants import FIXED_POINT_BITS, OVERFLOW_MASK
from soapstone.kernels.rowwise.adamw import convert_fixed_point
from soapstone.kernels.rowwise.dithered_sums import convert_dithered_sums
from soapstone.kernels.threadpool.launch_stream import LaunchStream
from soapstone.optimizer.adamw import SQUARE_SUM_BITS
from soapstone.optimizer.grid import get_chunk_codes


class ChunkSums(NamedTuple):
    """The flat `accumulator` of `chunk`, and the arrays that its conversion writes.

    The checksums of the integers and of the mean `gradient` are added to the two `checksums`.
    """

    chunk: Chunk
    accumulator: NDArray[Any]
    gradient: NDArray[np.float32]
    checksums: NDArray[np.int64]


class SumResults(NamedTuple):
    """What the conversion of a node's chunks adds to its `StepTotals`."""

    square_sum: int = 0
    headroom_mask: int = 0
    wrap_sum: int = 0
    chunk_square_sums: Mapping[int, float] = {}


def convert_gradients(
    chunks: Iterable[ChunkSums],
    target_tokens: int,
    exponent: int = 0,
    grid: GradientGrid | None = None,
    added_int32_sum: int = 0,
) -> SumResults:
    """Write the mean gradient of each of `chunks`, and zero its accumulator.

    The accumulators are scaled by 2 ** -`exponent`, and dithered ones need the step's `grid`.
    `added_int32_sum` is the sum of all that this node's kernels added to int32 accumulators.
    """
    scale = (1 << exponent) / (target_tokens << FIXED_POINT_BITS)
    stream = LaunchStream()
    square_terms = []
    chunk_numbers = []
    int32_checksums = []
    for chunk, accumulator, gradient, checksums in chunks:
        with stream.capture_launches():
            if chunk.parameter.gradient_format.is_dithered:
                assert grid is not None
                row_codes = get_chunk_codes(grid.row_codes, chunk)
                key = grid.key ^ chunk.number << 32
                terms, _ = convert_dithered_sums(
                    gradient, accumulator, row_codes, grid.units, grid.dropped_bits, key, checksums
                )
            else:
                terms = convert_fixed_point(gradient, accumulator, scale, checksums)
        square_terms.append(terms)
        chunk_numbers.append(chunk.number)
        if accumulator.dtype == np.int32:
            int32_checksums.append(checksums)
    headroom_mask = stream.pop_result()
    square_sums = [math.fsum(terms.tolist()) for terms in square_terms]
    if not all(map(math.isfinite, square_sums)):
        return SumResults(headroom_mask=OVERFLOW_MASK)
    return SumResults(
        sum(int(math.ldexp(square_sum, SQUARE_SUM_BITS)) for square_sum in square_sums),
        headroom_mask,
        added_int32_sum - sum(checksums.item(0) for checksums in int32_checksums),
        dict(zip(chunk_numbers, square_sums, strict=True)),
    )
