"""The side of the weight exchange that answers requests, as an owner or as a relay."""

import heapq
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.failpoints import reach_failpoint
from soapstone.graph.encoding import BFLOAT16, FLOAT32, Encoding
from soapstone.kernels.checksums import compute_checksum
from soapstone.kernels.deltas import pack_deltas
from soapstone.kernels.rowwise.narrowing import convert_matrix
from soapstone.runtime.delta_cache import DeltaCache, PieceKey
from soapstone.runtime.monitor import BackgroundQueue, Monitor
from soapstone.runtime.owned_state import OwnedState, PreviousWeights
from soapstone.runtime.ownership import Ownership
from soapstone.runtime.peers import (
    Multipliers,
    Peers,
    WeightAck,
    WeightData,
    WeightRequest,
    get_byte_views,
)
from soapstone.runtime.row_multipliers import encode_multipliers


class Window(NamedTuple):
    """More than `byte_count` bytes are unacknowledged only in `message_count` messages.

    An answer counts with its whole weights until it is packed.
    """

    byte_count: int
    message_count: int


DEFAULT_WINDOW, UPLINK_WINDOW = Window(8 << 20, 4), Window(2 << 20, 2)
"""The default overflows the queue of a saturated uplink (journal/saturated-uplinks.md)."""


class ServedPiece(NamedTuple):
    """The weights of a piece as of `step`, with the checksum and multipliers from its owner."""

    step: int
    matrix: NDArray[Any]
    checksum: int
    multipliers: Multipliers | None


class _Pending(NamedTuple):
    """A request that needs the (step, chunk) `needed`. The first five fields order the requests."""

    operator: int
    needed: tuple[int, int]
    is_wrapped: bool
    peer: int
    number: int
    request: WeightRequest


