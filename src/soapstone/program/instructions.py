"""The instructions that one rank of a stage runs for one micro-batch.

Wide replicas have millions, so they are structs, which build ten times as fast as dataclasses.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from enum import IntEnum
from functools import cached_property
from itertools import chain
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from soapstone.graph.encoding import Encoding
from soapstone.graph.operator import ParameterShard, Pass, Preparation, Shard
from soapstone.graph.tensor import Parameter, Reduction, Region
from soapstone.spec.plan import Phase

_FLOPS_PER_BYTE = 4.0
_COPY_TREE = np.zeros(1, np.int64)


class Pool(IntEnum):
    """A block of memory whose buffers are reserved and released together."""

    SCRATCH = 0  # Buffers that live within one piece.
    FRAME = 1  # Buffers that live from one piece of a micro-batch to a later one.
    FORWARD_INBOX = 2
    GRADIENT_INBOX = 3
    FORWARD_OUTBOX = 4
    GRADIENT_OUTBOX = 5
    GRADIENT_FRAME = 6  # Buffers that live from one slice of an input gradient to a later one.


INBOXES = {Phase.FORWARD: Pool.FORWARD_INBOX, Phase.INPUT_GRADIENT: Pool.GRADIENT_INBOX}
OUTBOXES = {Phase.FORWARD: Pool.FORWARD_OUTBOX, Phase.INPUT_GRADIENT: Pool.GRADIENT_OUTBOX}


class Buffer(msgspec.Struct, eq=False, gc=False):
    """Contiguous memory for `region` in `encoding`, at `offset` bytes in its pool."""

    region: Region
    encoding: Encoding
    size_bytes: int
    pool: Pool = Pool.SCRATCH
    offset: int = 0


class View(NamedTuple):
    """A region inside an activation buffer."""

    buffer: Buffer
    region: Region

    @property
    def is_contiguous(self) -> bool:
        """Whether the view has all columns of its buffer."""
        return self.region[2:] == self.buffer.region[2:]


class Location(NamedTuple):
    """A rank of a stage, in the replica that a micro-batch is routed to."""

    stage: int
    rank: int


class ParameterUse(NamedTuple):
    """Weights or accumulators of `shard`: in `buffer`, or resident on the node if that is None."""

    shard: ParameterShard
    buffer: Buffer | None


SENT_CHECKSUM_INDEX = 0
"""The sum of a template that holds the checksum of the view that is being sent."""


@dataclass(frozen=True, eq=False, slots=True)
class Checksum:
    """Add the checksums of views to the template's sums. Each row of `terms` is a `ViewTerm`.

    It runs immediately `before` or `after` the instruction that carries it, so that no wait lies
    between the two, and also if that instruction's kernels are skipped.

    A kernel may compute a term instead if its view is the instruction's only operand in its buffer.
    `operand_indices` then has that operand's index among the reads followed by the writes.
    `item_counts` has the number of work items that each term adds to the launch.
    """

    terms: NDArray[np.int64]
    operand_indices: tuple[int | None, ...]
    item_counts: NDArray[np.float64]


class Compute(msgspec.Struct, frozen=True, gc=False):
    """Run a pass of operator number `operator` on `shard`."""

    operator: int
    work: Pass
    shard: Shard
    reads: tuple[View, ...]
    weights: tuple[ParameterUse, ...]
    writes: tuple[View, ...]
    accumulators: tuple[ParameterUse, ...]
    before: Checksum | None = None
    after: Checksum | None = None

    @property
    def tokens(self) -> range:
        """The budget rows of the shard."""
        return self.shard.tokens


class Combine(msgspec.Struct, frozen=True, gc=False):
    """Reduce `sources` into `output` over the tree `merge_counts`. One source is a copy.

    A copy converts between the encodings of the two buffers.
    """

    output: View
    sources: tuple[View, ...]
    merge_counts: NDArray[np.int64]
    reduction: Reduction
    before: Checksum | None = None
    after: Checksum | None = None


class Send(msgspec.Struct, frozen=True, gc=False):
    """Start sending a contiguous view. Data moves once the peer has posted the Receive.

    Both checksums precede the transfer, which carries the sum at `SENT_CHECKSUM_INDEX`.
    """

    channel: int
    view: View
    peer: Location
    before: Checksum | None = None
    after: Checksum | None = None


class Receive(msgspec.Struct, frozen=True, gc=False):
    """Reserve a contiguous view for the peer's Send on `channel`."""

    channel: int
    view: View
    peer: Location


