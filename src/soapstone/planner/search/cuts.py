"""The cuts between stages that balance the groups' time, within their memory."""

from collections import Counter, defaultdict
from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from soapstone.planner.cost.operator_costs import Array, Column, StageCost
from soapstone.planner.layout import Layout, Placement
from soapstone.planner.problem import Problem
from soapstone.planner.workload import get_fill, get_micro_batch_count

_WINDOW = 8
"""How many operators on each side of a cut are tried at once: half a layer."""

_TIME_POWER, _MEMORY_POWER = 32, 64
"""Sums of such powers of the groups' loads rank like the largest load, and then like the next."""


HEAD_OPERATOR_COUNT = 2
"""A shared head has the final norm too, since a stage of only the loss cannot be sliced."""


class Balance(NamedTuple):
    """How work is divided among the stages.

    Each stage of a group has `growth` times the work of its previous one: short first stages get
    their weights sooner. A byte that crosses a cut counts `link_weight` of its transfer time.
    Each group can work for all but its `idle_fractions` of a step.
    """

    growth: float = 1.0
    link_weight: float = 0.1
    idle_fractions: tuple[float, ...] = ()

    def list_work_fractions(self, group_count: int) -> list[float]:
        """Return the part of a step for which each of `group_count` groups can work."""
        is_known = len(self.idle_fractions) == group_count
        return [1 - value for value in (self.idle_fractions if is_known else [0.0] * group_count)]


