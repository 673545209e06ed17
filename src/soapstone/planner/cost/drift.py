"""The time that a step loses because nodes run faster or slower than their estimates."""

from math import erf, sqrt

import numpy as np
from numpy.typing import NDArray

_SCORES = np.linspace(-5.0, 5.0, 101)
_NORMAL_PROBABILITIES = np.array([(1 + erf(score / sqrt(2))) / 2 for score in _SCORES])
_POINT_COUNT = 64


def compute_expected_rise(busy_seconds: NDArray[np.float64], deviation: float) -> float:
    """Return the expected rise of the largest of `busy_seconds`.

    Each is multiplied by its own log-normal factor, whose logarithm has `deviation`. An integral,
    unlike a random draw, gives a search no slow node to avoid.
    """
    largest = busy_seconds.max(initial=0.0)
    if not largest or not deviation:
        return 0.0
    edges = largest * np.exp(deviation * np.linspace(-4.0, 5.0, _POINT_COUNT))
    middles = (edges[1:] + edges[:-1]) / 2
    scores = np.log(middles[:, None] / busy_seconds[busy_seconds > 0]) / deviation
    probabilities = np.interp(scores, _SCORES, _NORMAL_PROBABILITIES).prod(axis=1)
    return float(edges[0] + (1 - probabilities) @ np.diff(edges) - largest)
