"""A long step is simulated on a sample of each stage's replicas (journal/slots.md).

All nodes still exchange weights and gradients, each when the replica that stands for it does.
"""

import dataclasses
from collections import defaultdict
from collections.abc import Collection, Sequence
from itertools import accumulate, chain, groupby
from math import ceil
from typing import TypeVar

from msgspec.structs import replace

from soapstone.planner.assembly import Assembly
from soapstone.planner.cost.hardware import Hardware
from soapstone.planner.cost.node_groups import Replicas, get_makespan

Item = TypeVar("Item")

MAX_TASK_COUNT = 120_000
"""Longer steps take too long to simulate."""

_SAMPLED_TASK_COUNT = 30_000
MIN_SAMPLED_REPLICAS = 6


def _list_runs(groups: Collection[Replicas]) -> list[list[Replicas]]:
    """Return each of `groups` in runs of replicas that are members of the same groups."""
    memberships: dict[tuple[int, ...], list[int]] = defaultdict(list)
    for index, replicas in enumerate(groups):
        for nodes in replicas:
            memberships[nodes].append(index)
    return [[tuple(run) for _, run in groupby(replicas, memberships.get)] for replicas in groups]


def get_fold_factor(hardware: Hardware, groups: Collection[Replicas], task_count: int) -> int:
    """Return how many replicas each simulated one stands for.

    That is 1 if nodes share a host, since a sample would miss their contention.
    """
    runs = set(chain(*_list_runs(groups)))
    hosts = [hardware.host_numbers[n] for replicas in runs for nodes in replicas for n in nodes]
    size = min(map(len, runs)) * (len(set(hosts)) == len(hosts))
    factor = min(size // MIN_SAMPLED_REPLICAS, round(task_count / _SAMPLED_TASK_COUNT))
    # The longest steps make do with half as many replicas.
    return max(1, factor, min(2 * size // MIN_SAMPLED_REPLICAS, task_count // MAX_TASK_COUNT))


class Folding:
    """`sample` has a replica for each of the `classes[stage]` of neighbouring replicas.

    Its tasks take `scales[stage]` times as long, so that its stages are as busy as the real ones.
    """

    def __init__(self, hardware: Hardware, assembly: Assembly) -> None:
        stages = assembly.strategy.stages
        schedule = assembly.schedule
        count = schedule.micro_batch_count
        groups = [stage.replicas for stage in stages]
        task_count = count * sum(2 + stage.defer_weight_gradients for stage in stages)
        self.factor = factor = get_fold_factor(hardware, set(groups), task_count)
        self.classes = [
            [
                range(
                    stop - len(run) + len(run) * i // size,
                    stop - len(run) + len(run) * (i + 1) // size,
                )
                for run, stop in zip(runs, accumulate(map(len, runs)), strict=True)
                for size in [round(len(run) / factor)]
                for i in range(size)
            ]
            for runs in _list_runs(groups)
        ]
        slots = self._select_middles(schedule.slots)
        seconds = self._select_middles(schedule.micro_batch_seconds)
        replicas = self._select_middles(groups)
        sampled_count = round(count / factor)
        self.scales = [
            get_makespan([1 / s for s in real], laps * count)
            / get_makespan([1 / s for s in sampled], laps * sampled_count)
            for real, sampled, laps in zip(
                schedule.micro_batch_seconds, seconds, map(groups.count, groups), strict=True
            )
        ]
        stages = tuple(
            replace(stage, replicas=r) for stage, r in zip(stages, replicas, strict=True)
        )
        self.sample = dataclasses.replace(
            assembly,
            lowering=dataclasses.replace(
                assembly.lowering, strategy=replace(assembly.strategy, stages=stages)
            ),
            schedule=replace(
                schedule,
                micro_batch_count=sampled_count,
                slots=slots,
                micro_batch_seconds=seconds,
                sliced_count=ceil(schedule.sliced_count / factor),
                backward_sliced_count=ceil(schedule.backward_sliced_count / factor),
            ),
        )

    def _select_middles(self, rows: Sequence[Sequence[Item]]) -> tuple[tuple[Item, ...], ...]:
        pairs = zip(rows, self.classes, strict=True)
        return tuple(tuple(row[c[len(c) // 2]] for c in classes) for row, classes in pairs)
