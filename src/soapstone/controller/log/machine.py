"""The metadata log during one term, as a state machine without threads, sockets or clocks."""

import logging
from collections.abc import Iterable
from math import inf
from typing import NamedTuple

from msgspec.structs import replace

from soapstone.controller.log import quorum
from soapstone.controller.log.batching import Request, changes_prefix, find_refusal, select_batch
from soapstone.controller.log.peers import LogEnvironment, Peer, draw_later_number
from soapstone.controller.log.problems import (
    NO_WITNESS_PROBLEM,
    describe_release_problem,
    describe_takeover_problem,
)
from soapstone.controller.log.replication import Replicator
from soapstone.controller.log.signature import renew_signature, sign_registry
from soapstone.controller.log.stored_log import Head, StoredLog, add_journal_item
from soapstone.controller.log.takeover import Evidence, Takeover, is_ahead
from soapstone.controller.log.witness_sets import NodeRoles, WitnessSelector
from soapstone.controller.metadata.layout import Term
from soapstone.controller.metadata.store import (
    DeposedError,
    MetadataStore,
    Outcome,
    Transaction,
    WriteRefusedError,
)
from soapstone.controller.timeouts import Timeouts
from soapstone.protocol.api import LogStatus, WitnessStatus
from soapstone.protocol.witness import (
    FromWitness,
    KeyChanges,
    LogState,
    Page,
    Position,
    Witness,
    WitnessHello,
    has_other_history,
)

logger = logging.getLogger(__name__)

SELECTION_SECONDS = 0.25
# A selection takes about 20 us for each node. A new or lost session causes one at once.
SELECTION_SECONDS_PER_NODE = 0.002


class _Write(NamedTuple):
    """The transaction from `previous` to `state`, which applies `requests`."""

    previous: Position
    state: LogState
    conditions: dict[str, bytes | None]
    change: KeyChanges
    requests: list[Request]


