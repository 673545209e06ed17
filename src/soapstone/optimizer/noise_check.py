"""Measures how much of a gradient is rounding error, and stops a job that would train on it.

A probe computes a step again with slightly larger embeddings, so that every later value rounds
differently. It changes no state, and only exact totals decide (journal/rounding-probe.md).
"""

import functools
import math
from collections.abc import Mapping, Sequence
from itertools import chain
from operator import add
from statistics import median

import numpy as np
from numpy.typing import NDArray

from soapstone.graph.graph import Graph
from soapstone.graph.tensor import Parameter
from soapstone.graph.totals import Total
from soapstone.kernels.array_tables import run_groups
from soapstone.kernels.rowwise.adamw import sum_squares
from soapstone.optimizer import adamw
from soapstone.optimizer.resolution import estimate_rounding_error
from soapstone.optimizer.totals import StepTotals
from soapstone.spec.errors import GradientOverflowError
from soapstone.spec.job import Job
from soapstone.spec.metrics import OptimizerScalars
from soapstone.spec.precision import Precision

PROBE_INTERVAL = 1000
"""Besides the first update from given weights, one in this many updates has a probe."""

MAX_MEDIAN_CHANGE = 0.6
MAX_CHANGE = 1.0
"""Limits on the probe's difference over a matrix's norm. At 1, half of its square is error."""

_FIXED_POINT_MARGIN = 4
_SUM_COUNT = 3


def needs_probe(job: Job, step: int, scalars: OptimizerScalars) -> bool:
    """Return whether `step`, which is not skipped and follows `scalars`, has a probe."""
    if job.precision == Precision.FLOAT32 or job.gradient_version < 3:
        return False
    update = step - scalars.skipped_step_count
    first_update = job.start_step + 1 - job.start_optimizer_scalars.skipped_step_count
    has_given_weights = bool(job.model.weights or job.start_step)
    return update % PROBE_INTERVAL == 0 or (has_given_weights and update == first_update)


def measure_change(gradient: NDArray[np.float32], probe: NDArray[np.float32]) -> tuple[int, ...]:
    """Return the scaled sums of squares of a chunk's `gradient`, `probe` and their difference."""
    terms = run_groups(sum_squares, [gradient, probe, probe - gradient], len)
    return tuple(map(adamw.scale_square_sum, terms))


@functools.cache
def _get_total(parameter_count: int) -> Total:
    return Total("probe", _SUM_COUNT * parameter_count)


def sum_changes(graph: Graph, changes: Mapping[int, Sequence[int]]) -> dict[Total, list[int]]:
    """Return one node's terms of a probe, given `measure_change` by chunk number."""
    sums = {parameter: [0] * _SUM_COUNT for parameter in graph.parameters}
    for number, terms in changes.items():
        parameter = graph.chunks[number].parameter
        sums[parameter] = list(map(add, sums[parameter], terms))
    return {_get_total(len(sums)): list(chain(*sums.values()))}


def compute_changes(
    job: Job, graph: Graph, exponent: int, totals: StepTotals
) -> dict[Parameter, float]:
    """Return the relative change of each matrix's gradient, given the `totals` of a probe.

    A gradient counts as at least `epsilon`, below which AdamW hardly moves a weight, and as
    several fixed-point errors, which the refinement removes.
    """
    sums = totals.sums[_get_total(len(graph.parameters))]
    norm = adamw.get_norm(sum(sums[::_SUM_COUNT]))
    floor = max(
        job.optimizer.epsilon / adamw.compute_clipping_factor(job, norm),
        _FIXED_POINT_MARGIN * estimate_rounding_error(job, totals.tokens, exponent),
    )
    changes = {}
    for index, parameter in enumerate(graph.parameters):
        if parameter.columns is not None:
            *norms, change = map(adamw.get_norm, sums[_SUM_COUNT * index :][:_SUM_COUNT])
            changes[parameter] = change / max(
                *norms, floor * math.sqrt(parameter.region.element_count)
            )
    return changes


def check_probe(job: Job, graph: Graph, step: int, exponent: int, totals: StepTotals) -> None:
    """Raise GradientOverflowError if the `totals` of a probe show gradients that are noise."""
    if totals.has_overflow:
        return
    changes = compute_changes(job, graph, exponent, totals)
    worst = max(changes, key=changes.__getitem__)
    typical = median(changes.values())
    if changes[worst] > MAX_CHANGE or typical > MAX_MEDIAN_CHANGE:
        raise GradientOverflowError(
            f"step {step}: in training.precision = {job.precision}, a different rounding changes "
            f"the gradient of {worst.name} by {changes[worst]:.0%}, and that of the median matrix "
            f"by {typical:.0%} (limits: {MAX_CHANGE:.0%} and {MAX_MEDIAN_CHANGE:.0%}), so these "
            "weights would train on rounding errors. Use a higher training.precision"
        )
