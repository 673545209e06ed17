"""Distribution of weights from their owners to the nodes that compute with them."""

import heapq
from collections import defaultdict
from dataclasses import dataclass, field
from functools import partial
from itertools import count
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.failpoints import has_failpoint, reach_failpoint
from soapstone.graph.batch import Indices
from soapstone.graph.encoding import BFLOAT16, FLOAT32, Encoding
from soapstone.graph.operator import Matrix, ParameterShard
from soapstone.kernels.checksums import compute_checksum
from soapstone.kernels.rowwise.narrowing import convert_matrix, get_upper_half
from soapstone.program.exchange_routes import ExchangeRoutes
from soapstone.runtime.monitor import Monitor
from soapstone.runtime.owned_state import OwnedState
from soapstone.runtime.ownership import Ownership, Piece
from soapstone.runtime.peers import (
    Multipliers,
    Peers,
    WeightAck,
    WeightData,
    WeightRequest,
    get_byte_views,
)
from soapstone.runtime.row_multipliers import RowMultipliers, encode_multipliers
from soapstone.spec.waits import WaitReason


class Window(NamedTuple):
    """A node has more unacknowledged bytes than `byte_count` only in `message_count` messages."""

    byte_count: int
    message_count: int


DEFAULT_WINDOW, UPLINK_WINDOW = Window(8 << 20, 4), Window(1 << 20, 2)
"""The default overflows the queue of a saturated uplink (journal/saturated-uplinks.md)."""

_PieceKey = tuple[int, tuple[int, ...]]
"""A chunk's number and a resident shard's region."""


class WeightCopy(NamedTuple):
    """A piece of a fetched shard, and the checksum that its owner computed from its own memory.

    With `rows`, the piece is only those rows of `matrix`.
    """

    matrix: Matrix
    checksum: int
    rows: Indices | None = None


def reach_copy_failpoint(copies: list[WeightCopy], step: int, is_resident: bool) -> None:
    """Pass the memory of the complete `copies` to a failpoint."""
    name = "weights.resident" if is_resident else "weights.gathered"
    if copies and has_failpoint(name):
        arrays = [
            copy.matrix if copy.rows is None else copy.matrix[copy.rows[0]] for copy in copies
        ]
        reach_failpoint(name, arrays=arrays, step=step)


@dataclass
class Fetch:
    """The filling of `matrix` with the weights of `shard`, as of the update of `step`.

    `copies` are the pieces so far, without the owned chunks that are stored inside `matrix`.
    """

    step: int
    shard: ParameterShard
    matrix: Matrix
    is_resident: bool
    requests: list[int] = field(default_factory=list)
    copies: list[WeightCopy] = field(default_factory=list)
    is_complete: bool = False


class _Pending(NamedTuple):
    """A request that needs the (step, chunk) `needed`. The first five fields order the requests."""

    operator: int
    needed: tuple[int, int]
    is_wrapped: bool
    peer: int
    number: int
    request: WeightRequest


class _Target(NamedTuple):
    """Where the answer to a request goes. With `is_widened`, it is bfloat16 for a float32 piece."""

    fetch: Fetch
    pieces: list[Piece]
    is_widened: bool

    def list_matrices(self) -> list[Matrix]:
        return [self.fetch.matrix[piece.shard_index] for piece in self.pieces]


class _Arrival(NamedTuple):
    """A piece of a resident shard as of `step`, which the node can relay."""

    step: int
    copy: WeightCopy
    multipliers: Multipliers | None


