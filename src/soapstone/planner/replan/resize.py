"""The previous plan's stages on the nodes that there are now, so that workers keep their work."""

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from contextlib import suppress
from itertools import chain
from statistics import harmonic_mean

import numpy as np
from msgspec.structs import replace

from soapstone.planner.assembly import Assembler, Assembly
from soapstone.planner.layout import build_strategy
from soapstone.planner.memory.fit import DoesNotFitError
from soapstone.planner.problem import Problem
from soapstone.planner.replan.repair import Repair, list_remaining_owners, map_nodes
from soapstone.program.slots import Group
from soapstone.spec.plan import Plan, Schedule, Strategy

_MIN_EFFICIENCY = 0.7
"""Below this part of the previous speed for each node, other stages are worth the kept work."""

_MIN_MOVE_GAIN = 1.1
"""A replica that changes its stage loses its work, so it must raise the rate by this factor."""

_BALANCING_ROUND_COUNT = 20
"""With so many, the rates of overlapping groups were within 6% of their simulated ones."""

Role = tuple[int, ...]
"""The stages of which one group of nodes is a replica."""


def resize_plan(problem: Problem, previous: Plan) -> Repair | None:
    """Return `previous` without its lost replicas and with free nodes, or None if that is poor.

    A remaining node keeps its stages, its rank and its chunks. A free node takes the place of a
    lost one, or else joins a new replica of the slowest stage.
    """
    stages = previous.strategy.stages
    if not all(stage.is_resident for stage in stages):
        return None
    groups = _Groups(problem, previous)
    groups.add_replicas()
    groups.move_replicas()
    node_fraction = min(1.0, len(problem.hardware) / previous.node_count)
    speedup = groups.compute_step_rate() / groups.previous_rate
    if speedup < _MIN_EFFICIENCY * node_fraction:
        return None
    new_stages = [
        replace(stage, replicas=tuple(g for g, role in groups.roles.items() if index in role))
        for index, stage in enumerate(stages)
    ]
    exchange = previous.strategy.gradient_exchange
    tokens = previous.strategy.micro_batch_tokens
    strategy = build_strategy(problem.hardware, new_stages, tokens, exchange)
    strategy = replace(strategy, pack_gradients=previous.strategy.pack_gradients)
    owners = list_remaining_owners(problem, previous)
    try:  # Kept work refers to the transfers of its slices, so the slicing must not change.
        assembly = assemble_retaining(problem, strategy, owners, previous.schedule)
    except DoesNotFitError:
        return None
    step_seconds = scale_prediction(previous, assembly.schedule) / speedup
    return Repair(assembly, step_seconds, previous.estimate_scale)


def scale_prediction(plan: Plan, schedule: Schedule) -> float:
    """Return the step time of `plan` at the speeds of `schedule`, which is for the same stages."""
    old, new = (sum(map(harmonic_mean, s.micro_batch_seconds)) for s in (plan.schedule, schedule))
    return plan.predicted.step_seconds * new / old


def has_same_stages(first: Plan, second: Plan) -> bool:
    """Return whether the stages and micro-batches of two plans differ only in their replicas."""
    keys = [
        (strategy.micro_batch_tokens, [(stage.splits, stage.width) for stage in strategy.stages])
        for strategy in (first.strategy, second.strategy)
    ]
    return keys[0] == keys[1]


def assemble_retaining(
    problem: Problem,
    strategy: Strategy,
    owners: Mapping[int, int],
    schedule: Schedule | None = None,
) -> Assembly:
    """Assemble `strategy`, with `retains_gradients` if that is possible, or raise DoesNotFitError.

    Chunks stay with their `owners`. The lanes and the sliced micro-batches are those of `schedule`.
    """

    def assemble(retains_gradients: bool) -> Assembly:
        variant = replace(strategy, retains_gradients=retains_gradients)
        lane_count = schedule.lane_count if schedule else None
        return Assembler(problem, variant, schedule).assemble(owners, lane_count)

    if strategy.gradient_exchange == "direct":
        with suppress(DoesNotFitError):
            return assemble(True)
    return assemble(False)


def _list_roles(strategy: Strategy) -> dict[Group, Role]:
    roles: dict[Group, Role] = defaultdict(tuple)
    for index, stage in enumerate(strategy.stages):
        for group in stage.replicas:
            roles[group] += (index,)
    return dict(roles)


