"""Tells an owner whether the node that holds its second copies is starting a step."""

import time
from collections.abc import Callable

from soapstone.runtime.peers import Peers, StartAnswer, StartQuery

QUERY_SECONDS = 0.05
"""The least time between two queries."""


class HolderProbe:
    """Answers other nodes' queries with `is_starting`, and polls one peer without blocking."""

    def __init__(self, peers: Peers, is_starting: Callable[[], bool]) -> None:
        self._peers = peers
        self._is_starting = is_starting
        self._last_answer = False
        self._has_query = False
        self._answer_time = 0.0
        peers.register(StartQuery, self._handle_query)
        peers.register(StartAnswer, self._handle_answer)

    def poll_holder(self, holder: int) -> bool:
        """Return the last answer of node `holder`, and ask again if that is old."""
        if not self._has_query and time.monotonic() > self._answer_time + QUERY_SECONDS:
            self._has_query = True
            self._peers.send(holder, StartQuery())
        return self._last_answer

    def _handle_query(self, peer: int, _: StartQuery) -> None:
        self._peers.send(peer, StartAnswer(self._is_starting()))

    def _handle_answer(self, _: int, answer: StartAnswer) -> None:
        self._last_answer = answer.is_starting
        self._answer_time = time.monotonic()
        self._has_query = False
