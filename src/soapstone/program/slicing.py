"""Tasks in slices of rows, which the next stage can start on (journal/token-slices.md).

No sum over tokens is cut, so no bit changes: a slice writes its rows of the buffers that the
weight gradients read whole.
"""

from collections.abc import Iterable, Sequence
from itertools import chain, pairwise
from typing import TypeVar

from msgspec.structs import replace

from soapstone.graph.graph import Graph
from soapstone.graph.operator import Access, Pass
from soapstone.graph.tensor import Region
from soapstone.program.instructions import (
    Buffer,
    Clear,
    Combine,
    Compute,
    Flush,
    Instruction,
    Pool,
    Receive,
    Send,
    Template,
    View,
    Wait,
    WaitFlush,
    Yield,
    build_copy,
    list_buffers,
)
from soapstone.spec.job import Job
from soapstone.spec.plan import Phase, Slicing, Strategy
from soapstone.spec.precision import Precision

MIN_SLICE_ROWS = 128
MAX_SLICE_COUNT = 8
_MIN_EXPERT_ROW_FRACTION = 0.25
"""The mean expert gets at least this part of `MIN_SLICE_ROWS` from each slice."""

_CHANNEL_STRIDE = 1 << 24
_Transfer = TypeVar("_Transfer", Send, Receive)