class Wait(msgspec.Struct, frozen=True, gc=False):
    """Block until a transfer of this rank is complete.

    The checksum that arrives with a view is added to the template's sum at `checksum_index`.
    """

    transfer: Send | Receive
    checksum_index: int | None = None


class Gather(msgspec.Struct, frozen=True, gc=False):
    """Start fetching weights from their owners. The first Compute that uses them waits."""

    use: ParameterUse


class Clear(msgspec.Struct, frozen=True, gc=False):
    """Zero an accumulator that is not resident."""

    use: ParameterUse


class Flush(msgspec.Struct, frozen=True, gc=False):
    """Start sending an accumulator to its owners: if it is resident, only the step's last time."""

    use: ParameterUse


class WaitFlush(msgspec.Struct, frozen=True, gc=False):
    """Block until an accumulator that is not resident has been sent."""

    use: ParameterUse


@dataclass(frozen=True, eq=False, slots=True)
class Yield:
    """End a piece, so that other tasks may use the scratch. All ranks of a stage have the same."""


Instruction = Compute | Combine | Send | Receive | Wait | Gather | Clear | Flush | WaitFlush | Yield


def build_copy(output: View, source: View) -> Combine:
    """Return the instruction that copies `source` to `output`."""
    return Combine(output, (source,), _COPY_TREE, "sum")


def list_buffers(instruction: Instruction) -> Sequence[Buffer]:
    """Return the buffers that must be reserved while `instruction` runs."""
    # Wide replicas have millions of transfers, and `match` would take three times as long.
    if type(instruction) is Wait:
        return (instruction.transfer.view.buffer,)
    if type(instruction) is Send or type(instruction) is Receive:
        return (instruction.view.buffer,)
    if type(instruction) is Combine:
        if len(instruction.sources) == 1:
            return instruction.output.buffer, instruction.sources[0].buffer
        return [view.buffer for view in (instruction.output, *instruction.sources)]
    if type(instruction) is Compute:
        uses = instruction.weights + instruction.accumulators
        buffers = [view.buffer for view in instruction.reads + instruction.writes]
        return buffers + [use.buffer for use in uses if use.buffer]
    if isinstance(instruction, Gather | Clear | Flush | WaitFlush) and instruction.use.buffer:
        return (instruction.use.buffer,)
    return ()


def list_in_place_pairs(instruction: Instruction) -> list[tuple[Buffer, Buffer]]:
    """Return the (written, read) buffers for which `instruction` may be given the same memory."""
    if type(instruction) is Compute and instruction.work.allows_in_place:
        writes = instruction.writes
        reads = instruction.reads
    elif type(instruction) is Combine:
        writes = (instruction.output,)
        reads = instruction.sources
    else:
        return []
    pairs = []
    for write in writes:
        for read in reads:
            is_whole = write.buffer.region == read.buffer.region == write.region == read.region
            if is_whole and write.buffer.encoding is read.buffer.encoding:
                pairs.append((write.buffer, read.buffer))
    return pairs


class Piece(NamedTuple):
    """The unit of work that the task policy orders: `fraction` of a task of `phase`.

    `work` is about proportional to its time. It needs the `inputs` from other stages. If it
    `is_interleavable`, a lane may run each instruction on several micro-batches before the next.
    """

    phase: Phase
    instructions: list[Instruction]
    inputs: list[Receive]
    work: float
    fraction: float
    is_interleavable: bool


