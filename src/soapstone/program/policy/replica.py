"""A leader's record of one replica: its slots, and the micro-batches that have a piece ready."""

import heapq
from collections.abc import Callable, Iterable, Sequence

from soapstone.graph.operator import MAX_JOINT_COUNT
from soapstone.program.policy.messages import (
    Assignment,
    CloseStage,
    Command,
    GradientSource,
    InputArrival,
    LoadReport,
    OpenSlot,
    PolicyMessage,
    RouteRequest,
    SlotRelease,
)
from soapstone.program.policy.router import MAX_UNSTARTED_COUNT
from soapstone.program.policy.shapes import (
    PieceShape,
    StageShape,
    prefers_same_nodes,
    sum_phase_fraction,
)
from soapstone.program.slots import count_gradient_frames
from soapstone.spec.plan import Phase, Schedule

PHASE_PRIORITIES = {Phase.INPUT_GRADIENT: 0, Phase.FORWARD: 1, Phase.WEIGHT_GRADIENT: 2}
"""Lower numbers run first. Other stages wait for the first two, and input gradients free slots."""

_REPORTED_CHANGE = 0.25
"""The router learns of changes in a replica's end time from this part of a micro-batch on."""

_PIPELINE_JOINT_COUNT = 4
"""A joint piece on more micro-batches delays other stages for longer than it saves."""

_DUE_PRIORITY = -1
"""That of a forward task after an input gradient. Otherwise a stream of input gradients can delay
it until its micro-batch has to cross the whole pipeline alone (journal/routing.md).
"""


class Unit:
    """One micro-batch in one slot. `piece` is its running piece, or else its next one."""

    __slots__ = (
        "gradient_frame",
        "held_count",
        "micro_batch",
        "missing_counts",
        "piece",
        "pieces",
        "route",
        "slot",
    )

    def __init__(
        self, opening: OpenSlot, pieces: Sequence[PieceShape], replica: int, width: int
    ) -> None:
        self.micro_batch = opening.micro_batch
        self.slot = opening.slot
        self.route = (*opening.route, replica)
        self.pieces = pieces
        self.piece = 0
        self.missing_counts = [piece.input_rank_count for piece in pieces]
        self.held_count = width
        self.gradient_frame: int | None = None

    def is_last_piece(self) -> bool:
        """Return whether `piece` is the last one of its task."""
        pieces = self.pieces
        return (
            self.piece + 1 == len(pieces)
            or pieces[self.piece + 1].phase != pieces[self.piece].phase
        )