class _Groups:
    """The `roles` of groups of the problem's nodes. A rate is in micro-batches a second."""

    def __init__(self, problem: Problem, previous: Plan) -> None:
        self._schedule: Schedule = previous.schedule
        self._widths = [stage.width for stage in previous.strategy.stages]
        self._stage_seconds = list(map(harmonic_mean, previous.schedule.micro_batch_seconds))
        nodes = range(len(problem.hardware))
        self._nodes: Sequence[int] = sorted(nodes, key=lambda node: -problem.node_speeds[node])
        self.roles = previous_roles = _list_roles(previous.strategy)
        self._known_roles = list(dict.fromkeys(previous_roles.values()))
        self.previous_rate = self.compute_step_rate()
        indices = map_nodes(problem, previous)
        computing = dict.fromkeys(node for group in previous_roles for node in group)
        used = {indices[node] for node in computing if node in indices}
        free = (node for node in self._nodes if node not in used)
        indices |= zip([node for node in computing if node not in indices], free, strict=False)
        self.roles = {
            tuple(indices[node] for node in group): role
            for group, role in previous_roles.items()
            if indices.keys() >= set(group)
        }

    def compute_rate(self) -> float:
        """Return the rate of the slowest stage."""
        return float(self._compute_stage_rates().min())

    def add_replicas(self) -> None:
        """Give free nodes to the slowest stages, while a micro-batch is left for them."""
        free = self._list_free_nodes()
        while roles := [role for role in self._known_roles if self._can_grow(role, len(free))]:
            rates = self._compute_stage_rates()
            role = min(roles, key=lambda role: sorted(rates[list(role)]))
            width = self._widths[role[0]]
            self.roles[tuple(free[:width])] = role
            del free[:width]

    def move_replicas(self) -> None:
        """Move the fewest replicas that give the highest rate, if that pays.

        Several stages may be equally slow, so a single move need not raise the rate.
        """
        best_roles = self.roles
        best_rate = _MIN_MOVE_GAIN * self.compute_rate()
        while self._move_replica():
            if (rate := self.compute_rate()) > best_rate:
                best_roles, best_rate = self.roles, rate
        self.roles = best_roles

    def _move_replica(self) -> bool:
        """Give the slowest stage nodes of the fastest, and return whether the rates are better."""
        rates = self._compute_stage_rates()
        counts = Counter(self.roles.values())
        replica_rates = {role: rates[list(role)].min() / count for role, count in counts.items()}
        self.roles = dict(self.roles)
        width = self._widths[rates.argmin()]
        while self.roles and len(self._list_free_nodes()) < width:
            role = max(+counts, key=lambda role: replica_rates[role] * (counts[role] - 1))
            counts[role] -= 1
            del self.roles[next(g for g in reversed(self.roles) if self.roles[g] == role)]
        self.add_replicas()
        return sorted(self._compute_stage_rates()) > sorted(rates)

    def _list_free_nodes(self) -> list[int]:
        used = {node for group in self.roles for node in group}
        return [node for node in self._nodes if node not in used]

    def _can_grow(self, role: Role, free_count: int) -> bool:
        replica_count = sum(role[0] in other for other in self.roles.values())
        has_micro_batch = replica_count < self._schedule.micro_batch_count
        return has_micro_batch and self._widths[role[0]] <= free_count

    def _compute_stage_rates(self) -> np.ndarray:
        """Return each stage's micro-batches per second.

        As routing does, a group gives more of its time to the slowest of its stages.
        """
        counts = Counter(self.roles.values())
        seconds = np.zeros((len(counts), len(self._widths)))
        for row, role in zip(seconds, counts, strict=True):
            row[list(role)] = [self._stage_seconds[stage] for stage in role]
        rates = np.ones(len(self._widths))
        for _ in range(_BALANCING_ROUND_COUNT):
            seconds /= np.where(rates, rates, 1.0)
            seconds /= seconds.sum(axis=1, keepdims=True)
            rates = np.array(list(counts.values()), float) @ seconds / self._stage_seconds
        return rates

    def compute_step_rate(self) -> float:
        """Return the rate of the slowest stage, whose replicas take whole micro-batches."""
        count = self._schedule.micro_batch_count
        replica_counts = np.bincount(list(chain(*self.roles.values())), minlength=len(self._widths))
        shares = count / replica_counts.clip(1)
        return float((self._compute_stage_rates() * shares / np.ceil(shares)).min())