class WeightExchange:
    """Fetches shards, and serves the chunks of `state` from the I/O thread as they are updated.

    It also serves the pieces of its resident shards as they arrive, to the nodes that `routes`
    make it a relay for. Chunks and shards change only after the step's sum over all nodes, which
    each node joins only when its fetches are complete. So nothing changes while it is being sent.

    A window bounds what a node has in socket buffers and in the network, for any number of
    replicas. Requests are served in the order of first use, and those for one chunk from the node's
    successor on, so that owners send to different nodes at a time.

    Weights that are only used as bfloat16 are rounded into a `staging` buffer for each message.
    Those of a quantized parameter stay bfloat16, and come with their rows' `multipliers`. The
    others are widened in their destination.

    Relays pass the owner's checksums on. The owner's memory is verified after all its readers.
    """

    def __init__(
        self,
        peers: Peers,
        monitor: Monitor,
        ownership: Ownership,
        routes: ExchangeRoutes,
        state: OwnedState,
        multipliers: RowMultipliers,
        staging: list[NDArray[np.uint16]],
        window: Window,
    ) -> None:
        self._peers = peers
        self._monitor = monitor
        self._ownership = ownership
        self._routes = routes
        self._owned = state.weights
        self._owned_multipliers = state.multipliers
        self._multipliers = multipliers
        self._free_staging = staging
        self._request_ids = count()
        self._sources: dict[tuple[ParameterShard, bool], list[tuple[int, list[Piece]]]] = {}
        self._targets: dict[int, _Target] = {}
        self._published: tuple[int, int] | None = None  # The last (step, chunk) that is ready.
        self._arrived: dict[_PieceKey, _Arrival] = {}
        self._checksums: dict[tuple[_PieceKey, Encoding], tuple[int, int]] = {}
        self._unpublished: list[tuple[tuple[int, int], _Pending]] = []
        self._unarrived: dict[_PieceKey, list[_Pending]] = defaultdict(list)
        self._ready: list[_Pending] = []
        self._unacknowledged_bytes: dict[tuple[int, int], int] = {}  # By peer and request.
        self._window, self._window_bytes = window, 0
        peers.register(WeightAck, self._handle_ack)
        peers.register(WeightRequest, self._handle_request)
        peers.register(WeightData, self._handle_data, self._get_buffers)

    @property
    def is_transferring(self) -> bool:
        """Whether a request of this node, or one that it can answer, is unfinished."""
        return bool(self._targets or self._ready or self._unacknowledged_bytes)

    def start_fetch(
        self, step: int, shard: ParameterShard, matrix: Matrix, is_resident: bool, operator: int
    ) -> Fetch:
        """Ask for `shard` as of the update of `step`. Operator number `operator` uses it first."""
        fetch = Fetch(step, shard, matrix, is_resident)
        for source, pieces in self._list_sources(shard, is_resident):
            request, chunks = next(self._request_ids), [piece.chunk for piece in pieces]
            fetch.requests.append(request)
            is_widened = self._ownership.get_sent_encoding(chunks[0]).dtype != matrix.dtype
            self._targets[request] = _Target(fetch, pieces, is_widened)
            self._peers.send(source, WeightRequest(request, step, chunks, shard.region, operator))
        return fetch

    def has_arrived(self, fetch: Fetch) -> bool:
        """Return whether other nodes have answered every request of `fetch`."""
        return fetch.is_complete or self._targets.keys().isdisjoint(fetch.requests)

    def finish_fetch(self, fetch: Fetch) -> None:
        """Copy this node's own pieces, and wait for the others'."""
        if not fetch.is_complete:
            for piece in self._ownership.get_pieces(fetch.shard).get(self._peers.node, ()):
                self._copy_owned_piece(fetch, piece)
            self._monitor.wait_until(lambda: self.has_arrived(fetch), WaitReason.WEIGHTS)
            fetch.is_complete = True
            reach_copy_failpoint(fetch.copies, fetch.step, fetch.is_resident)

    def publish_chunks(self, step: int, last_chunk: int) -> None:
        """Declare that the owned chunks up to number `last_chunk` hold the update of `step`."""
        with self._monitor.lock:
            self._published = (step, last_chunk)
            self._serve_requests()

    def _copy_owned_piece(self, fetch: Fetch, piece: Piece) -> None:
        parameter, region = fetch.shard
        source = self._get_piece(piece.chunk, region)
        target = fetch.matrix[piece.shard_index]
        if np.may_share_memory(source, target):
            return
        checksum = self._get_checksum(fetch.step, (piece.chunk, region), parameter.encoding)
        fetch.copies.append(WeightCopy(target, checksum))
        if multipliers := self._get_multipliers((piece.chunk, region)):
            convert_matrix(target, source, is_serial=True)
            with self._monitor.lock:
                self._multipliers.store_rows(parameter, slice(*piece.region[:2]), multipliers)
        else:
            target[:] = source

    def _list_sources(
        self, shard: ParameterShard, is_resident: bool
    ) -> list[tuple[int, list[Piece]]]:
        """Return the requests for `shard`. One for owned pieces never waits for a relayed piece.

        Otherwise two relays could each wait for the other's answer.
        """
        if (shard, is_resident) not in self._sources:
            node, groups = self._peers.node, defaultdict(list)
            for owner, pieces in self._ownership.get_pieces(shard).items():
                for piece in pieces if owner != node else ():
                    source = owner
                    if is_resident:
                        source = self._routes.get_weight_source(shard, piece.chunk, owner, node)
                    is_staged = self._ownership.get_sent_encoding(piece.chunk) is not FLOAT32
                    groups[source, source == owner, piece.chunk * is_staged].append(piece)
            self._sources[shard, is_resident] = [
                (source, sorted(pieces)) for (source, *_), pieces in groups.items()
            ]
        return self._sources[shard, is_resident]

    def _handle_request(self, peer: int, request: WeightRequest) -> None:
        needed, is_wrapped = (request.step, request.chunks[-1]), peer < self._peers.node
        pending = _Pending(request.operator, needed, is_wrapped, peer, request.request, request)
        if request.chunks[0] in self._owned:
            heapq.heappush(self._unpublished, (needed, pending))
        else:
            self._queue_relayed(pending)
        self._serve_requests()

    def _queue_relayed(self, pending: _Pending) -> None:
        """Make `pending` ready, or make it wait for the last of its pieces that is missing."""
        request = pending.request
        for key in ((chunk, request.region) for chunk in reversed(request.chunks)):
            if key not in self._arrived or self._arrived[key].step != request.step:
                self._unarrived[key].append(pending)
                return
        heapq.heappush(self._ready, pending)

    def _handle_ack(self, peer: int, ack: WeightAck) -> None:
        self._window_bytes -= self._unacknowledged_bytes.pop((peer, ack.request))
        self._serve_requests()

    def _is_window_full(self) -> bool:
        byte_count, message_count = self._window
        return self._window_bytes >= byte_count and len(self._unacknowledged_bytes) >= message_count

    def _serve_requests(self) -> None:
        unpublished, published = self._unpublished, self._published
        while unpublished and published and unpublished[0][0] <= published:
            (step, _), pending = heapq.heappop(unpublished)
            if step != published[0]:
                raise RuntimeError(f"worker {pending.peer} asked for old weights of step {step}")
            heapq.heappush(self._ready, pending)
        while self._ready and not self._is_window_full():
            encoding = self._ownership.get_sent_encoding(self._ready[0].request.chunks[0])
            if encoding is not FLOAT32 and not self._free_staging:
                return
            *_, peer, _, request = heapq.heappop(self._ready)
            self._send_pieces(peer, request, encoding)

    def _send_pieces(self, peer: int, request: WeightRequest, encoding: Encoding) -> None:
        pieces: list[NDArray[Any]] = [self._get_piece(c, request.region) for c in request.chunks]
        checksums = [
            self._get_checksum(request.step, (chunk, request.region), encoding)
            for chunk in request.chunks
        ]
        on_sent = None
        if pieces[0].dtype != encoding.dtype:
            (piece,), buffer = pieces, self._free_staging.pop()
            pieces = [buffer[: piece.size].reshape(piece.shape)]
            convert_matrix(pieces[0], piece, is_serial=True)
            reach_failpoint("weights.rounded", arrays=pieces, step=request.step)
            on_sent = partial(self._release_staging, buffer)
        byte_count = sum(piece.nbytes for piece in pieces)
        self._unacknowledged_bytes[peer, request.request] = byte_count
        self._window_bytes += byte_count
        payload = [view for piece in pieces for view in get_byte_views(piece)]
        multipliers = self._get_multipliers((request.chunks[0], request.region))
        message = WeightData(request.request, checksums, multipliers)
        self._peers.send(peer, message, payload, on_sent)

    def _get_multipliers(self, key: _PieceKey) -> Multipliers | None:
        """Return those of the rows of the piece `key`, if its parameter is quantized."""
        if key[0] not in self._owned:
            return self._arrived[key].multipliers
        if key[0] not in self._owned_multipliers:
            return None
        rows, _ = self._ownership.get_chunk_index(*key)
        return encode_multipliers([(self._owned_multipliers[key[0]], rows)])

    def _get_checksum(self, step: int, key: _PieceKey, encoding: Encoding) -> int:
        """Return the checksum that a copy of the piece `key` must have for `step`."""
        if key[0] not in self._owned:
            return self._arrived[key].copy.checksum
        cached_step, checksum = self._checksums.get((key, encoding), (None, 0))
        if cached_step != step:
            checksum = compute_checksum(self._get_piece(*key), is_rounded=encoding is BFLOAT16)
            self._checksums[key, encoding] = (step, checksum)
        return checksum

    def _release_staging(self, buffer: NDArray[np.uint16]) -> None:
        with self._monitor.lock:
            self._free_staging.append(buffer)
            self._serve_requests()

    def _get_piece(self, chunk: int, shard_region: tuple[int, ...]) -> Matrix:
        if chunk not in self._owned:
            return self._arrived[chunk, shard_region].copy.matrix
        return self._owned[chunk][self._ownership.get_chunk_index(chunk, shard_region)]

    def _get_buffers(self, message: WeightData, _: int) -> list[memoryview]:
        target = self._targets[message.request]
        matrices = target.list_matrices()
        if target.is_widened:
            return get_byte_views(get_upper_half(matrices[0]))
        return [view for matrix in matrices for view in get_byte_views(matrix)]

    def _handle_data(self, peer: int, message: WeightData) -> None:
        self._peers.send(peer, WeightAck(message.request))
        fetch, pieces, is_widened = target = self._targets[message.request]
        matrices = target.list_matrices()
        if is_widened:
            convert_matrix(matrices[0], get_upper_half(matrices[0]), is_serial=True)
        if message.multipliers:
            rows = slice(*pieces[0].region[:2])
            self._multipliers.store_rows(fetch.shard.parameter, rows, message.multipliers)
        copies = list(map(WeightCopy, matrices, message.checksums))
        fetch.copies.extend(copies)
        del self._targets[message.request]
        keys = [(piece.chunk, fetch.shard.region) for piece in pieces if fetch.is_resident]
        for key, copy in zip(keys, copies, strict=False):
            self._arrived[key] = _Arrival(fetch.step, copy, message.multipliers)
        for key in keys:
            for pending in self._unarrived.pop(key, ()):
                self._queue_relayed(pending)
        self._serve_requests()
        self._monitor.notify()
