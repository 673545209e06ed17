"""Which nodes own the chunks of a parameter shard."""

from collections import defaultdict
from typing import NamedTuple

import numpy as np

from soapstone.graph.batch import Indices
from soapstone.graph.encoding import Encoding
from soapstone.graph.graph import Graph
from soapstone.graph.operator import ParameterShard
from soapstone.graph.tensor import Parameter, Region


class ChunkPiece(NamedTuple):
    """The part of chunk number `chunk` inside a shard, and its index in the shard's matrix."""

    chunk: int
    region: Region
    shard_index: tuple[slice, slice]


class Ownership:
    """Cuts shards into pieces by owner. `owners` has each chunk's."""

    def __init__(self, graph: Graph, owners: list[int]) -> None:
        self.graph = graph
        self.owners = np.array(owners)
        self._row_starts = np.array([chunk.region.row_start for chunk in graph.chunks])
        self._pieces: dict[ParameterShard, dict[int, list[ChunkPiece]]] = {}

    def get_pieces(self, shard: ParameterShard) -> dict[int, list[ChunkPiece]]:
        """Return the pieces of `shard` for each owner, in chunk order."""
        if shard not in self._pieces:
            pieces = defaultdict(list)
            for chunk in self.graph.chunks_by_parameter[shard.parameter]:
                if region := chunk.region.intersect(shard.region):
                    piece = ChunkPiece(chunk.number, region, region.get_slices(shard.region))
                    pieces[int(self.owners[chunk.number])].append(piece)
            self._pieces[shard] = dict(pieces)
        return self._pieces[shard]

    def find_chunks(self, parameter: Parameter, rows: Indices) -> Indices:
        """Return the number of the chunk that has each of `rows` of `parameter`."""
        chunks = self.graph.chunks_by_parameter[parameter]
        starts = self._row_starts[chunks[0].number : chunks[-1].number + 1]
        return starts.searchsorted(rows, "right") + (chunks[0].number - 1)

    def split_rows(self, parameter: Parameter, rows: Indices) -> dict[int, Indices]:
        """Return the ascending `rows` of `parameter` as indices into chunks, by chunk number."""
        numbers, starts = np.unique(self.find_chunks(parameter, rows), return_index=True)
        parts = zip(numbers.tolist(), np.split(rows, starts[1:]), strict=False)
        return {number: part - self._row_starts[number] for number, part in parts}

    def get_parameter(self, chunk: int) -> Parameter:
        """Return the parameter that chunk number `chunk` is a part of."""
        return self.graph.chunks[chunk].parameter

    def get_expert_rows(self, chunk: int) -> int:
        """Return the entry of `Graph.expert_rows` for chunk number `chunk`, or 0 without one."""
        return self.graph.expert_rows.get(self.get_parameter(chunk), 0)

    def get_sent_encoding(self, chunk: int) -> Encoding:
        """Return the encoding in which the weights of chunk number `chunk` travel."""
        return self.graph.get_sent_encoding(self.get_parameter(chunk))

    def get_shard_rows(self, chunk: int, shard_region: tuple[int, ...]) -> slice:
        """Return the rows of a shard's matrix that are in chunk number `chunk`."""
        start, stop, *_ = self.graph.chunks[chunk].region
        first_row, row_stop, *_ = shard_region
        return slice(max(start, first_row) - first_row, min(stop, row_stop) - first_row)

    def get_chunk_index(self, chunk: int, shard_region: tuple[int, ...]) -> tuple[slice, slice]:
        """Return the index, in a chunk's matrix, of the part of it inside `shard_region`."""
        chunk_region = self.graph.chunks[chunk].region
        region = chunk_region.intersect(Region(*shard_region))
        if region is None:
            raise ValueError(f"chunk {chunk} does not intersect shard_region={shard_region}")
        return region.get_slices(chunk_region)
