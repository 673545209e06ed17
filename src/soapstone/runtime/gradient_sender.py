"""The contributor's side of the gradient exchange: packs accumulators for their owners."""

from functools import partial
from itertools import count
from queue import SimpleQueue

import numpy as np
from numpy.typing import NDArray

from soapstone.graph.operator import Accumulator, ParameterShard
from soapstone.kernels.integers import pack_integers
from soapstone.runtime.coverage import Coverage
from soapstone.runtime.gradient_collector import GradientCollector
from soapstone.runtime.monitor import BackgroundQueue, Monitor
from soapstone.runtime.ownership import Ownership
from soapstone.runtime.peers import GradientCredit, GradientData, GradientOffer, Peers


class GradientSender:
    """Sends each piece of an accumulator when its owner has a buffer for it, and zeroes it."""

    def __init__(
        self,
        peers: Peers,
        monitor: Monitor,
        ownership: Ownership,
        collector: GradientCollector,
        buffers: list[NDArray[np.uint8]],
    ) -> None:
        self._peers, self._monitor, self._ownership = peers, monitor, ownership
        self._collector = collector
        self._free_buffers: SimpleQueue[NDArray[np.uint8]] = SimpleQueue()
        for buffer in buffers:
            self._free_buffers.put(buffer)
        self._flush_ids = count()
        self._pieces: dict[int, dict[int, Accumulator]] = {}  # Unsent, by flush and chunk.
        self._packer = BackgroundQueue("gradient-packer", monitor)
        peers.register(GradientCredit, self._handle_credit)

    def start_flush(
        self, step: int, shard: ParameterShard, matrix: Accumulator, coverage: Coverage
    ) -> int:
        """Offer `matrix`, a sum over `coverage`, to the owners of `shard`. Return the flush id."""
        flush, by_owner = next(self._flush_ids), self._ownership.get_pieces(shard)
        self._pieces[flush] = {
            piece.chunk: matrix[piece.shard_index] for part in by_owner.values() for piece in part
        }
        for owner, pieces in by_owner.items():
            chunks = [piece.chunk for piece in pieces]
            if owner == self._peers.node:
                self._packer.submit(
                    partial(self._move_pieces, flush, step, chunks, shard, coverage)
                )
            else:
                self._peers.send(owner, GradientOffer(flush, step, chunks, shard.region, *coverage))
        return flush

    def wait_for_flush(self, flush: int) -> None:
        """Block until the accumulator of `flush` can be reused."""
        self._monitor.wait_until(lambda: flush not in self._pieces)

    def wait_for_all_flushes(self) -> None:
        """Block until all flushed accumulators can be reused."""
        self._monitor.wait_until(lambda: not self._pieces)

    def close(self) -> None:
        """End the packing thread."""
        self._packer.close()

    def _move_pieces(
        self, flush: int, step: int, chunks: list[int], shard: ParameterShard, coverage: Coverage
    ) -> None:
        for chunk in chunks:
            self._collector.add_local_piece(
                step, chunk, shard, self._pieces[flush][chunk], coverage
            )
            self._finish_piece(flush, chunk)

    def _handle_credit(self, peer: int, credit: GradientCredit) -> None:
        self._packer.submit(partial(self._send_piece, peer, credit))

    def _send_piece(self, peer: int, credit: GradientCredit) -> None:
        buffer = self._free_buffers.get()
        byte_count = pack_integers(buffer, self._pieces[credit.offer][credit.chunk])
        release = partial(self._free_buffers.put, buffer)
        self._peers.send(peer, GradientData(credit.slot), [buffer[:byte_count].data], release)
        self._finish_piece(credit.offer, credit.chunk)

    def _finish_piece(self, flush: int, chunk: int) -> None:
        del self._pieces[flush][chunk]
        if not self._pieces[flush]:
            del self._pieces[flush]
            self._monitor.notify()
