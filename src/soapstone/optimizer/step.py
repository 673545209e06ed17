"""The control flow of one training step, which the reference and the engine share.

Every decision depends only on the job and on exact totals, so all nodes of any plan agree.
"""

import logging
from typing import Protocol

from msgspec.structs import replace

from soapstone.graph.graph import Graph
from soapstone.graph.tensor import Parameter
from soapstone.optimizer import adamw
from soapstone.optimizer.grid import StepSize, choose_grid_bits, compute_size_bits
from soapstone.optimizer.grid_check import choose_next_bits, correct_shifts, has_checked_grid
from soapstone.optimizer.noise_check import check_rounding_noise, needs_probe
from soapstone.optimizer.resolution import (
    changes_updates,
    compute_refinement_tolerance,
    compute_resolution,
)
from soapstone.optimizer.scale import (
    MARGIN_BITS,
    MIN_REFINED_EXPONENT,
    REFINEMENT_BITS,
    StepScale,
    find_lowest_exponent,
)
from soapstone.optimizer.schedule import get_learning_rate
from soapstone.optimizer.score_check import check_attention_scores
from soapstone.optimizer.totals import StepTotals
from soapstone.spec.errors import CorruptionError
from soapstone.spec.job import EXPONENT_INCREMENT, MAX_EXPONENT, MIN_EXPONENT, Dataset, Job
from soapstone.spec.metrics import OptimizerScalars, StepMetrics

logger = logging.getLogger(__name__)

_EXCESS_RESOLUTION = 2.0 ** (EXPONENT_INCREMENT + MARGIN_BITS)
"""A negative exponent rises again if that leaves the resolution a wide margin."""


class StepBackend(Protocol):
    """Computes the parts of a step, alone or with other nodes. Totals are those of all nodes.

    Each part raises GradientOverflowError for a value that no exponent can make finite.
    """

    graph: Graph

    def has_samples(self, step: int) -> bool:
        """Return whether `step` has any sample. A resume without some files can remove all."""

    def measure_step(self, step: int) -> StepSize:
        """Return the size of `step`, which has samples."""

    def compute_gradients(self, step: int, scale: StepScale) -> StepTotals:
        """Compute the mean gradient of `step`. This changes no state, so it may be repeated."""

    def apply_update(self, metrics: StepMetrics) -> None:
        """Advance the state to `metrics.step`: with the last gradient, or unchanged if skipped."""

    def compute_validation_totals(self, step: int, scale: StepScale, part_index: int) -> StepTotals:
        """Return the totals of one part of `Job.validation` for the weights of `step`."""


def run_step(
    job: Job, backend: StepBackend, step: int, exponent: int, scalars: OptimizerScalars
) -> StepMetrics:
    """Compute, apply and validate `step`, and return its metrics.

    `exponent` and `scalars` are those that the previous step left.
    """
    metrics = _compute_metrics(job, backend, step, exponent, scalars)
    backend.apply_update(metrics)
    if job.validation is None or not job.is_validation_step(step):
        return metrics
    return _add_validation_losses(job.validation, backend, metrics)


def _compute_metrics(
    job: Job, backend: StepBackend, step: int, start_exponent: int, scalars: OptimizerScalars
) -> StepMetrics:
    """Return the training metrics of `step`, whose gradient `backend` then has.

    A step is skipped if the job lists it, or if it has no unmasked target.
    """
    skipped_count = scalars.skipped_step_count + 1 if job.gradient_version >= 3 else 0
    skipped = replace(
        StepMetrics(step, None, None, get_learning_rate(job, step), 0),
        gradient_exponent=start_exponent,
        next_gradient_exponent=start_exponent,
        optimizer_scalars=replace(scalars, skipped_step_count=skipped_count),
    )
    if step in job.skip_steps or not backend.has_samples(step):
        return skipped
    if has_checked_grid(job):
        scale, totals, grid_bits = _compute_checked_gradients(
            job, backend, step, start_exponent, scalars
        )
    else:
        scale, totals = _compute_unsaturated_gradients(job, backend, step, start_exponent)
        grid_bits = 0
    if not totals.target_tokens:
        return replace(skipped, masked_tokens=totals.masked_tokens)
    check_attention_scores(job, backend.graph, step, totals)
    exponent = scale.exponent
    if needs_probe(job, step, scalars):
        check_rounding_noise(job, backend.graph, step, scale, backend.compute_gradients)
    refined = _refine_gradients(job, backend, step, scale, totals)
    resolution = _get_resolution(job, exponent, totals)
    return replace(
        adamw.build_metrics(job, step, totals.loss_sum, refined.square_sum, totals.target_tokens),
        gradient_exponent=exponent,
        next_gradient_exponent=_choose_exponent(exponent, totals, resolution),
        masked_tokens=totals.masked_tokens,
        statistics=refined.compute_statistics(),
        optimizer_scalars=replace(scalars, grid_bits=grid_bits),
    )


