"""The resolution of the gradient sums of quantized parameters, from Adam's second moment.

AdamW divides a gradient by the root of that moment, so a rounding error that is a fixed fraction of
the root changes every update equally little. journal/int8-gradients.md has the measurements.
"""

import math
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from soapstone.graph.graph import Graph
from soapstone.graph.grid import MIN_GRID_BITS, get_term_limit
from soapstone.graph.tensor import Parameter
from soapstone.kernels.array_tables import run_groups
from soapstone.kernels.rowwise.grid import GridChunk, GridSettings, compute_multipliers
from soapstone.optimizer.adamw import get_bias_correction
from soapstone.spec.job import Job
from soapstone.spec.metrics import MAX_GRID_BITS, OptimizerScalars
from soapstone.spec.precision import Precision

_RELATIVE_SPACING = 1 / 16
"""The largest spacing of a row's grid, over the root mean square of its blocks' gradients."""

_MASKED_TARGET_FRACTION = 1 / 8
"""The assumed share of unmasked targets in a job with loss masks, until its samples are read."""

_MIN_ROW_FRACTION = 2.0**-12
"""A row's moment counts as at least this fraction of its chunk's mean."""

_MAX_INITIAL_EXPONENT = 13
_MIN_INITIAL_RANGE_BITS = 8
"""Without a moment, a block's gradient of the summed loss saturates no earlier than at 2 ** 8."""

_LARGE_BLOCK_COUNT = 1024
_HEAD_RANGE = 128.0
"""A target adds a normalized activation to its row of the head, however rare the token is. From
`_LARGE_BLOCK_COUNT` blocks on, that could saturate, so the limit stays above half of this range."""

_MIN_LIMIT_RATIO = 256
"""A step is repeated on a coarser grid if the limit is below this multiple of its clipping."""


class StepSize(NamedTuple):
    """The real numbers of a step's unmasked targets and token blocks."""

    target_count: int
    block_count: int


def build_step_size(job: Job, lengths: Sequence[int], target_count: int) -> StepSize:
    """Return the size of a step whose samples have `lengths` inputs."""
    return StepSize(target_count, sum(-(-length // job.token_block) for length in lengths))


def compute_size_bits(job: Job, step: int, size: StepSize) -> int:
    """Return the `StepScale.grid_bits` that adapt the multipliers of `step` to its real `size`.

    Multipliers travel with the weights, before the samples are known, so they assume a size.
    """
    target_count, block_count = _estimate_step_size(job, step)
    target_ratio = max(1, size.target_count) / target_count
    square_ratio = target_ratio * target_ratio * block_count / size.block_count
    return max((math.frexp(square_ratio)[1] - 1) // 2, MIN_GRID_BITS)


def choose_grid_bits(job: Job, step: int, gradient_norm: float, grid_bits: int) -> int:
    """Return the `StepScale.grid_bits` for a step that had `gradient_norm` with `grid_bits`.

    This is the only check before `gradient_version` 3.
    The second moment is that of clipped gradients. A gradient that is clipped by a huge factor
    would saturate everywhere. After the clipping, a grid coarser by that factor is as accurate.
    """
    if job.precision != Precision.INT8 or not job.optimizer.max_gradient_norm:
        return 0
    excess = gradient_norm / max(job.optimizer.max_gradient_norm, 1.0)
    _, block_count = _estimate_step_size(job, step)
    if excess <= math.ldexp(max(get_term_limit(block_count) / _MIN_LIMIT_RATIO, 2.0), grid_bits):
        return grid_bits
    return min(int(excess).bit_length() - 1, MAX_GRID_BITS)


def _estimate_step_size(job: Job, step: int) -> tuple[float, int]:
    """Return the targets and the token blocks of `step`, at the mean sample length."""
    sample_count = max(1, len(job.get_positions(step)))
    sample_tokens = job.data.mean_sample_tokens
    target_count = sample_count * sample_tokens
    if job.data.has_masks:
        target_count *= _MASKED_TARGET_FRACTION
    return target_count, sample_count * math.ceil(sample_tokens / job.token_block)


def build_grid_settings(
    job: Job, graph: Graph, step: int, scalars: OptimizerScalars
) -> dict[Parameter, GridSettings]:
    """Return the settings of each grid in `step`, given the `scalars` of the step before."""
    target_count, block_count = _estimate_step_size(job, step)
    update_count = max(1, step - 1 - scalars.skipped_step_count)
    bias_correction = get_bias_correction(job.optimizer.betas[1], update_count)
    # The moment is that of the mean over the targets of a sum of independent blocks.
    spacing_factor = _RELATIVE_SPACING * target_count
    square_factor = spacing_factor * spacing_factor / block_count
    epsilon = job.optimizer.epsilon
    initial_exponent = get_term_limit(block_count).bit_length() - 1 - _MIN_INITIAL_RANGE_BITS
    common = GridSettings(
        square_factor=math.ldexp(square_factor / bias_correction, 2 * scalars.grid_bits),
        min_row_fraction=_MIN_ROW_FRACTION,
        min_square=square_factor * epsilon * epsilon,
        initial_multiplier=2.0 ** min(initial_exponent, _MAX_INITIAL_EXPONENT),
    )
    settings = dict.fromkeys(graph.parameters, common)
    for head in graph.operators[-1].parameters if block_count >= _LARGE_BLOCK_COUNT else ():
        spacing = _HEAD_RANGE / get_term_limit(2 * graph.use_counts[head] * block_count)
        settings[head] = common._replace(min_square=max(common.min_square, spacing * spacing))
    return settings


def write_multipliers(chunks: Iterable[GridChunk]) -> None:
    """Write the multipliers of any number of `chunks`, on the thread pool."""
    run_groups(compute_multipliers, chunks, lambda chunk: len(chunk.second_moment))