def choose_cuts(
    problem: Problem, layout: Layout, balance: Balance, is_uniform: bool = False
) -> tuple[int, ...]:
    """Return the cuts for the stages of `layout`. With `is_uniform`, all nodes count alike."""
    stop = len(problem.graph.operators) - HEAD_OPERATOR_COUNT * layout.shares_head
    if len(layout.stages) == 1:
        return 0, stop
    cutter = _Cutter(problem, layout.stages, stop, balance, is_uniform)
    groups = cutter.groups.tolist()
    laps = [0]
    for index, group in enumerate(groups):
        laps += [index] * (group in groups[laps[-1] : index])
    for _ in range(stop // _WINDOW + 1):
        cuts = cutter.cuts.copy()
        for first, last in zip(laps, [*laps[1:], len(groups)], strict=True):
            cutter.improve_lap(first, last)
        if abs(cuts - cutter.cuts).max() < _WINDOW:
            break
    return tuple(cutter.cuts.tolist())


def _raise_power(values: Array, exponent: int) -> Array:
    """Raise `values` in place to a power of two, several times as fast as `**` does."""
    for _ in range(exponent.bit_length() - 1):
        values *= values
    return values


class _Cutter:
    """Holds `cuts`, which start in proportion to the groups' speeds.

    For each stage and cut, it has the seconds of a step and the part of a node's memory that the
    operators before the cut would take, and the seconds of the bytes that cross the cut.
    """

    def __init__(
        self,
        problem: Problem,
        stages: Sequence[Placement],
        stop: int,
        balance: Balance,
        is_uniform: bool,
    ) -> None:
        tokens = stages[0].style.tokens
        lap_counts = Counter(stage.group for stage in stages)
        numbers = {group: number for number, group in enumerate(lap_counts)}
        self.groups = np.array([numbers[stage.group] for stage in stages])
        count = get_micro_batch_count(problem.job, tokens)
        live_bytes = (
            np.array(problem.structure.live_bytes[: stop + 1])
            * tokens
            * get_fill(problem.job, tokens)
        )
        work_fractions = balance.list_work_fractions(len(numbers))
        element_bytes = sum(problem.get_format(True, flag)[0] for flag in (False, True))
        stored_bytes = problem.sent_bytes_per_element / 2
        # The factors on a style's prefix costs that give a stage's seconds, state and slots.
        factors = np.zeros((3, len(stages), len(StageCost._fields)))
        byte_seconds = np.zeros(len(stages))
        style_stages = defaultdict(list)
        for index, stage in enumerate(stages):
            group = stages[0].group if is_uniform else stage.group
            share = group.get_makespan(count * lap_counts[group]) / lap_counts[group]
            share /= work_fractions[numbers[group]]
            cost = group.remote_cost
            transfer_seconds = (share * group.mean_speed * s for s in group.transfer_seconds)
            factors[0, index, :6] = (share, share, share, *transfer_seconds)
            # A node also exchanges, updates and stores its stage's parameters.
            factors[0, index, Column.EXCHANGED_ELEMENTS] = cost.core_seconds * (
                element_bytes + (stored_bytes - element_bytes) / len(group.replicas)
            )
            arena_share = 1 / max(1, stage.group.arena_bytes)
            resident_bytes = sum(problem.resident_bytes[: stage.residency])
            factors[1, index, Column.WEIGHT_ELEMENTS] = resident_bytes * arena_share
            factors[2, index, Column.SAVED_BYTES] = arena_share
            link_seconds = cost.core_seconds + balance.link_weight * cost.seconds
            byte_seconds[index] = share * link_seconds * group.mean_speed / group.width
            style_stages[stage.style].append(index)
        prefixes = np.empty((3, len(stages), stop + 1))
        for style, indices in style_stages.items():
            prefixes[:, indices] = factors[:, indices] @ style.prefix_costs[: stop + 1].T
        self._seconds, state, slots = prefixes
        self._cut_seconds = np.outer(byte_seconds, live_bytes)
        self.cuts = self._divide_work(balance.growth)
        # Early stages hold more micro-batches, as far as the cluster's memory allows.
        extra_counts = np.linspace(len(numbers) - 1, 0, len(stages))
        slot_sizes = self._sum_stages(slots)
        spare = 0.8 * len(numbers) - (self._sum_stages(state) + slot_sizes).sum()
        extra_counts *= np.clip(spare / (1e-9 + extra_counts @ slot_sizes), 0, 1)
        self._memory = state + slots * (1 + extra_counts[:, None])
        self._step_seconds = self._sum_stages(self._seconds).sum() / len(numbers)

    def improve_lap(self, start: int, stop: int) -> None:
        """Find the best nearby cuts between the stages `start` to `stop`, of distinct groups."""
        cuts = self.cuts
        stages = np.arange(len(self.groups))
        times = self._sum_stages(self._seconds)
        times += self._cut_seconds[stages, cuts[1:]] + self._cut_seconds[stages, cuts[:-1]]
        other_times, other_sizes = (
            np.bincount(self.groups, values)[self.groups] - values
            for values in (times, self._sum_stages(self._memory))
        )
        windows = (cuts[start : stop + 1, None] + np.arange(-_WINDOW, _WINDOW + 1)).clip(
            0, cuts[-1]
        )
        windows[0] = cuts[start]
        windows[-1] = cuts[stop]
        lap = stages[start:stop, None, None]
        first = windows[:-1, :, None]
        last = windows[1:, None]
        times = other_times[lap] + self._seconds[lap, last] + self._cut_seconds[lap, last]
        times = times + (self._cut_seconds[lap, first] - self._seconds[lap, first])
        sizes = other_sizes[lap] + self._memory[lap, last] - self._memory[lap, first]
        costs = _raise_power((times / self._step_seconds).clip(0, 1e4), _TIME_POWER)
        costs += _raise_power(sizes.clip(0, 1e3), _MEMORY_POWER)
        costs[first >= last] = np.inf
        for earlier, cost in pairwise(costs):
            cost += earlier.min(axis=0)[:, None]
        choices = costs.argmin(axis=1)
        position = 0
        for offset in reversed(range(stop - start)):
            position = choices[offset, position]
            cuts[start + offset] = windows[offset, position]

    def _sum_stages(self, prefixes: Array) -> Array:
        stages = np.arange(len(self.groups))
        sums: Array = prefixes[stages, self.cuts[1:]] - prefixes[stages, self.cuts[:-1]]
        return sums

    def _divide_work(self, growth: float) -> np.typing.NDArray[np.int64]:
        """Cut from the last stage, whose loss operator may exceed a share.

        A group's earlier stages make up for the rounding of its later ones.
        """
        groups = self.groups.tolist()
        lap_counts = Counter(groups)
        cuts = [self._seconds.shape[1] - 1]
        needs = dict(zip(groups, (1 / self._seconds[:, -1]).tolist(), strict=True))
        cut_costs = 2 * self._cut_seconds
        for stage in range(len(groups) - 1, 0, -1):
            group = groups[stage]
            seconds = self._seconds[stage]
            stop = cuts[-1]
            total_need = sum(needs.values())
            part = needs[group] / total_need / sum(growth**-lap for lap in range(lap_counts[group]))
            errors = abs(seconds[stage:stop] - seconds[stop] * (1 - part))
            cuts.append(stage + int((errors + cut_costs[stage, stage:stop]).argmin()))
            used = total_need * (1 - seconds[cuts[-1]] / seconds[stop])
            lap_counts[group] -= 1
            needs[group] = max(1e-9 * total_need, needs[group] - used) * bool(lap_counts[group])
        return np.array([0, *reversed(cuts)])
