"""Distribution of single rows of embedding tables, as micro-batches look them up."""

from collections import deque
from dataclasses import dataclass, field
from itertools import count
from typing import Any

import numpy as np
from numpy.typing import NDArray

from soapstone.failpoints import reach_failpoint
from soapstone.graph.batch import Indices
from soapstone.graph.encoding import BFLOAT16
from soapstone.graph.operator import ParameterShard
from soapstone.kernels.checksums import compute_checksum
from soapstone.kernels.rowwise.narrowing import convert_matrix
from soapstone.runtime.monitor import Monitor
from soapstone.runtime.owned_state import OwnedState
from soapstone.runtime.ownership import Ownership
from soapstone.runtime.peers import Multipliers, Peers, RowData, RowRequest
from soapstone.runtime.row_multipliers import RowMultipliers, encode_multipliers
from soapstone.runtime.weight_fetcher import WeightCopy, reach_copy_failpoint
from soapstone.spec.waits import WaitReason

_MAX_REQUEST_ELEMENTS = 1 << 17
_MAX_UNSENT_COUNT = 2
"""An owner holds at most this many answers, each of `_MAX_REQUEST_ELEMENTS` or of one row."""


@dataclass
class RowFetch:
    """The rows of `shard` that `matrix` has or will get, as of the update of `step`.

    `copies` are the rows so far, without those of owned chunks that are stored inside `matrix`.
    """

    step: int
    shard: ParameterShard
    matrix: NDArray[Any]
    is_resident: bool
    is_requested: NDArray[np.bool_]
    pending_count: int = 0
    copies: list[WeightCopy] = field(default_factory=list)