def _get_resolution(job: Job, exponent: int, totals: StepTotals) -> float:
    """Return `compute_resolution` at an exponent of at most 0, or 1.0 if `gradient_version` is 1.

    A step that exponent 0 resolves therefore has the same bits in both gradient versions.
    """
    if job.gradient_version == 1:
        return 1.0
    resolution = compute_resolution(job, totals.magnitude_bits, totals.tokens, exponent)
    return resolution * 2.0 ** max(exponent, 0)


def _choose_exponent(exponent: int, totals: StepTotals, resolution: float) -> int:
    """Return the exponent for a gradient like the one that gave `totals` at `exponent`."""
    if exponent < 0 and resolution >= _EXCESS_RESOLUTION:
        return exponent + EXPONENT_INCREMENT
    minimum = MIN_EXPONENT if resolution < 1 else min(exponent, 0)
    return find_lowest_exponent(exponent, totals.headroom, minimum, MARGIN_BITS)


def _compute_checked_gradients(
    job: Job, backend: StepBackend, step: int, exponent: int, scalars: OptimizerScalars
) -> tuple[StepScale, StepTotals, int]:
    """Compute the gradient of `step` on grids that resolve each matrix.

    Return the scale, the totals, and the next `OptimizerScalars.grid_bits`.
    """
    graph = backend.graph
    size = backend.measure_step(step)
    start = StepScale(exponent, grid_bits=compute_size_bits(job, step, size))
    first = scale, totals = _compute_scaled_gradients(job, backend, step, start)
    if totals.target_tokens != size.target_count:
        raise CorruptionError(
            f"step {step} has a loss of {totals.target_tokens} targets, but its grid was chosen "
            f"for {size.target_count}"
        )
    has_moments = step > scalars.skipped_step_count + 1
    while shifts := correct_shifts(job, graph, size, scale, totals, has_moments):
        logger.info("step %d is repeated with other grids for %d matrices", step, len(shifts))
        start = scale._replace(shifts={**scale.shifts, **shifts})
        scale, totals = _compute_scaled_gradients(job, backend, step, start)
    norm = adamw.get_norm(totals.square_sum)
    return scale, totals, choose_next_bits(job, graph, size, scalars, first, norm, has_moments)


def _compute_unsaturated_gradients(
    job: Job, backend: StepBackend, step: int, exponent: int
) -> tuple[StepScale, StepTotals]:
    """Compute the gradient of `step` on a grid that fits its norm, and return scale and totals."""
    scale = StepScale(exponent)
    while True:
        scale, totals = _compute_scaled_gradients(job, backend, step, scale)
        grid_bits = choose_grid_bits(job, step, adamw.get_norm(totals.square_sum), scale.grid_bits)
        if grid_bits == scale.grid_bits:
            return scale, totals
        scale = scale._replace(grid_bits=grid_bits)
        logger.warning("step %d saturated; repeating it with a grid of 2^%d", step, grid_bits)


def _compute_scaled_gradients(
    job: Job, backend: StepBackend, step: int, start: StepScale
) -> tuple[StepScale, StepTotals]:
    """Compute the gradient of `step` on the grids of `start`, and return its scale and totals.

    After a spike, `start.exponent` can be so high that an ordinary gradient rounds to zero. So the
    step is repeated if its exponent could fall by more than one increment, or by one if its
    smallest gradients need that.
    """
    while True:
        exponent, totals = _compute_without_overflow(backend, step, start)
        if not totals.target_tokens:
            return start._replace(exponent=exponent), totals
        resolution = _get_resolution(job, exponent, totals)
        lower_exponent = _choose_exponent(exponent, totals, resolution)
        tolerated_decrement = 0 if resolution < 1 else EXPONENT_INCREMENT
        if exponent > start.exponent or lower_exponent >= exponent - tolerated_decrement:
            return start._replace(exponent=exponent), totals
        start = start._replace(exponent=lower_exponent)


