"""The resolution of the gradient sums of quantized parameters, from Adam's second moment.

AdamW divides a gradient by the root of that moment, so a rounding error that is a fixed fraction of
the root changes every update equally little. journal/int8-gradients.md has the measurements.
"""

import math

from soapstone.graph.graph import Graph
from soapstone.graph.grid import get_term_limit
from soapstone.graph.tensor import Parameter
from soapstone.kernels.rowwise.grid import GridSettings
from soapstone.optimizer.adamw import get_bias_correction
from soapstone.spec.job import Job

_RELATIVE_SPACING = 1 / 16
"""The largest spacing of a row's grid, over the root mean square of its blocks' gradients."""

_MASKED_TARGET_FRACTION = 1 / 8
"""The assumed share of unmasked targets in a job with loss masks, which is known too late."""

_MIN_ROW_FRACTION = 2.0**-12
"""A row's moment counts as at least this fraction of its chunk's mean."""

_MAX_INITIAL_EXPONENT = 13
_MIN_INITIAL_RANGE_BITS = 8
"""Without a moment, a block's gradient of the summed loss saturates no earlier than at 2 ** 8."""

_LARGE_BLOCK_COUNT = 1024
_HEAD_RANGE = 128.0
"""A target adds a normalized activation to its row of the head, however rare the token is. From
`_LARGE_BLOCK_COUNT` blocks on, that could saturate, so the limit stays above half of this range."""


def build_grid_settings(job: Job, graph: Graph, step: int) -> dict[Parameter, GridSettings]:
    """Return the scalars from which `compute_multipliers` derives each grid in `step`."""
    sample_count = max(1, len(job.get_positions(step)))
    sample_tokens = job.data.mean_sample_tokens
    block_count = sample_count * math.ceil(sample_tokens / job.token_block)
    target_count = sample_count * sample_tokens
    if job.data.has_masks:
        target_count *= _MASKED_TARGET_FRACTION
    # The moment is that of the mean over the targets of a sum of independent blocks.
    spacing_factor = _RELATIVE_SPACING * target_count
    square_factor = spacing_factor * spacing_factor / block_count
    epsilon = job.optimizer.epsilon
    initial_exponent = get_term_limit(block_count).bit_length() - 1 - _MIN_INITIAL_RANGE_BITS
    common = GridSettings(
        square_factor=square_factor / get_bias_correction(job.optimizer.betas[1], max(1, step - 1)),
        min_row_fraction=_MIN_ROW_FRACTION,
        min_square=square_factor * epsilon * epsilon,
        initial_multiplier=2.0 ** min(initial_exponent, _MAX_INITIAL_EXPONENT),
    )
    settings = dict.fromkeys(graph.parameters, common)
    for head in graph.operators[-1].parameters if block_count >= _LARGE_BLOCK_COUNT else ():
        spacing = _HEAD_RANGE / get_term_limit(2 * graph.use_counts[head] * block_count)
        settings[head] = common._replace(min_square=max(common.min_square, spacing * spacing))
    return settings
