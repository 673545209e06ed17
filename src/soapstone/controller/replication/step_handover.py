"""Keeps a step from being committed while only leaving nodes have one of its chunks.

Their notice may end at any time, and the commit deletes the step before. So staying hosts first
get the committed step, and then the stored one. If they cannot, the step is computed again.
"""

from enum import Enum, auto

from soapstone.controller.job_context import JobContext
from soapstone.controller.replication.placement import plan_copies
from soapstone.controller.replication.survey import Survey
from soapstone.controller.replication.transfers import Copy, start_copy
from soapstone.protocol.checkpoint import ChunkShard, Placement, StateKey
from soapstone.protocol.messages import CopyFinished
from soapstone.protocol.ranges import subtract_ranges


class HandoverState(Enum):
    """Whether a stored step may be committed."""

    DONE = auto()
    RUNNING = auto()
    FAILED = auto()


class StepHandover:
    """Copies the uncommitted step of the generation of `survey`."""

    def __init__(self, context: JobContext, survey: Survey) -> None:
        self._context = context
        self._survey = survey
        self._copies: dict[int, Copy] = {}
        self._finished: list[Copy] = []
        self._has_failed = False

    def advance(self, key: StateKey, placement: Placement) -> HandoverState:
        """Start the copies that the state `key`, which is stored at `placement`, needs."""
        membership = self._context.membership
        if not membership.leaving or membership.leaving >= membership.members.keys():
            return HandoverState.DONE
        shards = self._select_endangered(placement)
        for copy in self._finished:
            if copy.holding.key == key and self._is_staying(copy.transfer.target):
                chunks = copy.holding.chunks
                shards = [ChunkShard(subtract_ranges(s.chunks, chunks), s.holders) for s in shards]
        if not (shards := [shard for shard in shards if shard.chunks]):
            return HandoverState.DONE
        self._copies = {
            k: c for k, c in self._copies.items() if self._is_staying(c.transfer.target)
        }
        transfers = [copy.transfer for copy in self._copies.values()]
        if self._has_failed or any(item.has_stalled() for item in transfers):
            return HandoverState.FAILED
        if transfers:
            return HandoverState.RUNNING
        copies = plan_copies(tuple(shards), membership.members, membership.list_writable())
        if not copies:
            return HandoverState.FAILED
        latest = self._context.writer.desired.latest
        if latest and self._select_endangered(self._survey.get_placement(latest.checkpoint)):
            return HandoverState.RUNNING  # Its copies get the leaving nodes' links first.
        for target, items in copies.items() if self._survey.fence(copies) else ():
            copy = start_copy(self._context, self._survey, target, key, items)
            self._copies[copy.copy_id] = copy
        return HandoverState.RUNNING

    def handle_copy_finished(self, message: CopyFinished) -> None:
        """Note the result of a copy."""
        if (copy := self._copies.pop(message.copy_id, None)) is None:
            return
        if message.error is None:
            self._finished.append(copy)
        else:
            self._has_failed = True

    def _is_staying(self, name: str) -> bool:
        membership = self._context.membership
        return name in membership.members and name not in membership.leaving

    def _select_endangered(self, placement: Placement) -> list[ChunkShard]:
        return [s for s in placement if s.holders and not any(map(self._is_staying, s.holders))]
