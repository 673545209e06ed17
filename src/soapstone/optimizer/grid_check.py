"""Compares the int8 grid of a computed step with the gradient that it gave.

A step is applied only once no matrix has lost much to rounding or to saturation, as far as 32-bit
sums allow. Every decision follows from exact totals, so all nodes of any plan agree.
"""

import functools
import math
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.graph.graph import Chunk, Graph
from soapstone.graph.grid import MIN_GRID_BITS, MIN_SPACING_BITS, GridShift, get_term_limit
from soapstone.graph.tensor import Parameter
from soapstone.graph.totals import Total
from soapstone.kernels.constants import EXPERT_BLOCK_ROWS
from soapstone.optimizer.adamw import compute_clipping_factor, get_norm
from soapstone.optimizer.grid import StepSize
from soapstone.optimizer.scale import StepScale
from soapstone.optimizer.totals import StepTotals
from soapstone.spec.job import Job
from soapstone.spec.metrics import MAX_GRID_BITS, OptimizerScalars
from soapstone.spec.precision import Precision

MAX_ROUNDING_ERROR = 1 / 8
MAX_SATURATION_ERROR = 1 / 32
"""A step is repeated if a matrix's error may exceed one of these fractions of its gradient."""

_NEXT_ROUNDING_ERROR = 1 / 24
"""The next grid is so fine that a gradient like this step's has at most this error."""

_REPEATED_ROUNDING_ERROR = 1 / 256
"""A repetition aims lower, because the noise of a coarse grid inflates the measured gradient."""

_EPSILON_ERROR = 1 / 32
"""An element's error of this fraction of `epsilon` is always tolerated."""

_CLIPPING_MARGIN_BITS = 1
_COUNT_BITS = 64
_SUM_COUNT = 3


class _MatrixErrors(NamedTuple):
    """The `norm` of the summed gradient of `parameter`, and bounds on the norms of its errors.

    `rounding` is an expected value. All saturated terms are below 2 ** `peak_bits`.
    """

    parameter: Parameter
    norm: float
    rounding: float
    saturation: float
    peak_bits: int


def has_checked_grid(job: Job) -> bool:
    """Return whether the steps of `job` have a grid that this module checks."""
    return job.precision == Precision.INT8 and job.gradient_version >= 3


@functools.cache
def _get_total(parameter_count: int) -> Total:
    return Total("grid", _SUM_COUNT * parameter_count)


def sum_grid_errors(
    job: Job,
    graph: Graph,
    scale: StepScale,
    gradient_sums: Sequence[tuple[Chunk, int]],
    multipliers: Mapping[int, NDArray[np.float32]],
    clamped_counts: Mapping[Parameter, NDArray[np.int64]],
) -> dict[Total, list[int]]:
    """Return one node's terms of each matrix's squares, squared spacings and saturated terms.

    `gradient_sums` has the node's chunks, each with its result of `adamw.convert_gradients`, and
    `multipliers` are by chunk number. A chunk without any gradient has had nothing to round.
    """
    if not has_checked_grid(job):
        return {}
    square_sums: dict[Parameter, int] = defaultdict(int)
    rows: dict[Parameter, list[NDArray[np.float32]]] = defaultdict(list)
    for chunk, square_sum in gradient_sums:
        if square_sum and chunk.parameter.is_quantized:
            square_sums[chunk.parameter] += square_sum
            rows[chunk.parameter].append(multipliers[chunk.number])
    terms = []
    for parameter in graph.parameters:
        spacing_sum = histogram = 0
        if parameter in rows:
            bits = scale.get_shift(parameter).get_spacing_bits(np.concatenate(rows[parameter]))
            spacing_sum = _pack_counts(np.bincount(bits - MIN_SPACING_BITS), 2)
        if parameter in clamped_counts:
            histogram = _pack_counts(clamped_counts[parameter], _COUNT_BITS)
        terms += [square_sums[parameter], spacing_sum, histogram]
    return {_get_total(len(graph.parameters)): terms}


def _pack_counts(counts: NDArray[np.int64], digit_bits: int) -> int:
    return sum(int(counts[index]) << digit_bits * index for index in counts.nonzero()[0].tolist())


