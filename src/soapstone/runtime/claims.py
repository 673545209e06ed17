"""The messages with which workers claim micro-batches from the dispatcher on node 0."""

import time
from collections.abc import Mapping, Sequence

from soapstone.runtime.dispatcher import Dispatcher
from soapstone.runtime.monitor import Monitor
from soapstone.runtime.peers import Claim, ClaimAnswer, Peers

DISPATCHER_NODE = 0


class Claims:
    """A node has at most one claim open, and none when it joins the sum that ends the step."""

    def __init__(self, peers: Peers, monitor: Monitor) -> None:
        self._peers, self._monitor, self._sequence = peers, monitor, 0
        self._dispatcher = Dispatcher({}, 0.0)
        self._early: list[tuple[int, Claim]] = []
        self._answers: list[ClaimAnswer] = []
        peers.register(Claim, self._handle_claim)
        peers.register(ClaimAnswer, self._handle_answer)

    def open_step(self, queues: Mapping[int, Sequence[int]]) -> None:
        """Begin a step with the scheduled micro-batches of each node. All nodes call this."""
        with self._monitor.lock:
            self._sequence += 1
            if self._peers.node == DISPATCHER_NODE:
                self._dispatcher = Dispatcher(queues, time.monotonic())
            early, self._early = self._early, []
            for peer, claim in early:
                self._handle_claim(peer, claim)

    def send_claim(self, seconds: float | None) -> None:
        """Ask for a micro-batch to follow the one that starts now. The last took `seconds`."""
        claim = Claim(self._sequence, seconds)
        if self._peers.node == DISPATCHER_NODE:
            with self._monitor.lock:
                self._handle_claim(DISPATCHER_NODE, claim)
        else:
            self._peers.send(DISPATCHER_NODE, claim)

    def wait_for_answer(self) -> int | None:
        """Return the micro-batch that the open claim was given, if any."""
        self._monitor.wait_until(lambda: self._answers)
        return self._answers.pop().micro_batch

    def _handle_claim(self, peer: int, claim: Claim) -> None:
        if claim.sequence > self._sequence:
            self._early.append((peer, claim))
            return
        number = self._dispatcher.claim_micro_batch(peer, claim.seconds, time.monotonic())
        if peer == DISPATCHER_NODE:
            self._handle_answer(peer, ClaimAnswer(number))
        else:
            self._peers.send(peer, ClaimAnswer(number))

    def _handle_answer(self, _: int, answer: ClaimAnswer) -> None:
        self._answers.append(answer)
        self._monitor.notify()
