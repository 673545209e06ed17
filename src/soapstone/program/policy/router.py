"""The choice of a replica for each micro-batch of one stage (journal/routing.md)."""

import heapq
from collections.abc import Callable, Sequence
from math import ceil, inf

from soapstone.program.policy.messages import (
    Assignment,
    LoadReport,
    PolicyMessage,
    RouteRequest,
    RoutingEnd,
)
from soapstone.program.policy.shapes import StageShape, prefers_same_nodes, sum_phase_fraction
from soapstone.spec.plan import Phase

MAX_UNSTARTED_COUNT = 2
"""A replica has one micro-batch ready and one in transit. The others are routed later."""

_HOP_MICRO_BATCHES = 2.0
"""A micro-batch leaves its nodes only for a replica this far ahead (journal/staggering.md)."""

_NEXT_HOP_FRACTION = 0.5
"""The part of that cost for a replica that lacks the next stage, and thus forces a transfer."""


class Router:
    """Gives the lowest waiting micro-batch to the accepting replica that would finish it first.

    It waits if the other replicas would finish all remaining micro-batches even sooner. In a
    pipeline, `latency_fraction` of a micro-batch's time counts twice, since other stages wait for
    it. The time until its forward task would end, after the replica's urgent backlog, counts too:
    meanwhile it holds slots in all earlier stages. So does a transfer that another would avoid.

    `micro_batch_seconds` has each replica's last report, and outlives the router.
    """

    def __init__(
        self,
        stage: int,
        shapes: Sequence[StageShape],
        micro_batch_count: int,
        micro_batch_seconds: list[float],
        latency_fraction: float,
        send_message: Callable[[int, PolicyMessage], None],
    ) -> None:
        self._stage = stage
        replicas = shapes[stage].replicas
        self._leaders = leaders = [nodes[0] for nodes in replicas]
        preferred = replicas if prefers_same_nodes(shapes, stage) else ()
        indices = {nodes: index for index, nodes in enumerate(preferred)}
        earlier = shapes[stage - 1].replicas if stage else ()
        later = set(shapes[stage + 1].replicas if stage + 1 < len(shapes) else ())
        self._same_replicas = [indices.get(nodes) for nodes in earlier]
        self._next_hops = [_NEXT_HOP_FRACTION * (nodes not in later) for nodes in replicas]
        self._unrouted_count = micro_batch_count
        self._seconds = micro_batch_seconds
        self._weight = 1 + latency_fraction
        self._send_message = send_message
        self._waiting: list[tuple[int, tuple[int, ...]]] = []
        self._assigned_counts = [0] * len(leaders)
        self._limits: list[float] = [MAX_UNSTARTED_COUNT if leaders[1:] else inf] * len(leaders)
        self._accepting = set(range(len(leaders)))
        self._end_times = [-inf] * len(leaders)  # Of the work that each replica has been given.
        self._urgent_end_times = [-inf] * len(leaders)
        self._urgent_fraction = sum_phase_fraction(shapes[stage].pieces, Phase.FORWARD)
        self._urgent_fraction *= len(shapes) > 1
        self._report_times = [inf] * len(leaders)
        self._min_seconds = min(micro_batch_seconds)
        self._has_ended = False

    def handle_message(self, message: RouteRequest | LoadReport, now: float) -> None:
        """Record `message`. `dispatch` acts on it."""
        if isinstance(message, RouteRequest):
            heapq.heappush(self._waiting, (message.micro_batch, message.route))
            return
        replica = message.replica
        unreported_count = self._assigned_counts[replica] - message.assigned_count
        self._seconds[replica] = seconds = message.micro_batch_seconds
        self._end_times[replica] = now + message.backlog_seconds + unreported_count * seconds
        unreported_seconds = unreported_count * self._urgent_fraction * seconds
        self._urgent_end_times[replica] = now + message.urgent_seconds + unreported_seconds
        self._min_seconds = min(self._min_seconds, seconds)
        self._report_times[replica] = now
        self._limits[replica] = message.limit
        if self._assigned_counts[replica] < message.limit:
            self._accepting.add(replica)

    def dispatch(self, now: float) -> None:
        """Assign all waiting micro-batches for which a replica is worth choosing now."""
        while self._waiting and (replica := self._choose_replica(now)) is not None:
            assignment = Assignment(self._stage, *heapq.heappop(self._waiting))
            self._send_message(self._leaders[replica], assignment)
            self._unrouted_count -= 1
            self._end_times[replica] = max(self._end_times[replica], now) + self._seconds[replica]
            start_time = max(self._urgent_end_times[replica], now)
            self._urgent_end_times[replica] = (
                start_time + self._urgent_fraction * self._seconds[replica]
            )
            self._assigned_counts[replica] += 1
            if self._assigned_counts[replica] >= self._limits[replica]:
                self._accepting.remove(replica)
        if not (self._unrouted_count or self._has_ended):
            self._has_ended = True
            for leader in self._leaders:
                self._send_message(leader, RoutingEnd(self._stage))

    def _choose_replica(self, now: float) -> int | None:
        """Return None only while some replica is at its limit, and thus will report again."""
        if not self._accepting:
            return None
        ends = self._end_times
        urgent_ends = self._urgent_end_times
        seconds = self._seconds
        weight = self._weight
        counts = self._assigned_counts
        route = self._waiting[0][1]
        same = self._same_replicas[route[-1]] if route else None
        hops = self._next_hops
        hop_seconds = _HOP_MICRO_BATCHES * self._min_seconds
        *_, replica = min(
            (
                max(ends[r], now)
                + max(urgent_ends[r], now)
                + (weight + self._urgent_fraction) * seconds[r]
                + hop_seconds * (hops[r] + (r != same)),
                counts[r],
                r,
            )
            for r in self._accepting
        )
        cost = max(ends[replica], now) + weight * seconds[replica]
        # Early in a step, even the fastest replicas could not finish all the rest by then.
        if len(seconds) * (cost - now) < self._unrouted_count * self._min_seconds:
            return replica
        sooner_count = 0
        for other, report_time in enumerate(self._report_times):
            # A replica at its limit has a micro-batch to start, and reports at least once for each.
            other_seconds = max(seconds[other], now - report_time)
            lead_seconds = cost - max(ends[other], now + other_seconds) - weight * other_seconds
            if lead_seconds > 0 and other not in self._accepting:
                sooner_count += ceil(lead_seconds / other_seconds)
        return replica if sooner_count < self._unrouted_count else None
