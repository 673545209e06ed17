"""A rank's side of the task policy: its slots, their inboxes and outboxes, and its lanes."""

from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial

import numpy as np

from soapstone.graph.operator import Matrix
from soapstone.program.instructions import Pool, Receive, Send, Template
from soapstone.program.lowering import Lowering
from soapstone.program.policy.messages import (
    CloseStage,
    Command,
    InputArrival,
    OpenGradientInbox,
    OpenSlot,
    PieceEnd,
    PolicyMessage,
    RunPiece,
    SlotRelease,
)
from soapstone.program.slots import Group, TaskLayout
from soapstone.runtime.arena import Arena
from soapstone.runtime.channels import Channels
from soapstone.runtime.peers import ChannelKey
from soapstone.runtime.resident_flushes import ResidentFlushes
from soapstone.spec.mode import Mode
from soapstone.spec.plan import Phase, Schedule, Slicing


@dataclass(eq=False, slots=True)
class Slot:
    """One micro-batch in one stage, on the replica `nodes`.

    `offsets[pool]` is where each pool of `template` starts. `missing_counts` has the inputs that
    each piece still lacks, and `held_count` the pieces and sends to other stages that are to end.
    `next_piece` is the first piece that this rank has not finished.
    """

    stage: int
    micro_batch: int
    nodes: Group
    template: Template
    offsets: list[int]
    missing_counts: list[int]
    held_count: int
    next_piece: int = 0


@dataclass(eq=False, slots=True)
class Lane:
    """The scratch at `offset`, and the (slots, piece) pairs that use it one after the other."""

    index: int
    offset: int
    queue: deque[tuple[list[Slot], int]]


