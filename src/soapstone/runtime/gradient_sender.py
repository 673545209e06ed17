"""The contributor's side of the gradient exchange: packs accumulators for their next hop."""

import threading
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from itertools import count
from queue import SimpleQueue
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from soapstone.failpoints import reach_failpoint
from soapstone.graph.operator import Accumulator, ParameterShard
from soapstone.graph.tensor import Region
from soapstone.kernels.checksums import compute_integer_checksum
from soapstone.kernels.constants import get_max_gradient_bytes
from soapstone.program.exchange_routes import ExchangeRoutes, Hop
from soapstone.program.instructions import ParameterUse
from soapstone.runtime.coverage import Coverage
from soapstone.runtime.gradient_collector import GradientCollector
from soapstone.runtime.gradient_packing import Payload, pack_piece
from soapstone.runtime.integrity.accumulators import AccumulatorCheck
from soapstone.runtime.monitor import BackgroundQueue, Monitor
from soapstone.runtime.ownership import Ownership
from soapstone.runtime.peers import (
    GradientCredit,
    GradientData,
    GradientOffer,
    Peers,
    get_byte_views,
)
from soapstone.spec.waits import WaitReason


@dataclass
class _Relay:
    """A piece of a resident accumulator to which other nodes add before it is sent on."""

    matrix: Accumulator
    lock: threading.Lock
    hop: Hop
    owner: int
    flush: int = 0
    term_count: int = 0
    coverage: Coverage = field(default_factory=Coverage)


class _Rows(NamedTuple):
    """The rows `indices` of an accumulator, which are the only ones of some chunks to be used."""

    matrix: Accumulator
    indices: NDArray[np.int64]

    def read_values(self, clears: bool) -> Accumulator:
        values = self.matrix[self.indices]
        if clears:
            self.matrix[self.indices] = 0
        return values


