"""Packs the weights of int8 products once they have arrived."""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from soapstone.failpoints import reach_failpoint
from soapstone.graph.operator import Matrix
from soapstone.kernels.int8.packed_weights import (
    PackedWeights,
    Packing,
    count_weight_bytes,
    view_packed_weights,
)
from soapstone.kernels.int8.packing import WeightRows, pack_weights
from soapstone.kernels.rowwise.elementwise import copy_matrix
from soapstone.program.arena_layout import ArenaLayout
from soapstone.program.instructions import ParameterUse
from soapstone.runtime.arena import Arena
from soapstone.runtime.weight_exchange import Fetch, WeightCopy
from soapstone.spec.errors import CorruptionError


class WeightPacker:
    """Packs the pieces that other nodes have sent, together with this node's master weights.

    The pieces of a resident shard arrive in its packed memory, so they move to a buffer first.
    """

    def __init__(self, arena: Arena, layout: ArenaLayout) -> None:
        self._arena = arena
        self._layout = layout
        self._packed: dict[ParameterUse, PackedWeights] = {}

    def get_packing(self, use: ParameterUse) -> Packing | None:
        """Return the packed form in which some pass reads `use`, if there is one."""
        if use.buffer:
            return use.buffer.packing
        _, packing = self._layout.packed_weights.get(use.shard, (None, None))
        return packing

    def get_packed_weights(self, use: ParameterUse) -> PackedWeights:
        """Return the memory that `pack_fetch` fills."""
        if use not in self._packed:
            if use.buffer and use.buffer.packing:
                packing = use.buffer.packing
                offset = use.buffer.offset + use.buffer.size_bytes - count_weight_bytes(packing)
            else:
                offset, packing = self._layout.packed_weights[use.shard]
            memory = self._arena.get_array(offset, (count_weight_bytes(packing),), np.uint8)
            self._packed[use] = view_packed_weights(memory, packing)
        return self._packed[use]

    def pack_fetch(
        self, use: ParameterUse, fetch: Fetch, local_bands: Iterable[tuple[int, Matrix]]
    ) -> None:
        """Add the packed weights to the copies of `fetch`. Verify and drop the transient ones.

        `local_bands` are the pieces that are not in `fetch.matrix`, with their first rows.
        """
        packed = self.get_packed_weights(use)
        source: NDArray[np.generic] = fetch.matrix
        if fetch.copies and np.may_share_memory(source, packed.memory):
            source = self._arena.get_array(self._layout.packing_buffer, source.shape, source.dtype)
            copy_matrix(fetch.matrix, source)
        rows = WeightRows(source)
        for first_row, band in local_bands:
            rows.set_band(first_row, band)
        copies = fetch.copies if fetch.is_transient else []
        copied_rows = [_locate_rows(fetch.matrix, copy.matrix) for copy in copies]
        for band_rows in copied_rows:
            rows.start_checksum(band_rows)
        checksum = pack_weights(packed, rows)
        if [*map(rows.get_checksum, copied_rows)] != [copy.checksum for copy in copies]:
            raise CorruptionError(
                f"a {'gathered' if use.buffer else 'resident'} copy of {use.shard.parameter.name} "
                "does not match its owner's checksum"
            )
        words = packed.memory.view(np.float32)
        copies.clear()
        fetch.copies.append(WeightCopy(words, checksum))
        reach_failpoint("weights.packed", arrays=[words], step=fetch.step)


def _locate_rows(matrix: Matrix, band: Matrix) -> slice:
    first_row = (band.ctypes.data - matrix.ctypes.data) // matrix.strides[0]
    return slice(first_row, first_row + len(band))