class MetadataLog:
    """Writes one batch of requests at a time: to `store`, and then to the witnesses.

    `state` is the store's, and None until the `takeover` has written. The log `is_serving` once
    a transaction of this term is released. The store may have the batch `unreleased`, a list that
    is replaced and never changed. `advance` raises `DeposedError` when the term must end,
    and may be called again after `MetadataUnavailableError`. Messages may be lost or reordered.
    """

    def __init__(
        self,
        store: MetadataStore,
        term: Term,
        environment: LogEnvironment,
        timeouts: Timeouts,
        evidence: Evidence,
        operator_token: str = "",
    ) -> None:
        self.state: LogState | None = None
        self.is_serving = False
        self.peers: dict[str, Peer] = {}
        self._stored = StoredLog(store, term)
        self.takeover = Takeover(self._stored, self.peers, environment, timeouts, evidence)
        self._selector = WitnessSelector(
            self.peers, timeouts.repair_seconds, environment.get_time()
        )
        self._replicator = Replicator(self._stored, environment, timeouts.retry_seconds)
        self._environment = environment
        self._timeouts = timeouts
        self._store_id = evidence.store_id
        self._needs_witness = evidence.has_stored_replicas is None
        self._token = operator_token
        self._waiting: list[Request] = []
        self._write: _Write | None = None  # The store may or may not have it.
        self._attempted_write: _Write | None = None
        self.unreleased: list[Request] = []
        self._unreleased_since = inf
        self._growing_since = inf  # Requests wait for the copies that give them two witnesses.
        self._confirmed: dict[str, Position] = {}  # By replica id, within this term's epoch.
        self._followers: list[Peer] = []
        self._retired_ids: tuple[str, ...] = ()
        self._selected_at = -inf
        self._is_timeline_due = False
        self._pulsed_at = environment.get_time()
        self._probe: Request | None = None  # The write that follows a late pulse.

    @property
    def has_missed_pulse(self) -> bool:
        """Whether another term may have begun and been undone by a restore. Thread-safe.

        The store then still names this term, so only a released write can confirm it.
        """
        is_late = self._get_time() - self._pulsed_at > self._timeouts.silence_seconds
        return is_late or (self._probe is not None and self._probe.outcome is None)

    @property
    def roles(self) -> NodeRoles | None:
        """The roles by which the witnesses are selected, once `update_nodes` has set any."""
        return self._selector.roles

    @property
    def lacks_witness(self) -> bool:
        """Whether requests wait for the first witness. Thread-safe.

        A log without one may only stand in for lost metadata, whose nodes will replace it.
        """
        return self._needs_witness and self.state is not None and not self.state.witness_sets

    def record_pulse(self, started_at: float) -> None:
        """Record that the store has applied a pulse that was sent at `started_at`."""
        if self._get_time() - self._pulsed_at > self._timeouts.silence_seconds:
            if self._probe is not None:
                self.cancel(self._probe)
            self._probe = self.submit(Transaction())
        self._pulsed_at = started_at

    def submit(self, transaction: Transaction) -> Request:
        """Return the request that will have the outcome of `transaction`."""
        request = Request(transaction)
        request.refusal = find_refusal(request)
        if request.refusal is None:
            self._waiting.append(request)
        return request

    def cancel(self, request: Request) -> None:
        """Drop `request`, unless it is being written."""
        if request in self._waiting:
            self._waiting.remove(request)

    def has_unreleased(self, prefix: str) -> bool:
        """Return whether a read of `prefix` may have seen an unreleased write. Thread-safe."""
        return any(changes_prefix(request.transaction, prefix) for request in self.unreleased)

    def update_nodes(self, roles: NodeRoles) -> None:
        """Select the witnesses by `roles` from now on."""
        if roles != self._selector.roles:
            self._selector.roles = roles
            self._selected_at = -inf

    def retire_nodes(self, names: Iterable[str]) -> None:
        """Stop waiting for the absent ones among the witnesses `names`, except for a restore."""
        self._selector.abandoned_names.update(n for n in names if not self._is_working_member(n))
        self._selected_at = -inf

    def override(self) -> None:
        """Begin a new timeline if the witnesses that have answered cannot undo a rollback.

        A log that is serving begins one in any case, and then ends its term.
        """
        self.takeover.is_overriding = self.takeover.is_rollback
        self._is_timeline_due = self.is_serving

    def handle_message(self, name: str, message: FromWitness) -> None:
        """Process a message of the witness session of node `name`."""
        if isinstance(message, WitnessHello):
            self.peers[name] = Peer(message, message.status)
            self._selected_at = -inf
        if (peer := self.peers.get(name)) is None:
            return
        if isinstance(message, Page):
            peer.page = message
        elif not isinstance(message, WitnessHello) and message != peer.status:
            peer.status = message
            if self.state is not None:
                peer.due_at = self._environment.get_time() + self._timeouts.retry_seconds
        peer.is_late = False
        peer.drop_confirmed()
        if name in self._selector.abandoned_names and self._is_working_member(name):
            self._selector.abandoned_names.remove(name)
        stored = peer.status.state
        if stored and self.state and stored.position.epoch == self.state.position.epoch:
            known = self._confirmed.get(peer.status.replica_id, stored.position)
            self._confirmed[peer.status.replica_id] = max(known, stored.position)

    def handle_disconnect(self, name: str) -> None:
        """End the witness session of node `name`."""
        self.peers.pop(name, None)
        self._selected_at = -inf

    def advance(self) -> bool:
        """Write at most one transaction of the log. Return whether more may be due at once."""
        if self._write is None and self.state is None:
            self._advance_takeover()
        elif self._write is None:
            if self._release_transactions():
                return True  # The caller should pass the outcomes on before the next write.
            is_copying = self._advance_followers()
            self._prepare_write()
            if self._write is None:
                return is_copying
        if self._write is None:
            return False
        self._settle_write(self._write)
        return True

    def list_needed_nodes(self) -> frozenset[str]:
        """Return the nodes that must not be switched off yet, because the log needs them."""
        if self.state is None:
            return frozenset()
        return self._selector.list_needed_nodes(self.state, self._confirmed)

    def list_session_names(self) -> frozenset[str]:
        """Return the nodes with a witness session that may have steps of this cluster."""
        peers = self.peers.items()
        return frozenset(n for n, p in peers if p.hello.has_joined and not p.hello.has_other_secret)

    def get_status(self) -> LogStatus:
        """Return the witnesses, and what the log waits for."""
        state = self.state or self.takeover.best or self.takeover.reference
        witnesses = quorum.list_witnesses(state) if state else []
        if self.state is None:
            problem, needed_nodes = describe_takeover_problem(self.takeover, state, self.peers)
        else:
            is_overdue = self._get_time() - self._unreleased_since > self._timeouts.silence_seconds
            working_ids = {
                peer.status.replica_id
                for peer in self.peers.values()
                if (peer.is_working if is_overdue else peer.status.error is None)
            }
            problem, needed_nodes = describe_release_problem(self.state, working_ids, self.peers)
            if self._get_time() - self._growing_since > self._timeouts.silence_seconds:
                problem = problem or "the metadata is being copied to its first witnesses"
            if self.lacks_witness:
                problem = problem or NO_WITNESS_PROBLEM
        peers = self.peers.items() if self.state else ()
        source = None if self.state else self.takeover.find_source()
        return LogStatus(
            witnesses=tuple(self._describe_witness(item) for item in witnesses),
            problem=problem,
            needed_nodes=needed_nodes,
            is_restoring=self.state is None and self.takeover.is_rollback,
            source_node=source.hello.name if source else None,
            diverged_nodes=tuple(sorted(n for n, peer in peers if self._is_diverged(peer))),
            timeline=state.position.timeline if state else 0,
        )

    def _get_time(self) -> float:
        return self._environment.get_time()

    def _is_working_member(self, name: str) -> bool:
        state = self.state or self.takeover.best or self._stored.head.state
        if state is None or (peer := self.peers.get(name)) is None or not peer.is_working:
            return False
        return peer.status.replica_id in {item.replica_id for item in quorum.list_witnesses(state)}

    def _advance_takeover(self) -> None:
        takeover = self.takeover
        known = takeover.best or self._stored.head.state
        retired_ids = self._selector.find_retired_ids(known, self._get_time()) if known else set()
        if (result := takeover.advance(retired_ids)) is not None:
            puts = renew_signature(self._stored.store, self._token, bool(takeover.find_source()))
            self._begin_write(*result, [], Transaction(puts=puts))

    def _release_transactions(self) -> bool:
        assert self.state is not None
        position = self.state.position
        holder_ids = self._list_holder_ids(position)
        if self.state.released == position or not quorum.may_release(self.state, holder_ids):
            return False
        self.state = replace(self.state, released=position)
        self._selector.pinned_sets = self.state.witness_sets[-1:]
        self.is_serving = True
        for request in self.unreleased:
            request.outcome = Outcome(True)
        self.unreleased = []
        self._unreleased_since = inf
        return True

    def _list_holder_ids(self, position: Position) -> set[str]:
        return {key for key, confirmed in self._confirmed.items() if confirmed >= position}

    def _list_receivers(self, state: LogState) -> list[Peer]:
        """Return the followers that may get `state` now."""
        deferred_ids = quorum.list_deferred_ids(state, self._list_holder_ids(state.position))
        return [peer for peer in self._followers if peer.status.replica_id not in deferred_ids]

    def _advance_followers(self) -> bool:
        """Bring the present and future witnesses up to date. Return whether any was behind."""
        assert self.state is not None
        interval_seconds = max(SELECTION_SECONDS, SELECTION_SECONDS_PER_NODE * len(self.peers))
        if self._get_time() - self._selected_at >= interval_seconds:
            self._select_followers(self.state)
        is_copying = False
        for peer in self._followers:
            self._replicator.check_deadline(peer, self.state)
        for peer in self._list_receivers(self.state):
            is_copying |= self._replicator.synchronize(peer, self.state)
        return is_copying

    def _select_followers(self, state: LogState) -> None:
        now = self._get_time()
        self._replicator.check_corruption(state)
        for name, peer in self.peers.items():
            other = peer.get_own_state(state)
            is_needed = peer in self._followers or not peer.is_foreign(state)
            is_fenced = peer.status.promised_epoch > state.position.epoch
            if (other and is_ahead(other, state)) or (is_fenced and is_needed):
                raise DeposedError(f"the replica of node {name} has a later epoch or history")
            if peer.predates(state):
                raise DeposedError(f"node {name} has joined this cluster before its metadata")
        self._retired_ids = tuple(sorted(self._selector.find_retired_ids(state, now)))
        self._selector.update_desired(replace(state, retired_ids=self._retired_ids), now)
        witnesses = (*quorum.list_witnesses(state), *self._selector.desired)
        replica_ids = {item.replica_id for item in witnesses}
        replica_ids.update(
            peer.status.replica_id for peer in self.peers.values() if peer.is_unaware(state)
        )
        self._followers = [p for p in self.peers.values() if p.status.replica_id in replica_ids]
        for peer in self.peers.values():
            if peer.status.replica_id not in replica_ids:
                peer.forget_sent()
                peer.is_late = peer.is_late and now < peer.due_at + self._timeouts.exclusion_seconds
        self._selected_at = now

    def _prepare_write(self) -> None:
        """Begin the log's next write, if a transaction or a change of witnesses is due.

        Changes of the witnesses do not wait for a release, because they may be what it needs.
        """
        assert self.state is not None
        state = self.state
        is_released = state.released == state.position
        next_state = self._selector.change_sets(
            replace(state, retired_ids=self._retired_ids), set(self._confirmed)
        )
        newest = next_state.witness_sets[-1] if next_state.witness_sets else ()
        desired_count = min(quorum.COPY_COUNT, quorum.count_hosts(self._selector.desired))
        is_growing = quorum.count_hosts(newest) < desired_count
        self._growing_since = min(self._growing_since, self._get_time()) if is_growing else inf
        requests: list[Request] = []
        transaction = Transaction()
        position = replace(state.position, sequence=state.position.sequence + 1)
        if self._is_timeline_due:
            timeline = draw_later_number(self._environment, position.timeline, 1)
            position = replace(position, timeline=timeline)
        elif self._waiting and is_released and not (is_growing or self.lacks_witness):
            requests, transaction = select_batch(self._waiting, state.position.sequence % 4 == 0)
            self._waiting = [request for request in self._waiting if request not in requests]
            self.unreleased = requests
        if newest and any(key.startswith("jobs/") for key in transaction.puts):
            next_state = replace(next_state, is_provisional=False)
        if requests or next_state != state or self._is_timeline_due:
            next_state = replace(next_state, position=position)
            self._begin_write(state.position, next_state, requests, transaction)

    def _begin_write(
        self, previous: Position, state: LogState, requests: list[Request], transaction: Transaction
    ) -> None:
        puts = sign_registry(transaction.puts, self._token)
        change = KeyChanges(puts, transaction.deleted_prefixes, transaction.deleted_keys)
        change = add_journal_item(change, previous, state.position)
        self._write = _Write(previous, state, transaction.conditions, change, requests)

    def _settle_write(self, write: _Write) -> None:
        change = write.change
        transaction = Transaction(
            write.conditions, change.puts, change.deleted_prefixes, change.deleted_keys
        )
        is_repeated = write is self._attempted_write
        self._attempted_write = write
        try:
            outcome = self._stored.write_head(Head(write.state, self._store_id), transaction)
        except WriteRefusedError as error:
            if is_repeated or not write.requests:  # An earlier attempt may yet be applied.
                raise DeposedError(str(error)) from error
            self._write = None
            self._isolate_refusal(write.requests, error)
            return
        self._write = None
        if not outcome.is_applied:
            self._refuse_requests(write.requests, outcome.values)
            return
        if self.state is None or self.state.witness_sets != write.state.witness_sets:
            names = [[item.name for item in members] for members in write.state.witness_sets]
            logger.info("the witness sets are %s", names)
        if self.state is not None and self.state.position.timeline != write.state.position.timeline:
            raise DeposedError("an override has begun a new timeline")
        is_first = self.state is None
        self.state = write.state
        if not self._selector.pinned_sets:  # No earlier set leads a restore past the first one.
            self._selector.pinned_sets = write.state.witness_sets
        if is_first:
            self._select_followers(write.state)
        self._unreleased_since = min(self._unreleased_since, self._get_time())
        for peer in self._list_receivers(write.state):
            self._replicator.send_change(peer, write.previous, write.state, change)

    def _refuse_requests(self, requests: list[Request], values: dict[str, bytes | None]) -> None:
        """Answer the `requests` whose conditions differ from `values`, and repeat the others."""
        for request in requests:
            conditions = request.transaction.conditions
            if not conditions.items() <= values.items():
                request.outcome = Outcome(False, {key: values[key] for key in conditions})
        self._repeat_unsettled(requests)

    def _isolate_refusal(self, requests: list[Request], error: WriteRefusedError) -> None:
        """Fail a single request. Repeat those of a batch one at a time."""
        for request in requests:
            request.refusal = error if len(requests) == 1 else None
            request.is_solitary = True
        self._repeat_unsettled(requests)

    def _repeat_unsettled(self, requests: list[Request]) -> None:
        self._waiting[:0] = [request for request in requests if not request.is_settled]
        self.unreleased = []

    def _is_diverged(self, peer: Peer) -> bool:
        assert self.state is not None
        other = peer.status.state
        if other is None or peer.is_foreign(self.state) or is_ahead(other, self.state):
            return False  # A replica that is ahead ends this term, and the next one judges it.
        return has_other_history(other, self.state)

    def _describe_witness(self, witness: Witness) -> WitnessStatus:
        peer = self.peers.get(witness.name)
        if peer is not None and peer.status.replica_id != witness.replica_id:
            peer = None
        return WitnessStatus(
            name=witness.name,
            host=witness.host,
            rack=witness.rack,
            is_connected=peer is not None,
            is_current=bool(peer and peer.sent and peer.sent.last_key is None),
            is_retired=witness.replica_id in self._retired_ids,
            error=peer.status.error if peer else None,
        )
