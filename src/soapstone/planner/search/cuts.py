"""The cuts between stages whose replicas are given: dynamic programming over the operators."""

from collections.abc import Sequence
from itertools import pairwise

import numpy as np

from soapstone.planner.cost import prices, rates
from soapstone.planner.cost.hardware import Floats, Replicas
from soapstone.planner.cost.operator_costs import Costs
from soapstone.planner.effort import Operation
from soapstone.planner.problem import Problem
from soapstone.planner.simulator.folding import get_makespan
from soapstone.planner.workload import get_micro_batch_count, get_step_tokens

_WINDOW = 16
"""How many operators on each side of the balanced position a cut may be."""

_MAX_LINK_LOAD = 2 / 3

_NORM = 24
"""The sum of the groups' loads to this power is nearly their maximum, but rewards each relief."""


class StageCutter:
    """Divides `operators`, whose `Costs` are in `rows`, among stages.

    Each of `drafts` has a stage's replicas, and its share of their time. Traffic above that of the
    residual counts `cut_weight` times.
    """

    def __init__(
        self,
        problem: Problem,
        tokens: int,
        rows: Floats,
        operators: range,
        drafts: Sequence[tuple[Replicas, float]],
        is_resident: bool,
        cut_weight: float = 1.0,
    ) -> None:
        self._start = operators.start
        sums = rows[operators].cumsum(axis=0)
        hardware = problem.hardware
        problem.effort.add(Operation.PREPARE_STAGE, len(drafts))
        count = get_micro_batch_count(problem.job, tokens)
        groups: dict[Replicas, list[int]] = {}
        for index, (replicas, _) in enumerate(drafts):
            groups.setdefault(replicas, []).append(index)
        self._group_count = len(groups)
        self._siblings = [groups[replicas] for replicas, _ in drafts]
        # `_prefixes[stage, 0]` has the group's time up to each cut. 1 is memory, and 2 its link.
        self._prefixes = np.zeros((len(drafts), 3, len(operators) + 1))
        self._cut_costs = np.zeros_like(self._prefixes)
        cut_bytes = np.array(problem.structure.live_bytes[operators.start : operators.stop + 1])
        cut_bytes *= get_step_tokens(problem.job) / count
        capacities = np.zeros(len(drafts))
        for replicas, indices in groups.items():
            nodes = np.array(replicas)
            width = nodes.shape[1]
            speeds = hardware.speeds[nodes].min(axis=1)
            shares = np.array([drafts[index][1] for index in indices])
            makespan = get_makespan(speeds, count * len(indices)) / len(indices) / shares.sum()
            seconds = prices.COMPUTE_PRICES + prices.get_transfer_prices(problem, width)
            seconds = makespan * seconds + prices.get_exchange_prices(problem, len(replicas))[1]
            self._prefixes[indices, 0, 1:] = (sums * seconds).sum(axis=1)
            elapsed, cores = problem.get_hop_seconds(nodes.size)
            share = count / len(replicas)
            self._cut_costs[indices, 0] = cut_bytes / width * (share * cores + elapsed)
            self._cut_costs[indices, 2] = cut_bytes / width * share * elapsed / _MAX_LINK_LOAD
            limit_bytes = (hardware.memory_bytes - hardware.fixed_bytes)[nodes].min().clip(1)
            owned_prices = Costs(parameter_elements=rates.STATE_BYTES_PER_ELEMENT / nodes.size)
            state_bytes = (sums * (is_resident * prices.RESIDENT_PRICES + owned_prices)).sum(axis=1)
            held_counts = len(groups) * (1 - np.array(indices) / len(drafts))
            held_counts = held_counts.clip(1, max(1, count / len(replicas)))
            slot_bytes = np.outer(held_counts, sums[:, Costs._fields.index("saved_bytes")])
            self._prefixes[indices, 1, 1:] = (state_bytes + slot_bytes) / limit_bytes
            capacities[indices] = shares / self._prefixes[indices[0], 0, -1]
        self._prefixes[:, 0] *= capacities.sum()
        self._cut_costs *= capacities.sum()
        least_costs = self._cut_costs[:, 0, 1:2]
        self._cut_costs[:, 0] += (cut_weight - 1) * (self._cut_costs[:, 0] - least_costs).clip(0)
        self._capacities = capacities / capacities.sum()

    def find_cuts(self) -> list[int]:
        """Return the first operator of each stage, and then the end of the last.

        Each lap through the groups is cut in turn, and makes up for the rounding of earlier laps.
        """
        stage_count = len(self._prefixes)
        cuts = self._spread_cuts()
        spans = enumerate(pairwise(cuts[:, None]))
        loads = np.array([self._get_loads(stage, *span)[:, 0, 0] for stage, span in spans])
        loads[:, 0] = self._capacities * self._prefixes[:, 0, -1]
        for first in reversed(range(0, stage_count, self._group_count)):
            lap = range(max(0, first - 1), min(stage_count, first + self._group_count))
            starts = cuts[lap.start : lap.start + 1]
            totals = np.zeros(1)
            trace = []
            for stage in lap:
                reach = _WINDOW * (stage + 1 < lap.stop)
                stops = (cuts[stage + 1] + np.arange(-reach, reach + 1)).clip(1, cuts[-1])
                own = self._get_loads(stage, starts, stops)
                others = loads[self._siblings[stage]].sum(axis=0) - loads[stage]
                largest = (own + others[:, None, None]).max(axis=0)
                scores = totals[:, None] + largest.clip(0, 1e6) ** _NORM
                scores[starts[:, None] >= stops] = np.inf
                trace.append((stage, starts, scores.argmin(axis=0), own))
                totals = scores.min(axis=0)
                starts = stops
            choice = 0
            for stage, starts, best, own in reversed(trace):
                if stage >= first:
                    loads[stage] = own[:, best[choice], choice]
                choice = best[choice]
                cuts[stage] = starts[choice]
        return list((self._start + cuts).tolist())

    def _spread_cuts(self) -> np.ndarray:
        """Return ascending cuts in proportion to the stages' capacities, from the last stage on."""
        prefix = self._prefixes[0, 0]
        earlier = self._capacities.cumsum()
        cuts = [len(prefix) - 1]
        for stage in range(len(earlier) - 1, 0, -1):
            target = prefix[cuts[-1]] * earlier[stage - 1] / earlier[stage]
            cuts.append(min(cuts[-1] - 1, max(stage, int(np.abs(prefix - target).argmin()))))
        return np.array([0, *reversed(cuts)])

    def _get_loads(self, stage: int, starts: np.ndarray, stops: np.ndarray) -> Floats:
        """Return `[resource, start, stop]`, as parts of the ideal step or of the memory."""
        prefixes = self._prefixes[stage]
        costs = self._cut_costs[stage]
        return np.asarray((prefixes + costs)[:, None, stops] - (prefixes - costs)[:, starts, None])
