"""The work, traffic and critical path of a stage's templates."""

from collections import Counter, defaultdict, deque
from collections.abc import Hashable, Sequence
from enum import Enum
from functools import cache, lru_cache, partial
from operator import itemgetter
from typing import NamedTuple

from soapstone.graph.operator import ParameterShard
from soapstone.graph.tensor import Region
from soapstone.planner.cost import rates
from soapstone.planner.cost.hardware import Hardware, Usage, create_usage
from soapstone.planner.cost.rates import Work
from soapstone.program.instructions import (
    Clear,
    Combine,
    Compute,
    Flush,
    Gather,
    Instruction,
    Receive,
    Send,
    Template,
    Wait,
)
from soapstone.spec.cluster import BACKGROUND_COST_RATIO
from soapstone.spec.plan import Phase

Traffic = dict[tuple[int, int], tuple[float, int]]
"""The bytes and the message count for each (sending rank, receiving rank)."""

_INSTRUCTION_WORK = Work(0.0, rates.INSTRUCTION_SECONDS)
_POST_WORK = Work(0.0, rates.INSTRUCTION_SECONDS + rates.POST_SECONDS)
_WAIT_INDEX, _POST_INDEX = range(2)
"""The indices of those two among the works of a profile."""

_Step = tuple[int, int | None, bool]
"""The index of a sum of works, the channel of the transfer after it, and whether that is a wait."""


class UseKind(Enum):
    """How a task moves a parameter shard."""

    FETCH = "resident weights, before their first use in the step"
    GATHER = "weights, in every task"
    LAST_FLUSH = "a resident accumulator, after its last use in the step"
    FLUSH = "an accumulator, in every task"


class ShardUse(NamedTuple):
    """A movement of `shard` that is due when `rank` has done `fraction` of the task's work."""

    kind: UseKind
    rank: int
    shard: ParameterShard
    fraction: float


class PhaseProfile:
    """One phase of one stage, for micro-batches that use `fill` of their token budget.

    `traffic` is between the ranks of a replica, and `outbound[stage]` is to another stage.
    `useful_work`, of all ranks, leaves out recomputation, copies and the interpreter.
    """

    def __init__(
        self, templates: Sequence[Template], stage: int, phase: Phase, fill: float
    ) -> None:
        self._stage = stage
        self._phase = phase
        self._fill = fill
        self.traffic: Traffic = {}
        self.outbound: dict[int, Traffic] = defaultdict(dict)
        self.uses: list[ShardUse] = []
        self._kernel_works: tuple[list[Work], list[Work]] = ([], [])  # Useful, and repeated.
        self._transfers: dict[int, tuple[int, int, float]] = {}
        self._works = {_INSTRUCTION_WORK: _WAIT_INDEX, _POST_WORK: _POST_INDEX}
        self._sums: dict[tuple[int, ...], int] = {}
        self._steps = [self._compress(rank, t.phases[phase]) for rank, t in enumerate(templates)]
        self.useful_work, self.recomputed_work = (
            rates.sum_works(works)._replace(serial_seconds=0.0, kernel_count=0)
            for works in self._kernel_works
        )
        works = list(self._works)
        self._step_works = [rates.sum_works([works[i] for i in indices]) for indices in self._sums]
        counts = (Counter(map(itemgetter(0), steps)).items() for steps in self._steps)
        self.work = [rates.sum_works([self._step_works[i].scale(n) for i, n in c]) for c in counts]
        self._seconds: dict[Hashable, float] = {}

    def get_seconds(self, hardware: Hardware, nodes: Sequence[int]) -> float:
        """Return the time of a task on the replica `nodes`, with nothing else on their links."""
        key = hardware.describe_replica(nodes)
        if key not in self._seconds:
            self._seconds[key] = max(self._trace(hardware, nodes), 1e-6)
        return self._seconds[key]

    def _compress(self, rank: int, instructions: Sequence[Instruction]) -> list[_Step]:
        """Return the rank's transfers within the stage, each with the work that precedes it."""
        steps: list[_Step] = []
        uses: dict[tuple[UseKind, ParameterShard], float] = {}
        indices: list[int] = []  # Of the works since the last transfer within the stage.
        works = self._works
        sums = self._sums
        position = 0.0
        for instruction in instructions:
            if type(instruction) is Wait:
                transfer = instruction.transfer
                indices.append(_WAIT_INDEX)
            elif type(instruction) is Send or type(instruction) is Receive:
                transfer = instruction
                indices.append(_POST_INDEX)
                if type(instruction) is Send:
                    self._record_send(rank, instruction)
            else:
                if type(instruction) is not Combine:
                    for use in _list_uses(instruction, self._phase):
                        is_first = use[0] == UseKind.FETCH
                        uses[use] = uses.get(use, position) if is_first else position
                work = self._record_work(instruction)
                indices.append(works.setdefault(work, len(works)))
                position += work.parallel_seconds
                continue
            if transfer.peer.stage == self._stage:
                index = sums.setdefault(tuple(indices), len(sums))
                steps.append((index, transfer.channel, transfer is not instruction))
                indices.clear()
        steps.append((sums.setdefault(tuple(indices), len(sums)), None, False))
        scale = position or 1.0
        self.uses += [ShardUse(kind, rank, shard, at / scale) for (kind, shard), at in uses.items()]
        return steps

    def _record_work(self, instruction: Instruction) -> Work:
        if type(instruction) is Combine:
            return _get_combine_work(
                instruction.output.region, len(instruction.sources), self._fill
            )
        if type(instruction) is Compute:
            if self._phase == Phase.WEIGHT_GRADIENT:
                work = rates.get_pass_work(instruction.work, self._fill)
            else:
                work = rates.get_kernel_work(instruction.work.cost, self._fill)
            is_repeated = instruction.work.phase == Phase.FORWARD and self._phase != Phase.FORWARD
            self._kernel_works[is_repeated].append(work)
            return work
        if isinstance(instruction, Clear):
            seconds = 8 * instruction.use.shard.region.element_count * rates.MEMORY_SECONDS_PER_BYTE
            return Work(0.0, rates.INSTRUCTION_SECONDS + seconds)
        return _POST_WORK if isinstance(instruction, Gather) else _INSTRUCTION_WORK

    def _record_send(self, rank: int, send: Send) -> None:
        byte_count = self._fill * send.view.region.get_size_bytes(send.view.buffer.encoding)
        traffic = self.traffic
        if send.peer.stage != self._stage:
            traffic = self.outbound[send.peer.stage]
            byte_count *= rates.get_packed_fraction(send.view.buffer.encoding)
        total_bytes, message_count = traffic.get((rank, send.peer.rank), (0.0, 0))
        traffic[rank, send.peer.rank] = (total_bytes + byte_count, message_count + 1)
        self._transfers[send.channel] = (rank, send.peer.rank, byte_count)

    def _trace(self, hardware: Hardware, nodes: Sequence[int]) -> float:
        """Run all ranks' steps on clocks of their own, and return the last clock."""
        clocks = [0.0] * len(nodes)
        streams = [iter(steps) for steps in self._steps]
        list_transfer_seconds = cache(partial(_list_transfer_seconds, hardware, nodes))
        posted: dict[int, float] = {}
        completed: dict[int, float] = {}
        waiting: dict[int, int] = {}
        work_seconds: list[dict[int, float]] = [{} for _ in nodes]
        link_clocks = [0.0] * (3 * len(nodes))
        runnable = deque(range(len(nodes)))
        while runnable:
            rank = runnable.popleft()
            clock = clocks[rank]
            known_seconds = work_seconds[rank]
            for index, channel, is_wait in streams[rank]:
                if index not in known_seconds:
                    known_seconds[index] = hardware.get_seconds(
                        nodes[rank], self._step_works[index]
                    )
                clock += known_seconds[index]
                if channel is None:
                    break
                if is_wait:
                    if (end := completed.get(channel)) is None:
                        waiting[channel] = rank
                        break
                    clock = end if end > clock else clock  # Three times as fast as `max`.
                elif (start := posted.pop(channel, None)) is None:
                    posted[channel] = clock
                else:
                    queues, latency = list_transfer_seconds(*self._transfers[channel])
                    end = _queue_transfer(queues, max(start, clock), link_clocks) + latency
                    completed[channel] = end
                    if (peer := waiting.pop(channel, None)) is not None:
                        clocks[peer] = max(clocks[peer], end)
                        runnable.append(peer)
            clocks[rank] = clock
        return max(clocks)


