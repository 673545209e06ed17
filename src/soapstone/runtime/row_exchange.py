"""Fetches single rows of embedding tables from their owners, when a micro-batch selects them."""

import heapq
from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass, field
from itertools import count
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from soapstone.failpoints import reach_failpoint
from soapstone.graph.batch import Indices
from soapstone.graph.operator import Matrix, ParameterShard
from soapstone.runtime.integrity.row_codes import RowCodeTable
from soapstone.runtime.monitor import Monitor
from soapstone.runtime.ownership import Ownership
from soapstone.runtime.peers import Peers, RowData, RowRequest

_MAX_REQUEST_ROWS = 1024


@dataclass
class RowFetch:
    """The rows of `matrix` that hold the weights of `shard`, as of the update of `step`.

    `copies` has the bytes of each copied row, and the hash of its source's memory.
    """

    step: int
    shard: ParameterShard
    matrix: Matrix
    is_requested: NDArray[np.bool_]
    is_in_flight: NDArray[np.bool_]
    copies: list[tuple[memoryview, int]] = field(default_factory=list)

    def select_rows(self, tokens: Indices) -> Indices:
        """Return the row of `matrix` for each of the `tokens` that has one."""
        rows = tokens - self.shard.region.row_start
        return rows[(rows >= 0) & (rows < len(self.matrix))]

    def has_valid_copies(self) -> bool:
        """Return whether all copied rows match their hashes."""
        return all(xxh3_64_intdigest(row) == checksum for row, checksum in self.copies)


class _Target(NamedTuple):
    """The destination of the answer to one request."""

    fetch: RowFetch
    rows: list[int]
    buffers: list[memoryview]


class RowExchange:
    """Requests each row once for each fetch, and serves the rows of owned chunks.

    `local` has the weights of the chunks that this node updates. Only the executor's thread may
    request rows, so those weights are up to date. Answers share the lane of activations, because a
    task waits for them. A micro-batch bounds their size.
    """

    def __init__(
        self,
        peers: Peers,
        monitor: Monitor,
        ownership: Ownership,
        local: Mapping[int, Matrix],
        row_codes: RowCodeTable,
    ) -> None:
        self._peers = peers
        self._monitor = monitor
        self._ownership = ownership
        self._local = local
        self._row_codes = row_codes
        self._request_ids = count()
        self._targets: dict[int, _Target] = {}
        self._published: tuple[int, int] | None = None  # The last (step, chunk) that is ready.
        self._unpublished: list[tuple[tuple[int, int], int, int, RowRequest]] = []
        peers.register(RowRequest, self._handle_request)
        peers.register(RowData, self._handle_data, self._get_buffers)

    def start_fetch(self, step: int, shard: ParameterShard, matrix: Matrix) -> RowFetch:
        """Return a fetch into `matrix` that has no row yet."""
        is_requested, is_in_flight = np.zeros((2, len(matrix)), bool)
        return RowFetch(step, shard, matrix, is_requested, is_in_flight)

    def request_rows(self, fetch: RowFetch, tokens: Indices) -> bool:
        """Request the missing rows of `tokens`, and return whether all of them are present."""
        rows = fetch.select_rows(tokens)
        if len(missing := np.unique(rows[~fetch.is_requested[rows]])):
            fetch.is_requested[missing] = True
            self._fetch_rows(fetch, missing)
        return not fetch.is_in_flight[rows].any()

    def wait_for_rows(self, fetch: RowFetch, tokens: Indices) -> None:
        """Block until the rows of `tokens` are present."""
        if not self.request_rows(fetch, tokens):
            rows = fetch.select_rows(tokens)
            self._monitor.wait_until(lambda: not fetch.is_in_flight[rows].any())

    def wait_for_answers(self) -> None:
        """Block until no request is unanswered."""
        self._monitor.wait_until(lambda: not self._targets)

    def publish_chunks(self, step: int, last_chunk: int) -> None:
        """Declare that the owned chunks up to number `last_chunk` hold the update of `step`."""
        with self._monitor.lock:
            self._published = (step, last_chunk)
            self._serve_requests()

    def _fetch_rows(self, fetch: RowFetch, rows: Indices) -> None:
        columns = fetch.shard.region[2:]
        remote = defaultdict(list)
        for row, chunk, chunk_row in self._ownership.locate_rows(fetch.shard, rows):
            if chunk not in self._local:
                remote[self._ownership.get_owner(chunk)].append((row, chunk, chunk_row))
            elif not np.may_share_memory(self._local[chunk], fetch.matrix):
                source = self._get_row(chunk, chunk_row, columns)
                target = fetch.matrix[row].data.cast("B")
                fetch.copies.append((target, xxh3_64_intdigest(source)))
                target[:] = source
        for owner, locations in remote.items():
            for start in range(0, len(locations), _MAX_REQUEST_ROWS):
                self._send_request(fetch, owner, locations[start : start + _MAX_REQUEST_ROWS])

    def _send_request(
        self, fetch: RowFetch, owner: int, locations: list[tuple[int, int, int]]
    ) -> None:
        rows, chunks, chunk_rows = map(list, zip(*locations, strict=True))
        number = next(self._request_ids)
        fetch.is_in_flight[rows] = True
        self._targets[number] = _Target(fetch, rows, [fetch.matrix[r].data.cast("B") for r in rows])
        columns = fetch.shard.region[2:]
        self._peers.send(owner, RowRequest(number, fetch.step, chunks, chunk_rows, columns))

    def _get_row(self, chunk: int, row: int, columns: tuple[int, int]) -> memoryview:
        view: memoryview = self._local[chunk][row, slice(*columns)].data
        return view.cast("B")

    def _handle_request(self, peer: int, request: RowRequest) -> None:
        needed = (request.step, request.chunks[-1])
        heapq.heappush(self._unpublished, (needed, peer, request.request, request))
        self._serve_requests()

    def _serve_requests(self) -> None:
        published = self._published
        while self._unpublished and published and self._unpublished[0][0] <= published:
            _, peer, number, request = heapq.heappop(self._unpublished)
            if request.step != published[0]:
                raise RuntimeError(f"worker {peer} asked for the old rows of step {request.step}")
            rows = [
                self._get_row(chunk, row, request.columns)
                for chunk, row in zip(request.chunks, request.rows, strict=True)
            ]
            codes = self._row_codes.encode_rows(request.chunks, request.rows)
            self._peers.send(peer, RowData(number, list(map(xxh3_64_intdigest, rows)), codes), rows)

    def _get_buffers(self, message: RowData, _: int) -> list[memoryview]:
        return self._targets[message.request].buffers

    def _handle_data(self, _: int, message: RowData) -> None:
        fetch, rows, buffers = self._targets.pop(message.request)
        reach_failpoint("weights.rows", arrays=buffers, step=fetch.step)
        fetch.copies.extend(zip(buffers, message.checksums, strict=True))
        self._row_codes.store_rows(fetch.shard, rows, message.row_codes)
        fetch.is_in_flight[rows] = False
        self._monitor.notify()
