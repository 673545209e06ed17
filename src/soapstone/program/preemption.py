"""The points between two matrices at which a weight-gradient task lets other tasks run."""

from collections.abc import Sequence
from itertools import chain

from soapstone.program.instructions import (
    Buffer,
    Instruction,
    Template,
    Yield,
    estimate_work,
    has_joint_pass,
    list_buffers,
    split_instructions,
)
from soapstone.spec.plan import Phase

MAX_PIECE_COUNT = 24
MIN_PIECE_FLOPS = 2e8
"""A piece takes at least a millisecond of a core, and the policy about a twentieth of that."""


def select_yields(templates: Sequence[Template]) -> None:
    """Remove the `Yield`s of a stage that would cost a rank memory, or leave a piece too short.

    A buffer that is first used before one and last used after it would move into every slot.
    Joint passes get pieces of their own, since another pass may need the lane's scratch.
    """
    parts_by_rank = [split_instructions(t.phases[Phase.WEIGHT_GRADIENT]) for t in templates]
    if len(parts_by_rank[0]) == 1:
        return
    crossed = set(chain(*map(_list_crossed_ends, templates, parts_by_rank)))
    works = [max(map(estimate_work, parts)) for parts in zip(*parts_by_rank, strict=True)]
    remaining_work = sum(works)
    min_work = max(MIN_PIECE_FLOPS, remaining_work / MAX_PIECE_COUNT)
    joint_flags = [any(map(has_joint_pass, parts)) for parts in zip(*parts_by_rank, strict=True)]
    ends = set()
    piece_work = 0.0
    for index, work in enumerate(works[:-1]):
        piece_work += work
        remaining_work -= work
        is_kind_changing = joint_flags[index] != joint_flags[index + 1] and index + 2 < len(works)
        if index not in crossed and (
            is_kind_changing or min(piece_work, remaining_work) >= min_work
        ):
            ends.add(index)
            piece_work = 0.0
    for template, parts in zip(templates, parts_by_rank, strict=True):
        instructions: list[Instruction] = []
        for index, part in enumerate(parts):
            instructions += [*part, Yield()] if index in ends else part
        template.phases[Phase.WEIGHT_GRADIENT] = instructions


def _list_crossed_ends(template: Template, parts: list[list[Instruction]]) -> set[int]:
    """Return the indices of the `parts` at whose end a buffer of this phase is still needed."""
    earlier = chain(template.phases[Phase.FORWARD], template.phases[Phase.INPUT_GRADIENT])
    saved = set(chain.from_iterable(map(list_buffers, earlier)))
    first_indices: dict[Buffer, int] = {}
    crossed: set[int] = set()
    for index, part in enumerate(parts):
        for buffer in chain.from_iterable(map(list_buffers, part)):
            if buffer not in saved:
                crossed.update(range(first_indices.setdefault(buffer, index), index))
    return crossed
