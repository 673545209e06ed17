"""Activation transfers. Data moves only after the receiver has reserved its buffer."""

import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.failpoints import reach_failpoint
from soapstone.graph.encoding import BFLOAT16, FLOAT32
from soapstone.graph.operator import Matrix
from soapstone.runtime.monitor import Monitor
from soapstone.runtime.peers import ActivationCredit, ActivationData, ChannelKey, Peers
from soapstone.transport.mesh import Payload
from soapstone.transport.packing import PackedPayload

Callback = Callable[[], None] | None

MIN_PACKED_BYTES = 32 << 10
"""For fewer bytes, the two kernel calls cost more than packing saves."""


class _Send(NamedTuple):
    source: NDArray[np.uint8]
    checksum: int
    post_time: float
    item_bytes: int | None
    on_sent: Callback


@dataclass(slots=True)
class _Receive:
    """A reserved `target`, of which the first `size_bytes` arrive from `first_byte_time` on."""

    target: NDArray[np.uint8]
    on_arrival: Callback
    size_bytes: int = 0
    first_byte_time: float | None = None


class Channels:
    """Matches sends with receives by key. Calls and callbacks have the monitor's lock.

    A sender learns its receiver from the credit, so it needs no route.
    """

    def __init__(self, peers: Peers, monitor: Monitor) -> None:
        self._peers = peers
        self._monitor = monitor
        self._sends: dict[ChannelKey, _Send] = {}
        self._receives: dict[ChannelKey, _Receive] = {}
        self._received_checksums: dict[ChannelKey, int] = {}
        self._credits: dict[ChannelKey, int] = {}  # The node that each credit is from.
        self._codecs = {
            size: peers.create_float_codec(ActivationData, size)
            for size in (BFLOAT16.dtype.itemsize, FLOAT32.dtype.itemsize)
        }
        peers.register(ActivationCredit, self._handle_credit)
        peers.register(ActivationData, self._handle_data, self._get_buffers)

    def post_send(
        self,
        key: ChannelKey,
        source: Matrix,
        checksum: int,
        on_sent: Callback,
        may_pack: bool = False,
    ) -> None:
        """Start sending the contiguous `source`, which must not change while `is_sending`."""
        is_packed = may_pack and source.nbytes >= MIN_PACKED_BYTES
        item_bytes = source.itemsize if is_packed and source.itemsize in self._codecs else None
        self._sends[key] = _Send(
            _get_bytes(source), checksum, time.monotonic(), item_bytes, on_sent
        )
        self._start_transfer(key)

    def post_receive(
        self, key: ChannelKey, peer: int, target: Matrix, on_arrival: Callback = None
    ) -> None:
        """Reserve the contiguous `target`, whose start the transfer `key` from `peer` fills."""
        self._receives[key] = _Receive(_get_bytes(target), on_arrival)
        if peer == self._peers.node:
            self._handle_credit(peer, ActivationCredit(key))
        else:
            self._peers.send(peer, ActivationCredit(key))

    def is_sending(self, key: ChannelKey) -> bool:
        """Return whether the source of `key` is still needed."""
        return key in self._sends

    def is_receiving(self, key: ChannelKey) -> bool:
        """Return whether the target of `key` is still incomplete."""
        return key not in self._received_checksums

    def pop_checksum(self, key: ChannelKey) -> int:
        """Return the sender's checksum of the complete transfer `key`."""
        return self._received_checksums.pop(key)

    def _handle_credit(self, peer: int, message: ActivationCredit) -> None:
        self._credits[message.key] = peer
        self._start_transfer(message.key)

    def _start_transfer(self, key: ChannelKey) -> None:
        if key not in self._credits or key not in self._sends:
            return
        peer = self._credits.pop(key)
        source, checksum, post_time, item_bytes, _ = self._sends[key]
        if peer == self._peers.node:
            self._receives[key].target[: len(source)] = source
            self._finish_send(key)
            self._finish_receive(key, checksum)
        else:
            message = ActivationData(key, checksum, time.monotonic() - post_time, item_bytes)
            payload = self._build_payload(message, source) if len(source) else []
            self._peers.send(peer, message, payload, partial(self._finish_send, key))

    def _build_payload(self, message: ActivationData, array: NDArray[np.uint8]) -> Payload:
        if message.item_bytes is None:
            return [array.data]
        return PackedPayload(array.data, self._codecs[message.item_bytes])

    def _finish_send(self, key: ChannelKey) -> None:
        with self._monitor.lock:
            if on_sent := self._sends.pop(key).on_sent:
                on_sent()
            self._monitor.notify()

    def _get_buffers(self, message: ActivationData, size_bytes: int) -> Payload:
        receive = self._receives[message.key]
        receive.size_bytes = size_bytes
        receive.first_byte_time = time.monotonic()
        return self._build_payload(message, receive.target[:size_bytes])

    def _handle_data(self, _: int, message: ActivationData) -> None:
        receive = self._receives[message.key]
        if (start_time := receive.first_byte_time) is not None:
            reach_failpoint("activation.received", arrays=[receive.target[: receive.size_bytes]])
            self._monitor.waits.record_arrival(start_time - message.held_seconds, start_time)
        self._finish_receive(message.key, message.checksum)

    def _finish_receive(self, key: ChannelKey, checksum: int) -> None:
        self._received_checksums[key] = checksum
        if on_arrival := self._receives.pop(key).on_arrival:
            on_arrival()
        self._monitor.notify()


def _get_bytes(matrix: Matrix) -> NDArray[np.uint8]:
    return matrix.reshape(-1).view(np.uint8)
