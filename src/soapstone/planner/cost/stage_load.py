"""The costs of whole stages, summed from those of their operators."""

from collections.abc import Hashable, Sequence
from itertools import accumulate
from typing import NamedTuple

import numpy as np

from soapstone.planner.cost.distributions import measure_redistribution
from soapstone.planner.cost.hardware import Floats
from soapstone.planner.cost.operator_costs import Costs, OperatorCosts
from soapstone.planner.cost.structure import GraphStructure
from soapstone.spec.plan import Split, Stage

_LIVE_OPERATOR_COUNT = 2
"""The temporary buffers of about this many consecutive operators exist at the same time."""


class Boundary(NamedTuple):
    """What all ranks send to later stages for one micro-batch, and what they get back."""

    forward_bytes: float
    backward_bytes: float
    message_count: float  # In each direction.
    rank_bytes: float  # Of the busiest rank, in both directions.


class StageLoad(NamedTuple):
    """A stage that starts at operator `start`. Its sizes are estimates for the largest rank.

    `rank_shares` has the compute time of each rank over that of the busiest one.
    """

    stage: Stage
    start: int
    costs: Costs
    rank_shares: Floats
    outbound: Boundary
    slot_bytes: float
    scratch_bytes: float
    resident_bytes: float

    def get_replica_speeds(self, node_speeds: Floats) -> Floats:
        """Return the speed of each replica, which waits for the rank that takes longest."""
        seconds: Floats = self.rank_shares / node_speeds[np.array(self.stage.replicas)]
        return np.asarray(1 / seconds.max(axis=1))


def list_starts(stages: Sequence[Stage]) -> list[int]:
    """Return the first operator of each stage, and then the number of operators."""
    return list(accumulate((len(stage.splits) for stage in stages), initial=0))


class StageLoads:
    """Builds and caches the loads of stages."""

    def __init__(self, structure: GraphStructure, costs: OperatorCosts) -> None:
        self._structure = structure
        self.costs = costs
        self._sums: dict[Hashable, tuple[Costs, Costs, Floats]] = {}
        self._last_consumers = np.array([max(c, default=0) for c in structure.consumers])

    def list_loads(self, stages: Sequence[Stage]) -> list[StageLoad]:
        """Return the load of each of `stages`, which cover the graph."""
        splits = [split for stage in stages for split in stage.splits]
        loads = []
        inbound_bytes = 0.0
        for stage, start in zip(stages, list_starts(stages), strict=False):
            total, window, rank_shares = self._sum_operators(start, stage)
            outbound = self._measure_boundary(start, start + len(stage.splits), splits)
            outbound_bytes = outbound.rank_bytes / self.costs.fill
            frame_bytes = total.saved_bytes
            if stage.defer_weight_gradients:  # Gradients reuse what earlier operators released.
                frame_bytes = max(frame_bytes, total.deferred_bytes) + window.deferred_bytes / 2
            resident_bytes = stage.resident_weights * total.resident_weight_bytes
            resident_bytes += stage.resident_accumulators * total.resident_accumulator_bytes
            scratch_bytes = window.scratch_bytes
            scratch_bytes += (not stage.resident_weights) * window.resident_weight_bytes
            scratch_bytes += (not stage.resident_accumulators) * window.resident_accumulator_bytes
            # Inputs that arrive in pieces are copied, and so is the gradient of the head's input.
            is_copied = stage.width > 1 or stage is stages[-1]
            slot_bytes = frame_bytes + inbound_bytes * (1.5 if is_copied else 1) + outbound_bytes
            sizes = (slot_bytes, scratch_bytes, resident_bytes)
            loads.append(StageLoad(stage, start, total, rank_shares, outbound, *sizes))
            inbound_bytes = outbound_bytes
        return loads

    def _sum_operators(self, start: int, stage: Stage) -> tuple[Costs, Costs, Floats]:
        """Return the sums, the largest sums of consecutive operators, and the ranks' shares."""
        key = (tuple(self._structure.roles[start : start + len(stage.splits)]), stage.splits)
        if (sums := self._sums.get((key, stage.width))) is None:
            prefix = self.costs.list_costs(start, stage.splits).cumsum(axis=0)
            windows = prefix.copy()
            windows[_LIVE_OPERATOR_COUNT:] -= prefix[:-_LIVE_OPERATOR_COUNT]
            seconds = np.full(stage.width, 1e-12)
            for index, split in enumerate(stage.splits, start) if stage.width > 1 else ():
                rank_seconds = self.costs.get_profile(index, split).rank_seconds
                seconds[: len(rank_seconds)] += rank_seconds
            total = Costs(*prefix[-1].tolist())
            sums = (total, Costs(*windows.max(axis=0).tolist()), seconds / seconds.max())
            self._sums[key, stage.width] = sums
        return sums

    def _measure_boundary(self, start: int, stop: int, splits: Sequence[Split]) -> Boundary:
        structure = self._structure
        byte_counts = [0.0, 0.0]
        message_count = rank_bytes = 0.0
        for index in (start + np.flatnonzero(self._last_consumers[start:stop] >= stop)).tolist():
            later = (consumer for consumer in structure.consumers[index] if consumer >= stop)
            profiles = {other: self.costs.get_profile(other, splits[other]) for other in later}
            reads, gradient_writes = self.costs.list_consumer_uses(index, profiles)
            producer = self.costs.get_profile(index, splits[index])
            own = len(structure.producers[index])
            output = structure.operators[index].output
            assert output
            for direction, tensor, sources, targets in (
                (0, output, producer.writes[own], reads),
                (1, output.gradient, gradient_writes, producer.reads[~own]),
            ):
                for written in dict.fromkeys(use.distribution for use in sources):
                    size = 4 if written.is_partial else structure.graph.get_sent_bytes(tensor)
                    for read in dict.fromkeys(use.distribution for use in targets):
                        most, _, elements, messages = measure_redistribution(written, read, False)
                        byte_counts[direction] += self.costs.fill * size * elements
                        rank_bytes += self.costs.fill * size * most
                        message_count += messages / 2
        return Boundary(byte_counts[0], byte_counts[1], message_count, rank_bytes)
