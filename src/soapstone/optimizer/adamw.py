"""One optimizer step: the mean gradient, its norm, clipping and AdamW, chunk by chunk."""

import math
from collections.abc import Iterable
from itertools import starmap
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.graph.graph import Chunk
from soapstone.graph.grid import GridShift
from soapstone.kernels.array_tables import run_groups
from soapstone.kernels.constants import FIXED_POINT_BITS
from soapstone.kernels.elementary import compute_power
from soapstone.kernels.rowwise.adamw import Coefficients, Conversion, convert_sums
from soapstone.optimizer.schedule import get_learning_rate
from soapstone.spec.job import Job
from soapstone.spec.metrics import StepMetrics

SQUARE_SUM_BITS = 256
"""Sums of squares are scaled by 2 ** SQUARE_SUM_BITS, which makes each an integer below 2 ** 600.

A nonzero mean gradient of up to 2 ** 43 tokens is a float32 of at least 2 ** -105, so its square is
a multiple of 2 ** -256.
"""

_CLIPPING_EPSILON = 1e-6
_MIN_NORMAL_FLOAT32 = 2.0**-126


class Update(NamedTuple):
    """The scalars of one step, for matrices (with weight decay) and for vectors (without)."""

    matrix: Coefficients
    vector: Coefficients

    def get_coefficients(self, chunk: Chunk) -> Coefficients:
        """Return the scalars that apply to `chunk`."""
        return self.vector if chunk.parameter.columns is None else self.matrix


class GridSums(NamedTuple):
    """The flat accumulator of a chunk of a quantized parameter, and its `GradientGrid`."""

    integers: NDArray[np.int32]
    multipliers: NDArray[np.float32]
    shift: GridShift = GridShift()


def convert_gradients(
    chunks: Iterable[tuple[Any, ...]],
    target_tokens: int,
    exponent: int = 0,
) -> list[int]:
    """Write the mean gradient of each (gradient, accumulator), and zero the accumulator.

    The accumulators are scaled by 2 ** -`exponent`. Return each gradient's scaled sum of squares,
    which is a term of the `square_sum` of `build_metrics`. A third element of a chunk receives
    the checksums of a `Conversion`. With `target_tokens` of 0, no update uses the result.
    The accumulator of a quantized parameter is a `GridSums`, which `exponent` does not scale.
    """
    mean_scale = 1 / max(1, target_tokens)
    scale = math.ldexp(mean_scale, exponent - FIXED_POINT_BITS)

    def build_conversion(gradient: Any, accumulator: Any, checksums: Any = None) -> Conversion:
        if type(accumulator) is not GridSums:
            return Conversion(gradient, accumulator, scale, checksums=checksums)
        integers, multipliers, shift = accumulator
        multipliers = shift.cap_multipliers(multipliers)
        grid_scale = math.ldexp(mean_scale, shift.bits)
        return Conversion(gradient, integers, grid_scale, multipliers, checksums)

    conversions = starmap(build_conversion, chunks)
    sums = run_groups(convert_sums, conversions, lambda item: len(item.gradient))
    return list(map(scale_square_sum, sums))


def scale_square_sum(terms: NDArray[np.float64]) -> int:
    """Return the sum of the finite `terms`, rounded once and scaled by 2 ** SQUARE_SUM_BITS."""
    return int(math.ldexp(math.fsum(terms.tolist()), SQUARE_SUM_BITS))


def merge_refined_gradient(
    gradient: NDArray[np.float32], refined: NDArray[np.float32], tolerance: float
) -> NDArray[np.float32]:
    """Return `refined` where it is within `tolerance` of `gradient`, and `gradient` elsewhere.

    A token block that overflows adds zero to an element of `refined`, in every plan. So `refined`
    differs by more than the rounding error of `gradient`, unless the omitted blocks cancel.
    """
    return np.where(np.abs(refined - gradient) <= np.float32(tolerance), refined, gradient)


def get_mean_loss(loss_sum: int, target_tokens: int) -> float:
    """Return the loss per target token, given the fixed-point `loss_sum`."""
    return int(loss_sum) / (int(target_tokens) << FIXED_POINT_BITS)


def get_norm(square_sum: int) -> float:
    """Return the gradient norm, given the sum of all results of `convert_gradients`."""
    return math.sqrt(square_sum / (1 << SQUARE_SUM_BITS))


def compute_clipping_factor(job: Job, gradient_norm: float) -> float:
    """Return the factor of the gradient. A `max_gradient_norm` of 0 or inf disables clipping."""
    max_norm = job.optimizer.max_gradient_norm or math.inf
    return min(1.0, max_norm / (gradient_norm + _CLIPPING_EPSILON))


def build_metrics(
    job: Job, step: int, loss_sum: int, square_sum: int, target_tokens: int
) -> StepMetrics:
    """Return the scalars of `step`, given its integer sums over all tokens and chunks."""
    return StepMetrics(
        step=step,
        loss=get_mean_loss(loss_sum, target_tokens),
        gradient_norm=get_norm(square_sum),
        learning_rate=get_learning_rate(job, step),
        target_tokens=int(target_tokens),
    )


def build_update(job: Job, metrics: StepMetrics) -> Update:
    """Return the coefficients of the step."""
    settings = job.optimizer
    learning_rate = metrics.learning_rate
    assert metrics.gradient_norm is not None
    first_beta, second_beta = settings.betas
    update_count = metrics.step - metrics.optimizer_scalars.skipped_step_count
    vector = Coefficients(
        gradient_scale=compute_clipping_factor(job, metrics.gradient_norm),
        first_decay=first_beta,
        first_rate=1.0 - first_beta,
        second_decay=second_beta,
        second_rate=1.0 - second_beta,
        weight_scale=1.0,
        step_size=learning_rate / get_bias_correction(first_beta, update_count),
        root_scale=1.0 / math.sqrt(get_bias_correction(second_beta, update_count)),
        epsilon=max(settings.epsilon, _get_min_epsilon(job)),
    )
    matrix = vector._replace(weight_scale=1.0 - learning_rate * settings.weight_decay)
    return Update(matrix, vector)


def _get_min_epsilon(job: Job) -> float:
    """Return the gradient below which a term of the second moment is flushed to zero.

    With a smaller epsilon, the update of such a gradient would exceed the learning rate. Version 1
    rounds such gradients to zero, so it needs only an epsilon that is not flushed itself.
    """
    if job.gradient_version == 1:
        return _MIN_NORMAL_FLOAT32
    return math.sqrt(_MIN_NORMAL_FLOAT32 / (1.0 - job.optimizer.betas[1]))


def get_bias_correction(beta: float, update_count: int) -> float:
    """Return the total weight of the gradients in a moment after `update_count` updates."""
    return 1.0 - float(compute_power(float(beta), float(update_count)))
