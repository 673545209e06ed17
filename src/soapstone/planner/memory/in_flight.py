"""The division of a node's spare memory among the micro-batches in flight in its stages."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from soapstone.planner.cost.task_times import list_useful_in_flight
from soapstone.program.schedule import Routes, StageTiming
from soapstone.spec.plan import Stage

Limits = tuple[tuple[int, ...], ...]
"""The most micro-batches in flight, for each replica of each stage."""

PROTECTED_FRACTIONS = (0.45, 0.2, 0.0)
"""Owned chunks spill to other nodes to leave memory for the first of these parts of the useful
in-flight micro-batches that is possible. A third is 1F1B; below that, nodes idle."""

_ESSENTIAL_FRACTION = 0.6
RESERVED_FRACTIONS = (0.02, 0.07)
"""The parts of a node's memory that in-flight micro-batches leave free, up to and beyond
_ESSENTIAL_FRACTION of the useful ones. Owners leave the first part free if they can."""


def get_frame_fractions(
    spare_bytes: NDArray[np.number],
    extra_bytes: NDArray[np.number],
    total_bytes: NDArray[np.number],
) -> NDArray[np.float64]:
    """Return the part of each node's `extra_bytes` that `spare_bytes` hold beside the reserve."""
    low, high = ((spare_bytes - f * total_bytes) / extra_bytes for f in RESERVED_FRACTIONS)
    return np.clip(high, np.clip(low, 0, _ESSENTIAL_FRACTION), None)


class InFlightLimits:
    """Limits for a schedule whose micro-batches take `frame_bytes[stage][rank]`.

    `extra_bytes` is what each node needs for all useful micro-batches beyond one in each stage.
    A node's stages all get what the steady state needs before any gets more for the drain.
    """

    def __init__(
        self,
        stages: Sequence[Stage],
        timings: Sequence[StageTiming],
        routes: Routes,
        frame_bytes: Sequence[Sequence[float]],
        node_count: int,
        lane_count: int = 1,
    ) -> None:
        self._nodes = [np.array(stage.replicas) for stage in stages]
        self._frame_bytes, self._node_count = frame_bytes, node_count
        useful = list_useful_in_flight(stages, timings, routes, lane_count)
        steady = list_useful_in_flight(stages, timings, routes, lane_count, is_steady=True)
        self._useful = [np.array(limits) - 1 for limits in useful]
        self._steady = [np.minimum(*pair) - 1 for pair in zip(steady, useful, strict=True)]
        self.extra_bytes = np.maximum(1, self._sum_bytes(self._useful))

    def get_limits(self, fractions: NDArray[np.float64]) -> Limits:
        """Return the limits with which each node uses its part `fractions` of `extra_bytes`."""
        steady_bytes, spare_bytes = self._sum_bytes(self._steady), fractions * self.extra_bytes
        first = np.clip(spare_bytes / np.maximum(1, steady_bytes), 0, 1)
        rest = np.clip(
            (spare_bytes - steady_bytes) / np.maximum(1, self.extra_bytes - steady_bytes), 0, 1
        )
        limits = (
            1 + steady * first[nodes].min(axis=1) + (useful - steady) * rest[nodes].min(axis=1)
            for nodes, steady, useful in zip(self._nodes, self._steady, self._useful, strict=True)
        )
        return tuple(tuple((row + 1e-6).astype(int).tolist()) for row in limits)

    def _sum_bytes(self, counts: Sequence[NDArray[np.number]]) -> NDArray[np.float64]:
        totals = np.zeros(self._node_count)
        for nodes, count, frame_bytes in zip(self._nodes, counts, self._frame_bytes, strict=True):
            totals[nodes] += np.outer(count, frame_bytes)
        return totals
