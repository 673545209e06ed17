"""The units in which an int8 job rounds each row of its gradients.

They follow Adam's second moment, which is committed state, so the error is a few percent of Adam's
denominator whatever a row's magnitude. journal/narrow-gradients.md has the measurements.
"""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from soapstone.graph.batch import GradientGrid
from soapstone.graph.graph import Chunk, Graph
from soapstone.graph.tensor import Parameter
from soapstone.kernels.gradient_rounding import ROW_CODE_COUNT
from soapstone.kernels.random import derive_stream_key
from soapstone.kernels.rowwise.adamw import NO_ROW_CODES
from soapstone.optimizer.adamw import get_bias_correction
from soapstone.spec.job import Job

RESOLUTION = 1 / 16
"""The unit is the largest power of two up to this part of the estimated RMS of a block's term."""

MIN_GRADIENT_RMS = 2.0**-24
"""The floor of the estimate, for a row whose second moment decays, such as an idle expert's."""

INITIAL_UNIT = 2.0**-26
"""The unit of a row whose second moment is zero. An int32 sum then holds mean gradients up to 8."""

RowCodes = Mapping[Parameter, NDArray[np.uint16]]


def create_row_codes(graph: Graph, memory: NDArray[np.uint16]) -> RowCodes:
    """Divide `memory`, of `graph.row_code_count` elements, among the dithered parameters."""
    parameters = [p for p in graph.parameters if p.gradient_format.is_dithered]
    parts = np.split(memory, np.cumsum([parameter.rows.size for parameter in parameters]).tolist())
    return dict(zip(parameters, parts[:-1], strict=True))


def get_chunk_codes(row_codes: RowCodes, chunk: Chunk) -> NDArray[np.uint16]:
    """Return the view of the codes of `chunk`, which is empty unless its gradient is dithered."""
    if chunk.parameter not in row_codes:
        return NO_ROW_CODES
    return row_codes[chunk.parameter][chunk.region.row_start : chunk.region.row_stop]


def build_grid(
    job: Job, step: int, row_codes: RowCodes, block_count: int, target_tokens: int, exponent: int
) -> GradientGrid:
    """Return the grid of `step`, for the `row_codes` of the step before.

    The step has `block_count` token blocks, and its gradients are scaled by 2 ** -`exponent`.
    """
    correction = get_bias_correction(job.optimizer.betas[1], max(1, step - 1))
    mean_squares = np.ldexp(1.5 / correction, np.arange(ROW_CODE_COUNT) - 127)
    block_rms = np.sqrt(np.maximum(mean_squares, MIN_GRADIENT_RMS**2) / block_count)
    units = np.ldexp(0.5, np.frexp(RESOLUTION * block_rms)[1])
    units[0] = INITIAL_UNIT
    with np.errstate(over="ignore"):  # An infinite unit makes the step overflow.
        unscaled_units = np.ldexp(units, exponent).astype(np.float32)
    return GradientGrid(
        row_codes,
        (1.0 / (units * target_tokens)).astype(np.float32),
        unscaled_units,
        # That adds at most a quarter to the variance of the blocks' rounding errors.
        dropped_bits=max(0, (block_count.bit_length() - 1) // 2 - 1),
        key=derive_stream_key(job.seed, f"step {step}/dither"),
    )
