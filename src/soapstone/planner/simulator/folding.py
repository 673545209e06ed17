"""A long step is simulated on a sample of each stage's replicas (journal/slots.md).

All nodes still exchange weights and gradients, each when the replica that stands for it does.
"""

import dataclasses
from collections import defaultdict
from collections.abc import Collection, Sequence
from itertools import accumulate, chain, groupby
from math import ceil
from statistics import median_low
from typing import TypeVar

from msgspec.structs import replace

from soapstone.planner.assembly import Assembly
from soapstone.planner.cost.hardware import Hardware
from soapstone.planner.cost.node_groups import Replicas, get_makespan

Item = TypeVar("Item")

MAX_TASK_COUNT = 120_000
"""Longer steps take too long to simulate."""

_SAMPLED_TASK_COUNT = 30_000
_MIN_SAMPLED_REPLICAS = 6

_MIN_SLICED_SHARE = 30
"""With 8 micro-batches a replica, samples of sliced steps were up to 10% too fast."""


def _list_runs(groups: Collection[Replicas]) -> list[list[Replicas]]:
    """Return each of `groups` in runs of replicas that are members of the same groups."""
    memberships: dict[tuple[int, ...], list[int]] = defaultdict(list)
    for index, replicas in enumerate(groups):
        for nodes in replicas:
            memberships[nodes].append(index)
    return [[tuple(run) for _, run in groupby(replicas, memberships.get)] for replicas in groups]


def get_fold_factor(
    hardware: Hardware, groups: Collection[Replicas], task_count: int, count: int, is_sliced: bool
) -> int:
    """Return how many replicas each simulated one stands for, in a step of `count` micro-batches.

    That is 1 if nodes share a host, since a sample would miss their contention. Each slice counts
    in `task_count`.
    """
    runs = set(chain(*_list_runs(groups)))
    hosts = [hardware.host_numbers[n] for replicas in runs for nodes in replicas for n in nodes]
    size = median_low(map(len, runs)) * (len(set(hosts)) == len(hosts))
    if is_sliced and count < _MIN_SLICED_SHARE * size:
        return 1
    max_factor = size / _MIN_SAMPLED_REPLICAS
    factor = task_count / _SAMPLED_TASK_COUNT
    # The longest steps use half as many replicas.
    return max(1, min(int(max_factor), round(factor)), int(min(2 * max_factor, factor / 2)))


class Folding:
    """`sample` has a replica for each of the `classes[stage]` of neighbouring replicas.

    Its tasks take `scales[stage]` times as long, so that its stages are as busy as the real ones.
    Each stage keeps its slots for each micro-batch of a step.
    """

    def __init__(self, hardware: Hardware, assembly: Assembly) -> None:
        stages = assembly.strategy.stages
        schedule = assembly.schedule
        count = schedule.micro_batch_count
        groups = [stage.replicas for stage in stages]
        task_count = count * sum(2 + stage.defer_weight_gradients for stage in stages)
        variants = assembly.lowering.sliced_templates.values()
        slice_count = max((len(templates[0][0].exact_rows) for templates in variants), default=1)
        sliced_count = schedule.sliced_count + schedule.backward_sliced_count
        task_count += sliced_count * (slice_count - 1) * len(stages)
        factor = get_fold_factor(hardware, set(groups), task_count, count, slice_count > 1)
        self.factor = factor
        self.classes = [
            [
                range(
                    stop - len(run) + len(run) * i // size,
                    stop - len(run) + len(run) * (i + 1) // size,
                )
                for run, stop in zip(runs, accumulate(map(len, runs)), strict=True)
                for size in [max(1, round(len(run) / factor))]
                for i in range(size)
            ]
            for runs in _list_runs(groups)
        ]
        slots = tuple(
            tuple(max(1, round(n * len(group) / len(row) / factor)) for n in row)
            for row, group in zip(self._select_middles(schedule.slots), groups, strict=True)
        )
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
