"""The control flow of one training step, which the reference and the engine share.

Every decision depends only on the job and on exact totals, so all nodes of any plan make it alike.
"""

import logging
from collections.abc import Callable
from typing import NamedTuple, Protocol

from msgspec.structs import replace

from soapstone.graph.batch import PassResults
from soapstone.graph.graph import Graph
from soapstone.graph.operators.routing import Routing
from soapstone.kernels.constants import MAX_HEADROOM_BITS
from soapstone.optimizer import adamw
from soapstone.optimizer.layer_norms import decode_layer_norms
from soapstone.optimizer.mean_gradient import SumResults
from soapstone.optimizer.scale import ScalePolicy, StepScale, find_lowest_exponent, get_scale_policy
from soapstone.optimizer.schedule import get_learning_rate
from soapstone.spec.errors import GradientOverflowError
from soapstone.spec.job import EXPONENT_INCREMENT, MAX_EXPONENT, Dataset, Job
from soapstone.spec.metrics import StepMetrics, TargetCounts

logger = logging.getLogger(__name__)

_HISTOGRAM_DIGIT_BITS = 16
_NO_SUMS = SumResults()


class StepTotals(NamedTuple):
    """Exact integer sums over the samples and chunks of one node, or of all nodes.

    `loss_sum` is in fixed point, and `square_sum` is scaled by 2 ** `adamw.SQUARE_SUM_BITS`. Digit
    h of `headroom_histogram` counts the nodes whose largest value has headroom h. After an
    overflow, the loss and the gradient are meaningless.

    `wrap_sum` is what kernels added to int32 accumulators, minus their complete sums. Over all
    nodes, it is zero unless a complete sum has wrapped.
    """

    target_tokens: int = 0
    loss_sum: int = 0
    square_sum: int = 0
    headroom_histogram: int = 0
    non_finite_loss_count: int = 0
    balancing_loss_sum: int = 0
    expert_load_digits: int = 0
    wrap_sum: int = 0
    layer_square_digits: int = 0

    @property
    def headroom(self) -> int:
        """The headroom of the largest value of any token block, or of any complete int32 sum."""
        return _find_lowest_bit(self.headroom_histogram) // _HISTOGRAM_DIGIT_BITS

    @property
    def has_overflow(self) -> bool:
        """Whether a loss or a gradient was not finite, or reached the fixed-point limit."""
        return self.headroom == 0 or self.wrap_sum % (1 << 64) != 0


def build_totals(
    target_tokens: int,
    results: PassResults,
    sums: SumResults = _NO_SUMS,
    layer_square_digits: int = 0,
) -> StepTotals:
    """Return the totals of one node, from the `results` of its passes and its chunks' `sums`."""
    headroom = _find_lowest_bit(results.headroom_mask | sums.headroom_mask | 1 << MAX_HEADROOM_BITS)
    return StepTotals(
        target_tokens=target_tokens,
        loss_sum=results.loss_sum,
        square_sum=sums.square_sum,
        headroom_histogram=1 << _HISTOGRAM_DIGIT_BITS * headroom,
        non_finite_loss_count=int(results.has_non_finite_loss),
        balancing_loss_sum=results.balancing_loss_sum,
        expert_load_digits=results.expert_load_digits,
        wrap_sum=sums.wrap_sum,
        layer_square_digits=layer_square_digits,
    )


def _find_lowest_bit(value: int) -> int:
    return (value & -value).bit_length() - 1


class StepBackend(Protocol):
    """Computes the parts of a step, alone or with other nodes. Totals are those of all nodes.

    Each part raises GradientOverflowError for a value that no exponent can make finite.
    """

    graph: Graph

    def count_targets(self, step: int) -> TargetCounts:
        """Count the targets of `step`. A resume without some files can remove all its samples."""

    def compute_gradients(self, step: int, scale: StepScale) -> StepTotals:
        """Compute the mean gradient of `step`. This changes no state, so it may be repeated."""

    def apply_update(self, metrics: StepMetrics) -> None:
        """Advance the state to `metrics.step`: with the last gradient, or unchanged if skipped."""

    def compute_validation_totals(self, step: int, scale: StepScale, part_index: int) -> StepTotals:
        """Return the totals of one part of `Job.validation` for the weights of `step`."""