class RowExchange:
    """Fetches each row that a node looks up once a step, and serves the rows of `state`.

    Rows come directly from their owners, on the lane of activations. As in `WeightServer`, a node
    joins the step's barrier only with all its answers, so no row changes while it is read.
    """

    def __init__(
        self,
        peers: Peers,
        monitor: Monitor,
        ownership: Ownership,
        state: OwnedState,
        multipliers: RowMultipliers,
    ) -> None:
        self._peers = peers
        self._monitor = monitor
        self._ownership = ownership
        self._state = state
        self._multipliers = multipliers
        self._request_ids = count()
        self._targets: dict[int, tuple[RowFetch, Indices]] = {}
        self._requests: deque[tuple[int, RowRequest]] = deque()
        self._published = (-1, 0)  # The last (step, chunk) that is ready.
        self._unsent_count = 0
        peers.register(RowRequest, self._handle_request)
        peers.register(RowData, self._handle_data, self._get_buffers)

    def start_fetch(
        self, step: int, shard: ParameterShard, matrix: NDArray[Any], is_resident: bool
    ) -> RowFetch:
        """Return a fetch of `shard` that has only the owned chunks stored inside `matrix`."""
        is_requested = np.zeros(len(matrix), bool)
        for chunk, _, (rows, _) in self._ownership.get_pieces(shard).get(self._peers.node, ()):
            is_requested[rows] = np.may_share_memory(self._state.weights[chunk], matrix)
        return RowFetch(step, shard, matrix, is_resident, is_requested)

    def request_rows(self, fetch: RowFetch, indices: Indices) -> None:
        """Fetch those of the rows `indices` of the matrix that have not been requested."""
        parameter, region = fetch.shard
        rows = np.unique(indices[~fetch.is_requested[indices]]) + region.row_start
        fetch.is_requested[indices] = True
        chunks = self._ownership.find_chunks(parameter, rows)
        owners = self._ownership.owners[chunks]
        max_rows = max(1, _MAX_REQUEST_ELEMENTS // region.column_count)
        for owner in np.unique(owners).tolist():
            positions = np.flatnonzero(owners == owner)
            for part in np.split(positions, range(max_rows, len(positions), max_rows)):
                self._send_request(fetch, owner, rows[part], int(chunks[part[-1]]))

    def has_arrived(self, fetch: RowFetch) -> bool:
        """Return whether all requested rows are in the matrix."""
        return not fetch.pending_count

    def finish_fetch(self, fetch: RowFetch) -> None:
        """Wait for all requested rows."""
        self._monitor.wait_until(lambda: self.has_arrived(fetch), WaitReason.WEIGHTS)
        reach_copy_failpoint(fetch.copies, fetch.step, fetch.is_resident)

    def publish_chunks(self, step: int, last_chunk: int) -> None:
        """Declare that the owned chunks up to number `last_chunk` hold the update of `step`."""
        with self._monitor.lock:
            self._published = (step, last_chunk)
            self._serve_requests()

    def _send_request(self, fetch: RowFetch, owner: int, rows: Indices, last_chunk: int) -> None:
        region = fetch.shard.region
        columns = region.column_start, region.column_stop
        request = RowRequest(
            next(self._request_ids), fetch.step, last_chunk, rows.tolist(), columns
        )
        if owner != self._peers.node:
            with self._monitor.lock:
                self._targets[request.request] = (fetch, rows)
                fetch.pending_count += 1
            self._peers.send(owner, request)
        else:
            values, answer = self._read_rows(request)
            fetch.matrix[rows - region.row_start] = values
            with self._monitor.lock:
                self._record_copy(fetch, rows, answer)

    def _handle_request(self, peer: int, request: RowRequest) -> None:
        self._requests.append((peer, request))
        self._serve_requests()

    def _serve_requests(self) -> None:
        while self._requests and self._unsent_count < _MAX_UNSENT_COUNT:
            peer, request = self._requests[0]
            if (request.step, request.last_chunk) > self._published:
                return
            if request.step != self._published[0]:
                raise RuntimeError(f"worker {peer} asked for the old rows of step {request.step}")
            self._requests.popleft()
            values, answer = self._read_rows(request)
            self._unsent_count += 1
            self._peers.send(peer, answer, [values.data.cast("B")], self._finish_answer)

    def _finish_answer(self) -> None:
        with self._monitor.lock:
            self._unsent_count -= 1
            self._serve_requests()

    def _read_rows(self, request: RowRequest) -> tuple[NDArray[Any], RowData]:
        """Return the rows in their parameter's encoding, and a checksum from a second read."""
        parameter = self._ownership.get_parameter(request.last_chunk)
        indices = self._ownership.split_rows(parameter, np.array(request.rows))
        columns = slice(*request.columns)
        values, second = (
            np.concatenate([self._state.weights[n][index, columns] for n, index in indices.items()])
            for _ in range(2)
        )
        multipliers: Multipliers | None = None
        if parameter.is_quantized:
            multipliers = encode_multipliers(
                [(self._state.multipliers[number], index) for number, index in indices.items()]
            )
            rounded = np.empty(values.shape, BFLOAT16.dtype)
            convert_matrix(rounded, values, is_serial=True)
            values = rounded
        reach_failpoint("rows.read", arrays=[values], step=request.step)
        checksum = compute_checksum(second, is_rounded=parameter.is_quantized)
        return values, RowData(request.request, checksum, multipliers)

    def _get_buffers(self, message: RowData, _: int) -> list[memoryview]:
        fetch, rows = self._targets[message.request]
        indices = (rows - fetch.shard.region.row_start).tolist()
        return [fetch.matrix[index].data.cast("B") for index in indices]

    def _handle_data(self, _: int, message: RowData) -> None:
        fetch, rows = self._targets.pop(message.request)
        self._record_copy(fetch, rows, message)
        fetch.pending_count -= 1
        self._monitor.notify()

    def _record_copy(self, fetch: RowFetch, rows: Indices, message: RowData) -> None:
        parameter, region = fetch.shard
        fetch.copies.append(WeightCopy(fetch.matrix, message.checksum, rows - region.row_start))
        if message.multipliers:
            self._multipliers.store_rows(parameter, rows, message.multipliers)