class SlotTable:
    """Follows the leaders' commands in the batch `sequence`. Every call needs the monitor's lock.

    Inboxes open on the thread that delivers the command, so they fill while a piece computes.
    `opened` has the slots that the executor has not yet seen.
    """

    def __init__(
        self,
        sequence: int,
        lowering: Lowering,
        schedule: Schedule,
        layout: TaskLayout,
        arena: Arena,
        channels: Channels,
        queue_message: Callable[[int, PolicyMessage], None],
        deliver_messages: Callable[[], None],
    ) -> None:
        self._sequence = sequence
        self._stages = lowering.strategy.stages
        self._templates = {
            stage: lowering.get_rank_variants(stage, rank)
            for stage, (_, rank) in lowering.roles[layout.node].items()
        }
        self._schedule = schedule
        self._layout = layout
        self._arena = arena
        self._channels = channels
        self._queue_message = queue_message
        self._deliver_messages = deliver_messages
        self._slots: dict[tuple[int, int], Slot] = {}
        self._lanes = {
            group: [Lane(index, offset, deque()) for index, offset in enumerate(offsets)]
            for group, offsets in layout.lanes.items()
        }
        self.lanes = [lane for lanes in self._lanes.values() for lane in lanes]
        self._open_stages = set(self._templates)
        is_training = lowering.mode is Mode.TRAINING
        self.flushes = ResidentFlushes(lowering.get_templates(layout.node) if is_training else {})
        self.opened: deque[Slot] = deque()

    @property
    def is_finished(self) -> bool:
        """Whether no slot is in use, and none will be."""
        return not (self._open_stages or self._slots)

    def get_channel_key(self, slot: Slot, transfer: Send | Receive) -> ChannelKey:
        """Return the key that both ends give `transfer`."""
        return self._sequence, slot.micro_batch, transfer.channel

    def has_scratch_transfers(self, lane: Lane) -> bool:
        """Return whether the first piece of `lane` may send from or receive into its scratch."""
        (slot, *_), _ = lane.queue[0]
        stage = self._stages[slot.stage]
        return stage.width > 1 or not stage.is_resident

    def handle_command(self, command: Command) -> None:
        """Carry out `command`, or queue it in its lane."""
        match command:
            case OpenSlot():
                self._open_slot(command)
            case OpenGradientInbox(stage, micro_batch, source_stage, replica):
                slot = self._slots[stage, micro_batch]
                for receive in slot.template.inbox[Phase.INPUT_GRADIENT]:
                    if receive.peer.stage == source_stage:
                        self._open_inbox(slot, receive, replica)
            case RunPiece(stage, micro_batches, piece, lane, frame):
                slots = [self._slots[stage, micro_batch] for micro_batch in micro_batches]
                if frame is not None:
                    offset = self._layout.gradient_frames[stage][frame]
                    slots[0].offsets[Pool.GRADIENT_FRAME] = offset
                self._lanes[slots[0].nodes][lane].queue.append((slots, piece))
            case CloseStage(stage):
                self._open_stages.remove(stage)
                self.flushes.close_stage(stage)

    def post_send(self, slot: Slot, send: Send, source: Matrix, checksum: int) -> None:
        """Start `send`. One to another stage holds `slot` until it has ended, and is packed.

        Ranks wait for each other's transfers, which packing would slow on a fast link.
        """
        on_sent = None
        if is_between_stages := send.peer.stage != slot.stage:
            slot.held_count += 1
            on_sent = partial(self._release_holds, [slot])
        key = self.get_channel_key(slot, send)
        self._channels.post_send(key, source, checksum, on_sent, may_pack=is_between_stages)

    def end_piece(self, slots: Sequence[Slot], end: PieceEnd) -> None:
        """Record the `end` of a piece of `slots`. The leader then chooses the lane's next one."""
        if slots[0].nodes[0] == self._layout.node:
            self._queue_message(self._layout.node, end)
        self._release_holds(slots)

    def _release_holds(self, slots: Sequence[Slot]) -> None:
        for slot in slots:
            slot.held_count -= 1
            if not slot.held_count:
                del self._slots[slot.stage, slot.micro_batch]
                self._queue_message(slot.nodes[0], SlotRelease(slot.stage, slot.micro_batch))
        self._deliver_messages()

    def _open_slot(self, opening: OpenSlot) -> None:
        stage = opening.stage
        micro_batch = opening.micro_batch
        variants = self._templates[stage]
        template = variants.get(self._schedule.get_slicing(micro_batch), variants[Slicing.NONE])
        offsets = self._layout.list_pool_offsets(template, stage, opening.slot)
        missing_counts = [len(piece.inputs) for piece in template.pieces]
        nodes = self._layout.groups[stage]
        slot = Slot(
            stage, micro_batch, nodes, template, offsets, missing_counts, len(missing_counts)
        )
        self._slots[stage, micro_batch] = slot
        self.opened.append(slot)
        self.flushes.add_micro_batch(stage)
        for receive in template.inbox[Phase.FORWARD]:
            self._open_inbox(slot, receive, opening.route[receive.peer.stage])

    def _open_inbox(self, slot: Slot, receive: Receive, replica: int) -> None:
        """Reserve the view's memory. How many rows it has is known only from the tokens."""
        buffer, region = receive.view
        skipped_rows = region.row_start - buffer.region.row_start
        skipped_bytes = buffer.encoding.get_size_bytes(skipped_rows, region.column_count)
        offset = slot.offsets[buffer.pool] + buffer.offset + skipped_bytes
        target = self._arena.get_array(offset, (buffer.size_bytes - skipped_bytes,), np.uint8)
        node = self._stages[receive.peer.stage].replicas[replica][receive.peer.rank]
        on_arrival = partial(self._add_input, slot, slot.template.input_pieces[receive.channel])
        self._channels.post_receive(self.get_channel_key(slot, receive), node, target, on_arrival)

    def _add_input(self, slot: Slot, piece: int) -> None:
        slot.missing_counts[piece] -= 1
        if not slot.missing_counts[piece]:
            self._queue_message(slot.nodes[0], InputArrival(slot.stage, slot.micro_batch, piece))
            self._deliver_messages()
