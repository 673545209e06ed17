"""Lets the owners of a checkpoint tensor read it once between them."""

import threading
from collections.abc import Mapping, Sequence

import numpy as np

from soapstone.graph.graph import Graph
from soapstone.graph.operator import Matrix
from soapstone.graph.tensor import Region
from soapstone.optimizer.state import ChunkState
from soapstone.runtime.monitor import Monitor
from soapstone.runtime.peers import ImportedPiece, Peers, get_byte_views


class ImportExchange:
    """The `PieceExchange` of one worker. Pieces arrive directly in `states`, at any time."""

    def __init__(
        self,
        peers: Peers,
        monitor: Monitor,
        graph: Graph,
        owners: Sequence[int],
        states: Mapping[int, ChunkState],
    ) -> None:
        self.node = peers.node
        self.owners = owners
        self._peers = peers
        self._monitor = monitor
        self._chunks = graph.chunks
        self._states = states
        self._received_count = self.received_checksum = 0
        peers.register(ImportedPiece, self._count_piece, self._get_buffers)

    def send_piece(
        self, field: str, chunk: int, region: Region, values: Matrix, checksum: int
    ) -> None:
        """Return once `values` are sent, so that only one piece at a time needs memory."""
        is_sent = threading.Event()

        def report_sent() -> None:
            is_sent.set()
            self._monitor.notify()

        message = ImportedPiece(field, chunk, region, checksum)
        payload = get_byte_views(np.ascontiguousarray(values))
        self._peers.send(self.owners[chunk], message, payload, report_sent)
        self._monitor.wait_until(is_sent.is_set)

    def wait_for_elements(self, element_count: int) -> None:
        """Block until other nodes have sent `element_count` elements in all."""
        self._monitor.wait_until(lambda: self._received_count >= element_count)

    def _get_buffers(self, piece: ImportedPiece, _: int) -> Sequence[memoryview]:
        whole = self._chunks[piece.chunk].region
        matrix = getattr(self._states[piece.chunk], piece.field).reshape(whole.row_count, -1)
        return get_byte_views(matrix[Region(*piece.region).get_slices(whole)])

    def _count_piece(self, _: int, piece: ImportedPiece) -> None:
        self.received_checksum += piece.checksum
        self._received_count += Region(*piece.region).element_count
        self._monitor.notify()
