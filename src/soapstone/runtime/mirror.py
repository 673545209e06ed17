"""A second copy of an owner's chunks, which its twin keeps up to date from mean gradients.

The twin is another replica of the owner's stage, and the second holder of its chunks. It runs the
same update, so one message replaces both the weights and the commit (journal/twin-holders.md).
"""

from collections import deque
from collections.abc import Callable, Mapping
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.failpoints import reach_failpoint
from soapstone.graph.graph import Graph
from soapstone.graph.operator import Matrix
from soapstone.kernels.gradient_packing import (
    get_max_gradient_bytes,
    pack_gradient,
    unpack_gradient,
)
from soapstone.kernels.threadpool.pool import use_calling_thread
from soapstone.optimizer.adamw import Update
from soapstone.program.row_lookups import find_packed_chunks, find_sparse_tables
from soapstone.runtime.integrity.owned_chunks import OwnedChunkCheck
from soapstone.runtime.monitor import BackgroundQueue, Monitor
from soapstone.runtime.parameters import Parameters
from soapstone.runtime.peers import MeanGradient, MeanGradientCredit, Peers, get_byte_views
from soapstone.spec.errors import CorruptionError


class Twins(NamedTuple):
    """The indices of the node that mirrors this node's chunks, and of the one that it mirrors."""

    twin: int | None = None
    mirrored: int | None = None


class MirrorSender:
    """Sends the mean `gradients` of all owned chunks to node `twin`, if there is one.

    Tables that are only looked up come last, because no task waits for them.
    """

    def __init__(
        self,
        graph: Graph,
        peers: Peers,
        monitor: Monitor,
        twin: int | None,
        gradients: Mapping[int, Matrix],
        get_checksum: Callable[[int], int],
    ) -> None:
        self._peers = peers
        self._monitor = monitor
        self._twin = twin
        self._gradients = gradients
        self._get_checksum = get_checksum
        tables = find_sparse_tables(graph)
        self._order = sorted(gradients, key=lambda n: (graph.chunks[n].parameter in tables, n))
        self._packed_numbers = find_packed_chunks(graph, gradients) if twin is not None else set()
        self._buffer = _allocate_buffer(gradients, self._packed_numbers)
        self._unsent: deque[int] = deque()
        self._has_credit = False
        self.is_sending = False
        peers.register(MeanGradientCredit, self._handle_credit)

    def start_sending(self) -> None:
        """Send the gradients, which must not change until `wait_until_sent` returns."""
        if self._twin is not None:
            with self._monitor.lock:
                self._unsent.extend(self._order)
                self._use_credit()

    def wait_until_sent(self) -> None:
        """Block until the gradients may be overwritten."""
        self._monitor.wait_until(lambda: not self._unsent)

    def _handle_credit(self, _: int, credit: MeanGradientCredit) -> None:
        self._has_credit = True
        self._use_credit()

    def _use_credit(self) -> None:
        if self._has_credit and self._unsent and not self.is_sending:
            self._has_credit = False
            self.is_sending = True
            self._send_chunk(self._unsent[0])

    def _send_chunk(self, number: int) -> None:
        assert self._twin is not None
        gradient = self._gradients[number]
        is_packed = number in self._packed_numbers
        payload = self._buffer[: pack_gradient(self._buffer, gradient)] if is_packed else gradient
        message = MeanGradient(number, self._get_checksum(number))
        self._peers.send(self._twin, message, get_byte_views(payload), self._finish_chunk)

    def _finish_chunk(self) -> None:
        with self._monitor.lock:
            self._unsent.popleft()
            if self._unsent:
                self._send_chunk(self._unsent[0])
            else:
                self.is_sending = False
                self._monitor.notify()


