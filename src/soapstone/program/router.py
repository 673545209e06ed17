"""Decides at run time which replica of a stage takes each micro-batch (journal/task-policy.md)."""

from collections import deque
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from soapstone.spec.plan import Stage

_AFFINITY_FRACTION = 1 / 3
"""A preferred replica may finish later than the best one by this part of a micro-batch's time."""

_SLOW_RATIO = 1.25
"""The mean replica of a stage is this many times as fast as a slow one."""


class ReplicaLoad(NamedTuple):
    """What a replica reports at the start of a batch, and after each phase of a micro-batch.

    Of the batch's micro-batches, it has run the forward phase of `forwarded_count`, and all phases
    of `finished_count`. `backlog_seconds` is the remaining work of its leader's node in all stages,
    without this stage's micro-batches that are not yet forwarded. `micro_batch_seconds` is the time
    of all phases at the node's recent speed, or None before its first task.
    """

    forwarded_count: int
    finished_count: int
    backlog_seconds: float
    micro_batch_seconds: float | None


class Grant(NamedTuple):
    """A slot of `replica` for `micro_batch`."""

    micro_batch: int
    replica: int


def list_preferred_replicas(previous: Stage, stage: Stage) -> list[int]:
    """Return the nearest replica of `stage` for each replica of the `previous` stage.

    That is one with a common node, or else the one at the same relative position.
    """
    by_node = {node: index for index, nodes in enumerate(stage.replicas) for node in nodes}
    return [
        by_node.get(nodes[0], index * len(stage.replicas) // len(previous.replicas))
        for index, nodes in enumerate(previous.replicas)
    ]


class Router:
    """Grants the `slot_counts[replica]` slots of one stage to the micro-batches of one batch.

    A replica is available once it has reported, while it has a free slot and few forward tasks
    left. The available replica that would finish first takes the next micro-batch, unless the
    others would finish all remaining ones sooner. So no replica idles early in the step, and none
    delays its end. Of all open replicas, the one that would finish first is never refused.
    """

    def __init__(
        self, stage: int, stage_count: int, slot_counts: Sequence[int], micro_batch_count: int
    ) -> None:
        replica_count = len(slot_counts)
        self._is_pipeline = stage_count > 1
        # The first stage receives no input, so a grant can wait there for the only slot.
        self._grant_limits = [max(count, 2 if stage == 0 else 1) for count in slot_counts]
        self._remaining_count = micro_batch_count
        self._waiting: deque[tuple[int, int | None]] = deque()
        self._granted_counts = [0] * replica_count
        self._loads: dict[int, ReplicaLoad] = {}
        self._open = set(range(replica_count))
        self._unreported_count = replica_count
        self._closed: list[int] = []
        self._available: dict[int, tuple[float, int]] = {}  # Finish seconds and granted count.
        self._start_seconds = np.zeros(replica_count)
        self._rates = np.zeros(replica_count)
        self._total_rate = 0.0

    @property
    def is_finished(self) -> bool:
        """Whether all micro-batches have been granted, and all replicas are closed."""
        return not self._open

    def expect_speed(self, replica: int, micro_batch_seconds: float) -> None:
        """Count on `replica` before its first report, at its speed in an earlier batch."""
        self._start_seconds[replica] = self._is_pipeline * micro_batch_seconds
        self._set_rate(replica, 1 / micro_batch_seconds)

    def add_micro_batch(self, micro_batch: int, preferred_replica: int | None = None) -> None:
        """Request a slot for `micro_batch`, whose first forward task upstream has ended."""
        self._waiting.append((micro_batch, preferred_replica))

    def update_load(self, replica: int, load: ReplicaLoad) -> None:
        """Record the latest report of `replica`."""
        if replica in self._open:
            self._unreported_count -= replica not in self._loads
            self._loads[replica] = load
            self._update_replica(replica)

    def pop_grants(self) -> list[Grant]:
        """Return the grants that the calls so far allow. Call `pop_closed` afterwards."""
        grants = []
        while self._waiting and (replica := self._choose_replica(self._waiting[0][1])) is not None:
            grants.append(Grant(self._waiting.popleft()[0], replica))
            self._granted_counts[replica] += 1
            self._remaining_count -= 1
            self._update_replica(replica)
        if not self._remaining_count:
            for replica in sorted(self._open):
                self._close_replica(replica)
        return grants

    def pop_closed(self) -> list[int]:
        """Return the replicas that get no further grant, each once."""
        closed = self._closed
        self._closed = []
        return closed

    def _update_replica(self, replica: int) -> None:
        forwarded_count, finished_count, backlog_seconds, seconds = self._loads[replica]
        granted_count = self._granted_counts[replica]
        pending_count = granted_count - forwarded_count
        finish_seconds = 0.0
        if seconds is not None:
            finish_seconds = backlog_seconds + (pending_count + 1) * seconds
            # At the end, other stages wait for a slow replica too, so its time counts twice.
            self._start_seconds[replica] = finish_seconds - (0 if self._is_pipeline else seconds)
            self._set_rate(replica, 1 / seconds)
        else:
            self._start_seconds[replica] = 0.0
            self._set_rate(replica, 0.0)
        has_slot = granted_count - finished_count < self._grant_limits[replica]
        if has_slot and pending_count < self._get_forward_limit(seconds):
            self._available[replica] = (finish_seconds, granted_count)
        else:
            self._available.pop(replica, None)

    def _get_forward_limit(self, seconds: float | None) -> int:
        """A second input arrives during the first one's task, unless that task is slow."""
        is_fast = seconds is not None and seconds * self._total_rate < _SLOW_RATIO * len(self._open)
        return 2 if self._is_pipeline and is_fast else 1

    def _choose_replica(self, preferred: int | None) -> int | None:
        available = self._available
        while available:
            best = min(available, key=available.__getitem__)
            if self._granted_counts[best] and self._remaining_count <= self._unreported_count:
                return None
            if preferred != best and preferred in available:
                margin = _AFFINITY_FRACTION * (self._loads[best].micro_batch_seconds or 0.0)
                is_near = available[preferred][0] < available[best][0] + margin
                if is_near and not self._would_finish_last(preferred):
                    return preferred
            if not self._would_finish_last(best):
                return best
            last = min(available, key=self._get_end_seconds)
            if last != best and not self._would_finish_last(last):
                return last
            if self._is_pipeline and self._granted_counts[best] > self._loads[best].finished_count:
                return None
            self._close_replica(best)  # It can then send its gradients.
        return None

    def _get_end_seconds(self, replica: int) -> float:
        seconds = self._loads[replica].micro_batch_seconds or 0.0
        return float(self._start_seconds[replica]) + seconds

    def _would_finish_last(self, replica: int) -> bool:
        """Return whether the others would finish all micro-batches before `replica` one more."""
        finish_seconds = self._get_end_seconds(replica)
        if finish_seconds * self._total_rate < self._remaining_count:
            return False
        counts = np.floor((finish_seconds - self._start_seconds) * self._rates * (1 - 1e-6))
        counts[replica] = 0
        return bool(counts[counts > 0].sum() >= self._remaining_count)

    def _set_rate(self, replica: int, rate: float) -> None:
        self._total_rate += rate - self._rates.item(replica)
        self._rates[replica] = rate

    def _close_replica(self, replica: int) -> None:
        self._open.remove(replica)
        self._available.pop(replica, None)
        self._set_rate(replica, 0.0)
        self._closed.append(replica)
