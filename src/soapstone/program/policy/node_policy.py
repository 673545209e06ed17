"""The decisions of one node for one batch, as a router and as the leader of its replicas.

No wait cycle can form, for any speeds and any order of delivery:

1. A piece is ordered only when all ranks have its slot and its inputs from other stages. It then
   waits only for the same piece on the other ranks, where only pieces that were ordered earlier,
   of the same lane or slot, precede it. A node never blocks on one lane while another can run.
   So each ordered piece ends.
2. A slot holds all that its micro-batch needs in one stage, and slots are taken in stage order.
   The holder of a gradient frame waits only for later stages. The last stage therefore releases
   each slot. If all later stages do, so does the one before.
3. A router waits only for a replica that is at its limit, which rises when it starts a micro-batch
   or releases a slot.
"""

from collections.abc import Callable, Sequence

from soapstone.program.policy.messages import (
    Assignment,
    Command,
    GradientSource,
    InputArrival,
    LeaderMessage,
    LoadReport,
    OpenGradientInbox,
    PieceEnd,
    PolicyMessage,
    RouteRequest,
    RunPiece,
    SlotRelease,
)
from soapstone.program.policy.replica import StageReplica, Unit
from soapstone.program.policy.router import Router
from soapstone.program.policy.shapes import StageShape
from soapstone.program.policy.speeds import MIN_MICRO_BATCH_SECONDS, GroupSpeed, Speeds
from soapstone.spec.plan import Phase, Schedule

_LATENCY_FRACTION = 2 / 3
"""The forward and input-gradient tasks' part of a micro-batch's time."""


class NodePolicy:
    """Routes the stages whose router is `node`, and orders the pieces of the replicas it leads.

    `roles` has the node's replica in each stage that it leads. Pass all waiting messages to
    `handle_message`, and then call `dispatch`. The callbacks must only queue what they are given.
    """

    def __init__(
        self,
        shapes: Sequence[StageShape],
        schedule: Schedule,
        lane_counts: dict[tuple[int, ...], int],
        roles: dict[int, int],
        micro_batches: Sequence[int],
        speeds: Speeds,
        send_message: Callable[[int, PolicyMessage], None],
        send_command: Callable[[Sequence[int], Command], None],
    ) -> None:
        self._routers: dict[int, Router] = {}
        self._groups: dict[int, _Group] = {}
        groups: dict[tuple[int, ...], _Group] = {}
        for stage, index in roles.items():
            replica = StageReplica(shapes, schedule, stage, index, send_message, send_command)
            if replica.nodes not in groups:
                lane_count = lane_counts[replica.nodes]
                groups[replica.nodes] = _Group(
                    replica.nodes, lane_count, speeds.groups[replica.nodes], send_command
                )
            self._groups[stage] = groups[replica.nodes]
            self._groups[stage].replicas[stage] = replica
            if not index:
                planned = [
                    max(MIN_MICRO_BATCH_SECONDS, s) for s in schedule.micro_batch_seconds[stage]
                ]
                seconds = speeds.micro_batch_seconds.setdefault(stage, planned)
                count = len(micro_batches)
                self._routers[stage] = Router(
                    stage,
                    shapes,
                    count,
                    seconds,
                    _LATENCY_FRACTION * (len(shapes) > 1),
                    send_message,
                )
        for micro_batch in micro_batches if 0 in self._routers else ():
            self._routers[0].handle_message(RouteRequest(0, micro_batch, ()), 0.0)
        self._changed: dict[Router | _Group, None] = dict.fromkeys(
            [*groups.values(), *self._routers.values()]
        )

    def handle_message(self, message: PolicyMessage, now: float) -> None:
        """Record `message`, which arrives at the node's monotonic time `now`."""
        if isinstance(message, (RouteRequest, LoadReport)):
            router = self._routers[message.stage]
            router.handle_message(message, now)
            self._changed[router] = None
        else:
            group = self._groups[message.stage]
            group.handle_message(message, now)
            self._changed[group] = None

    def suspend(self) -> None:
        """Order only the pieces that end started micro-batches from now on."""
        for stage, group in self._groups.items():
            group.replicas[stage].suspend()

    def dispatch(self, now: float) -> None:
        """Send the assignments, commands and reports that the messages so far call for."""
        for part in self._changed:
            part.dispatch(now)
        self._changed.clear()


