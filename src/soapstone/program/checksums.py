"""The last pass of lowering: checksums of each activation, from its write to its last read.

A view's checksum is added to one of the template's sums after its write, and subtracted after the
last read of any part of it. Each micro-batch has its own sums, which are zero at its end unless a
bit has flipped. If an instruction overwrites what it reads, the subtraction precedes it. A received
view starts with its sender's checksum.
"""

from collections import defaultdict
from collections.abc import Sequence
from itertools import chain
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from soapstone.graph.tensor import Region
from soapstone.kernels.view_terms import ViewTerm
from soapstone.program.instructions import (
    SENT_CHECKSUM_INDEX,
    Buffer,
    Checksum,
    Combine,
    Compute,
    Instruction,
    Receive,
    Send,
    Template,
    View,
    Wait,
    list_in_place_pairs,
)

_ITEM_ELEMENTS = 32768


class _Term(NamedTuple):
    """Add `sign` times the checksum of `view` to the template's sum number `checksum_index`."""

    view: View
    checksum_index: int
    sign: int


def add_checksums(template: Template) -> None:
    """Give the instructions of `template`, whose buffers have their offsets, their checksums."""
    emitter = _Emitter(template)
    for instructions in template.phases.values():
        instructions[:] = map(emitter.add_checksums, instructions)
    template.checksum_rows = list(emitter.row_indices)


class _Emitter:
    """Visits the instructions of a template in execution order."""

    def __init__(self, template: Template) -> None:
        self.row_indices: dict[int, int] = {}
        self._writers = template.checksum_writers
        self._reads: dict[Buffer, list[tuple[Region, Instruction]]] = defaultdict(list)
        for instruction in chain(*template.phases.values()):
            for buffer, region in _list_reads(instruction):
                self._reads[buffer].append((region, instruction))
        self._written: dict[Buffer, list[tuple[_Term, Instruction]]] = defaultdict(list)

    def add_checksums(self, instruction: Instruction) -> Instruction:
        before, after = self._list_read_terms(instruction)
        written = [
            self._add_written_view(view, instruction, last_reader)
            for view in _list_writes(instruction)
            if (last_reader := self._find_last_reader(view))
        ]
        if type(instruction) is Wait and written:
            return replace(instruction, checksum_index=written[0].checksum_index)
        if type(instruction) is Send:
            before.append(_Term(instruction.view, SENT_CHECKSUM_INDEX, 1))
        if isinstance(instruction, Compute | Combine | Send):
            after = [*reversed(written), *after]
            operands = [*_list_reads(instruction), *_list_writes(instruction)]
            return replace(
                instruction,
                before=self._build_checksum(before, operands),
                after=self._build_checksum(after, operands),
            )
        return instruction

    def _list_read_terms(self, instruction: Instruction) -> tuple[list[_Term], list[_Term]]:
        """Return the terms before and after `instruction`, for the buffers that it reads."""
        before: list[_Term] = []
        after: list[_Term] = []
        overwritten = _list_overwritten_buffers(instruction)
        for buffer in dict.fromkeys(view.buffer for view in _list_reads(instruction)):
            written = self._written[buffer]
            self._written[buffer] = remaining = [w for w in written if w[1] is not instruction]
            if buffer in overwritten:
                before += [term._replace(sign=-1) for term, _ in written]
                after += [term for term, _ in remaining]
            else:
                after += [term._replace(sign=-1) for term, last in written if last is instruction]
        return before, after

    def _find_last_reader(self, view: View) -> Instruction | None:
        reads = reversed(self._reads[view.buffer])
        return next((reader for region, reader in reads if region.intersect(view.region)), None)

    def _add_written_view(self, view: View, writer: Instruction, last_reader: Instruction) -> _Term:
        term = _Term(view, len(self._writers), 1)
        self._written[view.buffer].append((term, last_reader))
        self._writers.append(writer)
        return term

    def _build_checksum(self, terms: list[_Term], operands: list[View]) -> Checksum | None:
        if not terms:
            return None
        item_counts = np.array([term.view.region.element_count for term in terms]) / _ITEM_ELEMENTS
        table = np.array(list(map(self._build_view_term, terms)), np.int64)
        operand_indices = tuple(_find_operand(term.view, operands) for term in terms)
        return Checksum(table, operand_indices, item_counts)

    def _build_view_term(self, term: _Term) -> ViewTerm:
        buffer, region = term.view
        buffer_row, start_row, stop_row = (
            self.row_indices.setdefault(row, len(self.row_indices))
            for row in (buffer.region.row_start, region.row_start, region.row_stop)
        )
        get_row_bytes = buffer.encoding.get_row_bytes
        return ViewTerm(
            buffer.pool,
            buffer.offset + get_row_bytes(region.column_start - buffer.region.column_start),
            get_row_bytes(buffer.region.column_count),
            get_row_bytes(region.column_count),
            buffer_row,
            start_row,
            stop_row,
            term.checksum_index,
            term.sign,
        )


def _find_operand(view: View, operands: list[View]) -> int | None:
    """Return the index of `view` in `operands`, if no other operand lies in its buffer."""
    is_only_one = [operand for operand in operands if operand.buffer is view.buffer] == [view]
    return operands.index(view) if is_only_one else None


def _list_reads(instruction: Instruction) -> Sequence[View]:
    if type(instruction) is Compute:
        return instruction.reads
    if type(instruction) is Combine:
        return instruction.sources
    return (instruction.view,) if type(instruction) is Send else ()


def _list_writes(instruction: Instruction) -> Sequence[View]:
    if type(instruction) is Compute:
        return instruction.writes
    if type(instruction) is Wait and type(instruction.transfer) is Receive:
        return (instruction.transfer.view,)
    return (instruction.output,) if type(instruction) is Combine else ()


def _list_overwritten_buffers(instruction: Instruction) -> list[Buffer]:
    """Return the buffers that `instruction` both reads and changes."""
    buffers = [
        read
        for written, read in list_in_place_pairs(instruction)
        if (written.pool, written.offset) == (read.pool, read.offset)
    ]
    if type(instruction) is Compute and instruction.work.modifies_first_read:
        buffers.append(instruction.reads[0].buffer)
    return buffers
