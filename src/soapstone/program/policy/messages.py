"""The messages between routers, leaders and ranks. Each is for its receiver's part in `stage`.

A `route` has the replica of a micro-batch in each earlier stage. A `piece` is an index into the
stage's pieces.
"""

import msgspec


class _Message(msgspec.Struct, array_like=True, tag=True, gc=False):
    stage: int


class RouteRequest(_Message):
    """To the router: the previous stage has ended the first piece of `micro_batch`."""

    micro_batch: int
    route: tuple[int, ...]


class LoadReport(_Message):
    """To the router: `replica` has received `assigned_count` micro-batches, and accepts `limit`.

    It needs `backlog_seconds` for its unfinished work, and `micro_batch_seconds` for each further
    micro-batch. Other stages wait for `urgent_seconds` of that backlog.
    """

    replica: int
    assigned_count: int
    limit: int
    backlog_seconds: float
    urgent_seconds: float
    micro_batch_seconds: float


class Assignment(_Message):
    """To a leader: its replica runs `micro_batch`."""

    micro_batch: int
    route: tuple[int, ...]


class RoutingEnd(_Message):
    """To a leader: no further `Assignment` follows."""


class GradientSource(_Message):
    """To a leader: the gradients of the later stage `source_stage` come from `replica`."""

    micro_batch: int
    source_stage: int
    replica: int


class InputArrival(_Message):
    """To a leader: `rank_count` more ranks have all that `piece` needs from other stages."""

    micro_batch: int
    piece: int
    rank_count: int = 1


class PieceEnd(_Message):
    """To a leader, from its own rank: `lane` has ended its piece, in a usual time if `is_timed`.

    If the piece `is_abandoned`, its micro-batches get no further one.
    """

    lane: int
    is_timed: bool
    is_abandoned: bool = False


class SlotRelease(_Message):
    """To a leader: `rank_count` more ranks have run all pieces, and sent all outboxes."""

    micro_batch: int
    rank_count: int = 1


class OpenSlot(_Message):
    """To all ranks: `micro_batch` takes `slot`. Open the inboxes from earlier stages."""

    micro_batch: int
    slot: int
    route: tuple[int, ...]


class OpenGradientInbox(_Message):
    """To all ranks: open the inboxes from `replica` of the later stage `source_stage`."""

    micro_batch: int
    source_stage: int
    replica: int


class RunPiece(_Message):
    """To all ranks: run `piece` of `micro_batches` in `lane`, after its earlier pieces.

    A slice of an input gradient has a `gradient_frame`.
    """

    micro_batches: list[int]
    piece: int
    lane: int
    gradient_frame: int | None = None


class CloseStage(_Message):
    """To all ranks: no further `OpenSlot` follows."""


RouterMessage = RouteRequest | LoadReport
LeaderMessage = Assignment | RoutingEnd | GradientSource | InputArrival | PieceEnd | SlotRelease
Command = OpenSlot | OpenGradientInbox | RunPiece | CloseStage
PolicyMessage = RouterMessage | LeaderMessage
