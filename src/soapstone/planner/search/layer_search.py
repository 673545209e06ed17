"""The exact search for each operator's split at one width: dynamic programming over the graph.

The costs are a sum of terms for single operators, and for an output with one or two of its
consumers. Eliminating the operators in order keeps a table over the splits of the few whose terms
are still open. That table repeats after a layer or two, so further layers are look-ups.
"""

from collections.abc import Hashable
from itertools import product
from typing import NamedTuple

import numpy as np

from soapstone.planner.cost.hardware import Floats, Indices
from soapstone.planner.cost.operator_costs import Costs, OperatorProfile
from soapstone.planner.cost.prices import COMPUTE_PRICES, RESIDENT_PRICES, get_transfer_prices
from soapstone.planner.effort import Operation
from soapstone.planner.problem import Problem
from soapstone.planner.search.constraints import get_required_degrees, list_allowed_splits
from soapstone.spec.plan import Split

_MEMORY_PRICES = RESIDENT_PRICES + np.array(Costs(saved_bytes=2))


class _Step(NamedTuple):
    """The `table` after an operator, and the best option of each operator that it eliminates."""

    table: Floats
    table_number: int
    choices: list[Indices]


class LayerSearch:
    """The splits of all operators among `width` ranks, for micro-batches of `tokens`."""

    def __init__(self, problem: Problem, tokens: int, width: int) -> None:
        self._problem = problem
        self._structure = structure = problem.structure
        self._costs = problem.get_costs(tokens)
        self._width = width
        profiles: dict[Hashable, list[OperatorProfile]] = {}
        self._options = []
        for index, operator in enumerate(structure.operators):
            required = get_required_degrees(problem.job.plan, operator)
            key = (structure.kinds[index], *required.items())
            if key not in profiles:
                block_count = self._costs.budget.max_degree
                splits = list_allowed_splits(operator, required, width, block_count)
                profiles[key] = [self._costs.get_profile(index, split) for split in splits]
            self._options.append(profiles[key])
        self._terms = list(map(self._list_terms, range(len(self._options))))
        last_uses = {member: term[-1] for terms in self._terms for term in terms for member in term}
        self._axes: list[list[int]] = [[]]  # The open operators before each one.
        for index in range(len(self._terms)):
            self._axes.append([i for i in (*self._axes[-1], index) if last_uses[i] > index])
        self._term_costs: dict[Hashable, Floats] = {}
        self._keys = [
            (tuple(i - index for i in self._axes[index]), *map(self._describe_term, terms))
            for index, terms in enumerate(self._terms)
        ]

    def list_frontier(self) -> list[tuple[Split, ...]]:
        """Return points on the convex frontier of time against memory, fastest first."""
        time_prices = COMPUTE_PRICES + get_transfer_prices(self._problem, self._width)
        fastest = self.find_splits(time_prices)
        if self._width == 1:
            return [fastest]
        totals = self._costs.list_costs(0, fastest).sum(axis=0)
        byte_seconds = (totals @ time_prices) / (totals @ _MEMORY_PRICES)
        memory_prices = byte_seconds * _MEMORY_PRICES
        others = (self.find_splits(time_prices + ratio * memory_prices) for ratio in (0.1, 0.5, 4))
        return list(dict.fromkeys([fastest, *others]))

    def find_splits(self, prices: Floats) -> tuple[Split, ...]:
        """Return the splits whose `Costs` have the least product with `prices`."""
        self._problem.effort.add(Operation.ELIMINATE_OPERATOR, len(self._options))
        known: dict[Hashable, _Step] = {}
        table_numbers: dict[bytes, int] = {}
        steps = [_Step(np.zeros(()), 0, [])]
        for index, key in enumerate(self._keys):
            if (step := known.get((steps[-1].table_number, key))) is None:
                table, choices = self._eliminate_operators(index, steps[-1].table, prices)
                number = table_numbers.setdefault(table.round(9).tobytes(), len(table_numbers))
                step = known[steps[-1].table_number, key] = _Step(table, number, choices)
            steps.append(step)
        chosen: dict[int, int] = {}
        for index, step in reversed(list(enumerate(steps[1:]))):
            axes = [*self._axes[index], index]
            closed = [axis for axis in axes if axis not in self._axes[index + 1]]
            for axis, choice in reversed(list(zip(closed, step.choices, strict=True))):
                chosen[axis] = choice.item(tuple(chosen[i] for i in axes if i in chosen))
        return tuple(options[chosen[index]].split for index, options in enumerate(self._options))

    def _list_terms(self, index: int) -> list[tuple[int, ...]]:
        """An input's term includes its previous consumer, with which it may share a transfer."""
        terms: list[tuple[int, ...]] = [(index,)]
        for producer in dict.fromkeys(self._structure.producers[index]):
            consumers = self._structure.consumers[producer]
            terms.append((producer, *consumers[: consumers.index(index) + 1][-2:]))
        return terms

    def _describe_term(self, term: tuple[int, ...]) -> Hashable:
        return tuple((i - term[-1], self._structure.roles[i], id(self._options[i])) for i in term)

    def _eliminate_operators(
        self, index: int, table: Floats, prices: Floats
    ) -> tuple[Floats, list[Indices]]:
        axes = [*self._axes[index], index]
        table = table[..., None]
        for term in self._terms[index]:
            shape = [len(self._options[axis]) if axis in term else 1 for axis in axes]
            table = table + (self._get_term_costs(term) * prices).sum(axis=1).reshape(shape)
        choices = []
        for axis in [axis for axis in axes if axis not in self._axes[index + 1]]:
            choices.append(np.asarray(table.argmin(axes.index(axis))))
            table = np.asarray(table.min(axes.index(axis)))
            axes.remove(axis)
        return np.asarray(table - table.min()), choices

    def _get_term_costs(self, term: tuple[int, ...]) -> Floats:
        """Return the costs that the last operator of `term` adds, for all options of all."""
        if (key := self._describe_term(term)) not in self._term_costs:
            rows = []
            for options in product(*(self._options[index] for index in term)):
                profiles = dict(zip(term, options, strict=True))
                row = self._costs.get_output_costs(term[0], profiles)
                own = profiles.pop(term[-1])
                rest = -self._costs.get_output_costs(term[0], profiles) if profiles else own.costs
                rows.append(row + rest)
            self._term_costs[key] = np.array(rows)
        return self._term_costs[key]
