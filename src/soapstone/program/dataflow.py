"""Transfers and reductions, derived by intersecting written regions with read regions."""

from collections import defaultdict
from dataclasses import dataclass, field
from functools import cache
from itertools import count

import msgspec
import numpy as np
from numpy.typing import NDArray

from soapstone.graph.dimension import TreePath, count_merges
from soapstone.graph.encoding import FLOAT32, Encoding
from soapstone.graph.graph import Graph
from soapstone.graph.operator import Access
from soapstone.graph.tensor import Region, Tensor
from soapstone.program.instructions import (
    INBOXES,
    OUTBOXES,
    Buffer,
    Combine,
    Instruction,
    Location,
    Pool,
    Receive,
    Send,
    Template,
    View,
    Wait,
    build_copy,
)
from soapstone.program.shards import TokenBudget
from soapstone.spec.plan import Phase

_Parts = tuple[tuple[TreePath, Region], ...]
"""The subtrees and regions of several pieces. All layers have the same few."""


class _Piece(msgspec.Struct, frozen=True, gc=False):
    """The value of the subtree `path` for a region, and where it is.

    A complete value has its tensor's encoding. A partial one is float32, unless it is the complete
    value of another tensor.
    """

    path: TreePath
    location: Location
    view: View


@dataclass
class PendingInstructions:
    """What a rank runs before and after a pass, once all ranks have posted their transfers."""

    before: list[Instruction] = field(default_factory=list)
    after: list[Instruction] = field(default_factory=list)


class Dataflow:
    """Tracks where each tensor's pieces are, and appends the instructions that move them."""

    def __init__(self, graph: Graph, templates: list[list[Template]], budget: TokenBudget) -> None:
        self._graph = graph
        self._templates = templates
        self._budget = budget
        self._pieces: dict[Tensor, list[_Piece]] = defaultdict(list)
        self._complete: dict[Tensor, dict[Location, list[View]]] = defaultdict(dict)
        self._channels = count()
        self._overlaps: dict[_Parts, _Overlaps] = {}
        self._tensor_overlaps: dict[Tensor, _Overlaps] = {}
        self._sizes: dict[tuple[Region, Encoding], int] = {}
        self._list_cells = cache(_list_cells)

    def allocate_view(self, region: Region, encoding: Encoding, pool: Pool = Pool.SCRATCH) -> View:
        """Return a new activation buffer for `region`."""
        if (size_bytes := self._sizes.get((region, encoding))) is None:
            row_count = self._budget.get_capacity(region.row_start, region.row_stop)
            size_bytes = encoding.get_size_bytes(row_count, region.column_count)
            self._sizes[region, encoding] = size_bytes
        return View(Buffer(region, encoding, size_bytes, pool), region)

    def discard_tensor(self, tensor: Tensor) -> None:
        """Forget the pieces of `tensor`, which will be computed again."""
        self._pieces.pop(tensor, None)
        self._complete.pop(tensor, None)
        self._tensor_overlaps.pop(tensor, None)

    def record_write(
        self, tensor: Tensor, path: TreePath, view: View, location: Location, phase: Phase
    ) -> None:
        """Record a written piece. Sibling pieces on one rank combine at once, to send less."""
        pieces = self._pieces[tensor]
        self._tensor_overlaps.pop(tensor, None)
        instructions = self._get_template(location).phases[phase]
        while path:
            key = ((*path[:-1], 1 - path[-1]), location, view.region)
            sibling = next((p for p in pieces if (p.path, p.location, p.view.region) == key), None)
            if sibling is None:
                break
            pieces.remove(sibling)
            sources = [(path[-1:], view), (sibling.path[-1:], sibling.view)]
            path = path[:-1]
            view = self.allocate_view(view.region, FLOAT32 if path else tensor.encoding)
            instructions += self._build_combines(tensor, view, sources)
        if not path:
            view = self.convert_view(view, tensor.encoding, instructions)
        pieces.append(_Piece(path, location, view))

    def convert_view(self, view: View, encoding: Encoding, instructions: list[Instruction]) -> View:
        """Return `view` if it has `encoding`. Otherwise append a copy to `instructions`."""
        if view.buffer.encoding is encoding:
            return view
        return self._copy_view(view, Pool.SCRATCH, encoding, instructions)

    def resolve_read(
        self,
        access: Access,
        location: Location,
        phase: Phase,
        pending: dict[int, PendingInstructions],
    ) -> View:
        """Return a local view of complete values. Transfers are posted; waits go to `pending`."""
        tensor = access.tensor
        region = access.region
        complete = self._complete[tensor].setdefault(location, [])
        for view in complete:
            if view.region.contains(region):
                return View(view.buffer, region)
        pieces = self._select_pieces(tensor, region)
        if len(pieces) == 1 and pieces[0].view.region == region and not pieces[0].path:
            result = self._fetch_piece(tensor, pieces[0], None, location, phase, pending)
        else:
            result = self.allocate_view(region, tensor.encoding)
            sources = []
            for piece in pieces:
                target = View(result.buffer, piece.view.region)
                direct = target if target.is_contiguous and not piece.path else None
                source = self._fetch_piece(tensor, piece, direct, location, phase, pending)
                if source.buffer is not result.buffer:
                    sources.append((piece.path, source))
            pending[location.rank].before += self._build_combines(tensor, result, sources)
        complete.append(result)
        return result

    def _select_pieces(self, tensor: Tensor, region: Region) -> list[_Piece]:
        """Return the parts of the pieces of `tensor` that lie in `region`."""
        pieces = self._pieces[tensor]
        if (overlaps := self._tensor_overlaps.get(tensor)) is None:
            parts = tuple([(piece.path, piece.view.region) for piece in pieces])
            overlaps = self._overlaps.setdefault(parts, _Overlaps(parts))
            self._tensor_overlaps[tensor] = overlaps
        if not overlaps[region]:
            raise ValueError(f"writes do not cover {region} of {tensor.name} once")
        return [
            _Piece(piece.path, piece.location, View(piece.view.buffer, common))
            for index, common in overlaps[region]
            for piece in [pieces[index]]
        ]

    def _build_combines(
        self, tensor: Tensor, output: View, sources: list[tuple[TreePath, View]]
    ) -> list[Instruction]:
        """Return one Combine for each rectangle of `output` that the same sources cover."""
        buffers = [view.buffer for _, view in sources]
        cells = self._list_cells(tuple([(path, view.region) for path, view in sources]))
        return [
            Combine(
                View(output.buffer, cell),
                tuple([View(buffers[index], cell) for index in indices]),
                merge_counts,
                tensor.reduction,
            )
            for cell, indices, merge_counts in cells
        ]

    def _fetch_piece(
        self,
        tensor: Tensor,
        piece: _Piece,
        target: View | None,
        location: Location,
        phase: Phase,
        pending: dict[int, PendingInstructions],
    ) -> View:
        """Return a view of `piece` on `location`, received into `target` where that is possible."""
        if piece.location == location:
            return piece.view
        stored_encoding = piece.view.buffer.encoding
        encoding = stored_encoding if piece.path else self._graph.get_sent_encoding(tensor)
        if encoding is stored_encoding:
            return self._transfer_piece(piece, target, encoding, location, phase, pending)
        received = self._transfer_piece(piece, None, encoding, location, phase, pending)
        target = target or self.allocate_view(received.region, tensor.encoding)
        pending[location.rank].before.append(build_copy(target, received))
        return target

    def _transfer_piece(
        self,
        piece: _Piece,
        target: View | None,
        encoding: Encoding,
        location: Location,
        phase: Phase,
        pending: dict[int, PendingInstructions],
    ) -> View:
        sender = self._get_template(piece.location)
        receiver = self._get_template(location)
        channel = next(self._channels)
        source = piece.view
        if piece.location.stage == location.stage:
            if not source.is_contiguous or encoding is not source.buffer.encoding:
                source = self._copy_view(source, Pool.SCRATCH, encoding, sender.phases[phase])
            send = Send(channel, source, location)
            target = target or self.allocate_view(source.region, encoding)
            receive = Receive(channel, target, piece.location)
            receiver.phases[phase].append(receive)
            pending[piece.location.rank].after.append(Wait(send))
        else:
            is_forward = piece.location.stage < location.stage
            phase = Phase.FORWARD if is_forward else Phase.INPUT_GRADIENT
            source = self._copy_view(source, OUTBOXES[phase], encoding, sender.phases[phase])
            send = Send(channel, source, location)
            inbox_view = self.allocate_view(source.region, encoding, INBOXES[phase])
            receive = Receive(channel, inbox_view, piece.location)
            receiver.inbox[phase].append(receive)
            sender.outbox[phase].append(send)
        sender.phases[phase].append(send)
        pending[location.rank].before.append(Wait(receive))
        return receive.view

    def _copy_view(
        self, source: View, pool: Pool, encoding: Encoding, instructions: list[Instruction]
    ) -> View:
        copy = self.allocate_view(source.region, encoding, pool)
        instructions.append(build_copy(copy, source))
        return copy

    def _get_template(self, location: Location) -> Template:
        return self._templates[location.stage][location.rank]


