"""The start of a term: fence the witnesses, find the highest state, and restore it if necessary."""

import logging
from collections.abc import Collection, Mapping
from dataclasses import dataclass
from math import inf

from msgspec.structs import replace

from soapstone.controller.log import quorum
from soapstone.controller.log.peers import LogEnvironment, Peer, draw_later_number, may_replace
from soapstone.controller.log.stored_log import Head, StoredLog
from soapstone.controller.metadata.store import Transaction
from soapstone.controller.timeouts import Timeouts
from soapstone.protocol.witness import (
    LogState,
    Position,
    Promise,
    ReadPage,
    Witness,
    WitnessHello,
    add_epoch_end,
)

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class Evidence:
    """What a controller knows about the metadata at the start of a term, from outside the store."""

    last_state: LogState | None = None  # The highest that it has seen.
    store_id: str = ""  # etcd's cluster id, which a restored snapshot changes.
    has_stored_replicas: bool | None = False  # Whether any node has a replica, None if unknown.
    has_lost_keys: bool = False  # The store has dropped corrupt entries.
    promised_epoch: int = 0  # The highest that a connected node has promised, to any log.
    wait_seconds: float = 0.0  # For every witness, since `last_state` may be as old as the store.


class Takeover:
    """Decides from which state a term continues. `best` is the highest of all that have answered.

    While it `is_overriding`, too few answers begin a new timeline instead of a wait. Once enough
    have answered, it waits up to `wait_seconds` for the others, which are the `awaited_witnesses`.
    """

    def __init__(
        self,
        stored: StoredLog,
        peers: Mapping[str, Peer],
        environment: LogEnvironment,
        timeouts: Timeouts,
        evidence: Evidence,
    ) -> None:
        self.best: LogState | None = None
        self.is_overriding = False
        self.is_copying = False
        self.wait_seconds = evidence.wait_seconds
        self.awaited_witnesses: list[Witness] = []
        self._wait_deadline = inf
        self._stored = stored
        self._peers = peers
        self._environment = environment
        self._timeouts = timeouts
        self._evidence = evidence
        self._epoch = 0
        self._is_empty = stored.head == Head() and not stored.has_entries()
        self._started_at = environment.get_time()
        self._next_head: Head | None = None
        self._copied: tuple[Position, str] | None = None
        self._page_due_at = 0.0
        self.reference = self._select_reference()

    @property
    def is_rollback(self) -> bool:
        """Whether the store may lack released transactions."""
        return self._stored.head.fault is not None

    @property
    def awaits_predecessor(self) -> bool:
        """Whether the store has only a stand-in for a lost log, whose witnesses are unknown."""
        head = self._stored.head
        if not (head.has_predecessor and head.state):
            return False
        return self.best is None or self.best.log_id == head.state.log_id

    def list_fenced(self) -> list[Peer]:
        """Return the peers with a replica of this cluster that have promised this term's epoch."""
        return [
            peer
            for peer in self._peers.values()
            if peer.status.promised_epoch == self._epoch and peer.get_own_state(self.reference)
        ]

    def find_source(self) -> Peer | None:
        """Return a peer that has `best`, unless the store has it."""
        if self.best is None or self.best.position == self._get_store_position():
            return None
        peers = [p for p in self.list_fenced() if p.status.state == self.best]
        return min(peers, key=lambda peer: (peer.is_late, peer.hello.name), default=None)

    def is_missing_released(self) -> bool:
        """Return whether a transaction after `best` is known to have been released."""
        states = filter(None, (self.reference, *self._list_replica_states()))
        best = self.best
        return best is not None and any(
            state.log_id == best.log_id and state.released > best.position for state in states
        )

    def advance(self, retired_ids: set[str]) -> tuple[Position, LogState] | None:
        """Return the store's position and the term's first state, once the store has `best`."""
        self._stored.settle_entries()
        self._record_evidence()
        self._fence_replicas()
        fenced = self.list_fenced()
        states = [peer.status.state for peer in fenced if peer.status.state]
        if self._get_store_position() is not None and self._stored.head.state:
            states.insert(0, self._stored.head.state)
        self.best = quorum.select_highest(states) if states else None
        fenced_ids = {peer.status.replica_id for peer in fenced}
        proposed = self.best
        has_quorum = self._has_quorum(fenced_ids, retired_ids)
        if not has_quorum and self._withdraw_proposal(fenced, retired_ids):
            has_quorum = self._has_quorum(fenced_ids, retired_ids)
        settled_ids = fenced_ids | retired_ids
        self.awaited_witnesses = self._list_awaited(proposed, settled_ids) if has_quorum else []
        has_quorum &= not self.awaited_witnesses
        source = self.find_source()
        is_incomplete = self.best is None and self._stored.head.fault == "partial"
        self.is_copying = has_quorum or (self.is_overriding and not is_incomplete)
        if not self.is_copying or (source is not None and not self._copy_replica(source)):
            return None
        if self.is_rollback:
            corrupt_keys = set(self._stored.list_corrupt_keys())
            self._stored.write_entries(dict.fromkeys(corrupt_keys))
        state = self.best or self._create_state()
        first = replace(
            state,
            position=Position(state.position.timeline, self._epoch, state.position.sequence + 1),
            epoch_ends=add_epoch_end(state.epoch_ends, state.position),
        )
        return state.position, first if has_quorum else self._begin_timeline(first, fenced)

    def _select_reference(self) -> LogState | None:
        stored = self._stored.head.state
        seen = self._evidence.last_state
        if seen is None or (stored is None and seen.is_provisional and not seen.witness_sets):
            return stored
        if stored is None or stored.log_id != seen.log_id:
            return seen if may_replace(seen, stored) else stored
        return quorum.select_highest([stored, seen])

    def _list_replica_states(self) -> list[LogState]:
        return [s for peer in self._peers.values() if (s := peer.get_own_state(self.reference))]

    def _get_store_position(self) -> Position | None:
        head = self._stored.head
        return head.state.position if head.state and head.fault in (None, "old") else None

    def _record_evidence(self) -> None:
        head = self._stored.head
        if self._next_head is None and head.fault in (None, "old"):
            has_replicas = head.state is None or head.state.witness_sets
            if has_replicas and (self._evidence.has_lost_keys or self._stored.list_corrupt_keys()):
                self._next_head = replace(head, fault="corrupt")
            elif not head.has_predecessor and self._is_predated(head.state):
                self._next_head = replace(head, fault="old", has_predecessor=True)
            elif head.fault is None and self._is_store_old():
                self._next_head = replace(head, fault="old")
        if self._next_head is not None:  # A write that has timed out is repeated as it was.
            self._stored.write_head(self._next_head, Transaction())
            logger.warning("the metadata in the store is %s", self._stored.head.fault)
            self._next_head = None

    def _is_predated(self, state: LogState | None) -> bool:
        return any(peer.predates(state) for peer in self._peers.values())

    def _is_store_old(self) -> bool:
        head = self._stored.head
        evidence = self._evidence
        if head.state is not None and head.store_id != evidence.store_id:
            return True
        if self._is_empty and (
            evidence.has_stored_replicas
            or any(p.hello.has_joined and not p.is_foreign(None) for p in self._peers.values())
        ):
            return True
        states = filter(None, (self.reference, *self._list_replica_states()))
        return any(is_ahead(state, head.state) for state in states)

    def _fence_replicas(self) -> None:
        peers = [peer for peer in self._peers.values() if not peer.is_foreign(self.reference)]
        promised_epochs = [self._evidence.promised_epoch, *(p.status.promised_epoch for p in peers)]
        highest = find_highest_epoch(self.reference, promised_epochs)
        if highest > self._epoch or not self._epoch:
            self._stored.verify_head()  # A deposed controller must not fence its successor.
            self._epoch = draw_later_number(self._environment, highest, 1000)
            for peer in peers:
                peer.due_at = 0.0
        now = self._environment.get_time()
        for peer in peers:
            is_due = peer.status.promised_epoch < self._epoch and now >= peer.due_at
            if is_due and peer.get_own_state(self.reference):
                peer.due_at = now + self._timeouts.retry_seconds
                self._environment.send_to_witness(peer.hello.name, Promise(self._epoch))

    def _has_quorum(self, fenced_ids: set[str], retired_ids: set[str]) -> bool:
        if self.awaits_predecessor:
            return False
        if self.best is None:  # The nodes of lost metadata need a moment to connect.
            age_seconds = self._environment.get_time() - self._started_at
            is_unknown = self._is_empty and self._evidence.has_stored_replicas is None
            is_early = is_unknown and age_seconds < self._timeouts.settle_seconds
            return not (self.is_rollback or is_early)
        state = replace(self.best, retired_ids=(*self.best.retired_ids, *retired_ids))
        return quorum.may_take_over(state, fenced_ids) and not (
            self.is_rollback
            and (self.is_missing_released() or not quorum.may_restore(state, fenced_ids))
        )

    def _withdraw_proposal(self, fenced: list[Peer], retired_ids: set[str]) -> bool:
        """Remove the set that the last term has proposed from `best`, if it was never released."""
        if (best := self.best) is None or self.is_rollback:
            return False
        old_sets = best.witness_sets[:1]
        lacking_ids = {
            peer.status.replica_id
            for peer in fenced
            if (state := peer.status.state) and state.witness_sets == old_sets
        }
        all_retired_ids = (*best.retired_ids, *retired_ids)
        if not quorum.is_unreleased_proposal(
            replace(best, retired_ids=all_retired_ids), lacking_ids
        ):
            return False
        self.best = replace(best, witness_sets=old_sets)
        return True

    def _list_awaited(self, state: LogState | None, settled_ids: set[str]) -> list[Witness]:
        """Those that have answered may all be stale, if their disks were rolled back too."""
        now = self._environment.get_time()
        self._wait_deadline = min(self._wait_deadline, now + self.wait_seconds)
        if state is None or self.is_overriding or now >= self._wait_deadline:
            return []
        return [w for w in quorum.list_witnesses(state) if w.replica_id not in settled_ids]

    def _copy_replica(self, source: Peer) -> bool:
        """Restore the page that has arrived, and ask for the next. Return True after the last."""
        assert self.best is not None
        if self._stored.head.fault != "partial":
            self._next_head = Head(self.best, fault="partial")
            self._record_evidence()
        if self._copied is None or self._copied[0] != self.best.position:
            self._copied = (self.best.position, "")
            self._page_due_at = 0.0
        pages = (peer.page for peer in self.list_fenced() if peer.page)
        if page := next((p for p in pages if (p.position, p.after) == self._copied), None):
            self._stored.restore_page(page)
            if not page.entries:
                return True
            self._copied = (page.position, max(page.entries))
            self._page_due_at = 0.0
        if (now := self._environment.get_time()) >= self._page_due_at:
            self._page_due_at = now + self._timeouts.retry_seconds
            source.is_late = True  # Until it answers, a repetition prefers another source.
            self._environment.send_to_witness(source.hello.name, ReadPage(self._copied[1]))
        return False

    def _create_state(self) -> LogState:
        reference = self.reference
        log_id = reference.log_id if reference else self._draw_log_id()
        return LogState(log_id=log_id, position=Position(), is_provisional=self._is_empty)

    def _draw_log_id(self) -> str:
        milliseconds = int(self._environment.get_unix_time() * 1000)
        return f"{milliseconds:012x}{self._environment.draw_number(1 << 64):016x}"

    def _begin_timeline(self, state: LogState, fenced: list[Peer]) -> LogState:
        states = filter(None, (state, self.reference, *self._list_replica_states()))
        highest = max(item.position.timeline for item in states)
        timeline = draw_later_number(self._environment, highest, 1)
        logger.warning("an override begins timeline %x", timeline)
        members = quorum.select_witnesses(quorum.WitnessCandidate(peer.witness) for peer in fenced)
        return replace(
            state,
            position=replace(state.position, timeline=timeline),
            witness_sets=(members,) if members else (),
            retired_ids=(),
            is_provisional=False,
        )


