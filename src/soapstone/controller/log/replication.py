"""Sends the log's transactions to witnesses, and brings those that have missed some up to date."""

from soapstone.controller.log.peers import LogEnvironment, Peer
from soapstone.controller.log.stored_log import StoredLog
from soapstone.controller.metadata.store import DeposedError
from soapstone.protocol.witness import Append, KeyChanges, LogState, Position, Progress, Promise

MAX_SHARED_PAGES = 32
MAX_IN_FLIGHT_COUNT = 4
"""A witness that is further behind gets the later transactions as one, for one fsync."""


class Replicator:
    """A copy's pages are read between transactions, and are sent in order with them.

    So every request leaves a replica, or the part that it has of a copy, at exactly one position.
    """

    def __init__(
        self, stored: StoredLog, environment: LogEnvironment, retry_seconds: float
    ) -> None:
        self._stored = stored
        self._environment = environment
        self._retry_seconds = retry_seconds
        self._pages: dict[tuple[Position, str], tuple[KeyChanges, str | None]] = {}

    def send_change(
        self, peer: Peer, previous: Position, state: LogState, change: KeyChanges
    ) -> None:
        """Send the transaction from `previous` to `state`, if `peer` has been sent all before."""
        self._pages.clear()
        if peer.sent is None and peer.is_working and peer.progress == Progress(previous):
            peer.sent = peer.progress
        if peer.sent and peer.sent.position == previous and _has_capacity(peer):
            self._send_append(peer, peer.sent, state, change, peer.sent.last_key)

    def check_deadline(self, peer: Peer, state: LogState) -> None:
        """Give up the requests that `peer` has not confirmed in time, and ask for its status."""
        now = self._environment.get_time()
        if (peer.in_flight or not peer.is_working) and now >= peer.due_at:
            peer.forget_sent()
            peer.is_late = True
            peer.due_at = now + self._retry_seconds
            self._environment.send_to_witness(peer.hello.name, Promise(state.position.epoch))

    def synchronize(self, peer: Peer, state: LogState) -> bool:
        """Send `peer` what it has missed, or its copy's next page. Return whether there was any."""
        if not peer.is_working:
            return False
        is_behind = peer.sent is None or peer.sent.position != state.position
        if is_behind and peer.in_flight:
            return False
        if is_behind:
            self._send_missed(peer, state)
        sent, copy = peer.sent, peer.status.copy
        if sent and copy and sent.last_key == copy.last_key and _has_capacity(peer):
            self._send_page(peer, sent, state)
            return True
        return is_behind

    def verify_reads(self, state: LogState) -> None:
        """End the term if the store has changed, or if a replica must replace corrupt entries."""
        self._stored.verify_head()
        self.check_corruption(state)

    def check_corruption(self, state: LogState) -> None:
        """End the term if a replica must replace corrupt entries."""
        if state.witness_sets and (keys := self._stored.list_corrupt_keys()):
            raise DeposedError(f"the metadata value of key {keys[0]!r} is corrupt")

    def _send_missed(self, peer: Peer, state: LogState) -> None:
        for progress in filter(None, (peer.progress, peer.status.copy)):
            if progress.position == state.position:
                peer.sent = progress
                return
            if change := self._stored.read_changes(progress.position, state.position):
                self.verify_reads(state)
                self._send_append(peer, progress, state, change, progress.last_key)
                return
        self._send_page(peer, None, state)

    def _send_page(self, peer: Peer, previous: Progress | None, state: LogState) -> None:
        """Concurrent copies share their reads, as do those of a migrated log's first witnesses."""
        after = (previous and previous.last_key) or ""
        if (state.position, after) not in self._pages:
            page = self._stored.read_page(after)
            self.verify_reads(state)
            self._pages = dict([*self._pages.items()][1 - MAX_SHARED_PAGES :])
            self._pages[state.position, after] = page
        change, last_key = self._pages[state.position, after]
        self._send_append(peer, previous, state, change, last_key)

    def _send_append(
        self,
        peer: Peer,
        previous: Progress | None,
        state: LogState,
        change: KeyChanges,
        last_key: str | None,
    ) -> None:
        if not peer.in_flight:
            peer.due_at = self._environment.get_time() + self._retry_seconds
        peer.sent = Progress(state.position, last_key)
        peer.in_flight.append(peer.sent)
        request = Append(
            epoch=state.position.epoch,
            previous=previous,
            state=state,
            change=change,
            last_key=last_key,
        )
        self._environment.send_to_witness(peer.hello.name, request)


def _has_capacity(peer: Peer) -> bool:
    return len(peer.in_flight) < MAX_IN_FLIGHT_COUNT
