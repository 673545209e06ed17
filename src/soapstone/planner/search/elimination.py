"""Exact minimization of a sum of tables over a few variables each, by dynamic programming."""

from collections.abc import Sequence
from math import prod

import numpy as np
from numpy.typing import NDArray

Table = tuple[tuple[int, ...], NDArray[np.float64]]
"""Distinct variables, and a cost for each combination of their values."""


def minimize_sum(tables: Sequence[Table]) -> dict[int, int]:
    """Return the value of each variable for which the sum of `tables` is least.

    Each round replaces the tables of one variable by their minimum over it. That is the variable
    whose tables span the fewest combinations, which keeps them small for a chain with residuals.
    """
    sizes = {
        v: n for variables, costs in tables for v, n in zip(variables, costs.shape, strict=True)
    }
    neighbors = {
        v: {n for variables, _ in tables if v in variables for n in variables} for v in sizes
    }
    remaining = list(tables)
    choices = []
    while neighbors:
        variable = min(neighbors, key=lambda v: prod(map(sizes.__getitem__, neighbors[v])))
        others = tuple(sorted(neighbors.pop(variable) - {variable}))
        axes = (variable, *others)
        total = sum((_align_table(t, axes) for t in remaining if variable in t[0]), np.zeros(()))
        remaining = [table for table in remaining if variable not in table[0]]
        remaining.append((others, total.min(axis=0)))
        choices.append((variable, others, total.argmin(axis=0)))
        for other in others:
            neighbors[other] = neighbors[other].union(others) - {variable}
    values: dict[int, int] = {}
    for variable, others, best in reversed(choices):
        values[variable] = int(best[tuple(values[other] for other in others)])
    return values


def _align_table(table: Table, axes: tuple[int, ...]) -> NDArray[np.float64]:
    """Return the costs with one axis for each of `axes`, of length 1 where the table has none."""
    variables, costs = table
    order = [variables.index(variable) for variable in axes if variable in variables]
    return costs.transpose(order)[tuple(slice(None) if v in variables else None for v in axes)]
