"""A node's row codes, which travel with the weights and set the units of dithered gradients."""

import numpy as np
from numpy.typing import NDArray

from soapstone.graph.batch import Indices
from soapstone.graph.graph import Graph
from soapstone.graph.operator import ParameterShard
from soapstone.optimizer.grid import create_row_codes, get_chunk_codes
from soapstone.runtime.integrity.check import IntegrityCheck
from soapstone.spec.errors import CorruptionError


class RowCodeTable(IntegrityCheck):
    """Holds `by_parameter` in `memory`. A row's code is current if the node has its weights.

    Both bytes of a code are equal. They are compared after each batch, and before a message
    overwrites them. For other gradient formats, messages are empty.
    """

    def __init__(self, graph: Graph, memory: NDArray[np.uint16]) -> None:
        self._chunks = graph.chunks
        self.by_parameter = create_row_codes(graph, memory)

    def get_chunk_codes(self, chunk: int) -> NDArray[np.uint16]:
        """Return the memory of the codes of chunk number `chunk`."""
        return get_chunk_codes(self.by_parameter, self._chunks[chunk])

    def store_chunk_codes(self, chunk: int, data: bytes) -> None:
        """Store the bytes of another node's `get_chunk_codes`."""
        if len(codes := self.get_chunk_codes(chunk)):
            _verify_codes(codes, self._chunks[chunk].parameter.name)
            codes[:] = np.frombuffer(data, np.uint16)

    def encode_rows(self, chunks: list[int], rows: list[int]) -> bytes:
        """Return the codes of row `rows[i]` of chunk `chunks[i]`, which have one parameter."""
        if (codes := self.by_parameter.get(self._chunks[chunks[0]].parameter)) is None:
            return b""
        first_rows = [self._chunks[chunk].region.row_start for chunk in chunks]
        return bytes(codes[np.add(first_rows, rows)])

    def store_rows(self, shard: ParameterShard, rows: list[int], data: bytes) -> None:
        """Store the result of another node's `encode_rows` for `rows` of `shard`."""
        if (codes := self.by_parameter.get(shard.parameter)) is not None:
            indices: Indices = np.add(rows, shard.region.row_start)
            _verify_codes(codes[indices], shard.parameter.name)
            codes[indices] = np.frombuffer(data, np.uint16)

    def verify_batch(self) -> None:
        """Raise CorruptionError if any code has changed."""
        for parameter, codes in self.by_parameter.items():
            _verify_codes(codes, parameter.name)


def _verify_codes(codes: NDArray[np.uint16], parameter_name: str) -> None:
    snapshot = codes.copy()  # A message may overwrite `codes` meanwhile.
    if (snapshot >> 8 != snapshot & 0xFF).any():
        raise CorruptionError(f"a gradient unit of {parameter_name} changed in memory")
