"""The control flow of one training step, which the reference and the engine share.

Every decision depends only on the job and on exact totals, so all nodes of any plan make it alike.
"""

from typing import NamedTuple, Protocol

import msgspec

from soapstone.optimizer import adamw
from soapstone.optimizer.scale import StepScale
from soapstone.spec.errors import GradientOverflowError
from soapstone.spec.job import Job
from soapstone.spec.metrics import StepMetrics


class StepTotals(NamedTuple):
    """Exact integer sums over the samples and chunks of one node, or of all nodes.

    `loss_sum` is in fixed point, and `square_sum` is scaled by 2 ** `adamw.SQUARE_SUM_BITS`.
    Unless `overflow_count` is 0, the other totals are meaningless.
    """

    target_tokens: int = 0
    loss_sum: int = 0
    square_sum: int = 0
    overflow_count: int = 0


class StepBackend(Protocol):
    """Computes the parts of a step, alone or with other nodes. Totals are those of all nodes."""

    def compute_gradients(self, step: int, scale: StepScale) -> StepTotals:
        """Compute the mean gradient of `step`. This changes no state, so it may be repeated."""

    def apply_update(self, metrics: StepMetrics) -> None:
        """Advance the state to `metrics.step`, with the gradient that was computed last."""

    def compute_validation_totals(self, step: int) -> StepTotals:
        """Return the totals of all validation samples for the weights of `step`."""


def run_step(job: Job, backend: StepBackend, step: int, scale: StepScale) -> StepMetrics:
    """Compute, apply and validate `step`, starting at `scale`, and return its metrics."""
    totals = _check_totals(step, backend.compute_gradients(step, scale))
    metrics = adamw.build_metrics(
        job, step, totals.loss_sum, totals.square_sum, totals.target_tokens
    )
    backend.apply_update(metrics)
    if not job.is_validation_step(step):
        return metrics
    totals = _check_totals(step, backend.compute_validation_totals(step))
    validation_loss = adamw.get_mean_loss(totals.loss_sum, totals.target_tokens)
    return msgspec.structs.replace(metrics, validation_loss=validation_loss)


def _check_totals(step: int, totals: StepTotals) -> StepTotals:
    if totals.overflow_count:
        raise GradientOverflowError(
            f"a loss or gradient of step {step} is not finite or exceeds the fixed-point limit"
        )
    return totals
