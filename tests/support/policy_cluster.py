"""The real task policy on modelled ranks, with a simulated clock and seeded message delays."""

import heapq
from collections import Counter, defaultdict, deque
from functools import partial
from itertools import count
from types import SimpleNamespace

from soapstone.program.policy import messages
from soapstone.program.policy.node_policy import NodePolicy
from soapstone.program.policy.shapes import PieceShape, StageShape
from soapstone.program.policy.speeds import Speeds
from soapstone.spec.plan import Phase, Schedule

FORWARD, INPUT_GRADIENT, WEIGHT_GRADIENT = Phase


class PolicyCluster:
    """Runs steps of stages with `replicas[stage]`. A piece ends only after all ranks started it.

    `links` are (stage, rank, later stage, rank), and carry activations one way and gradients the
    other. By default they join the first ranks of neighbours. Each piece is an equal part of
    `get_seconds(node, stage)`, and `get_delay()` is the time of a message or transfer.
    """

    def __init__(
        self, replicas, slots, *, links=None, phases=tuple(Phase), lane_count=1, get_delay=float
    ):
        self._links = links or [(stage, 0, stage + 1, 0) for stage in range(len(replicas) - 1)]
        self._replicas = replicas
        self._phases = phases
        self._get_delay = get_delay
        self._schedule = Schedule(1, slots, tuple((1.0,) * len(row) for row in slots))
        self._lane_counts = defaultdict(lambda: lane_count)
        self._shapes = [self._build_shape(stage) for stage in range(len(replicas))]
        self._roles = defaultdict(dict)
        for stage, options in enumerate(replicas):
            for index, nodes in enumerate(options):
                for rank, node in enumerate(nodes):
                    self._roles[node][stage] = (index, rank)
        self.speeds = defaultdict(Speeds)

    def run_step(self, micro_batch_count, get_seconds=lambda node, stage: 3.0):
        """Return the time of the step. `log` lists each (node, stage, micro-batch, piece)."""
        self._get_seconds = get_seconds
        self.log = []
        self._now = 0.0
        self._events = []
        self._order = count()
        self._link_times = defaultdict(float)
        self._slots = {}
        self._lanes = defaultdict(deque)
        self._closed = set()
        self._transfers = defaultdict(list)
        self._started_counts = Counter()
        self._policies = {
            node: NodePolicy(
                self._shapes,
                self._schedule,
                self._lane_counts,
                {stage: index for stage, (index, rank) in roles.items() if not rank},
                range(micro_batch_count),
                self.speeds[node],
                partial(self._send_message, node),
                partial(self._send_command, node),
            )
            for node, roles in self._roles.items()
        }
        for policy in self._policies.values():
            policy.dispatch(0.0)
        while self._events:
            self._now, _, callback = heapq.heappop(self._events)
            callback()
        assert not self._slots, f"{len(self._slots)} slots are in or after a wait cycle"
        assert len(self._closed) == sum(map(len, self._roles.values()))
        return self._now

    def count_micro_batches(self, stage=0):
        """Return how many micro-batches each node has run in `stage` in the last step."""
        return Counter(node for node, s, _, piece in self.log if (s, piece) == (stage, 0))

    def _list_links(self, stage, phase, is_input):
        """Return the (own rank, other stage, its rank) of the inputs or outputs of `phase`."""
        if phase == WEIGHT_GRADIENT:
            return []
        is_later = (phase == FORWARD) == is_input
        links = [(c, d, a, b) if is_later else (a, b, c, d) for a, b, c, d in self._links]
        return [link[1:] for link in links if link[0] == stage]

    def _build_shape(self, stage):
        pieces = [
            PieceShape(
                phase,
                1 / len(self._phases),
                len({rank for rank, *_ in self._list_links(stage, phase, True)}),
            )
            for phase in self._phases
        ]
        links = self._list_links(stage, INPUT_GRADIENT, False) if self._phases[1:] else ()
        return StageShape(self._replicas[stage], pieces, {}, sorted({s for _, s, _ in links}))

    def _call_later(self, seconds, callback, *arguments):
        event = (self._now + seconds, next(self._order), partial(callback, *arguments))
        heapq.heappush(self._events, event)

    def _send_message(self, sender, node, message):
        time = self._now + (self._get_delay() if sender != node else 0.0)
        self._link_times[sender, node] = time = max(time, self._link_times[sender, node])
        heapq.heappush(
            self._events, (time, next(self._order), partial(self._deliver, node, message))
        )

    def _send_command(self, sender, nodes, command):
        for node in nodes:
            self._send_message(sender, node, command)

    def _deliver(self, node, message):
        stage = message.stage
        replica, rank = self._roles[node][message.stage]
        match message:
            case messages.OpenSlot(_, micro_batch, index, route):
                assert index < self._schedule.slots[stage][replica]
                taken = [s.index for (n, t, _), s in self._slots.items() if (n, t) == (node, stage)]
                assert index not in taken
                nodes = self._replicas[stage][replica]
                held_count = len(self._phases)
                self._slots[node, stage, micro_batch] = slot = SimpleNamespace(
                    key=(node, stage, micro_batch), index=index, nodes=nodes, rank=rank
                )
                slot.held_count = held_count
                slot.input_counts = Counter()
                self._open_inboxes(slot, FORWARD, dict(enumerate(route)))
            case messages.OpenGradientInbox(_, micro_batch, source_stage, source):
                slot = self._slots[node, stage, micro_batch]
                self._open_inboxes(slot, INPUT_GRADIENT, {source_stage: source})
            case messages.RunPiece(_, [micro_batch], piece, lane):
                slot = self._slots[node, stage, micro_batch]
                self._lanes[node, slot.nodes, lane].append((slot, piece))
                if len(self._lanes[node, slot.nodes, lane]) == 1:
                    self._start_piece(slot, piece, lane)
            case messages.CloseStage():
                self._closed.add((node, stage))
            case _:
                self._policies[node].handle_message(message, self._now)
                self._policies[node].dispatch(self._now)

    def _open_inboxes(self, slot, phase, route):
        _, stage, micro_batch = slot.key
        for rank, source_stage, source_rank in self._list_links(stage, phase, True):
            if rank == slot.rank and source_stage in route:
                source = self._replicas[source_stage][route[source_stage]][source_rank]
                key = (micro_batch, source, source_stage, stage, rank)
                self._post_transfer(key, partial(self._add_input, slot, phase))

    def _post_transfer(self, key, callback):
        self._transfers[key].append(callback)
        for waiting in self._transfers[key] if len(self._transfers[key]) == 2 else ():
            self._call_later(self._get_delay(), waiting)

    def _count_inputs(self, slot, phase):
        return sum(rank == slot.rank for rank, *_ in self._list_links(slot.key[1], phase, True))

    def _add_input(self, slot, phase):
        slot.input_counts[phase] += 1
        if slot.input_counts[phase] == self._count_inputs(slot, phase):
            arrival = messages.InputArrival(*slot.key[1:], self._phases.index(phase))
            self._send_message(slot.key[0], slot.nodes[0], arrival)

    def _start_piece(self, slot, piece, lane):
        phase = self._phases[piece]
        _, stage, micro_batch = slot.key
        assert slot.input_counts[phase] == self._count_inputs(slot, phase)
        self._started_counts[stage, micro_batch, piece] += 1
        if self._started_counts[stage, micro_batch, piece] == len(slot.nodes):
            for node in slot.nodes:
                seconds = self._get_seconds(node, stage) / len(self._phases)
                self._call_later(seconds, self._end_piece, node, slot.nodes, lane)

    def _end_piece(self, node, nodes, lane):
        queue = self._lanes[node, nodes, lane]
        slot, piece = queue.popleft()
        self.log.append((*slot.key, piece))
        _, stage, micro_batch = slot.key
        for rank, target_stage, target_rank in self._list_links(stage, self._phases[piece], False):
            if rank == slot.rank:
                slot.held_count += 1
                key = (micro_batch, node, stage, target_stage, target_rank)
                self._post_transfer(key, partial(self._release_hold, slot))
        if not slot.rank:
            self._send_message(node, node, messages.PieceEnd(stage, lane, True))
        self._release_hold(slot)
        if queue:
            self._start_piece(*queue[0], lane)

    def _release_hold(self, slot):
        slot.held_count -= 1
        if not slot.held_count:
            del self._slots[slot.key]
            self._send_message(slot.key[0], slot.nodes[0], messages.SlotRelease(*slot.key[1:]))


def build_data_parallel(node_count):
    """Return a cluster of one stage, with one slot on each node."""
    replicas = [[(node,) for node in range(node_count)]]
    return PolicyCluster(replicas, ((1,) * node_count,), phases=(FORWARD, INPUT_GRADIENT))
