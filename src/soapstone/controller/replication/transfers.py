"""Starts copies between stores, and tracks those of a job's repair.

A slow copy from a leaving node is repeated from the other holder and the other end, and only if
that holder or the new target is idle. Even on one link, the two then have every chunk no later
than one alone would.
"""

from collections import Counter
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from soapstone.controller.job_context import JobContext
from soapstone.controller.replication.survey import Survey
from soapstone.protocol.checkpoint import CheckpointMetadata, ChunkShard, StateKey
from soapstone.protocol.messages import CopyChunks, Holding
from soapstone.protocol.ranges import ChunkRanges, count_chunks, merge_ranges, subtract_ranges

SLOW_RATE_FRACTION = 0.1
MAX_SLOW_COPY_COUNT = 2
# A slow copy that keeps less of its rate beside a further one shares a bottleneck with that one.
MIN_KEPT_RATE_FRACTION = 0.75


class Transfer:
    """A copy or a backup that node `target` is working on."""

    def __init__(self, context: JobContext, target: str, timeout_seconds: float) -> None:
        self.target = target
        self._context = context
        self._timeout_seconds = timeout_seconds
        self._progress_count = context.membership.members[target].heartbeat.store_progress_count
        self._progressed_at = self._started_at = context.environment.get_time()
        self._first_progress_count = self._progress_count

    def measure_rate(self) -> float | None:
        """Return the bytes a second of the target's store since the start, if it is known."""
        member = self._context.membership.members[self.target]
        seconds = member.heartbeat_at - self._started_at
        byte_count = member.heartbeat.store_progress_count - self._first_progress_count
        return byte_count / seconds if seconds >= self._context.timeouts.repair_seconds else None

    def is_slow(self) -> bool:
        """Return whether the target's store has worked far below its profile since the start."""
        node = self._context.membership.members[self.target].node
        expected_rate = min(1e6 * node.disk_write_mb_s, 1e9 / 8 * node.network_gbit_s)
        rate = self.measure_rate()
        return rate is not None and rate < SLOW_RATE_FRACTION * expected_rate

    def has_stalled(self) -> bool:
        """Return whether the target's store has made no progress for `timeout_seconds`."""
        now = self._context.environment.get_time()
        count = self._context.membership.members[self.target].heartbeat.store_progress_count
        if count != self._progress_count:
            self._progress_count = count
            self._progressed_at = now
        return now - self._progressed_at > self._timeout_seconds


class Copy(NamedTuple):
    """A transfer, and what its target will hold after it."""

    copy_id: int
    transfer: Transfer
    holding: Holding
    reserved_bytes: int
    shards: Sequence[ChunkShard]


class SlowCopy(NamedTuple):
    """A copy had the `rate` when it was found slow, and `later` measures it from then on."""

    rate: float
    later: Transfer

    def has_kept_rate(self) -> bool:
        """Return whether the copies that have started since then have not slowed this one."""
        return (self.later.measure_rate() or 0.0) >= MIN_KEPT_RATE_FRACTION * self.rate


def start_copy(
    context: JobContext,
    survey: Survey,
    target: str,
    key: StateKey,
    shards: Sequence[ChunkShard],
    reserved_bytes: int = 0,
    is_reversed: bool = False,
) -> Copy:
    """Have node `target` verify the chunks of `shards` that it holds, and copy the others."""
    message = CopyChunks(
        job_id=context.job_id,
        generation=survey.generation,
        copy_id=next(context.copy_ids),
        source=survey.build_location(key, shards, target),
        reserved_bytes=reserved_bytes,
        checks_replay=key in survey.failed_replays,
        is_reversed=is_reversed,
    )
    context.environment.send([target], message)
    holding = Holding(key, _merge_chunks(shards))
    transfer = Transfer(context, target, context.timeouts.stall_seconds)
    return Copy(message.copy_id, transfer, holding, reserved_bytes, shards)