class GradientSender:
    """Sends each piece of an accumulator when its target has a buffer for it."""

    def __init__(
        self,
        peers: Peers,
        monitor: Monitor,
        ownership: Ownership,
        routes: ExchangeRoutes,
        collector: GradientCollector,
        buffers: list[NDArray[np.uint8]],
        check: AccumulatorCheck,
        packer: BackgroundQueue,
    ) -> None:
        self._check = check
        self._peers = peers
        self._monitor = monitor
        self._ownership = ownership
        self._routes = routes
        self._collector = collector
        self._free_buffers: SimpleQueue[NDArray[np.uint8] | None] = SimpleQueue()
        for buffer in buffers:
            self._free_buffers.put(buffer)
        self._flush_ids = count()
        self._pieces: dict[int, dict[int, Accumulator]] = {}  # Unsent, by flush and chunk.
        self._rows: dict[tuple[int, int], _Rows] = {}  # Those that stand for such a piece.
        self._retained_flushes: set[int] = set()
        self._targets: dict[tuple[int, Region], int] = {}  # By chunk and resident shard region.
        self._relays: dict[tuple[int, Region], _Relay] = {}
        self._packer = packer
        peers.register(GradientCredit, self._handle_credit)

    def route_shard(self, shard: ParameterShard, matrix: Accumulator, lock: threading.Lock) -> None:
        """Look up the hops of the resident accumulator `matrix`, which `lock` guards."""
        for owner, pieces in self._ownership.get_pieces(shard).items():
            for chunk, _, index in pieces:
                hop = self._routes.get_gradient_hop(shard, chunk, owner, self._peers.node)
                self._targets[chunk, shard.region] = hop.target
                if hop.child_count:
                    self._relays[chunk, shard.region] = _Relay(matrix[index], lock, hop, owner)
                    self._collector.relays[chunk, shard.region] = self._add_relayed_piece

    def start_flush(
        self,
        step: int,
        use: ParameterUse,
        matrix: Accumulator,
        coverage: Coverage,
        is_used: NDArray[np.bool_] | None,
        is_retained: bool,
    ) -> int:
        """Start sending `matrix`, a sum over `coverage`, which may be empty. Return a flush id.

        With `is_used`, only those rows can be nonzero, and they go directly to their owners.
        Unless `matrix` `is_retained`, each piece is zeroed as it is sent.
        """
        flush = next(self._flush_ids)
        shard = use.shard
        pieces = {}
        relayed = []
        chunks_by_target = defaultdict(list)
        for owner, owned_pieces in self._ownership.get_pieces(shard).items():
            for chunk, _, index in owned_pieces:
                target = owner if use.buffer else self._targets[chunk, shard.region]
                if not use.buffer and (chunk, shard.region) in self._relays:
                    self._relays[chunk, shard.region].flush = flush
                    relayed.append(chunk)
                elif coverage.block_count or target != owner:
                    chunks_by_target[target].append(chunk)
                else:
                    continue
                pieces[chunk] = matrix[index]
        if pieces:
            self._pieces[flush] = pieces
            if is_retained:
                self._retained_flushes.add(flush)
        for chunk in relayed:
            self._count_relayed_term(step, chunk, shard.region, coverage)
        for target, chunks in chunks_by_target.items():
            if target == self._peers.node:
                self._packer.submit(
                    partial(self._move_pieces, flush, step, chunks, shard, coverage, is_used)
                )
                continue
            offer = GradientOffer(flush, step, chunks, shard.region, *coverage)
            if is_used is None:
                self._peers.send(target, offer)
            else:
                self._offer_rows(target, offer, matrix, is_used)
        return flush

    def wait_for_flush(self, flush: int) -> None:
        """Block until the accumulator of `flush` can be reused."""
        self._monitor.wait_until(lambda: flush not in self._pieces, WaitReason.GRADIENTS)

    def wait_for_all_flushes(self) -> None:
        """Block until all flushed accumulators can be reused."""
        self._monitor.wait_until(lambda: not self._pieces, WaitReason.GRADIENTS)

    def close(self) -> None:
        """Wake the packer if it waits for a buffer that a closed mesh never frees."""
        self._free_buffers.put(None)

    def _offer_rows(
        self, owner: int, offer: GradientOffer, matrix: Accumulator, is_used: NDArray[np.bool_]
    ) -> None:
        """Send `offer` in groups of chunks, each with no more used rows than one chunk has."""
        first_row = offer.region[0]
        pieces = (self._ownership.get_shard_rows(chunk, offer.region) for chunk in offer.chunks)
        used = [(rows, rows.start + np.flatnonzero(is_used[rows])) for rows in pieces]
        max_count = max(rows.stop - rows.start for rows, _ in used)
        groups: list[tuple[list[int], list[int]]] = []
        for chunk, (_, indices) in zip(offer.chunks, used, strict=True):
            if not groups or len(groups[-1][1]) + len(indices) > max_count:
                groups.append(([], []))
            groups[-1][0].append(chunk)
            groups[-1][1].extend((indices + first_row).tolist())
        for chunks, rows in groups:
            if rows:
                self._rows[offer.offer, chunks[0]] = _Rows(matrix, np.array(rows) - first_row)
            for chunk in chunks[bool(rows) :]:
                self._finish_piece(offer.offer, chunk)
            self._peers.send(owner, replace(offer, chunks=chunks, rows=rows))

    def _add_relayed_piece(self, offer: GradientOffer, chunk: int, payload: Payload) -> None:
        region = Region(*offer.region)
        relay = self._relays[chunk, region]
        with relay.lock:
            payload.add_to(relay.matrix)
        coverage = Coverage(offer.block_count, offer.block_hash)
        self._count_relayed_term(offer.step, chunk, region, coverage)

    def _count_relayed_term(self, step: int, chunk: int, region: Region, term: Coverage) -> None:
        """Send a relayed piece on once it has this node's term and those of all children."""
        relay = self._relays[chunk, region]
        with self._monitor.lock:
            relay.term_count += 1
            relay.coverage = relay.coverage.add(term)
            if relay.term_count <= relay.hop.child_count:
                return
            coverage = relay.coverage
            relay.term_count = 0
            relay.coverage = Coverage()
        if coverage.block_count or relay.hop.target != relay.owner:
            offer = GradientOffer(relay.flush, step, [chunk], region, *coverage)
            self._peers.send(relay.hop.target, offer)
        else:
            self._finish_piece(relay.flush, chunk)

    def _move_pieces(
        self,
        flush: int,
        step: int,
        chunks: list[int],
        shard: ParameterShard,
        coverage: Coverage,
        is_used: NDArray[np.bool_] | None,
    ) -> None:
        for chunk in chunks:
            span = self._ownership.get_shard_rows(chunk, shard.region)
            rows = slice(None) if is_used is None else is_used[span]
            piece = self._pieces[flush][chunk]
            clears = flush not in self._retained_flushes
            self._collector.add_local_piece(step, chunk, shard, piece, coverage, rows, clears)
            self._finish_piece(flush, chunk)

    def _handle_credit(self, peer: int, credit: GradientCredit) -> None:
        is_packed = self._routes.is_packed or (credit.offer, credit.chunks[0]) in self._rows
        send = self._send_packed_pieces if is_packed else self._send_plain_piece
        self._packer.submit(partial(send, peer, credit))

    def _send_packed_pieces(self, peer: int, credit: GradientCredit) -> None:
        """Pack the pieces of `credit` into one buffer, while the next one is certain to fit."""
        if (buffer := self._free_buffers.get()) is None:
            raise ConnectionError("the gradient sender is closed")
        clears = credit.offer not in self._retained_flushes
        expert_rows = self._ownership.get_expert_rows(credit.chunks[0])
        sizes: list[int] = []
        checksum = 0
        for chunk in credit.chunks:
            rows = self._rows.pop((credit.offer, chunk), None)
            piece = rows.read_values(clears) if rows else self._pieces[credit.offer][chunk]
            free_bytes = buffer[sum(sizes) :]
            if sizes and len(free_bytes) < get_max_gradient_bytes(piece.size, piece.itemsize):
                break
            packing = pack_piece(free_bytes, piece, expert_rows, clears)
            sizes.append(packing.byte_count)
            checksum += packing.checksum
        message = GradientData(credit.slot, True, checksum % (1 << 64), sizes)
        on_sent = partial(self._free_buffers.put, buffer)
        self._send_data(peer, credit, message, buffer[: sum(sizes)], on_sent)
        for chunk in credit.chunks[: len(sizes)]:
            self._finish_piece(credit.offer, chunk)

    def _send_plain_piece(self, peer: int, credit: GradientCredit) -> None:
        piece = self._pieces[credit.offer][credit.chunks[0]]
        message = GradientData(credit.slot, False, compute_integer_checksum(piece), [piece.nbytes])
        clear = partial(self._clear_piece, credit.offer, credit.chunks[0])
        self._send_data(peer, credit, message, piece, partial(self._packer.submit, clear))

    def _send_data(
        self,
        peer: int,
        credit: GradientCredit,
        message: GradientData,
        data: NDArray[Any],
        on_sent: Callable[[], None],
    ) -> None:
        parameter = self._ownership.get_parameter(credit.chunks[0])
        self._check.subtract_checksum(parameter, message.checksum)
        reach_failpoint("gradient.sending", arrays=[data], is_packed=message.is_packed)
        self._peers.send(peer, message, get_byte_views(data), on_sent)

    def _clear_piece(self, flush: int, chunk: int) -> None:
        if flush not in self._retained_flushes:
            self._pieces[flush][chunk].fill(0)
        self._finish_piece(flush, chunk)

    def _finish_piece(self, flush: int, chunk: int) -> None:
        with self._monitor.lock:
            del self._pieces[flush][chunk]
            if not self._pieces[flush]:
                del self._pieces[flush]
                self._retained_flushes.discard(flush)
                self._monitor.notify()