def list_slices(job: Job, graph: Graph, strategy: Strategy) -> list[range]:
    """Return the rows of each slice, or no slice if `strategy` is not a pipeline of width 1.

    Its last stage may be wide. Slices have exact rows. With samples of varying length, other cuts
    of the rows move to the next token block, and the two kinds cannot be mixed. A stage that has
    only the loss receives its input in tiles, which are not slices.
    """
    tokens = strategy.micro_batch_tokens
    stages = strategy.stages
    count = min(MAX_SLICE_COUNT, tokens // MIN_SLICE_ROWS)
    if job.precision == Precision.INT8 and count > 2:  # Each slice quantizes weights again.
        count = max(2, count // 2)
    count = min(count, int(tokens / graph.sparsity / _MIN_EXPERT_ROW_FRACTION) // MIN_SLICE_ROWS)
    has_tiles = any(tokens > (operator.tile_tokens or tokens) for operator in graph.operators)
    if (
        min(count, sum(stage.width == 1 for stage in stages)) < 2
        or any(stage.width > 1 for stage in stages[:-1])
        or not all(stage.resident_weights for stage in stages)
        or any(split.token_degree > 1 for stage in stages for split in stage.splits)
        or not all(operator.allows_row_slices for operator in graph.operators if operator.output)
        or (has_tiles and (job.data.packing != "concatenate" or len(stages[-1].splits) == 1))
    ):
        return []
    return [range(*ends) for ends in pairwise(tokens * n // count for n in range(count + 1))]


def find_sliceable_phases(job: Job, graph: Graph, strategy: Strategy) -> Slicing:
    """Return what `strategy` can slice. Input gradients also need deferred weight gradients."""
    if not list_slices(job, graph, strategy):
        return Slicing.NONE
    is_deferred = all(stage.defer_weight_gradients for stage in strategy.stages)
    return Slicing(Slicing.FORWARD | Slicing.INPUT_GRADIENT * is_deferred)


def slice_template(
    graph: Graph, template: Template, slicing: Slicing, slices: Sequence[range], is_wide: bool
) -> None:
    """Rewrite the phases of `template` that `slicing` selects, if its stage `is_wide` or not."""
    if is_wide and Slicing.FORWARD in slicing:
        _slice_transfers(graph, template, Phase.FORWARD, slices)
    elif Slicing.FORWARD in slicing:
        _slice_forward_phase(graph, template, slices)
    if is_wide and Slicing.INPUT_GRADIENT in slicing:
        _slice_transfers(graph, template, Phase.INPUT_GRADIENT, slices[::-1])
    elif Slicing.INPUT_GRADIENT in slicing:
        _slice_gradient_phase(graph, template, slices)


def _slice_forward_phase(graph: Graph, template: Template, slices: Sequence[range]) -> None:
    """Run the forward instructions of `template` for each of `slices` in turn.

    Those of the loss, which sums over tokens, follow the last slice.
    """
    forward = template.phases[Phase.FORWARD]
    stop = next((n for n, item in enumerate(forward) if not _is_sliceable(graph, item)), None)
    tail = forward[len(forward) if stop is None else stop :]
    _slice_phase(graph, template, Phase.FORWARD, slices, [], forward[:stop], tail)


def _slice_gradient_phase(graph: Graph, template: Template, slices: Sequence[range]) -> None:
    """Run the input gradients of `template` for each of `slices`, from the last to the first.

    Attention reads the keys of earlier rows, so their recomputation precedes all slices, as do the
    loss's passes and the joining of its tiles. Sums over tokens follow the last slice.
    """
    head: list[Instruction] = []
    body: list[Instruction] = []
    tail: list[Instruction] = []
    needed: set[Buffer] = set()
    all_rows = (0, slices[-1].stop)
    for item in reversed(template.phases[Phase.INPUT_GRADIENT]):
        if type(item) in (Clear, Flush, WaitFlush) or (type(item) is Compute and item.accumulators):
            tail.append(item)
            continue
        writes = item.writes if type(item) is Compute else ()
        writes = (item.output,) if type(item) is Combine else writes
        if _is_sliceable(graph, item) and not any(
            view.buffer in needed or view.region[:2] != all_rows for view in writes
        ):
            body.append(item)
            needed.update(_list_earlier_reads(graph, item, slices[-1]))
        else:
            head.append(item)
            needed.update(list_buffers(item))
    parts = (head[::-1], body[::-1], tail[::-1])
    moved = _select_moved_buffers(template, head, body)
    _slice_phase(graph, template, Phase.INPUT_GRADIENT, slices[::-1], *parts)
    _move_buffers(template, moved, slices)


def _select_moved_buffers(
    template: Template, head: list[Instruction], body: list[Instruction]
) -> list[Buffer]:
    """Return operands of the weight gradients that `body` writes, and that fit into the frame.

    They fit into the activations that only the input gradients need. The largest is first.
    """
    forward, gradient, weight = (_collect_scratch(template.phases[phase]) for phase in Phase)
    free_bytes = sum(b.size_bytes for b in forward if b in gradient and b not in weight)
    earlier = forward | _collect_scratch(head)
    written = (b for b in _collect_scratch(body) if b in weight and b not in earlier)
    moved = []
    for buffer in sorted(written, key=lambda buffer: -buffer.size_bytes):
        if buffer.size_bytes <= free_bytes:
            free_bytes -= buffer.size_bytes
            moved.append(buffer)
    return moved


def _collect_scratch(instructions: Iterable[Instruction]) -> dict[Buffer, None]:
    """Return the buffers of `instructions` that are in no inbox or outbox, in order of use."""
    buffers = chain.from_iterable(map(list_buffers, instructions))
    return dict.fromkeys(buffer for buffer in buffers if buffer.pool == Pool.SCRATCH)


def _move_buffers(template: Template, buffers: list[Buffer], slices: Sequence[range]) -> None:
    """Copy `buffers` after the input gradient, so that the weight gradients need no other pool."""
    copies = {buffer: replace(buffer) for buffer in buffers}
    for buffer, copy in copies.items():
        buffer.pool = Pool.GRADIENT_FRAME
        for rows in slices:
            region = buffer.region._replace(row_start=rows.start, row_stop=rows.stop)
            instruction = build_copy(View(copy, region), View(buffer, region))
            template.phases[Phase.INPUT_GRADIENT].append(instruction)

    def move_views(views: Sequence[View]) -> tuple[View, ...]:
        return tuple(View(copies.get(buffer, buffer), region) for buffer, region in views)

    instructions = template.phases[Phase.WEIGHT_GRADIENT]
    for index, item in enumerate(instructions):
        if type(item) is Compute:
            instructions[index] = replace(item, reads=move_views(item.reads))
        elif type(item) is Combine:
            instructions[index] = replace(item, sources=move_views(item.sources))


def _slice_transfers(
    graph: Graph, template: Template, phase: Phase, slices: Sequence[range]
) -> None:
    """Slice only the transfers between `phase` of a wide stage's `template` and other stages.

    Its ranks share each pass, so one whole task delays a micro-batch about as long as a slice.
    """
    external: list[Send | Receive] = [*template.inbox[phase], *template.outbox[phase]]
    channels = {transfer.channel for transfer in external}
    slicers = [_Slicer(graph, index, rows, set()) for index, rows in enumerate(slices)]
    sliced: list[Instruction] = []
    for item in template.phases[phase]:
        transfer = item.transfer if type(item) is Wait else item
        is_external = isinstance(transfer, Send | Receive) and transfer.channel in channels
        sliced += [slicer.slice_instruction(item) for slicer in slicers] if is_external else [item]
    _replace_phase(template, phase, sliced, slicers)


def _slice_phase(
    graph: Graph,
    template: Template,
    phase: Phase,
    slices: Sequence[range],
    head: list[Instruction],
    body: list[Instruction],
    tail: list[Instruction],
) -> None:
    """Replace `phase` by `head`, then by `body` for each of `slices`, and then by `tail`."""
    others = chain(head, tail, *(items for key, items in template.phases.items() if key != phase))
    shared = set(chain.from_iterable(map(list_buffers, others)))
    for compute in (item for item in body if type(item) is Compute):
        for rows in (slices[0], slices[-1]):
            reads = zip(compute.reads, _get_pass(graph, compute, rows).reads, strict=True)
            shared.update(v.buffer for v, read in reads if read.region.row_count > len(rows))
    slicers = [_Slicer(graph, index, rows, shared) for index, rows in enumerate(slices)]
    sliced = list(head)
    for slicer in slicers:
        sliced += [*map(slicer.slice_instruction, body), Yield()]
    del sliced[-1]
    for item in tail:
        is_transfer = type(item) in (Send, Wait)
        sliced += [slicer.slice_instruction(item) for slicer in slicers] if is_transfer else [item]
    _replace_phase(template, phase, sliced, slicers)


def _replace_phase(
    template: Template, phase: Phase, sliced: list[Instruction], slicers: Sequence["_Slicer"]
) -> None:
    """Give `phase` the instructions `sliced`, with the inbox and the outbox of `slicers`."""
    peers = {send.peer for send in template.outbox[phase]}
    template.phases[phase] = sliced
    template.inbox[phase] = [
        slicer.slice_transfer(item) for slicer in slicers for item in template.inbox[phase]
    ]
    template.outbox[phase] = [item for item in sliced if type(item) is Send and item.peer in peers]
    template.exact_rows = tuple(sorted(slicer.rows.start for slicer in slicers))


def _is_sliceable(graph: Graph, instruction: Instruction) -> bool:
    if type(instruction) is Compute:
        return graph.operators[instruction.operator].allows_row_slices
    return type(instruction) in (Combine, Send, Wait)


def _list_earlier_reads(graph: Graph, instruction: Instruction, rows: range) -> Iterable[Buffer]:
    """Return the buffers of which `instruction` would read rows before its slice `rows`."""
    if type(instruction) is not Compute:
        return ()
    reads = zip(instruction.reads, _get_pass(graph, instruction, rows).reads, strict=True)
    return (view.buffer for view, read in reads if read.region.row_start < rows.start)


def _get_pass(graph: Graph, compute: Compute, rows: range) -> Pass:
    """Return the pass of `compute` for `rows`. Its writes tell it from the operator's others."""
    shard = compute.shard._replace(tokens=rows)
    passes = graph.list_passes(graph.operators[compute.operator], shard)
    tensors = [write.tensor for write in compute.work.writes]
    (work,) = (item for item in passes if [write.tensor for write in item.writes] == tensors)
    return work


class _Slicer:
    """Narrows instructions to `rows`. A buffer that is not `shared` becomes a smaller one."""

    def __init__(self, graph: Graph, index: int, rows: range, shared: set[Buffer]) -> None:
        self._graph = graph
        self._index = index
        self.rows = rows
        self._shared = shared
        self._buffers: dict[Buffer, Buffer] = {}

    def slice_instruction(self, instruction: Instruction) -> Instruction:
        match instruction:
            case Compute():
                work = _get_pass(self._graph, instruction, self.rows)
                reads = self._slice_views(instruction.reads, work.reads)
                writes = self._slice_views(instruction.writes, work.writes)
                shard = instruction.shard._replace(tokens=self.rows)
                return replace(instruction, work=work, shard=shard, reads=reads, writes=writes)
            case Combine(output, sources):
                sources = tuple(map(self._slice_view, sources))
                return replace(instruction, output=self._slice_view(output), sources=sources)
            case Wait(Receive() as receive):
                return Wait(self.slice_transfer(receive))
        assert isinstance(instruction, Send)
        return self.slice_transfer(instruction)

    def slice_transfer(self, transfer: _Transfer) -> _Transfer:
        channel = transfer.channel + self._index * _CHANNEL_STRIDE
        return replace(transfer, channel=channel, view=self._slice_view(transfer.view))

    def _slice_views(self, views: Sequence[View], accesses: Sequence[Access]) -> tuple[View, ...]:
        return tuple(map(self._slice_view, views, (access.region for access in accesses)))

    def _slice_view(self, view: View, region: Region | None = None) -> View:
        buffer = view.buffer
        if buffer.pool == Pool.SCRATCH and buffer not in self._shared:
            if buffer not in self._buffers:
                rows = self._slice_region(buffer.region)
                size_bytes = rows.get_size_bytes(buffer.encoding)
                self._buffers[buffer] = Buffer(rows, buffer.encoding, size_bytes)
            buffer = self._buffers[buffer]
        return View(buffer, region or self._slice_region(view.region))

    def _slice_region(self, region: Region) -> Region:
        return region._replace(row_start=self.rows.start, row_stop=self.rows.stop)
