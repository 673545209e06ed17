"""Distribution of weights from their owners to the nodes that compute with them."""

import heapq
from collections import defaultdict
from dataclasses import dataclass, field
from functools import partial
from itertools import count
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.failpoints import reach_failpoint
from soapstone.graph.encoding import BFLOAT16, FLOAT32, Encoding
from soapstone.graph.operator import Matrix, ParameterShard
from soapstone.kernels.checksums import compute_checksum
from soapstone.kernels.rowwise.narrowing import convert_matrix, get_upper_half
from soapstone.program.exchange_routes import ExchangeRoutes
from soapstone.runtime.monitor import Monitor
from soapstone.runtime.ownership import Ownership, Piece
from soapstone.runtime.peers import Peers, WeightAck, WeightData, WeightRequest, get_byte_views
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
    """A piece of a fetched shard, and the checksum that its owner computed from its own memory."""

    matrix: Matrix
    checksum: int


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
    """A request that needs the (step, chunk) `needed`. The first four fields order the requests."""

    needed: tuple[int, int]
    is_wrapped: bool
    peer: int
    number: int
    request: WeightRequest


class _Target(NamedTuple):
    """Where the answer to a request goes. Resident pieces have a key, so they can be relayed."""

    fetch: Fetch
    pieces: list[Matrix]
    keys: list[_PieceKey]
    encoding: Encoding