def has_enough_witnesses(head: Head, hellos: Collection[WitnessHello]) -> bool:
    """Return whether a term that finds `head` could serve with the sessions of `hellos`.

    The active controller and the standbys all use this, so equal sessions never cause a takeover.
    """
    peers = [Peer(hello, hello.status) for hello in hellos if hello.status.error is None]
    states = [state for peer in peers if (state := peer.get_own_state(head.state))]
    best = quorum.select_highest([*states, *filter(None, [head.state])]) if states else head.state
    host_count = quorum.count_hosts(peer.witness for peer in peers if not peer.is_foreign(best))
    if best is None or not best.witness_sets:
        return host_count > 0
    if host_count < min(quorum.COPY_COUNT, quorum.count_hosts(best.witness_sets[-1])):
        return False  # Retired witnesses are not awaited, but others must replace them.
    replica_ids = {peer.status.replica_id for peer in peers}
    names = {peer.hello.name for peer in peers}
    replaced = (item for item in quorum.list_witnesses(best) if item.name in names)
    best = replace(best, retired_ids=(*best.retired_ids, *(item.replica_id for item in replaced)))
    return quorum.may_take_over(best, replica_ids) and (
        head.fault is None or quorum.may_restore(best, replica_ids)
    )


def is_ahead(state: LogState, stored: LogState | None) -> bool:
    """Return whether `state` proves that the store, which is at `stored`, was rolled back."""
    return stored is None or quorum.select_highest([stored, state]) is not stored


def find_highest_epoch(state: LogState | None, promised_epochs: list[int]) -> int:
    """Return the epoch that a new one must exceed."""
    return max([state.position.epoch if state else 0, *promised_epochs])