class _Overlaps(dict[Region, list[tuple[int, Region]]]):
    """For a region, the index and the common rectangle of each of `parts` that intersects it.

    The list is empty unless those add up to exactly one whole sum tree for each element.
    """

    def __init__(self, parts: _Parts) -> None:
        self._parts = parts

    def __missing__(self, region: Region) -> list[tuple[int, Region]]:
        overlaps = [
            (index, common)
            for index, (_, written) in enumerate(self._parts)
            if (common := written.intersect(region))
        ]
        depths = [len(self._parts[index][0]) for index, _ in overlaps]
        max_depth = max(depths, default=0)
        pairs = zip(overlaps, depths, strict=True)
        covered = sum(common.element_count << (max_depth - depth) for (_, common), depth in pairs)
        is_covered = covered == region.element_count << max_depth
        return self.setdefault(region, overlaps if is_covered else [])


def _list_cells(parts: _Parts) -> list[tuple[Region, list[int], NDArray[np.int64]]]:
    """Return each rectangle that the same `parts` cover, their indices, and their sum tree."""
    rows = sorted({edge for _, region in parts for edge in region[:2]})
    columns = sorted({edge for _, region in parts for edge in region[2:]})
    row_indices = {edge: index for index, edge in enumerate(rows)}
    column_indices = {edge: index for index, edge in enumerate(columns)}
    terms: dict[tuple[int, int], list[int]] = defaultdict(list)
    for index in sorted(range(len(parts)), key=lambda index: parts[index][0]):
        top, bottom, left, right = parts[index][1]
        for row in range(row_indices[top], row_indices[bottom]):
            for column in range(column_indices[left], column_indices[right]):
                terms[row, column].append(index)
    return [
        (
            Region(rows[row], rows[row + 1], columns[column], columns[column + 1]),
            indices,
            np.array([count_merges(parts[index][0]) for index in indices], np.int64),
        )
        for (row, column), indices in sorted(terms.items())
    ]
