"""The division of a phase into shorter tasks: token slices, and single weight matrices."""

from collections.abc import Sequence
from itertools import pairwise

from soapstone.program.instructions import (
    Buffer,
    Combine,
    Compute,
    Flush,
    Instruction,
    Pool,
    Send,
    Template,
    Wait,
    list_buffers,
)
from soapstone.spec.plan import Phase

_SLICE_ALIGNMENT_ROWS = 64
"""The tile size of the attention kernels."""


def split_weight_gradients(templates: Sequence[Template]) -> list[list[list[Instruction]]]:
    """Return the instructions of each weight-gradient task, for each rank of a stage.

    A task ends after a flush at which no scratch buffer is live. All ranks get the same number of
    tasks, which is one if they exchange anything, and zero if the phase is empty.
    """
    phases = [template.phases[Phase.WEIGHT_GRADIENT] for template in templates]
    if any(type(instruction) is Send for phase in phases for instruction in phase):
        return [[phase] for phase in phases]
    ranks = list(map(_split_after_flushes, phases))
    part_count = max(map(len, ranks))
    return [parts + [[]] * (part_count - len(parts)) for parts in ranks]


def _split_after_flushes(instructions: list[Instruction]) -> list[list[Instruction]]:
    last_uses: dict[Buffer, int] = {
        buffer: index
        for index, instruction in enumerate(instructions)
        for buffer in list_buffers(instruction)
        if buffer.pool == Pool.SCRATCH
    }
    starts = []
    last_live_index = 0
    for index, instruction in enumerate(instructions):
        follows_flush = type(instructions[index - 1]) is Flush and type(instruction) is not Flush
        if index == 0 or (follows_flush and index > last_live_index):
            starts.append(index)
        for buffer in list_buffers(instruction):
            last_live_index = max(last_live_index, last_uses.get(buffer, 0))
    return [instructions[start:stop] for start, stop in pairwise([*starts, len(instructions)])]


def can_slice_forward(templates: Sequence[Template]) -> bool:
    """Return whether the stage's forward phase can run on one range of rows after the other.

    The stage has one rank and resident weights. No pass sums over tokens, and attention finds the
    earlier rows that it reads in the slot, because scratch memory does not outlive a task.
    """
    return len(templates) == 1 and all(map(_can_slice, templates[0].phases[Phase.FORWARD]))


def _can_slice(instruction: Instruction) -> bool:
    if not isinstance(instruction, Compute):
        return isinstance(instruction, Combine | Send | Wait)
    has_all_rows = len(instruction.tokens) == instruction.shard.batch_tokens
    sums_tokens = bool(instruction.accumulators) or not instruction.writes
    is_attention = instruction.work.cost.kind == "attention"
    is_saved = all(view.buffer.pool != Pool.SCRATCH for view in instruction.reads)
    return has_all_rows and not sums_tokens and (is_saved or not is_attention)


def list_row_slices(budget_tokens: int, slice_count: int) -> list[range]:
    """Return the rows of a micro-batch of `budget_tokens` in at most `slice_count` ranges."""
    size = -(-budget_tokens // slice_count)
    if size > _SLICE_ALIGNMENT_ROWS:
        size += -size % _SLICE_ALIGNMENT_ROWS
    starts = range(0, budget_tokens, size)
    return [range(start, stop) for start, stop in pairwise([*starts, budget_tokens])]