class WeightExchange:
    """Fetches shards, and serves the `owned` chunks from the I/O thread as they are updated.

    It also serves the pieces of its resident shards as they arrive, to the nodes that `routes`
    make it a relay for. Chunks and shards change only after the step's sum over all nodes, which
    each node joins only when its fetches are complete. So nothing changes while it is being sent.

    A window bounds what a node has in socket buffers and in the network, for any number of
    replicas. Requests for one chunk are served from the node's successor on, so that owners
    send to different nodes at a time.

    Weights that are only used as bfloat16 are rounded into a `staging` buffer for each message,
    and widened in their destination.

    Relays pass the owner's checksums on. The owner's memory is verified after all its readers.
    """

    def __init__(
        self,
        peers: Peers,
        monitor: Monitor,
        ownership: Ownership,
        routes: ExchangeRoutes,
        owned: dict[int, Matrix],
        staging: list[NDArray[np.uint16]],
        window: Window,
    ) -> None:
        self._peers, self._monitor, self._ownership, self._owned = peers, monitor, ownership, owned
        self._routes, self._free_staging, self._request_ids = routes, staging, count()
        self._sources: dict[tuple[ParameterShard, bool], list[tuple[int, list[Piece]]]] = {}
        self._targets: dict[int, _Target] = {}
        self._published: tuple[int, int] | None = None  # The last (step, chunk) that is ready.
        self._arrived: dict[_PieceKey, tuple[int, WeightCopy]] = {}  # With the values' step.
        self._checksums: dict[tuple[_PieceKey, Encoding], tuple[int, int]] = {}
        self._unpublished: list[_Pending] = []
        self._unarrived: dict[_PieceKey, list[_Pending]] = defaultdict(list)
        self._ready: list[_Pending] = []
        self._unacknowledged_bytes: dict[tuple[int, int], int] = {}  # By peer and request.
        self._window, self._window_bytes = window, 0
        peers.register(WeightAck, self._handle_ack)
        peers.register(WeightRequest, self._handle_request)
        peers.register(WeightData, self._handle_data, self._get_buffers)

    def start_fetch(
        self, step: int, shard: ParameterShard, matrix: Matrix, is_resident: bool
    ) -> Fetch:
        """Ask other nodes for the weights of `shard` as of the update of `step`."""
        fetch = Fetch(step, shard, matrix, is_resident)
        for source, pieces in self._list_sources(shard, is_resident):
            request, chunks = next(self._request_ids), [piece.chunk for piece in pieces]
            fetch.requests.append(request)
            self._targets[request] = _Target(
                fetch,
                [matrix[piece.shard_index] for piece in pieces],
                [(chunk, shard.region) for chunk in chunks if is_resident],
                self._ownership.get_sent_encoding(chunks[0]),
            )
            self._peers.send(source, WeightRequest(request, step, chunks, shard.region))
        return fetch

    def has_arrived(self, fetch: Fetch) -> bool:
        """Return whether other nodes have answered every request of `fetch`."""
        return fetch.is_complete or self._targets.keys().isdisjoint(fetch.requests)

    def finish_fetch(self, fetch: Fetch) -> Matrix:
        """Copy this node's own pieces, wait for the others' and return the weights."""
        if not fetch.is_complete:
            for piece in self._ownership.get_pieces(fetch.shard).get(self._peers.node, ()):
                key = (piece.chunk, fetch.shard.region)
                source = self._get_piece(*key)
                target = fetch.matrix[piece.shard_index]
                if not np.may_share_memory(source, target):
                    checksum = self._get_checksum(fetch.step, key, FLOAT32)
                    fetch.copies.append(WeightCopy(target, checksum))
                    target[:] = source
            self._monitor.wait_until(lambda: self.has_arrived(fetch), WaitReason.WEIGHTS)
            fetch.is_complete = True
            if fetch.copies:
                name = "weights.resident" if fetch.is_resident else "weights.gathered"
                reach_failpoint(name, arrays=[c.matrix for c in fetch.copies], step=fetch.step)
        return fetch.matrix

    def publish_chunks(self, step: int, last_chunk: int) -> None:
        """Declare that the owned chunks up to number `last_chunk` hold the update of `step`."""
        with self._monitor.lock:
            self._published = (step, last_chunk)
            self._serve_requests()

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
        pending = _Pending(needed, is_wrapped, peer, request.request, request)
        if request.chunks[0] in self._owned:
            heapq.heappush(self._unpublished, pending)
        else:
            self._queue_relayed(pending)
        self._serve_requests()

    def _queue_relayed(self, pending: _Pending) -> None:
        """Make `pending` ready, or make it wait for the last of its pieces that is missing."""
        request = pending.request
        for key in ((chunk, request.region) for chunk in reversed(request.chunks)):
            if key not in self._arrived or self._arrived[key][0] != request.step:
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
        while unpublished and published and unpublished[0].needed <= published:
            (step, _), _, peer, _, _ = unpublished[0]
            if step != published[0]:
                raise RuntimeError(f"worker {peer} asked for the old weights of step {step}")
            heapq.heappush(self._ready, heapq.heappop(unpublished))
        while self._ready and not self._is_window_full():
            encoding = self._ownership.get_sent_encoding(self._ready[0].request.chunks[0])
            if encoding is not FLOAT32 and not self._free_staging:
                return
            _, _, peer, _, request = heapq.heappop(self._ready)
            self._send_pieces(peer, request, encoding)

    def _send_pieces(self, peer: int, request: WeightRequest, encoding: Encoding) -> None:
        pieces: list[NDArray[Any]] = [self._get_piece(c, request.region) for c in request.chunks]
        checksums = [
            self._get_checksum(request.step, (chunk, request.region), encoding)
            for chunk in request.chunks
        ]
        on_sent = None
        if encoding is not FLOAT32:
            (piece,), buffer = pieces, self._free_staging.pop()
            pieces = [buffer[: piece.size].reshape(piece.shape)]
            convert_matrix(pieces[0], piece, is_serial=True)
            reach_failpoint("weights.rounded", arrays=pieces, step=request.step)
            on_sent = partial(self._release_staging, buffer)
        byte_count = sum(piece.nbytes for piece in pieces)
        self._unacknowledged_bytes[peer, request.request] = byte_count
        self._window_bytes += byte_count
        payload = [view for piece in pieces for view in get_byte_views(piece)]
        self._peers.send(peer, WeightData(request.request, checksums), payload, on_sent)

    def _get_checksum(self, step: int, key: _PieceKey, encoding: Encoding) -> int:
        """Return the checksum that a copy of the piece `key` must have for `step`."""
        if key[0] not in self._owned:
            return self._arrived[key][1].checksum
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
            return self._arrived[chunk, shard_region][1].matrix
        return self._owned[chunk][self._ownership.get_chunk_index(chunk, shard_region)]

    def _get_buffers(self, message: WeightData, _: int) -> list[memoryview]:
        target = self._targets[message.request]
        if target.encoding is BFLOAT16:
            return get_byte_views(get_upper_half(target.pieces[0]))
        return [view for piece in target.pieces for view in get_byte_views(piece)]

    def _handle_data(self, peer: int, message: WeightData) -> None:
        self._peers.send(peer, WeightAck(message.request))
        fetch, pieces, keys, encoding = self._targets.pop(message.request)
        if encoding is BFLOAT16:
            convert_matrix(pieces[0], get_upper_half(pieces[0]), is_serial=True)
        copies = list(map(WeightCopy, pieces, message.checksums))
        fetch.copies.extend(copies)
        for key, copy in zip(keys, copies, strict=False):
            self._arrived[key] = (fetch.step, copy)
        for key in keys:
            for pending in self._unarrived.pop(key, ()):
                self._queue_relayed(pending)
        self._serve_requests()
        self._monitor.notify()