class StageReplica:
    """Replica `index` of `stage`. `backlog` is its unfinished work, in micro-batches.

    In a pipeline, `urgent_backlog` is the part that other stages wait for: all forward tasks, and
    the input gradients whose first piece has been ready.
    """

    def __init__(
        self,
        shapes: Sequence[StageShape],
        schedule: Schedule,
        stage: int,
        index: int,
        send_message: Callable[[int, PolicyMessage], None],
        send_command: Callable[[Sequence[int], Command], None],
    ) -> None:
        self.stage = stage
        self.nodes = shapes[stage].replicas[index]
        self.planned_seconds = schedule.micro_batch_seconds[stage][index]
        self.backlog = 0.0
        self.urgent_backlog = 0.0
        self.is_routing = True
        self.first_unit: Unit | None = None
        self._started_count = 0
        self._shapes = shapes
        self._first_stage = stage  # Of the consecutive stages that the same nodes run.
        while (
            prefers_same_nodes(shapes, self._first_stage)
            and self.nodes in shapes[self._first_stage - 1].replicas
        ):
            self._first_stage -= 1
        self._index = index
        self._schedule = schedule
        self._send_message = send_message
        self._send_command = send_command
        self._free_slots = list(reversed(range(schedule.slots[stage][index])))
        self._free_frames = list(reversed(range(count_gradient_frames(len(self._free_slots)))))
        self._frame_waiters: list[int] = []
        self._waiting: list[tuple[int, tuple[int, ...]]] = []
        self._units: dict[int, Unit] = {}
        # Heaps of (matrix order, micro-batch), in the order of priority.
        self._ready: dict[Phase, list[tuple[int, int]]] = {phase: [] for phase in PHASE_PRIORITIES}
        self._is_forward_due = False
        self._assigned_count = 0
        self._reported_state: tuple[int, int, bool] | None = None
        self._reported_end_time = 0.0
        self._reported_urgent_end_time = 0.0
        self._is_closed = False
        self._is_suspended = False
        self._has_gradient = stage == len(shapes) - 1

    def add_assignment(self, assignment: Assignment) -> None:
        """Let a micro-batch wait for a slot."""
        heapq.heappush(self._waiting, (assignment.micro_batch, assignment.route))
        self._assigned_count += 1
        self.backlog += 1
        self._add_urgent_task(self._get_pieces(assignment.micro_batch), Phase.FORWARD)

    def add_input(self, arrival: InputArrival) -> None:
        """Record that some ranks have the inputs of a piece."""
        unit = self._units[arrival.micro_batch]
        unit.missing_counts[arrival.piece] -= arrival.rank_count
        if arrival.piece == unit.piece:
            self._queue_if_ready(unit)

    def release_slot(self, release: SlotRelease) -> None:
        """Free a slot once no rank holds it."""
        unit = self._units[release.micro_batch]
        unit.held_count -= release.rank_count
        if not unit.held_count:
            self._free_slots.append(self._units.pop(unit.micro_batch).slot)

    def open_slots(self) -> None:
        """Give the free slots to waiting micro-batches, and close the stage after the last one."""
        while self._waiting and self._free_slots:
            micro_batch, route = heapq.heappop(self._waiting)
            self._open_slot(OpenSlot(self.stage, micro_batch, self._free_slots.pop(), route))
        if not (self._is_closed or self.is_routing or self._waiting):
            self._is_closed = True
            self._send_command(self.nodes, CloseStage(self.stage))
            ready = self._ready[Phase.WEIGHT_GRADIENT]
            ready[:] = sorted(self._get_key(self._units[number]) for _, number in ready)

    def suspend(self) -> None:
        """Start no further micro-batch."""
        self._is_suspended = True
        for ready in self._ready.values():
            ready[:] = sorted(key for key in ready if self._may_run(self._units[key[-1]]))

    def get_priority(self) -> tuple[int, ...] | None:
        """Return the rank of the best ready piece among those of the nodes' other stages.

        The stage that micro-batches pass first goes first, so that none falls behind and then runs
        alone (journal/slots.md). So do weight gradients that free a needed slot. Consecutive stages
        count as one, which a micro-batch passes before the next one enters.
        """
        if (phase := self._choose_phase()) is None:
            return None
        is_forward = phase == Phase.FORWARD
        priority = _DUE_PRIORITY if is_forward and self._is_forward_due else PHASE_PRIORITIES[phase]
        has_free_slot = phase == Phase.WEIGHT_GRADIENT and not self._waiting
        direction = 1 if is_forward else -1
        return priority, has_free_slot, direction * self._first_stage, -direction * self.stage

    def has_only_weight_gradients(self) -> bool:
        """Return whether all remaining pieces of the batch in this stage are weight gradients."""
        return self._is_closed and all(
            unit.piece == len(unit.pieces) or unit.pieces[unit.piece].phase == Phase.WEIGHT_GRADIENT
            for unit in self._units.values()
        )

    def start_piece(self, group: Iterable["StageReplica"]) -> list[Unit]:
        """Return the micro-batch of the best ready piece, and those that run it jointly.

        `group` has the replicas of all stages that run on the same nodes.
        """
        phase = self._choose_phase()
        assert phase is not None
        if phase == Phase.WEIGHT_GRADIENT:
            return self._pop_weight_gradients(group)
        unit = self._units[heapq.heappop(self._ready[phase])[1]]
        if not unit.piece:
            self.first_unit = self.first_unit or unit
            self._started_count += 1
        if unit.is_last_piece():
            # The last stage's input gradients only follow its own forward tasks.
            is_last_stage = self.stage == len(self._shapes) - 1
            self._is_forward_due = phase == Phase.INPUT_GRADIENT and not is_last_stage
        return [unit]

    def _pop_weight_gradients(self, group: Iterable["StageReplica"]) -> list[Unit]:
        """Return the micro-batches of the next weight-gradient piece.

        Only joint pieces run on several while other stages may wait, since no piece is interrupted.
        Before a joint piece, the next micro-batches catch up with it, one piece at a time.
        """
        ready = self._ready[Phase.WEIGHT_GRADIENT]
        first = self._units[ready[0][1]]
        pieces = first.pieces
        max_count = 1
        start = first.piece
        if pieces[start].is_joint:
            max_count = _PIPELINE_JOINT_COUNT if len(self._shapes) > 1 else MAX_JOINT_COUNT
            while (
                pieces[start - 1].phase == Phase.WEIGHT_GRADIENT and not pieces[start - 1].is_joint
            ):
                start -= 1
        final_count = self._shapes[self.stage].max_final_joint_count
        if final_count > max_count and all(item.has_only_weight_gradients() for item in group):
            max_count = final_count
        if max_count == 1:
            return [self._units[heapq.heappop(ready)[1]]]
        ready.sort()
        units = [self._units[number] for _, number in ready]
        units = [
            unit for unit in units if unit.pieces is pieces and start <= unit.piece <= first.piece
        ]
        del units[max_count:]
        units = [unit for unit in units if unit.piece < first.piece][:1] or units
        for unit in units:
            ready.remove(self._get_key(unit))
        return units

    def end_piece(self, unit: Unit) -> None:
        """Move `unit` on to its next piece. After its first, the next stage can start."""
        if not unit.piece and (stage := self.stage + 1) < len(self._shapes):
            request = RouteRequest(stage, unit.micro_batch, unit.route)
            self._send_message(self._shapes[stage].router_node, request)
        phase, fraction, *_ = unit.pieces[unit.piece]
        self.backlog -= fraction
        if phase != Phase.WEIGHT_GRADIENT and len(self._shapes) > 1:
            self.urgent_backlog -= fraction
        self._has_gradient |= phase == Phase.INPUT_GRADIENT
        if unit.gradient_frame is not None and unit.is_last_piece():
            self._free_frames.append(unit.gradient_frame)
            unit.gradient_frame = None
            self._assign_gradient_frame()
        unit.piece += 1
        if unit.piece < len(unit.pieces):
            self._queue_if_ready(unit)

    def report_load(
        self, now: float, backlog_seconds: float, urgent_seconds: float, micro_batch_seconds: float
    ) -> None:
        """Tell the router the nodes' backlog in all their stages, if that could change its choice.

        After its last choice, it needs only the final speed, for the next batch.
        """
        shape = self._shapes[self.stage]
        if len(shape.replicas) == 1 or (self._is_closed and self._units):
            return
        slot_limit = self._assigned_count - len(self._waiting) + len(self._free_slots)
        # Before the first gradient, a micro-batch would wait a whole round trip for a slot.
        slot_limit += self._has_gradient
        # Those from the node's own previous stage would otherwise cost a transfer.
        unstarted_count = MAX_UNSTARTED_COUNT * (1 + (self._first_stage < self.stage))
        limit = min(self._started_count + unstarted_count, slot_limit)
        state = (self._assigned_count, limit, self._is_closed)
        change_seconds = max(
            abs(now + backlog_seconds - self._reported_end_time),
            abs(now + urgent_seconds - max(now, self._reported_urgent_end_time)),
        )
        is_similar = self._is_closed or change_seconds < _REPORTED_CHANGE * micro_batch_seconds
        if state == self._reported_state and is_similar:
            return
        self._reported_state = state
        self._reported_end_time = now + backlog_seconds
        self._reported_urgent_end_time = now + urgent_seconds
        seconds = (backlog_seconds, urgent_seconds, micro_batch_seconds)
        report = LoadReport(self.stage, self._index, self._assigned_count, limit, *seconds)
        self._send_message(shape.router_node, report)

    def _get_pieces(self, micro_batch: int) -> Sequence[PieceShape]:
        shape = self._shapes[self.stage]
        return shape.sliced_pieces.get(self._schedule.get_slicing(micro_batch), shape.pieces)

    def _add_urgent_task(self, pieces: Sequence[PieceShape], phase: Phase) -> None:
        if len(self._shapes) > 1:
            self.urgent_backlog += sum_phase_fraction(pieces, phase)

    def _open_slot(self, opening: OpenSlot) -> None:
        shape = self._shapes[self.stage]
        micro_batch = opening.micro_batch
        pieces = self._get_pieces(micro_batch)
        self._units[micro_batch] = unit = Unit(opening, pieces, self._index, len(self.nodes))
        self._send_command(self.nodes, opening)
        for target in shape.gradient_targets:
            leader = self._shapes[target].replicas[opening.route[target]][0]
            self._send_message(leader, GradientSource(target, micro_batch, self.stage, self._index))
        self._queue_if_ready(unit)

    def _queue_if_ready(self, unit: Unit) -> None:
        if unit.missing_counts[unit.piece] or not self._may_run(unit):
            return
        phase = unit.pieces[unit.piece].phase
        if phase == Phase.INPUT_GRADIENT and unit.pieces[unit.piece - 1].phase != phase:
            self._add_urgent_task(unit.pieces, phase)
            if not unit.is_last_piece():
                heapq.heappush(self._frame_waiters, unit.micro_batch)
                self._assign_gradient_frame()
                return
        heapq.heappush(self._ready[phase], self._get_key(unit))

    def _assign_gradient_frame(self) -> None:
        """Queue the first slice of a waiting input gradient, if a gradient frame is free.

        Only single nodes run slices, so `suspend` removes none of them.
        """
        if self._frame_waiters and self._free_frames:
            unit = self._units[heapq.heappop(self._frame_waiters)]
            unit.gradient_frame = self._free_frames.pop()
            heapq.heappush(self._ready[Phase.INPUT_GRADIENT], self._get_key(unit))

    def _may_run(self, unit: Unit) -> bool:
        """Return whether the next piece of `unit` may be ordered.

        After `suspend`, a rank waits for further pieces only while it has partial sums. Input
        gradients leave partial sums, and so may the last stage's forward task.
        """
        if not self._is_suspended or unit.pieces[unit.piece].phase == Phase.WEIGHT_GRADIENT:
            return True
        return unit.piece > 0 and (len(self.nodes) == 1 or self.stage == len(self._shapes) - 1)

    def _choose_phase(self) -> Phase | None:
        if self._is_forward_due and self._ready[Phase.FORWARD]:
            return Phase.FORWARD
        for phase, ready in self._ready.items():
            if ready:
                return phase
        return None

    def _get_key(self, unit: Unit) -> tuple[int, int]:
        """Return the sort key of `unit` in its phase's heap of ready pieces.

        Once the stage is closed, weight gradients run by matrix, so that each is sent early.
        """
        is_by_matrix = self._is_closed and unit.pieces[unit.piece].phase == Phase.WEIGHT_GRADIENT
        return unit.piece - len(unit.pieces) if is_by_matrix else 0, unit.micro_batch
