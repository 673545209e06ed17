"""The order in which shapes are simulated: a regression on the terms of their bounds."""

from collections.abc import Hashable

import numpy as np

from soapstone.planner.cost.hardware import Floats
from soapstone.planner.search.bounds import Terms
from soapstone.planner.search.shapes import Shape

_DEVIATION = 0.04
"""The part of a step by which one of a shape's traits, or chance, changes it beyond its terms."""

_PRIOR_WEIGHT = 0.5
"""Before any simulation, each possible loss counts this much, and may deviate by as much."""

_TRAIT_COUNT = 54
_TERM_COUNT = len(Terms._fields)


class Ranking:
    """Bayesian linear regression of simulated costs, fitted anew in each search."""

    def __init__(self) -> None:
        losses = [_PRIOR_WEIGHT] * (_TERM_COUNT - 1)
        self._weights = np.array([1.0, *losses, *[0.0] * _TRAIT_COUNT])
        self._covariance = np.diag([_DEVIATION, *losses, *[_DEVIATION] * _TRAIT_COUNT]) ** 2
        self._trait_numbers: dict[Hashable, int] = {}

    def build_row(self, shape: Shape, terms: Terms) -> Floats:
        """Return the terms, and the least time again in a column for each trait of `shape`."""
        row = np.zeros(len(self._weights))
        row[:_TERM_COUNT] = terms
        traits = (
            shape.style.tokens,
            shape.style.width,
            (shape.style.frontier_index, shape.pool_index, shape.resident_weights),
            (shape.lap_count, shape.defer_weight_gradients),
            (shape.group_count**2).bit_length(),
            (shape.shares_head, shape.head_width * bool(shape.head_replica_count)),
        )
        for trait in enumerate(traits):
            number = self._trait_numbers.setdefault(trait, len(self._trait_numbers))
            row[_TERM_COUNT + number % _TRAIT_COUNT] = terms.least
        return row

    def add_result(self, row: Floats, cost: float) -> None:
        """Learn from a shape's simulated `cost`. A far slower shape than predicted counts less."""
        error = cost - row @ self._weights
        gains = self._covariance @ row
        variance = row @ gains + (_DEVIATION * cost) ** 2 + (max(0.0, error) / 3) ** 2
        self._weights += gains * error / variance
        self._covariance -= np.outer(gains, gains) / variance

    def predict_costs(self, rows: Floats) -> Floats:
        """Return the cost of each row, one deviation below its mean, which favors new traits."""
        variances = (np.einsum("ij,jk->ik", rows, self._covariance) * rows).sum(axis=1)
        means = (rows * self._weights).sum(axis=1)
        deviations = np.sqrt(variances.clip(0))  # Rounding can make a tiny variance negative.
        return np.asarray(np.maximum(rows[:, 0], means - deviations))