def run_step(job: Job, backend: StepBackend, step: int, exponent: int) -> StepMetrics:
    """Compute, apply and validate `step`, and return its metrics.

    `exponent` is the `next_gradient_exponent` of the previous step.
    """
    counts = TargetCounts() if step in job.skip_steps else backend.count_targets(step)
    if not counts.unmasked:
        learning_rate = get_learning_rate(job, step)
        metrics = StepMetrics(step, None, None, learning_rate, 0, masked_tokens=counts.masked)
        next_exponent = exponent
    else:
        policy = get_scale_policy(job)
        exponent, totals = _compute_scaled_gradients(backend, step, exponent, policy)
        metrics = adamw.build_metrics(
            job, step, totals.loss_sum, totals.square_sum, totals.target_tokens
        )
        layer_norms = decode_layer_norms(backend.graph, totals.layer_square_digits)
        metrics = replace(metrics, masked_tokens=counts.masked, layer_norms=layer_norms)
        metrics = _add_expert_metrics(backend.graph, metrics, totals)
        next_exponent = find_lowest_exponent(exponent, totals.headroom, policy.margin_bits)
    metrics = replace(metrics, gradient_exponent=exponent, next_gradient_exponent=next_exponent)
    backend.apply_update(metrics)
    if job.validation is None or not job.is_validation_step(step):
        return metrics
    return _add_validation_losses(job.validation, backend, metrics)


def _add_expert_metrics(graph: Graph, metrics: StepMetrics, totals: StepTotals) -> StepMetrics:
    routings = (operator for operator in graph.operators if isinstance(operator, Routing))
    layer_loads = [routing.decode_loads(totals.expert_load_digits) for routing in routings]

    def list_relative_loads(select: Callable[[list[int]], int]) -> tuple[float, ...]:
        return tuple(round(select(loads) * len(loads) / sum(loads), 4) for loads in layer_loads)

    return replace(
        metrics,
        balancing_loss=adamw.get_mean_loss(totals.balancing_loss_sum, metrics.input_tokens) or None,
        max_expert_loads=list_relative_loads(max),
        min_expert_loads=list_relative_loads(min),
    )


def _compute_scaled_gradients(
    backend: StepBackend, step: int, start_exponent: int, policy: ScalePolicy
) -> tuple[int, StepTotals]:
    """Compute the gradient of `step`, and return its exponent and totals.

    After a spike, `start_exponent` can be so high that an ordinary gradient rounds to zero. So the
    step is repeated if its exponent could fall by more than `policy.max_excess_bits`.
    """
    while True:
        exponent, totals = _compute_without_overflow(backend, step, start_exponent)
        lower_exponent = find_lowest_exponent(exponent, totals.headroom, policy.margin_bits)
        if exponent > start_exponent or lower_exponent >= exponent - policy.max_excess_bits:
            return exponent, totals
        start_exponent = lower_exponent


def _compute_without_overflow(
    backend: StepBackend, step: int, start_exponent: int
) -> tuple[int, StepTotals]:
    """Compute the gradient at the lowest exponent from `start_exponent` on that does not overflow.

    Another exponent gives other bits, and a flipped bit can cause an overflow. So one counts only
    if the headroom at a higher exponent confirms it. If a block's overflow recurs unconfirmed,
    the backend raises, and the controller then repeats the step on other nodes. That of a complete
    sum counts if it recurs, because the dither makes its headroom inexact.
    """
    scale = StepScale(start_exponent)
    while True:
        totals = backend.compute_gradients(step, scale)
        if totals.has_overflow:
            if scale.is_final and scale.exponent == MAX_EXPONENT:
                raise GradientOverflowError(
                    f"step {step}: the summed gradient overflows at scale 2^-{MAX_EXPONENT}. To "
                    f"continue without this step, add {step} to training.skip_steps"
                )
            exponent = min(scale.exponent + EXPONENT_INCREMENT, MAX_EXPONENT)
            if scale.is_final:
                start_exponent = exponent
            is_final = exponent == MAX_EXPONENT
            scale = StepScale(exponent, is_final or totals.non_finite_loss_count > 0, is_final)
            logger.warning("step %d overflowed; repeating it at scale 2^-%d", step, exponent)
            continue
        exponent = max(start_exponent, find_lowest_exponent(scale.exponent, totals.headroom))
        if exponent == scale.exponent:
            return exponent, totals
        scale = StepScale(exponent, is_inspected=True, is_final=True)
        logger.warning("the overflow of step %d is not confirmed; repeating the step", step)


def _compute_validation_loss(loss_sum: int, target_tokens: int) -> float | None:
    return adamw.get_mean_loss(loss_sum, target_tokens) if target_tokens else None


def _add_validation_losses(
    validation: Dataset, backend: StepBackend, metrics: StepMetrics
) -> StepMetrics:
    """If a loss is not finite, raise, or for a skipped step return `metrics` without any."""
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
    losses = tuple(map(_compute_validation_loss, loss_sums, token_counts))
    return replace(
        metrics,
        validation_loss=_compute_validation_loss(sum(loss_sums), sum(token_counts)),
        validation_losses=losses if validation.parts else (),
    )
