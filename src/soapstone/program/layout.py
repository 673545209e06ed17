"""Static offsets for buffers, from their lifetimes."""

from bisect import bisect_left
from collections.abc import Sequence
from itertools import chain

import msgspec

from soapstone.program.instructions import (
    Buffer,
    Combine,
    Compute,
    Pool,
    Template,
    Yield,
    list_buffers,
    list_in_place_pairs,
)
from soapstone.spec.plan import Phase

ALIGNMENT_BYTES = 64


def align_size(size_bytes: int) -> int:
    """Round `size_bytes` up to a whole number of cache lines."""
    return -(-size_bytes // ALIGNMENT_BYTES) * ALIGNMENT_BYTES


class Lifetime(msgspec.Struct, frozen=True, gc=False):
    """A block that is in use from position `first` to position `last`, inclusive."""

    first: int
    last: int
    size_bytes: int


def assign_offsets(lifetimes: Sequence[Lifetime]) -> tuple[list[int], int]:
    """Return best-fit offsets at which no two live blocks overlap, and the total size."""
    block_count = len(lifetimes)
    # The allocations, and then the releases, so that a stable sort keeps that order in a position.
    positions = [block.first for block in lifetimes] + [block.last for block in lifetimes]
    sizes = [align_size(block.size_bytes) for block in lifetimes]
    offsets = [0] * block_count
    total_bytes = 0
    gaps: list[tuple[int, int]] = []  # Disjoint (start, stop) ranges, sorted.
    for event in sorted(range(2 * block_count), key=positions.__getitem__):
        index = event % block_count
        size = sizes[index]
        if event >= block_count:
            _add_gap(gaps, offsets[index], offsets[index] + size)
            continue
        best_index = -1
        best_size = total_bytes + 1
        for gap_index, (start, stop) in enumerate(gaps):
            if size <= stop - start < best_size:
                best_index = gap_index
                best_size = stop - start
        if best_size <= total_bytes:
            start, stop = gaps[best_index]
            gaps[best_index : best_index + 1] = [(start + size, stop)] * (best_size > size)
        else:
            start = gaps.pop()[0] if gaps and gaps[-1][1] == total_bytes else total_bytes
            total_bytes = start + size
        offsets[index] = start
    return offsets, total_bytes


def _add_gap(gaps: list[tuple[int, int]], start: int, stop: int) -> None:
    if start == stop:
        return
    index = bisect_left(gaps, (start, stop))
    if index < len(gaps) and gaps[index][0] == stop:
        stop = gaps.pop(index)[1]
    if index and gaps[index - 1][1] == start:
        index -= 1
        start = gaps.pop(index)[0]
    gaps.insert(index, (start, stop))


_Uses = dict[Buffer, tuple[int, int]]
"""The piece and the position of one use of each buffer."""


def lay_out_template(template: Template) -> None:
    """Give each buffer of `template` its pool and offset, and record the size of each pool."""
    first_uses: _Uses = {}
    last_uses: _Uses = {}
    piece = position = 0
    first_pieces: dict[Phase, int] = {}
    for phase, instructions in template.phases.items():
        piece += 1
        first_pieces[phase] = piece
        for instruction in instructions:
            position += 1
            piece += type(instruction) is Yield
            use = (piece, position)
            for buffer in list_buffers(instruction):
                last_uses[buffer] = use
                first_uses.setdefault(buffer, use)
    aliases = _merge_in_place_buffers(template, first_uses, last_uses)
    pools: dict[Pool, dict[Buffer, Lifetime]] = {pool: {} for pool in Pool}
    gradient_pieces = range(first_pieces[Phase.INPUT_GRADIENT], first_pieces[Phase.WEIGHT_GRADIENT])
    for buffer, (first_piece, first) in first_uses.items():
        last_piece, last = last_uses[buffer]
        if buffer.pool != Pool.SCRATCH:
            first = 0
            last = position
        elif first_piece != last_piece:
            is_temporary = first_piece in gradient_pieces and last_piece in gradient_pieces
            buffer.pool = Pool.GRADIENT_FRAME if is_temporary else Pool.FRAME
            # These go first, so that all others leave one gap for the copies of the gradients.
            if (
                gradient_pieces[1:]
                and first_piece < gradient_pieces[0]
                and last_piece > gradient_pieces[-1]
            ):
                first = 0
        pools[buffer.pool][buffer] = Lifetime(first, last, buffer.size_bytes)
    for pool, lifetimes in pools.items():
        offsets, template.pool_bytes[pool] = assign_offsets(list(lifetimes.values()))
        for buffer, offset in zip(lifetimes, offsets, strict=True):
            buffer.offset = offset
    for alias, buffer in aliases.items():
        alias.pool = buffer.pool
        alias.offset = buffer.offset


def _merge_in_place_buffers(
    template: Template, first_uses: _Uses, last_uses: _Uses
) -> dict[Buffer, Buffer]:
    """Return outputs that overwrite an input at its last use, and the buffers that they extend.

    The store then hits a cache line that was just read, so the line is not fetched again.
    """
    aliases: dict[Buffer, Buffer] = {}
    for position, instruction in enumerate(chain(*template.phases.values()), start=1):
        if type(instruction) is not Combine and type(instruction) is not Compute:
            continue
        for written, read in list_in_place_pairs(instruction):
            buffer = aliases.get(read, read)
            if (
                written not in aliases
                and written.pool == buffer.pool == Pool.SCRATCH
                and first_uses[written][1] == position == last_uses[buffer][1]
                and last_uses[written][1] > position
            ):
                aliases[written] = buffer
                last_uses[buffer] = last_uses[written]
                del first_uses[written]
    return aliases
