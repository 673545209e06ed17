"""Activation transfers. Data moves only after the receiver has reserved its buffer."""

import time
from functools import partial

from soapstone.failpoints import reach_failpoint
from soapstone.graph.operator import Matrix
from soapstone.runtime.monitor import Monitor
from soapstone.runtime.peers import (
    ActivationCredit,
    ActivationData,
    ChannelKey,
    Peers,
    get_byte_views,
)
from soapstone.spec.waits import WaitReason


class Channels:
    """Matches sends with receives by key. Both ends skip a transfer that has no rows.

    A sender learns its receiver from the credit, so it needs no route.
    """

    def __init__(self, peers: Peers, monitor: Monitor) -> None:
        self._peers, self._monitor = peers, monitor
        self._sends: dict[ChannelKey, tuple[Matrix, int, float]] = {}  # With the time of the post.
        self._first_byte_times: dict[ChannelKey, float] = {}
        self._received_checksums: dict[ChannelKey, int] = {}
        self._receives: dict[ChannelKey, Matrix] = {}
        self._credits: dict[ChannelKey, int] = {}  # The node that each credit is from.
        peers.register(ActivationCredit, self._handle_credit)
        peers.register(ActivationData, self._handle_data, self._get_buffers)

    def post_send(self, key: ChannelKey, source: Matrix, checksum: int) -> None:
        """Start sending `source`, which must not change until `wait_for_send` returns."""
        if source.size:
            with self._monitor.lock:
                self._sends[key] = source, checksum, time.monotonic()
                self._start_transfer(key)

    def post_receive(self, key: ChannelKey, peer: int, target: Matrix) -> None:
        """Reserve `target` for the transfer `key` from `peer`."""
        if target.size:
            self._receives[key] = target
            if peer == self._peers.node:
                self._handle_credit(peer, ActivationCredit(key))
            else:
                self._peers.send(peer, ActivationCredit(key))

    def is_sending(self, key: ChannelKey) -> bool:
        """Return whether `wait_for_send` would block."""
        return key in self._sends

    def is_receiving(self, key: ChannelKey) -> bool:
        """Return whether `wait_for_receive` would block."""
        return key in self._receives

    def wait_for_send(self, key: ChannelKey, reason: WaitReason = WaitReason.SLOT) -> None:
        """Block until the source of `key` can be reused."""
        self._monitor.wait_until(lambda: key not in self._sends, reason)

    def wait_for_receive(self, key: ChannelKey, reason: WaitReason = WaitReason.INPUT) -> int:
        """Block until the target of `key` is filled, and return its sender's checksum."""
        self._monitor.wait_until(lambda: key not in self._receives, reason)
        return self._received_checksums.pop(key, 0)

    def _handle_credit(self, peer: int, message: ActivationCredit) -> None:
        self._credits[message.key] = peer
        self._start_transfer(message.key)

    def _start_transfer(self, key: ChannelKey) -> None:
        if key not in self._credits or key not in self._sends:
            return
        peer = self._credits.pop(key)
        source, checksum, post_time = self._sends[key]
        if peer == self._peers.node:
            self._receives.pop(key)[:] = source
            self._received_checksums[key] = checksum
            del self._sends[key]
        else:
            message = ActivationData(key, checksum, time.monotonic() - post_time)
            self._peers.send(peer, message, get_byte_views(source), partial(self._finish_send, key))

    def _finish_send(self, key: ChannelKey) -> None:
        del self._sends[key]
        self._monitor.notify()

    def _get_buffers(self, message: ActivationData, _: int) -> list[memoryview]:
        self._first_byte_times[message.key] = time.monotonic()
        return get_byte_views(self._receives[message.key])

    def _handle_data(self, _: int, message: ActivationData) -> None:
        reach_failpoint("activation.received", arrays=[self._receives[message.key]])
        self._received_checksums[message.key] = message.checksum
        del self._receives[message.key]
        first_byte_time = self._first_byte_times.pop(message.key)
        self._monitor.waits.record_arrival(first_byte_time - message.held_seconds, first_byte_time)
        self._monitor.notify()
