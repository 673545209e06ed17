"""The owner's side of the gradient exchange: adds contributions until each chunk is complete."""

import threading
from collections import Counter, deque
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.failpoints import reach_failpoint
from soapstone.graph.operator import Accumulator, ParameterShard
from soapstone.runtime.coverage import Coverage
from soapstone.runtime.gradient_packing import Payload
from soapstone.runtime.integrity.accumulators import AccumulatorCheck
from soapstone.runtime.monitor import BackgroundQueue, Monitor
from soapstone.runtime.ownership import Ownership
from soapstone.runtime.peers import GradientCredit, GradientData, GradientOffer, Peers
from soapstone.spec.waits import WaitReason

AddPiece = Callable[[GradientOffer, int, Payload], None]


class OwnedAccumulator(NamedTuple):
    """The sum for one owned chunk, to which each token block adds `term_count` terms.

    If the sum is stored inside a resident accumulator, passes add to it under `lock`.
    """

    matrix: Accumulator
    term_count: int
    lock: threading.Lock
    is_in_accumulator: bool


class _Chunks(NamedTuple):
    """Some chunk `numbers` of `offer`."""

    offer: GradientOffer
    numbers: list[int]


class GradientCollector:
    """Grants its few receive buffers to senders in turn, which bounds fan-in and memory.

    The sender with the fewest buffers gets the next one, so a slow sender cannot hold them all. A
    credit covers several chunks, because small messages cost CPU time too.

    It needs no list of senders: a chunk is complete when each element includes each of the step's
    token blocks once for each use of the parameter. Pieces that this node only passes on go to
    the function in `relays` for their chunk and shard region.

    `mixed_step` is the last step of which another node's terms went into a resident accumulator.
    """

    def __init__(
        self,
        peers: Peers,
        monitor: Monitor,
        ownership: Ownership,
        owned: dict[int, OwnedAccumulator],
        buffers: list[NDArray[np.uint8]],
        check: AccumulatorCheck,
        unpacker: BackgroundQueue,
    ) -> None:
        self._check = check
        self._peers = peers
        self._monitor = monitor
        self._ownership = ownership
        self._owned = owned
        self._buffers = buffers
        self._free_slots = list(range(len(buffers)))
        self._credit_chunk_count = ownership.graph.message_chunk_count
        self._offers: dict[int, deque[_Chunks]] = {}  # Without a credit, by sender.
        self._granted: dict[int, _Chunks] = {}  # By slot.
        self._slot_counts: Counter[int] = Counter()  # By sender.
        self._coverage: dict[tuple[int, int], Coverage] = {}
        self.relays: dict[tuple[int, tuple[int, ...]], AddPiece] = {}
        self.mixed_step: int | None = None
        self._unpacker = unpacker
        peers.register(GradientOffer, self._handle_offer)
        peers.register(GradientData, self._handle_data, self._get_buffers)

    def add_local_piece(
        self,
        step: int,
        chunk: int,
        shard: ParameterShard,
        piece: Accumulator,
        coverage: Coverage,
        rows: NDArray[np.bool_] | slice,
        clears: bool,
    ) -> None:
        """Add this node's `piece` of `shard` to the sum of `chunk`, and zero it if `clears`.

        Only `rows` are nonzero.
        """
        owned = self._owned[chunk]
        if not np.may_share_memory(piece, owned.matrix):
            with owned.lock:
                self._get_piece(chunk, shard.region)[rows] += piece[rows]
            if clears:
                piece[rows] = 0
        self._record_coverage(step, chunk, coverage, piece.size)

    def wait_for_chunk(self, step: int, chunk: int, step_coverage: Coverage) -> Accumulator:
        """Return the complete sum of `chunk`, which the caller must zero before the next step."""
        owned = self._owned[chunk]
        key = (step, chunk)
        expected = Coverage().add(step_coverage, owned.matrix.size * owned.term_count)
        self._monitor.wait_until(
            lambda: self._coverage.get(key, Coverage()).block_count >= expected.block_count,
            WaitReason.GRADIENTS,
        )
        if (coverage := self._coverage.pop(key)) != expected:
            raise RuntimeError(f"chunk {chunk} of step {step} has {coverage}, expected {expected}")
        reach_failpoint("gradient.summed", arrays=[owned.matrix], step=step)
        return owned.matrix

    def check_step_end(self) -> None:
        """Raise if anything arrived besides the sums that were taken."""
        if self._coverage:
            raise RuntimeError(
                f"surplus gradients arrived for (step, chunk) {list(self._coverage)}"
            )

    def _get_piece(self, chunk: int, shard_region: tuple[int, ...]) -> Accumulator:
        return self._owned[chunk].matrix[self._ownership.get_chunk_index(chunk, shard_region)]

    def _record_coverage(self, step: int, chunk: int, coverage: Coverage, size: int) -> None:
        with self._monitor.lock:
            previous = self._coverage.get((step, chunk), Coverage())
            self._coverage[step, chunk] = previous.add(coverage, size)
            self._monitor.notify()

    def _handle_offer(self, peer: int, offer: GradientOffer) -> None:
        if offer.rows == []:
            self._record_offer(offer, offer.chunks)
            return
        chunks = offer.chunks if offer.rows is None else offer.chunks[:1]
        self._offers.setdefault(peer, deque()).append(_Chunks(offer, chunks))
        self._grant_slots()

    def _grant_slots(self) -> None:
        while self._offers and self._free_slots:
            peer = min(self._offers, key=self._slot_counts.__getitem__)
            queue = self._offers.pop(peer)
            offer, chunks = queue.popleft()
            if later_chunks := chunks[self._credit_chunk_count :]:
                queue.appendleft(_Chunks(offer, later_chunks))
            if queue:
                self._offers[peer] = queue
            slot = self._free_slots.pop()
            self._slot_counts[peer] += 1
            self._granted[slot] = _Chunks(offer, chunks[: self._credit_chunk_count])
            self._peers.send(peer, GradientCredit(offer.offer, self._granted[slot].numbers, slot))

    def _get_buffers(self, message: GradientData, payload_bytes: int) -> list[memoryview]:
        return [self._buffers[message.slot][:payload_bytes].data]

    def _handle_data(self, peer: int, message: GradientData) -> None:
        offer, chunks = self._granted.pop(message.slot)
        self._unpacker.submit(partial(self._add_slot, peer, message, offer, chunks))
        if unsent_chunks := chunks[len(message.sizes) :]:
            self._offers.setdefault(peer, deque()).appendleft(_Chunks(offer, unsent_chunks))
            self._grant_slots()

    def _add_slot(
        self, peer: int, message: GradientData, offer: GradientOffer, chunks: list[int]
    ) -> None:
        self._check.add_checksum(self._ownership.get_parameter(chunks[0]), message.checksum)
        data = self._buffers[message.slot]
        expert_rows = self._ownership.get_expert_rows(chunks[0])
        for chunk, size in zip(chunks, message.sizes, strict=False):
            self._add_piece(offer, chunk, Payload(data[:size], message.is_packed, expert_rows))
            data = data[size:]
        with self._monitor.lock:
            self._free_slots.append(message.slot)
            self._slot_counts[peer] -= 1
            self._grant_slots()

    def _add_piece(self, offer: GradientOffer, chunk: int, payload: Payload) -> None:
        add_owned = self._add_owned_piece if offer.rows is None else self._add_owned_rows
        add_piece = self.relays.get((chunk, offer.region), add_owned)
        is_relayed = (chunk, offer.region) in self.relays
        reach_failpoint(
            "gradient.received",
            arrays=[payload.data],
            step=offer.step,
            is_relayed=is_relayed,
            is_packed=payload.is_packed,
        )
        chunks = [chunk] if offer.rows is None else offer.chunks
        if is_relayed or any(self._owned[number].is_in_accumulator for number in chunks):
            self.mixed_step = offer.step
        add_piece(offer, chunk, payload)

    def _add_owned_piece(self, offer: GradientOffer, chunk: int, payload: Payload) -> None:
        piece = self._get_piece(chunk, offer.region)
        with self._owned[chunk].lock:
            payload.add_to(piece)
        self._record_offer(offer, [chunk])

    def _add_owned_rows(self, offer: GradientOffer, first_chunk: int, payload: Payload) -> None:
        rows = np.array(offer.rows)
        columns = slice(*offer.region[2:])
        dtype = self._owned[first_chunk].matrix.dtype
        values = np.zeros((len(rows), columns.stop - columns.start), dtype)
        payload.add_to(values)
        parameter = self._ownership.get_parameter(first_chunk)
        for chunk, index in self._ownership.split_rows(parameter, rows).items():
            with self._owned[chunk].lock:
                self._owned[chunk].matrix[index, columns] += values[: len(index)]
            values = values[len(index) :]
        self._record_offer(offer, offer.chunks)

    def _record_offer(self, offer: GradientOffer, chunks: list[int]) -> None:
        coverage = Coverage(offer.block_count, offer.block_hash)
        for chunk in chunks:
            size = self._get_piece(chunk, offer.region).size
            self._record_coverage(offer.step, chunk, coverage, size)
