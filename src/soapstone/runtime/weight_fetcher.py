"""The side of the weight exchange that fills a node's copies of whole shards."""

import heapq
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from functools import partial
from itertools import accumulate, count
from operator import itemgetter
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from soapstone.failpoints import has_failpoint, reach_failpoint
from soapstone.graph.batch import Indices
from soapstone.graph.encoding import BFLOAT16, FLOAT32
from soapstone.graph.operator import ParameterShard
from soapstone.kernels.checksums import compute_checksum, copy_with_checksums
from soapstone.kernels.deltas import apply_deltas
from soapstone.kernels.rowwise.narrowing import convert_matrix, get_upper_half
from soapstone.program.exchange_routes import ExchangeRoutes, Hop
from soapstone.runtime.delta_cache import PieceKey
from soapstone.runtime.monitor import BackgroundQueue, Monitor
from soapstone.runtime.owned_state import OwnedState
from soapstone.runtime.ownership import ChunkPiece, Ownership
from soapstone.runtime.peers import Peers, WeightAck, WeightData, WeightRequest, get_byte_views
from soapstone.runtime.row_multipliers import RowMultipliers, encode_multipliers
from soapstone.runtime.weight_server import ServedPiece, WeightServer
from soapstone.spec.errors import CorruptionError
from soapstone.spec.waits import WaitReason


class WeightCopy(NamedTuple):
    """A piece of a fetched shard, and the checksum that its owner computed from its own memory.

    With `rows`, the piece is only those rows of `matrix`.
    """

    matrix: NDArray[Any]
    checksum: int
    rows: Indices | None = None


def reach_copy_failpoint(copies: list[WeightCopy], step: int, is_resident: bool) -> None:
    """Pass the memory of the complete `copies` to a failpoint."""
    name = "weights.resident" if is_resident else "weights.gathered"
    if copies and has_failpoint(name):
        arrays = [matrix if rows is None else matrix[rows[0]] for matrix, _, rows in copies]
        reach_failpoint(name, arrays=arrays, step=step)


@dataclass
class Fetch:
    """The filling of `matrix` with the weights of `shard`, as of the update of `step`.

    `copies` are the pieces so far, without the owned chunks that are stored inside `matrix`.
    """

    step: int
    shard: ParameterShard
    matrix: NDArray[Any]
    is_resident: bool
    pending_count: int = 0
    copies: list[WeightCopy] = field(default_factory=list)
    is_complete: bool = False


class _Source(NamedTuple):
    """The `pieces` of one request to `node`, which reach it through `relay_count` relays.

    Those count `node` too. With `is_relayed`, the requester passes their differences on.
    """

    node: int
    pieces: list[ChunkPiece]
    relay_count: int
    may_pack: bool
    is_relayed: bool


@dataclass
class _Target:
    """Where the pieces of a request go: into `buffer` if they are packed, else into `matrices`."""

    fetch: Fetch
    request: WeightRequest
    pieces: list[ChunkPiece]
    matrices: list[NDArray[Any]]
    is_relayed: bool
    buffer: NDArray[np.uint8] | None = None

    def split_buffer(self, sizes: list[int]) -> list[NDArray[np.uint8] | None]:
        """Return the part of `buffer` for each of `sizes`, or None for a piece that is whole."""
        return [
            self.buffer[stop - size : stop] if size and self.buffer is not None else None
            for size, stop in zip(sizes, accumulate(sizes), strict=True)
        ]