class WeightServer:
    """Serves the chunks of `state` from the thread `packer` as they are updated.

    It also serves the pieces of the node's resident shards as they arrive, to the nodes that it is
    a relay for. Chunks and shards change only after the step's sum over all nodes, which each node
    joins only when its fetches are complete. So nothing changes while it is being sent.

    A window bounds what a node has in socket buffers and in the network, for any number of
    replicas. Requests are served in the order of first use, and those for one chunk from the node's
    successor on, so that owners send to different nodes at a time.

    A piece travels packed in a `staging` buffer if the requester has the previous step's, and is
    else rounded into one if it is only used as bfloat16. Its owner packs it once, from the weights
    `previous` to the update of `update_step`. Further answers, and a relay's, come from `cache`.

    Relays pass the owner's checksums on. The owner's memory is verified after all its readers.
    """

    def __init__(
        self,
        peers: Peers,
        monitor: Monitor,
        ownership: Ownership,
        state: OwnedState,
        previous: PreviousWeights,
        cache: DeltaCache,
        staging: list[NDArray[np.uint8]],
        window: Window,
        packer: BackgroundQueue,
    ) -> None:
        self.previous = previous
        self.cache = cache
        self.on_no_backlog: Callable[[], None] = lambda: None  # Runs under the monitor's lock.
        self.buffer_bytes = min(map(len, staging), default=0)
        self.update_step: int | None = None
        self._peers = peers
        self._monitor = monitor
        self._ownership = ownership
        self._state = state
        self._free_staging = staging
        self._packer = packer
        self._published: tuple[int, int] | None = None  # The last (step, chunk) that is ready.
        self._arrived: dict[PieceKey, ServedPiece] = {}
        self._owned_pieces: dict[tuple[PieceKey, Encoding], ServedPiece] = {}
        self._unpublished: list[tuple[tuple[int, int], _Pending]] = []
        self._unarrived: dict[PieceKey, list[_Pending]] = defaultdict(list)
        self._ready: list[_Pending] = []
        self._unacknowledged_bytes: dict[tuple[int, int], int] = {}  # By peer and request.
        self._window = window
        self._window_bytes = 0
        peers.register(WeightAck, self._handle_ack)
        peers.register(WeightRequest, self._handle_request)

    @property
    def is_sending(self) -> bool:
        """Whether a request that the node can answer is unfinished."""
        return bool(self._ready or self._unacknowledged_bytes)

    @property
    def has_backlog(self) -> bool:
        """Whether a request waits for this node's update, its window or its staging buffers."""
        return bool(self._unpublished or self._ready)

    def publish_chunks(self, step: int, last_chunk: int) -> None:
        """Declare that the owned chunks up to number `last_chunk` hold the update of `step`."""
        with self._monitor.lock:
            self._published = (step, last_chunk)
            self._serve_requests()

    def add_arrivals(self, pieces: dict[PieceKey, ServedPiece]) -> None:
        """Relay the `pieces` of resident shards. Hold the monitor's lock."""
        self._arrived.update(pieces)
        for key in pieces:
            for pending in self._unarrived.pop(key, ()):
                self._queue_relayed(pending)
        self._serve_requests()

    def _get_owned_piece(self, step: int, key: PieceKey, encoding: Encoding) -> ServedPiece:
        """Return the float32 piece `key`, with the checksum that a copy in `encoding` must have."""
        piece = self._owned_pieces.get((key, encoding))
        if piece is None or piece.step != step:
            rows, columns = self._ownership.get_chunk_index(*key)
            matrix = self._state.weights[key[0]][rows, columns]
            checksum = compute_checksum(matrix, is_rounded=encoding is BFLOAT16)
            values = self._state.multipliers.get(key[0])
            multipliers = None if values is None else encode_multipliers([(values, rows)])
            piece = ServedPiece(step, matrix, checksum, multipliers)
            self._owned_pieces[key, encoding] = piece
        return piece

    def _handle_request(self, peer: int, request: WeightRequest) -> None:
        needed = (request.step, request.chunks[-1])
        is_wrapped = peer < self._peers.node
        pending = _Pending(request.operator, needed, is_wrapped, peer, request.request, request)
        if request.chunks[0] in self._state.weights:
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
        while self._unpublished and self._published and self._unpublished[0][0] <= self._published:
            (step, _), pending = heapq.heappop(self._unpublished)
            if step != self._published[0]:
                raise RuntimeError(f"worker {pending.peer} asked for old weights of step {step}")
            heapq.heappush(self._ready, pending)
        while self._ready and not self._is_window_full() and self._start_answer(self._ready[0]):
            heapq.heappop(self._ready)
        if not self.has_backlog:
            self.on_no_backlog()

    def _start_answer(self, pending: _Pending) -> bool:
        """Submit `pending` and return True, unless it needs a staging buffer and none is free."""
        request = pending.request
        chunk = request.chunks[0]
        encoding = self._ownership.get_sent_encoding(chunk)
        arrived = self._arrived.get((chunk, request.region))
        dtype = arrived.matrix.dtype if arrived else FLOAT32.dtype
        is_staged = (request.has_previous or dtype != encoding.dtype) and not request.has_values
        if is_staged and not self._free_staging:
            return False
        buffer = self._free_staging.pop() if is_staged else None
        spans = (self._ownership.get_shard_rows(item, request.region) for item in request.chunks)
        row_count = sum(rows.stop - rows.start for rows in spans)
        byte_count = encoding.get_size_bytes(row_count, request.region[3] - request.region[2])
        byte_count *= not request.has_values
        self._unacknowledged_bytes[pending.peer, request.request] = byte_count
        self._window_bytes += byte_count
        self._packer.submit(partial(self._send_answer, pending.peer, request, buffer))
        return True

    def _send_answer(
        self, peer: int, request: WeightRequest, buffer: NDArray[np.uint8] | None
    ) -> None:
        encoding = self._ownership.get_sent_encoding(request.chunks[0])
        keys = [(chunk, request.region) for chunk in request.chunks]
        pieces = [
            self._arrived.get(key) or self._get_owned_piece(request.step, key, encoding)
            for key in keys
        ]
        arrays = [] if request.has_values else [piece.matrix for piece in pieces]
        packed_sizes = [0] * len(pieces)
        on_sent: Callable[[], None] | None = None
        if buffer is not None:
            stop = 0
            for index, matrix in enumerate(arrays):
                start, stop = stop, stop + encoding.get_size_bytes(*matrix.shape)
                part = buffer[start:stop]
                if request.has_previous and (
                    size := self._pack_piece(part, request.step, keys[index])
                ):
                    arrays[index] = part[:size]
                    packed_sizes[index] = size
                    reach_failpoint("weights.packed", arrays=[arrays[index]], step=request.step)
                elif matrix.dtype != encoding.dtype:
                    arrays[index] = part.view(encoding.dtype).reshape(matrix.shape)
                    convert_matrix(arrays[index], matrix, is_serial=True)
                    reach_failpoint("weights.rounded", arrays=[arrays[index]], step=request.step)
            on_sent = partial(self._release_staging, buffer)
        checksums = [piece.checksum for piece in pieces]
        multipliers = [piece.multipliers for piece in pieces]
        message = WeightData(request.request, checksums, multipliers, packed_sizes)
        payload = [view for array in arrays for view in get_byte_views(array)]
        if any(packed_sizes):
            self._resize_answer((peer, request.request), sum(map(len, payload)))
        self._peers.send(peer, message, payload, on_sent)

    def _resize_answer(self, key: tuple[int, int], byte_count: int) -> None:
        with self._monitor.lock:
            self._window_bytes += byte_count - self._unacknowledged_bytes[key]
            self._unacknowledged_bytes[key] = byte_count
            self._serve_requests()

    def _pack_piece(self, buffer: NDArray[np.uint8], step: int, key: PieceKey) -> int:
        """Write the differences of `step` to `buffer`. Return their size, or 0 without any."""
        chunk = key[0]
        size = self.cache.copy_entry(step, key, buffer)
        if size or step != self.update_step or chunk not in self.previous:
            return size
        index = self._ownership.get_chunk_index(*key)
        weights = self._state.weights[chunk][index]
        is_rounded = self._ownership.get_sent_encoding(chunk) is BFLOAT16
        if size := pack_deltas(buffer, self.previous[chunk][index], weights, is_rounded):
            self.cache.store_entry(step, key, buffer[:size])
        return size

    def _release_staging(self, buffer: NDArray[np.uint8]) -> None:
        with self._monitor.lock:
            self._free_staging.append(buffer)
            self._serve_requests()