class _Group:
    """The `replicas`, by stage, that have the same `nodes`, and thus share lanes and a speed."""

    def __init__(
        self,
        nodes: tuple[int, ...],
        lane_count: int,
        speed: GroupSpeed,
        send_command: Callable[[Sequence[int], Command], None],
    ) -> None:
        self.replicas: dict[int, StageReplica] = {}
        self._nodes = nodes
        self._speed = speed
        self._send_command = send_command
        self._free_lanes = list(reversed(range(lane_count)))
        self._running: dict[int, list[Unit]] = {}
        self._share_time = 0.0
        self._lane_seconds = [0.0] * lane_count
        self._pooled_seconds = 0.0
        self._pooled_planned_seconds = 0.0
        self._is_report_due = True

    def handle_message(self, message: LeaderMessage, now: float) -> None:
        replica = self.replicas[message.stage]
        if isinstance(message, PieceEnd):
            self._end_piece(replica, message, now)
        elif isinstance(message, InputArrival):
            urgent_backlog = replica.urgent_backlog
            replica.add_input(message)
            self._is_report_due |= replica.urgent_backlog != urgent_backlog
        elif isinstance(message, Assignment):
            replica.add_assignment(message)
        elif isinstance(message, SlotRelease):
            replica.release_slot(message)
            self._is_report_due = True
        elif isinstance(message, GradientSource):
            source = (message.micro_batch, message.source_stage, message.replica)
            self._send_command(self._nodes, OpenGradientInbox(message.stage, *source))
        else:
            replica.is_routing = False

    def dispatch(self, now: float) -> None:
        replicas = self.replicas.values()
        for replica in replicas:
            replica.open_slots()
        while self._free_lanes and (
            ready := [(priority, r) for r in replicas if (priority := r.get_priority())]
        ):
            self._start_piece(min(ready)[1], now)
        if self._is_report_due:
            self._is_report_due = False
            slowdown = self._speed.slowdown
            seconds = [max(MIN_MICRO_BATCH_SECONDS, slowdown * r.planned_seconds) for r in replicas]
            pairs = list(zip(replicas, seconds, strict=True))
            backlog_seconds = sum(r.backlog * s for r, s in pairs)
            urgent_seconds = sum(r.urgent_backlog * s for r, s in pairs)
            for replica, micro_batch_seconds in pairs:
                replica.report_load(now, backlog_seconds, urgent_seconds, micro_batch_seconds)

    def _start_piece(self, replica: StageReplica, now: float) -> None:
        self._share_seconds(now)
        lane = self._free_lanes.pop()
        self._lane_seconds[lane] = 0.0
        self._running[lane] = units = replica.start_piece(self.replicas.values())
        self._is_report_due |= not units[0].piece
        micro_batches = [unit.micro_batch for unit in units]
        command = RunPiece(
            replica.stage, micro_batches, units[0].piece, lane, units[0].gradient_frame
        )
        self._send_command(self._nodes, command)

    def _end_piece(self, replica: StageReplica, end: PieceEnd, now: float) -> None:
        self._share_seconds(now)
        units = self._running.pop(end.lane)
        self._free_lanes.append(end.lane)
        phase, fraction, *_ = units[0].pieces[units[0].piece]
        is_first = units[0] is replica.first_unit
        # The first forward task of each step also waits for the stage's weights.
        if end.is_timed and not (is_first and (phase == Phase.FORWARD or not self._speed.is_warm)):
            self._record_piece(end.lane, len(units) * fraction * replica.planned_seconds)
        for unit in () if end.is_abandoned else units:
            replica.end_piece(unit)
        self._speed.is_warm |= is_first and units[0].piece == len(units[0].pieces)
        self._is_report_due |= phase == Phase.INPUT_GRADIENT

    def _share_seconds(self, now: float) -> None:
        """Divide the time since the last call among the running lanes."""
        for lane in self._running:
            self._lane_seconds[lane] += (now - self._share_time) / len(self._running)
        self._share_time = now

    def _record_piece(self, lane: int, planned_seconds: float) -> None:
        """Add the piece that has ended in `lane` to the group's measured speed.

        Lanes share the cores unequally, so overlapping pieces count as one, up to a micro-batch.
        """
        self._pooled_seconds += self._lane_seconds[lane]
        self._pooled_planned_seconds += planned_seconds
        total_seconds = sum(replica.planned_seconds for replica in self.replicas.values())
        if not self._running or self._pooled_planned_seconds >= total_seconds:
            self._speed.add_piece(self._pooled_seconds, self._pooled_planned_seconds, total_seconds)
            self._pooled_seconds = 0.0
            self._pooled_planned_seconds = 0.0
