"""The attention blocks, the MLP blocks and the head of a model, between which pipelines are cut."""

from functools import reduce

import numpy as np
from numpy.typing import NDArray

from soapstone.planner.cost.rates import Work
from soapstone.planner.problem import Problem

COPY_COUNT = 3.0
"""About the best number of nodes for each weight: more cost bytes, and fewer cannot balance."""

_MIN_BLOCK_FRACTION = 0.1
"""A run of operators with less of the mean's work, such as the embedding, joins its neighbour."""


def sum_work_fractions(problem: Problem) -> NDArray[np.float64]:
    """Return the fraction of the model's time that precedes each cut."""
    works = (reduce(Work.add, phases) for phases in problem.structure.works)
    sums = np.cumsum([0, *(problem.hardware.get_seconds(problem.reference_node, w) for w in works)])
    return sums / sums[-1]


def list_block_starts(problem: Problem, positions: NDArray[np.float64]) -> list[int]:
    """Return the first operator of each attention block, of each MLP block and of the head."""
    sizes = problem.structure.live_model_features[:-1]
    stream_size = min(sizes[1:])  # Only the residual stream crosses such a cut.
    cuts = [cut for cut, size in enumerate(sizes) if cut and size == stream_size]
    min_work = _MIN_BLOCK_FRACTION / len(cuts)
    starts = [0]
    for cut in cuts:
        if positions[cut] - positions[starts[-1]] > min_work:
            starts.append(cut)
    return starts
