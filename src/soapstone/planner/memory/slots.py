"""How many micro-batches each replica holds, and how many of their tasks it runs at once."""

from collections.abc import Sequence
from math import ceil
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.program.slots import MAX_GRADIENT_FRAME_COUNT

RESERVED_FRACTION = 0.03
"""The part of a node's memory that further slots leave free, as do owners if they can."""

_SLICED_PER_NODE = 0.5
"""So many micro-batches enter a pipeline before all its nodes have a backlog."""

_BALANCING_ROUND_COUNT = 50

_SHARE_MARGIN = 1.25
"""A replica gets the slots for this multiple of its share, which grows when another slows down."""


class SlotDemand(NamedTuple):
    """A stage, whose `replicas[replica, rank]` are nodes. A slot takes `slot_bytes[rank]`.

    Each replica gets `shares[replica]` micro-batches, of `task_seconds[replica]` each. Each spends
    `path_seconds` in the stage's transfers and in its forward and input-gradient tasks. The first
    few slots of a replica also need a gradient frame of `frame_bytes`.
    """

    replicas: NDArray[np.int64]
    slot_bytes: NDArray[np.float64]
    shares: NDArray[np.float64]
    task_seconds: NDArray[np.float64]
    path_seconds: float
    frame_bytes: int = 0


def balance_shares(demands: list[SlotDemand], node_count: int) -> list[SlotDemand]:
    """Return `demands` with the shares for which nodes in several stages need slots.

    Those lie halfway to the shares at which all replicas of a stage are equally busy, so that a
    replica can also take over work that it was not expected to get.
    """
    shares = [demand.shares for demand in demands]
    groups = {demand.replicas.tobytes(): demand.replicas.size for demand in demands}
    is_overlapping = sum(groups.values()) > len({n for d in demands for n in d.replicas.flat})
    for _ in range(_BALANCING_ROUND_COUNT * is_overlapping):
        seconds = np.zeros(node_count)
        for demand, row in zip(demands, shares, strict=True):
            seconds[demand.replicas] += (row * demand.task_seconds)[:, None]
        for index, demand in enumerate(demands):
            weights = shares[index] / seconds[demand.replicas].max(axis=1)
            shares[index] = weights * (demand.shares.sum() / weights.sum())
    return [d._replace(shares=(d.shares + row) / 2) for d, row in zip(demands, shares, strict=True)]


def choose_lane_count(micro_batch_count: int, replica_count: int) -> int:
    """Return 2 if `replica_count` replicas in all have the micro-batches to fill two lanes each.

    A second lane hides the transfers between ranks, but lengthens the tasks of the first.
    """
    return 2 if micro_batch_count >= 2 * replica_count else 1


def count_sliced(micro_batch_count: int, replica_count: int, has_laps: bool) -> int:
    """Return how many micro-batches run forward in slices, on `replica_count` replicas in all.

    Laps through the groups shorten the fill too. Slices then only pay if there are too few
    micro-batches to fill a lap, and one that is not sliced would end last (journal/slots.md).
    """
    if has_laps:
        return micro_batch_count * (micro_batch_count <= _SHARE_MARGIN * replica_count)
    return min(micro_batch_count, ceil(_SLICED_PER_NODE * replica_count))


def count_backward_sliced(micro_batch_count: int, replica_count: int) -> int:
    """Return how many micro-batches run their input gradients in slices: all, or none.

    One that is not sliced would end last. With more micro-batches, deferred weight gradients hide
    the drain, and slices only make each slot larger (journal/token-slices.md).
    """
    return micro_batch_count * (micro_batch_count <= _SHARE_MARGIN * replica_count)


def count_useful_slots(
    shares: NDArray[np.float64],
    away_fraction: float | NDArray[np.float64],
    lane_count: int,
    total_count: float,
) -> NDArray[np.float64]:
    """Return the slots for `shares` of `total_count`, which spend `away_fraction` of a step away.

    A replica needs forward tasks until its first micro-batch returns, and weight gradients while
    its last one leaves. Each is a third of a micro-batch's work, and queues double the way.
    """
    return np.minimum(
        np.ceil(6 * shares * away_fraction) + lane_count,
        np.ceil(_SHARE_MARGIN * shares).clip(1, np.ceil(total_count - 1e-6)),
    )


def list_slot_weights(stage_count: int) -> NDArray[np.float64]:
    """Return each stage's part of scarce slots. Micro-batches leave late stages sooner."""
    return np.linspace(1.0, 0.25, stage_count)


class SlotCounts:
    """Divides the nodes' memory. `extra_bytes` would give each node all slots that it can use.

    `weighted_bytes` counts those of each stage's median replica by `list_slot_weights`.
    """

    def __init__(self, demands: Sequence[SlotDemand], node_count: int, lane_count: int) -> None:
        self._demands = demands
        self._node_count = node_count
        step_seconds = self._sum_by_node(
            [(d.shares * d.task_seconds)[:, None] for d in demands]
        ).max()
        path_seconds = sum(demand.path_seconds for demand in demands)
        self._extra_counts = [
            count_useful_slots(d.shares, away_seconds / step_seconds, lane_count, d.shares.sum())
            - 1
            for d in demands
            for away_seconds in [path_seconds - d.path_seconds]
        ]
        self._weights = list_slot_weights(len(demands))
        self._frame_bytes = self._sum_by_node(
            [
                d.frame_bytes * extra.clip(0, MAX_GRADIENT_FRAME_COUNT - 1)[:, None]
                for d, extra in zip(demands, self._extra_counts, strict=True)
            ]
        )
        self.extra_bytes = self._sum_bytes(np.ones(len(demands))) + self._frame_bytes
        items = zip(demands, self._extra_counts, self._weights, strict=True)
        self.weighted_bytes = self._frame_bytes + self._sum_by_node(
            [weight * np.median(extra) * demand.slot_bytes for demand, extra, weight in items]
        )

    def list_counts(self, spare_bytes: NDArray[np.number]) -> tuple[tuple[int, ...], ...]:
        """Return `counts[stage][replica]` whose slots beyond the first fit into `spare_bytes`."""
        # Both of these fit: a gradient frame for each slot, and all gradient frames in advance.
        fractions = np.maximum(
            spare_bytes.clip(0) / self._sum_bytes(self._weights, has_frames=True),
            (spare_bytes - self._frame_bytes) / self._sum_bytes(self._weights),
        )
        fractions[spare_bytes >= self.extra_bytes] = np.inf
        counts = (
            1 + extra * (weight * fractions[demand.replicas].min(axis=1)).clip(0, 1)
            for demand, extra, weight in zip(
                self._demands, self._extra_counts, self._weights, strict=True
            )
        )
        return tuple(tuple(row.astype(int).tolist()) for row in counts)

    def _sum_bytes(
        self, weights: NDArray[np.float64], has_frames: bool = False
    ) -> NDArray[np.float64]:
        items = zip(self._demands, self._extra_counts, weights, strict=True)
        return 1 + self._sum_by_node(
            [
                np.outer(w * extra, d.slot_bytes + has_frames * d.frame_bytes)
                for d, extra, w in items
            ]
        )

    def _sum_by_node(self, values: Sequence[NDArray[np.float64]]) -> NDArray[np.float64]:
        totals = np.zeros(self._node_count)
        for demand, value in zip(self._demands, values, strict=True):
            totals[demand.replicas] += value
        return totals