def _iterate_errors(
    graph: Graph, size: StepSize, scale: StepScale, totals: StepTotals
) -> Iterator[_MatrixErrors]:
    """Yield the errors of each quantized matrix that has a gradient."""
    sums = totals.sums[_get_total(len(graph.parameters))]
    for index, parameter in enumerate(graph.parameters):
        square_sum, spacing_sum, histogram = sums[_SUM_COUNT * index : _SUM_COUNT * (index + 1)]
        if not spacing_sum and not histogram:
            continue
        # A dithered term has a mean variance of a sixth of its squared spacing.
        variance = spacing_sum * parameter.region.column_count * size.block_count / 6
        saturation = 0.0
        peak_bits = MIN_SPACING_BITS
        for field in range(-(-histogram.bit_length() // _COUNT_BITS)):
            peak_bits = field - 126 + scale.exponent
            count = (histogram >> _COUNT_BITS * field) % (1 << _COUNT_BITS)
            saturation += math.ldexp(count, peak_bits)
        norm = get_norm(square_sum) * size.target_count
        rounding = math.ldexp(math.sqrt(variance), MIN_SPACING_BITS)
        yield _MatrixErrors(parameter, norm, rounding, saturation, peak_bits)


def _count_spare_bits(job: Job, size: StepSize, errors: _MatrixErrors, fraction: float) -> int:
    """Return how many bits coarser a grid has a rounding error of at most `fraction`."""
    element_error = _EPSILON_ERROR * job.optimizer.epsilon * size.target_count
    element_count = errors.parameter.region.element_count
    tolerance = max(fraction * errors.norm, element_error * math.sqrt(element_count))
    return math.frexp(tolerance / errors.rounding)[1] - 1 if errors.rounding else MAX_GRID_BITS


def correct_shifts(
    job: Job, graph: Graph, size: StepSize, scale: StepScale, totals: StepTotals, has_moments: bool
) -> dict[Parameter, GridShift]:
    """Return new shifts for the matrices that `scale` did not resolve.

    Saturation raises only the smallest spacings, so that the other rows keep their accuracy. Both
    fields of a shift move in one direction, within bounds, so repetitions end. The first update has
    a guessed grid and determines the moments, so it must be as accurate as a predicted one.
    """
    max_rounding = MAX_ROUNDING_ERROR if has_moments else _NEXT_ROUNDING_ERROR
    shifts = {}
    for errors in _iterate_errors(graph, size, scale, totals):
        parameter = errors.parameter
        shift = scale.get_shift(parameter)
        if errors.saturation > MAX_SATURATION_ERROR * errors.norm:
            block_terms = 1 + -(-job.token_block // EXPERT_BLOCK_ROWS)
            limit = get_term_limit(size.block_count * graph.use_counts[parameter] * block_terms)
            spacing_bits = errors.peak_bits - (limit.bit_length() - 1)
            spacing_bits = max(spacing_bits, shift.min_spacing_bits + 1)
            shifts[parameter] = shift._replace(min_spacing_bits=spacing_bits)
        elif _count_spare_bits(job, size, errors, max_rounding) < 0:
            term_count = parameter.region.element_count * size.block_count
            min_rounding = math.ldexp(math.sqrt(term_count / 6), shift.min_spacing_bits)
            if errors.rounding > 2 * min_rounding and shift.bits > MIN_GRID_BITS:
                bits = shift.bits + _count_spare_bits(job, size, errors, _REPEATED_ROUNDING_ERROR)
                shifts[parameter] = shift._replace(bits=max(bits, MIN_GRID_BITS))
    return shifts


def choose_next_bits(
    job: Job,
    graph: Graph,
    size: StepSize,
    scalars: OptimizerScalars,
    first: tuple[StepScale, StepTotals],
    gradient_norm: float,
    has_moments: bool,
) -> int:
    """Return the next `OptimizerScalars.grid_bits`, given a step's `first` computation.

    The second moment overestimates a falling gradient, and underestimates one that is clipped. A
    fine grid returns by one bit a step, since a gradient that varies will fall again.
    """
    clipping_bits = -math.frexp(compute_clipping_factor(job, gradient_norm))[1]
    bits = max(0, clipping_bits - _CLIPPING_MARGIN_BITS)
    if scalars.grid_bits < 0:
        bits = scalars.grid_bits + 1
    for errors in _iterate_errors(graph, size, *first) if has_moments else ():
        if errors.saturation <= MAX_SATURATION_ERROR * errors.norm:
            spare_bits = _count_spare_bits(job, size, errors, _NEXT_ROUNDING_ERROR)
            bits = min(bits, scalars.grid_bits + spare_bits)
    return min(max(bits, MIN_GRID_BITS), MAX_GRID_BITS)