@lru_cache(maxsize=1 << 14)
def _get_combine_work(region: Region, source_count: int, fill: float) -> Work:
    return rates.get_memory_work(4 * fill * region.element_count * (1 + source_count))


def _list_transfer_seconds(
    hardware: Hardware, nodes: Sequence[int], sender: int, receiver: int, byte_count: float
) -> tuple[list[tuple[int, float]], float]:
    """Return a transfer's seconds at both ranks' I/O threads and interfaces, and its latency."""
    is_remote = not hardware.share_host(nodes[sender], nodes[receiver])
    queues = []
    for rank, direction in ((sender, 1), (receiver, 2)):
        node = nodes[rank]
        thread_seconds = byte_count * hardware.get_cpu_byte_seconds(node, is_local=True)
        driver_seconds = hardware.get_driver_seconds(node, byte_count, 1)
        thread_seconds += is_remote * driver_seconds / BACKGROUND_COST_RATIO
        queues += [
            (3 * rank, thread_seconds + hardware.message_seconds[node]),
            (3 * rank + direction, byte_count * hardware.nic_byte_seconds[node] * is_remote),
        ]
    return queues, hardware.get_round_trip_seconds((nodes[sender], nodes[receiver]))


def _queue_transfer(queues: list[tuple[int, float]], start: float, clocks: list[float]) -> float:
    """Return when a transfer that is posted at `start` has passed all its `queues`."""
    end = start
    for key, seconds in queues:
        clocks[key] = clock = (clocks[key] if clocks[key] > start else start) + seconds
        end = clock if clock > end else end
    return end


def _list_uses(instruction: Instruction, phase: Phase) -> list[tuple[UseKind, ParameterShard]]:
    if isinstance(instruction, Compute) and phase == Phase.FORWARD:
        return [(UseKind.FETCH, use.shard) for use in instruction.weights if not use.buffer]
    if isinstance(instruction, Gather):
        return [(UseKind.GATHER, instruction.use.shard)]
    if isinstance(instruction, Flush):
        kind = UseKind.FLUSH if instruction.use.buffer else UseKind.LAST_FLUSH
        return [(kind, instruction.use.shard)]
    return []


def get_traffic_usage(
    hardware: Hardware, traffic: Traffic, senders: Sequence[int], receivers: Sequence[int]
) -> Usage:
    """Return the usage of `traffic` from the replica `senders` to the replica `receivers`."""
    usage = create_usage()
    for (sender, receiver), (byte_count, count) in traffic.items():
        hardware.add_transfer(usage, senders[sender], receivers[receiver], byte_count, count)
    return usage