def _refine_gradients(
    job: Job, backend: StepBackend, step: int, start: StepScale, totals: StepTotals
) -> StepTotals:
    """Compute the small gradients again at lower exponents, while rounding changes their updates.

    The first computation, at `start`, finds the parameters that fit no lower one. Headroom
    does not show that an activation's gradient will leave the range of float32, so an overflow
    that recurs ends the refinement at the previous exponent. Each computation builds on the
    gradients of the previous one, so all are repeated after a failed one.
    """
    exponent = start.exponent
    if not _needs_refinement(job, exponent, totals):
        return totals
    graph = backend.graph
    final_parameters: frozenset[Parameter] = frozenset()
    scales = [StepScale(exponent, True, True, final_parameters).replace_grid(start)]
    failed_exponents = set()
    totals = backend.compute_gradients(step, scales[0])
    while _needs_refinement(job, exponent, totals):
        final_parameters = final_parameters.union(totals.list_large_parameters(graph))
        lower_exponent = max(exponent - REFINEMENT_BITS, MIN_REFINED_EXPONENT)
        tolerance = compute_refinement_tolerance(
            job, graph, totals.tokens, exponent, lower_exponent
        )
        scale = StepScale(lower_exponent, True, False, final_parameters, tolerance).replace_grid(
            start
        )
        totals = backend.compute_gradients(step, scale)
        if not totals.failed_refinement_count:
            scales.append(scale._replace(is_final=True))
            exponent = lower_exponent
            continue
        for scale in scales:
            totals = backend.compute_gradients(step, scale)
        if lower_exponent in failed_exponents:
            break
        failed_exponents.add(lower_exponent)  # A flipped bit must not change the result.
    return totals


def _needs_refinement(job: Job, exponent: int, totals: StepTotals) -> bool:
    if job.gradient_version == 1 or exponent == MIN_REFINED_EXPONENT:
        return False
    clipping_factor = adamw.compute_clipping_factor(job, adamw.get_norm(totals.square_sum))
    return changes_updates(job, totals.magnitude_bits, totals.tokens, exponent, clipping_factor)


def _compute_without_overflow(
    backend: StepBackend, step: int, start: StepScale
) -> tuple[int, StepTotals]:
    """Compute the gradient at the lowest exponent from `start.exponent` on that does not overflow.

    Another exponent gives other bits, and a flipped bit can cause an overflow. So one counts only
    if the headroom at a higher exponent confirms it. One that recurs unconfirmed raises, and the
    controller then repeats the step on other nodes.
    """
    scale = start
    while True:
        totals = backend.compute_gradients(step, scale.replace_grid(start))
        if totals.has_overflow:
            exponent = min(scale.exponent + EXPONENT_INCREMENT, MAX_EXPONENT)
            is_final = exponent == MAX_EXPONENT
            scale = StepScale(exponent, is_final or totals.non_finite_loss_count > 0, is_final)
            logger.warning("step %d overflowed; repeating it at scale 2^%d", step, -exponent)
            continue
        exponent = find_lowest_exponent(scale.exponent, totals.headroom, start.exponent)
        if exponent == scale.exponent:
            return exponent, totals
        scale = StepScale(exponent, is_inspected=True, is_final=True)
        logger.warning("the overflow of step %d is not confirmed; repeating the step", step)


def _add_validation_losses(
    validation: Dataset, backend: StepBackend, metrics: StepMetrics
) -> StepMetrics:
    """Return `metrics` with the validation losses.

    A loss that is not finite raises GradientOverflowError, unless the step was skipped: then
    `metrics` get no validation loss.
    """
    loss_sums = []
    token_counts = []
    for part_index in range(len(validation.list_parts())):
        totals = backend.compute_validation_totals(metrics.step, StepScale(), part_index)
        if totals.has_overflow:
            scale = StepScale(is_inspected=not metrics.is_skipped)
            totals = backend.compute_validation_totals(metrics.step, scale, part_index)
        if totals.has_overflow:
            return metrics
        loss_sums.append(totals.loss_sum)
        token_counts.append(totals.target_tokens)
    losses = tuple(map(_get_validation_loss, loss_sums, token_counts))
    return replace(
        metrics,
        validation_loss=_get_validation_loss(sum(loss_sums), sum(token_counts)),
        validation_losses=losses if validation.parts else (),
    )


def _get_validation_loss(loss_sum: int, target_tokens: int) -> float | None:
    return adamw.get_mean_loss(loss_sum, target_tokens) if target_tokens else None