@dataclass(eq=False)
class Template:
    """The work of one rank of one stage, the same for every replica and micro-batch.

    Transfers between stages are posted and completed outside the tasks, so that they overlap other
    tasks: `inbox` is posted as soon as its sender is known, and `outbox` holds the slot until it is
    sent. `task_phases` are the phases that the stage runs.

    `preparations` are those of the resident weights, and `workspace_bytes` the most of any pass.
    `sparse_tables` has the most rows that a batch uses of each shard of `sparse_tables.py`.
    Slices start at the `exact_rows`, which need not be token-block boundaries.
    `checksum_writers` has the instruction that wrote the view behind each of the template's sums.
    The row indices of the checksums' terms refer to the budget rows `checksum_rows`.
    """

    task_phases: tuple[Phase, ...] = tuple(Phase)
    phases: dict[Phase, list[Instruction]] = field(default_factory=lambda: {p: [] for p in Phase})
    inbox: dict[Phase, list[Receive]] = field(default_factory=lambda: {p: [] for p in Phase})
    outbox: dict[Phase, list[Send]] = field(default_factory=lambda: {p: [] for p in Phase})
    pool_bytes: dict[Pool, int] = field(default_factory=dict)
    resident_weights: dict[ParameterShard, None] = field(default_factory=dict)
    resident_accumulators: dict[ParameterShard, None] = field(default_factory=dict)
    preparations: dict[ParameterShard, Preparation] = field(default_factory=dict)
    workspace_bytes: int = 0
    sparse_tables: dict[ParameterShard, int] = field(default_factory=dict)
    exact_rows: tuple[int, ...] = ()
    checksum_writers: list[Instruction | None] = field(default_factory=lambda: [None])
    checksum_rows: list[int] = field(default_factory=list)

    @cached_property
    def pieces(self) -> list[Piece]:
        """The instructions of the finished template, cut at each phase's end and each `Yield`."""
        inbox = {receive.channel for receive in chain(*self.inbox.values())}
        pieces = []
        for phase in self.task_phases:
            parts = split_instructions(self.phases[phase])
            works = list(map(estimate_work, parts))
            for part, work in zip(parts, works, strict=True):
                waited = (item.transfer for item in part if type(item) is Wait)
                inputs = [t for t in waited if type(t) is Receive and t.channel in inbox]
                pieces.append(
                    Piece(phase, part, inputs, work, work / sum(works), _can_interleave(part))
                )
        return pieces

    @cached_property
    def lookups(self) -> list[Compute]:
        """The forward passes of the finished template that read only some rows of their weights."""
        forward = self.phases[Phase.FORWARD]
        return [item for item in forward if type(item) is Compute and item.work.get_parameter_rows]

    @cached_property
    def parameters(self) -> list[Parameter]:
        """The parameters that the finished template uses, in order of their first use."""
        passes = (item for item in self.phases[Phase.FORWARD] if type(item) is Compute)
        return list(dict.fromkeys(use.shard.parameter for item in passes for use in item.weights))

    @cached_property
    def input_pieces(self) -> dict[int, int]:
        """The index of the piece that waits for each channel of `inbox`."""
        return {r.channel: index for index, piece in enumerate(self.pieces) for r in piece.inputs}


def find_whole_uses(templates: Iterable[Template]) -> dict[ParameterUse, int]:
    """Return the weights of which a pass may read any row, with the first such operator's number.

    A node fetches only the rows that it looks up of all other weights.
    """
    operators: dict[ParameterUse, int] = {}
    for template in templates:
        for item in chain(*template.phases.values()):
            if isinstance(item, Compute) and not item.work.get_parameter_rows:
                for use in item.weights:
                    operators[use] = min(item.operator, operators.get(use, item.operator))
    return operators


def split_instructions(instructions: Iterable[Instruction]) -> list[list[Instruction]]:
    """Return the runs of `instructions` before, between and after the `Yield`s."""
    parts: list[list[Instruction]] = [[]]
    for instruction in instructions:
        if type(instruction) is Yield:
            parts.append([])
        else:
            parts[-1].append(instruction)
    return parts


def has_joint_pass(instructions: Iterable[Instruction]) -> bool:
    """Return whether one of `instructions` costs less on several micro-batches at once."""
    return any(type(item) is Compute and item.work.run_many for item in instructions)


def _can_interleave(instructions: list[Instruction]) -> bool:
    """Return whether `instructions` use neither the scratch pool nor a transfer.

    A lane has one scratch pool, and all ranks must post their transfers in the same order.
    """
    return not any(
        type(item) in (Send, Receive) or any(b.pool == Pool.SCRATCH for b in list_buffers(item))
        for item in instructions
    )


def estimate_work(instructions: Iterable[Instruction]) -> float:
    """Return the FLOPs that take about as long as `instructions`, which is a positive number."""
    costs = (item.work.cost for item in instructions if type(item) is Compute)
    return 1.0 + sum(cost.flops + _FLOPS_PER_BYTE * cost.memory_bytes for cost in costs)