class RunningCopies:
    """The `copies` of one generation's repair, by id, which the cluster's `CopyTraffic` counts.

    It also counts those that wait for their target's fence, so that other jobs choose elsewhere.
    """

    def __init__(self, context: JobContext, survey: Survey) -> None:
        self.copies: dict[int, Copy] = {}
        self.slow_copies: dict[int, SlowCopy] = {}
        self._context = context
        self._survey = survey
        self._traffic = context.membership.copy_traffic
        self._traffic.forget_job(context.job_id)
        self._planned: list[tuple[StateKey, str]] = []
        self._planned_targets: set[str] = set()

    def begin_round(self) -> None:
        """Drop the copies that have waited for a fence. Their targets win ties in this round."""
        self._planned_targets = {target for _, target in self._planned}
        while self._planned:
            self._traffic.remove_copy(self._context.job_id, self._planned.pop())

    def count_incoming_chunks(self, name: str, checkpoint: CheckpointMetadata) -> float:
        """Return what all jobs are copying to node `name`, in chunks of `checkpoint`."""
        chunk_count = self._traffic.received_bytes[name] / self._get_chunk_bytes(checkpoint)
        return chunk_count - 0.5 * (name in self._planned_targets)

    def start_copies(
        self,
        checkpoint: CheckpointMetadata,
        copies: Mapping[str, Sequence[ChunkShard]],
        reserved_bytes: Mapping[str, int],
    ) -> list[Copy]:
        """Start and return `copies`, which are by target, unless a target has yet to be fenced."""
        context, key = self._context, checkpoint.key
        is_fenced = self._survey.fence(copies)
        started = []
        for target, items in copies.items():
            sources: Counter[str] = Counter()
            shards = [self._order_holders(checkpoint, shard, sources) for shard in items]
            if not is_fenced:
                if (key, target) not in self._planned:
                    self._planned.append((key, target))
                    self._traffic.add_copy(context.job_id, (key, target), target, sources)
                continue
            is_reversed = len(self.list_slow_ids(key, _merge_chunks(shards))) % 2 == 1
            copy = start_copy(
                context, self._survey, target, key, shards, reserved_bytes[target], is_reversed
            )
            self.copies[copy.copy_id] = copy
            self._traffic.add_copy(context.job_id, copy.copy_id, target, sources)
            started.append(copy)
        return started

    def pop_copy(self, copy_id: int) -> Copy:
        """Stop tracking a copy, and return it."""
        self._traffic.remove_copy(self._context.job_id, copy_id)
        self.slow_copies.pop(copy_id, None)
        return self.copies.pop(copy_id)

    def find_slow_copies(self) -> None:
        """Add to `slow_copies`, except where a further copy would only share their rate."""
        context = self._context
        for copy_id, copy in self.copies.items() if context.membership.leaving else ():
            if copy_id in self.slow_copies or not copy.transfer.is_slow():
                continue
            other_ids = self.list_slow_ids(copy.holding.key, copy.holding.chunks)
            have_kept_rate = all(self.slow_copies[item].has_kept_rate() for item in other_ids)
            if len(other_ids) < MAX_SLOW_COPY_COUNT and have_kept_rate:
                later = Transfer(context, copy.transfer.target, context.timeouts.stall_seconds)
                self.slow_copies[copy_id] = SlowCopy(copy.transfer.measure_rate() or 0.0, later)

    def list_slow_ids(self, key: StateKey, chunks: ChunkRanges) -> list[int]:
        """Return the ids of the slow copies of any of the `chunks` of the state `key`."""
        holdings = ((copy_id, self.copies[copy_id].holding) for copy_id in self.slow_copies)
        return [i for i, item in holdings if item.key == key and _overlap(chunks, item.chunks)]

    def has_idle_source(self, shard: ChunkShard) -> bool:
        """Return whether a holder of `shard` sends no copy."""
        return any(not self._traffic.sent_bytes[name] for name in shard.holders)

    def _get_chunk_bytes(self, checkpoint: CheckpointMetadata) -> int:
        sizing = self._context.writer.desired.sizing
        return max(1, sizing.state_bytes // checkpoint.chunk_count if sizing else 1)

    def _order_holders(
        self, checkpoint: CheckpointMetadata, shard: ChunkShard, sources: Counter[str]
    ) -> ChunkShard:
        """Return `shard` with the best source first, and add its bytes to `sources`."""
        slow_names = {
            other.holders[0]
            for copy_id in self.list_slow_ids(checkpoint.key, shard.chunks)
            for other in self.copies[copy_id].shards
            if _overlap(shard.chunks, other.chunks)
        }
        leaving, sent_bytes = self._context.membership.leaving, self._traffic.sent_bytes
        holders = sorted(
            shard.holders, key=lambda n: (n in leaving, n in slow_names, sent_bytes[n] + sources[n])
        )
        sources[holders[0]] += count_chunks(shard.chunks) * self._get_chunk_bytes(checkpoint)
        return ChunkShard(shard.chunks, tuple(holders))


def _merge_chunks(shards: Sequence[ChunkShard]) -> ChunkRanges:
    return merge_ranges(span for shard in shards for span in shard.chunks)


def _overlap(first: ChunkRanges, second: ChunkRanges) -> bool:
    return subtract_ranges(first, second) != first
