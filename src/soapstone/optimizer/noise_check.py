"""Measures how much of a gradient is rounding error, and stops a job that would train on it.

A probe computes a step again with slightly different embeddings, so that every later value rounds
differently. It changes no state, and only exact totals decide (journal/rounding-probe.md).
"""

import functools
import math
from collections.abc import Callable, Mapping, Sequence
from itertools import chain
from operator import add
from statistics import median

import numpy as np
from numpy.typing import NDArray

from soapstone.graph.graph import Graph
from soapstone.graph.operators.linear import Linear
from soapstone.graph.operators.routing import ExpertRouter
from soapstone.graph.tensor import Parameter
from soapstone.graph.totals import Total
from soapstone.kernels.array_tables import run_groups
from soapstone.kernels.rowwise.adamw import sum_squares
from soapstone.optimizer import adamw
from soapstone.optimizer.resolution import estimate_rounding_error
from soapstone.optimizer.scale import StepScale
from soapstone.optimizer.totals import StepTotals
from soapstone.spec.errors import GradientOverflowError
from soapstone.spec.job import Job
from soapstone.spec.metrics import OptimizerScalars
from soapstone.spec.precision import Precision

MAX_MEDIAN_CHANGE = 0.4
"""The limit of `compute_changes`. Single matrices of a healthy job can exceed 1 for a while."""

_EMBEDDING_FACTORS = (1 + 2.0**-7, 1 - 2.0**-7)
_FIXED_POINT_MARGIN = 4
_SUM_COUNT = 3


def needs_probe(job: Job, step: int, scalars: OptimizerScalars) -> bool:
    """Return whether `step`, which follows `scalars`, is a first update from given weights."""
    if job.precision == Precision.FLOAT32 or job.gradient_version < 3:
        return False
    skipped_count = scalars.skipped_step_count - job.start_optimizer_scalars.skipped_step_count
    return bool(job.model.weights or job.start_step) and step - skipped_count == job.start_step + 1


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
    several fixed-point errors, which the refinement removes. Routers and experts are left out,
    because either side of a near-tie gives a valid gradient.
    """
    sums = totals.sums[_get_total(len(graph.parameters))]
    norm = adamw.get_norm(sum(sums[::_SUM_COUNT]))
    floor = max(
        job.optimizer.epsilon / adamw.compute_clipping_factor(job, norm),
        _FIXED_POINT_MARGIN * estimate_rounding_error(job, totals.tokens, exponent),
    )
    linears = (op for op in graph.operators if isinstance(op, Linear))
    matrices = {op.parameters[0] for op in linears if not isinstance(op, ExpertRouter)}
    changes = {}
    for index, parameter in enumerate(graph.parameters):
        if parameter in matrices:
            *norms, change = map(adamw.get_norm, sums[_SUM_COUNT * index :][:_SUM_COUNT])
            changes[parameter] = change / max(
                *norms, floor * math.sqrt(parameter.region.element_count)
            )
    return changes


def check_rounding_noise(
    job: Job,
    graph: Graph,
    step: int,
    scale: StepScale,
    compute_gradients: Callable[[int, StepScale], StepTotals],
) -> None:
    """Raise GradientOverflowError if two probes show that the gradient at `scale` is noise."""
    change = math.inf
    for factor in _EMBEDDING_FACTORS:
        totals = compute_gradients(step, scale._replace(embedding_factor=factor))
        if totals.has_overflow:
            return
        change = min(change, median(compute_changes(job, graph, scale.exponent, totals).values()))
        if change <= MAX_MEDIAN_CHANGE:
            return
    raise GradientOverflowError(
        f"step {step}: in training.precision = {job.precision}, a different rounding changes the "
        f"gradient of the median matrix by {change:.0%} (limit: {MAX_MEDIAN_CHANGE:.0%}), so these "
        "weights would train on rounding errors. Use a higher training.precision"
    )
