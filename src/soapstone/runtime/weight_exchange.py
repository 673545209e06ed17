"""Distribution of weights from their owners to the nodes that compute with them."""

import heapq
from dataclasses import dataclass
from itertools import count
from typing import NamedTuple

from soapstone.graph.operator import Matrix, ParameterShard
from soapstone.runtime.monitor import Monitor
from soapstone.runtime.ownership import Ownership
from soapstone.runtime.peers import Peers, WeightAck, WeightData, WeightRequest, get_byte_views

WINDOW_BYTES = 8 << 20
MIN_WINDOW_MESSAGES = 4
"""An owner has more unacknowledged bytes than WINDOW_BYTES only in this many messages."""


@dataclass
class Fetch:
    """The filling of `matrix` with the weights of `shard`."""

    shard: ParameterShard
    matrix: Matrix
    requests: list[int]
    is_complete: bool = False


class _Deferred(NamedTuple):
    """A request that needs the (step, chunk) `needed`. The first four fields order the requests."""

    needed: tuple[int, int]
    is_wrapped: bool
    peer: int
    number: int
    request: WeightRequest


class WeightExchange:
    """Fetches shards, and serves the `owned` chunks from the I/O thread as they are updated.

    An owner updates its chunks only after the step's sum over all nodes, which each node joins
    only when its fetches are complete. So no chunk changes while it is being sent.

    A window bounds what an owner has in socket buffers and in the network, for any number of
    replicas. Requests for one chunk are served from the owner's successor on, so that owners
    send to different nodes at a time.
    """

    def __init__(
        self, peers: Peers, monitor: Monitor, ownership: Ownership, owned: dict[int, Matrix]
    ) -> None:
        self._peers, self._monitor, self._ownership, self._owned = peers, monitor, ownership, owned
        self._request_ids = count()
        self._targets: dict[int, list[memoryview]] = {}
        self._published: tuple[int, int] | None = None  # The last (step, chunk) that is ready.
        self._deferred: list[_Deferred] = []
        self._unacknowledged_bytes: dict[tuple[int, int], int] = {}  # By peer and request.
        self._window_bytes = 0
        peers.register(WeightAck, self._handle_ack)
        peers.register(WeightRequest, self._handle_request)
        peers.register(WeightData, self._handle_data, lambda data, _: self._targets[data.request])

    def start_fetch(self, step: int, shard: ParameterShard, matrix: Matrix) -> Fetch:
        """Ask the other owners of `shard` for its weights as of the update of `step`."""
        fetch = Fetch(shard, matrix, [])
        for owner, pieces in self._ownership.get_pieces(shard).items():
            if owner != self._peers.node:
                request = next(self._request_ids)
                fetch.requests.append(request)
                self._targets[request] = [
                    view for piece in pieces for view in get_byte_views(matrix[piece.shard_index])
                ]
                chunks = [piece.chunk for piece in pieces]
                self._peers.send(owner, WeightRequest(request, step, chunks, shard.region))
        return fetch

    def finish_fetch(self, fetch: Fetch) -> Matrix:
        """Copy this node's own pieces, wait for the others' and return the weights."""
        if not fetch.is_complete:
            for piece in self._ownership.get_pieces(fetch.shard).get(self._peers.node, ()):
                # NumPy skips the copy where the chunk is stored in the shard's own matrix.
                fetch.matrix[piece.shard_index] = self._get_piece(piece.chunk, fetch.shard.region)
            self._monitor.wait_until(lambda: self._targets.keys().isdisjoint(fetch.requests))
            fetch.is_complete = True
        return fetch.matrix

    def publish_chunks(self, step: int, last_chunk: int) -> None:
        """Declare that the owned chunks up to number `last_chunk` hold the update of `step`."""
        with self._monitor.lock:
            self._published = (step, last_chunk)
            self._serve_requests()

    def _handle_request(self, peer: int, request: WeightRequest) -> None:
        needed = (request.step, request.chunks[-1])
        is_wrapped = peer < self._peers.node
        heapq.heappush(
            self._deferred, _Deferred(needed, is_wrapped, peer, request.request, request)
        )
        self._serve_requests()

    def _handle_ack(self, peer: int, ack: WeightAck) -> None:
        self._window_bytes -= self._unacknowledged_bytes.pop((peer, ack.request))
        self._serve_requests()

    def _is_window_full(self) -> bool:
        message_count = len(self._unacknowledged_bytes)
        return self._window_bytes >= WINDOW_BYTES and message_count >= MIN_WINDOW_MESSAGES

    def _serve_requests(self) -> None:
        while self._deferred and self._published and self._deferred[0].needed <= self._published:
            if self._is_window_full():
                return
            _, _, peer, _, request = heapq.heappop(self._deferred)
            if request.step != self._published[0]:
                raise RuntimeError(
                    f"worker {peer} asked for the old weights of step {request.step}"
                )
            pieces = [self._get_piece(chunk, request.region) for chunk in request.chunks]
            payload = [view for piece in pieces for view in get_byte_views(piece)]
            byte_count = sum(piece.nbytes for piece in pieces)
            self._unacknowledged_bytes[peer, request.request] = byte_count
            self._window_bytes += byte_count
            self._peers.send(peer, WeightData(request.request), payload)

    def _get_piece(self, chunk: int, shard_region: tuple[int, ...]) -> Matrix:
        return self._owned[chunk][self._ownership.get_chunk_index(chunk, shard_region)]

    def _handle_data(self, peer: int, message: WeightData) -> None:
        self._peers.send(peer, WeightAck(message.request))
        del self._targets[message.request]
        self._monitor.notify()