class Mirror:
    """The `states` and `gradients` of the chunks of node `owner`, or none.

    A thread of its own updates and publishes each chunk as its gradient arrives, so a task waits
    only for the weights that it uses. The controller compares the result with the owner's.
    """

    def __init__(
        self,
        graph: Graph,
        peers: Peers,
        monitor: Monitor,
        owner: int | None,
        parameters: Parameters,
    ) -> None:
        self.states = parameters.mirrored_states
        self.gradients = parameters.mirrored_gradients
        self.chunk_check = OwnedChunkCheck(
            graph, self.states, self.gradients, parameters.accumulator_check, parameters.row_codes
        )
        self._packed_numbers = find_packed_chunks(graph, self.states)
        self._buffer = _allocate_buffer(self.gradients, self._packed_numbers)
        self._packed = self._buffer
        self._peers = peers
        self._monitor = monitor
        self._owner = owner
        self._publish_chunk = parameters.exchange.publish_mirrored_chunk
        self._missing_count = 0
        self._outdated_count = 0
        self._arrived: list[MeanGradient] = []
        self._update_chunk: Callable[[MeanGradient], None] | None = None
        self._updater = BackgroundQueue("mirror-updater", monitor)
        peers.register(MeanGradient, self._handle_gradient, self._get_buffers)

    def publish_chunks(self, step: int) -> None:
        """Declare that `states` hold the update of `step` as they are."""
        for number in self.states:
            self._publish_chunk(step, number)

    def start_receiving(self) -> None:
        """Let the owner overwrite `gradients`. Those of an overflowed step are discarded."""
        if self._owner is not None:
            self._monitor.wait_until(lambda: not (self._missing_count or self._outdated_count))
            self._missing_count = len(self.states)
            self._arrived = []
            self._update_chunk = None
            self._peers.send(self._owner, MeanGradientCredit())

    def start_update(self, step: int, update: Update) -> None:
        """Apply `update` with the gradients that arrive after `start_receiving`."""
        with self._monitor.lock:
            self._outdated_count = len(self.states)
            self._update_chunk = partial(self._apply_gradient, step, update)
            self._submit_arrived()

    def is_updated(self) -> bool:
        """Return whether the last update has been applied to all chunks."""
        return not self._outdated_count

    def wait_until_updated(self) -> None:
        """Block a thread other than the executor's until `is_updated`."""
        self._monitor.wait_in_background(self.is_updated)

    def close(self) -> None:
        """End the updating thread."""
        self._updater.close()

    def _get_buffers(self, message: MeanGradient, payload_bytes: int) -> list[memoryview]:
        if message.chunk in self._packed_numbers:
            self._packed = self._buffer[:payload_bytes]
            return get_byte_views(self._packed)
        return get_byte_views(self.gradients[message.chunk])

    def _handle_gradient(self, _: int, message: MeanGradient) -> None:
        if message.chunk in self._packed_numbers:
            try:
                unpack_gradient(self.gradients[message.chunk], self._packed)
            except ValueError as error:
                raise CorruptionError(f"a packed gradient changed in memory: {error}") from None
        self._missing_count -= 1
        self._arrived.append(message)
        self._submit_arrived()
        if not self._missing_count:
            self._monitor.notify()

    def _submit_arrived(self) -> None:
        if self._update_chunk:
            for message in self._arrived:
                self._updater.submit(partial(self._update_chunk, message))
            self._arrived = []

    def _apply_gradient(self, step: int, update: Update, message: MeanGradient) -> None:
        reach_failpoint("mirror.received", arrays=[self.gradients[message.chunk]], step=step)
        with use_calling_thread():
            self.chunk_check.update_mirrored_chunk(message.chunk, update, message.checksum)
        with self._monitor.lock:
            self._outdated_count -= 1
            self._publish_chunk(step, message.chunk)
            if not self._outdated_count:
                self._monitor.notify_background()


def _allocate_buffer(gradients: Mapping[int, Matrix], numbers: set[int]) -> NDArray[np.uint8]:
    """Return memory for the packed gradient of any of the chunks `numbers`."""
    element_count = max((len(gradients[number]) for number in numbers), default=0)
    return np.empty(get_max_gradient_bytes(element_count), np.uint8)