class WeightFetcher:
    """Fetches shards from the owners or relays that `routes` name, and lets `server` relay them.

    A resident matrix that has the previous step's weights gets only their packed differences. Each
    such request holds one of `buffers`. They take turns among the owners, from the node's successor
    on, so that all owners send at a time. Without `buffers`, nothing is packed.

    A request for packed or rounded weights has as many pieces as fit a buffer. It leaves one buffer
    free for each relay on its way. So the requests that relays wait for always get one, and no
    cycle of waits can form.

    Weights of a quantized parameter come with their rows' `multipliers`, and stay bfloat16. Others
    that travel as bfloat16 are widened in their destination.
    """

    def __init__(
        self,
        peers: Peers,
        monitor: Monitor,
        ownership: Ownership,
        routes: ExchangeRoutes,
        state: OwnedState,
        server: WeightServer,
        multipliers: RowMultipliers,
        buffers: list[NDArray[np.uint8]],
        unpacker: BackgroundQueue,
    ) -> None:
        self._peers = peers
        self._monitor = monitor
        self._ownership = ownership
        self._routes = routes
        self._state = state
        self._server = server
        self._multipliers = multipliers
        self._has_buffers = bool(buffers)
        self._free_buffers = buffers
        self._unpacker = unpacker
        self._request_ids = count()
        self._sources: dict[tuple[ParameterShard, bool], list[_Source]] = {}
        self._targets: dict[int, _Target] = {}
        self._resident_steps: dict[ParameterShard, int] = {}  # Of each shard's last whole fetch.
        # Heaps of requests, by their relay count.
        self._unsent: dict[int, list[tuple[int, bool, int, WeightRequest]]] = defaultdict(list)
        self._turns: Counter[int] = Counter()  # The requests for each node in `_unsent` so far.
        server.on_no_backlog = self._send_queued_requests
        peers.register(WeightData, self._handle_data, self._get_buffers)

    def keep_shard(self, step: int, shard: ParameterShard) -> None:
        """Declare that the resident matrix of `shard` probably has the weights of `step`."""
        self._resident_steps[shard] = step

    def start_fetch(
        self,
        step: int,
        shard: ParameterShard,
        matrix: NDArray[Any],
        is_resident: bool,
        operator: int,
    ) -> Fetch:
        """Ask for `shard` as of the update of `step`. Operator number `operator` uses it first."""
        sources = self._list_sources(shard, is_resident)
        fetch = Fetch(step, shard, matrix, is_resident, len(sources))
        has_previous = is_resident and self._resident_steps.get(shard) == step - 1
        has_values = is_resident and self._resident_steps.get(shard) == step
        for node, pieces, relay_count, may_pack, is_relayed in sources:
            number = next(self._request_ids)
            chunks = [piece.chunk for piece in pieces]
            is_packed = may_pack and has_previous
            request = WeightRequest(
                number, step, chunks, shard.region, operator, is_packed, has_values
            )
            matrices = [matrix[piece.shard_index] for piece in pieces]
            self._targets[number] = _Target(fetch, request, pieces, matrices, is_relayed)
            if is_packed:
                self._queue_request(node, relay_count, request)
            else:
                self._peers.send(node, request)
        return fetch

    def has_arrived(self, fetch: Fetch) -> bool:
        """Return whether other nodes have answered every request of `fetch`."""
        return not fetch.pending_count

    def finish_fetch(self, fetch: Fetch) -> None:
        """Copy this node's own pieces, and wait for the others'."""
        if fetch.is_complete:
            return
        self._copy_owned_pieces(fetch)
        self._monitor.wait_until(lambda: self.has_arrived(fetch), WaitReason.WEIGHTS)
        fetch.is_complete = True
        if fetch.is_resident:
            self._resident_steps[fetch.shard] = fetch.step
        reach_copy_failpoint(fetch.copies, fetch.step, fetch.is_resident)

    def _copy_owned_pieces(self, fetch: Fetch) -> None:
        """Copy on the thread pool: a single node converts all weights of an int8 job each step."""
        parameter, region = fetch.shard
        pieces = [
            piece
            for piece in self._ownership.get_pieces(fetch.shard).get(self._peers.node, ())
            if not np.may_share_memory(self._state.weights[piece.chunk], fetch.matrix)
        ]
        targets = [fetch.matrix[piece.shard_index] for piece in pieces]
        sources = []
        multipliers = []
        for piece in pieces:
            rows, columns = self._ownership.get_chunk_index(piece.chunk, region)
            sources.append(self._state.weights[piece.chunk][rows, columns])
            if parameter.is_quantized:
                multipliers.append((self._state.multipliers[piece.chunk], rows))
        if multipliers:
            indices = np.r_[tuple(map(_get_rows, pieces))]
            with self._monitor.lock:
                self._multipliers.store_rows(parameter, indices, encode_multipliers(multipliers))
        checksums = copy_with_checksums(list(zip(sources, targets, strict=True)))
        fetch.copies.extend(map(WeightCopy, targets, checksums))

    def _list_sources(self, shard: ParameterShard, is_resident: bool) -> list[_Source]:
        """Return the requests for `shard`. One for owned pieces never waits for a relayed piece.

        Otherwise two relays could each wait for the other's answer.
        """
        if (shard, is_resident) not in self._sources:
            node = self._peers.node
            has_deltas = self._has_buffers and is_resident and shard.parameter.columns is not None
            groups = defaultdict(list)
            for owner, pieces in self._ownership.get_pieces(shard).items():
                for piece in pieces if owner != node else ():
                    path = [Hop(node), *[Hop(owner)] * (not is_resident)]
                    while (source := path[-1].target) != owner:
                        path.append(self._routes.get_weight_hop(shard, piece.chunk, owner, source))
                    is_relayed = has_deltas and path[1].child_count > 0
                    groups[path[1].target, len(path) - 2, is_relayed].append(piece)
            self._sources[shard, is_resident] = [
                _Source(source, group, relay_count, has_deltas, is_relayed)
                for (source, relay_count, is_relayed), pieces in groups.items()
                for group in self._split_pieces(sorted(pieces), has_deltas)
            ]
        return self._sources[shard, is_resident]

    def _split_pieces(self, pieces: list[ChunkPiece], has_deltas: bool) -> list[list[ChunkPiece]]:
        """Return `pieces` in groups that fit a buffer, unless they need none."""
        encoding = self._ownership.get_sent_encoding(pieces[0].chunk)
        if encoding is FLOAT32 and not has_deltas:
            return [pieces]
        piece_bytes = max(piece.region.get_size_bytes(encoding) for piece in pieces)
        size = self._server.buffer_bytes // piece_bytes
        return [pieces[start : start + size] for start in range(0, len(pieces), size)]

    def _queue_request(self, node: int, relay_count: int, request: WeightRequest) -> None:
        with self._monitor.lock:
            if not any(self._unsent.values()):
                self._turns.clear()
            self._turns[node] += 1
            entry = self._turns[node], node < self._peers.node, node, request
            heapq.heappush(self._unsent[relay_count], entry)
            self._send_queued_requests()

    def _send_queued_requests(self) -> None:
        """Wait while `server` has a backlog: all replicas need a slow node's chunks first."""
        if self._server.has_backlog:
            return
        while heaps := [h for n, h in self._unsent.items() if h and n < len(self._free_buffers)]:
            *_, node, request = heapq.heappop(min(heaps, key=itemgetter(0)))
            self._targets[request.request].buffer = self._free_buffers.pop()
            self._peers.send(node, request)

    def _is_widened(self, target: _Target) -> bool:
        encoding = self._ownership.get_sent_encoding(target.pieces[0].chunk)
        return encoding.dtype != target.fetch.matrix.dtype

    def _get_buffers(self, message: WeightData, payload_bytes: int) -> list[memoryview]:
        target = self._targets[message.request]
        arrays = (
            list(map(get_upper_half, target.matrices))
            if self._is_widened(target)
            else target.matrices
        )
        parts = zip(target.split_buffer(message.packed_sizes), arrays, strict=True)
        return [v for part, array in parts for v in get_byte_views(array if part is None else part)]

    def _handle_data(self, peer: int, message: WeightData) -> None:
        self._peers.send(peer, WeightAck(message.request))
        target = self._targets.pop(message.request)
        if target.request.has_values:
            self._unpacker.submit(partial(self._confirm_values, peer, target, message))
        elif any(message.packed_sizes) or self._is_widened(target):
            self._unpacker.submit(partial(self._decode_payload, target, message))
        else:
            self._finish_request(target, message)

    def _confirm_values(self, peer: int, target: _Target, message: WeightData) -> None:
        """Ask `peer` for the values too, unless the kept ones have its checksums."""
        is_confirmed = list(map(compute_checksum, target.matrices)) == message.checksums
        with self._monitor.lock:
            if is_confirmed:
                self._finish_request(target, message)
                return
            number = next(self._request_ids)
            target.request = replace(target.request, request=number, has_values=False)
            self._targets[number] = target
            self._peers.send(peer, target.request)

    def _finish_request(self, target: _Target, message: WeightData) -> None:
        fetch = target.fetch
        parameter, region = fetch.shard
        if target.buffer is not None:
            self._free_buffers.append(target.buffer)
            self._send_queued_requests()
        fetch.copies += map(WeightCopy, target.matrices, message.checksums)
        fetch.pending_count -= 1
        arrivals: dict[PieceKey, ServedPiece] = {}
        for piece, matrix, checksum, multipliers in zip(
            target.pieces, target.matrices, message.checksums, message.multipliers, strict=True
        ):
            if multipliers:
                self._multipliers.store_rows(parameter, _get_rows(piece), multipliers)
            arrivals[piece.chunk, region] = ServedPiece(fetch.step, matrix, checksum, multipliers)
        if fetch.is_resident:
            self._server.add_arrivals(arrivals)
        if not fetch.pending_count:
            self._monitor.notify()

    def _decode_payload(self, target: _Target, message: WeightData) -> None:
        is_rounded = self._ownership.get_sent_encoding(target.pieces[0].chunk) is BFLOAT16
        parts = target.split_buffer(message.packed_sizes)
        for piece, matrix, data in zip(target.pieces, target.matrices, parts, strict=True):
            if data is None:
                if self._is_widened(target):
                    convert_matrix(matrix, get_upper_half(matrix), is_serial=True)
                continue
            if target.is_relayed:
                key = piece.chunk, target.request.region
                self._server.cache.store_entry(target.fetch.step, key, data)
            try:
                apply_deltas(matrix, data, is_rounded)
            except ValueError as error:
                raise CorruptionError(f"packed weights changed in memory: {error}") from None
        with self._monitor.lock:
            self._finish_request(target, message)


def _get_rows(piece: ChunkPiece) -> slice:
    return slice(piece.region.row_start, piece.region.row_stop)
