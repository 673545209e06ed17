"""The nodes that have a witness session with this controller, and what has been sent to them."""

from dataclasses import dataclass, field
from typing import Protocol

from soapstone.controller.log.quorum import get_precedence
from soapstone.protocol.witness import (
    LogState,
    Page,
    Progress,
    ReplicaStatus,
    ToWitness,
    Witness,
    WitnessHello,
    has_other_history,
)


class LogEnvironment(Protocol):
    """The effects of the log, apart from the metadata store. No method blocks or calls back."""

    def get_time(self) -> float:
        """Return monotonic seconds, for timeouts."""

    def get_unix_time(self) -> float:
        """Return Unix seconds."""

    def draw_number(self, limit: int) -> int:
        """Return a random number from 0 to `limit` - 1."""

    def send_to_witness(self, name: str, request: ToWitness) -> None:
        """Send `request` if node `name` has a witness session."""


@dataclass
class Peer:
    """The witness session of one node."""

    hello: WitnessHello
    status: ReplicaStatus
    page: Page | None = None  # The last one that has arrived.
    sent: Progress | None = None  # What it has after all requests so far, unless that is unknown.
    in_flight: list[Progress] = field(default_factory=list)  # That of each unconfirmed `Append`.
    due_at: float = 0.0  # A request that has had no effect by then counts as lost.
    is_late: bool = False  # It has not answered since it missed `due_at`.

    @property
    def witness(self) -> Witness:
        """The node as a member of a witness set."""
        return Witness(self.hello.name, self.hello.host, self.hello.rack, self.status.replica_id)

    @property
    def is_working(self) -> bool:
        """Whether the node answers in time, and can write."""
        return not self.is_late and self.status.error is None

    @property
    def progress(self) -> Progress | None:
        """That of the complete replica, if there is one."""
        return Progress(self.status.state.position) if self.status.state else None

    def drop_confirmed(self) -> None:
        """Remove the appends that `status` confirms from `in_flight`."""
        for progress in (self.progress, self.status.copy):
            if progress in self.in_flight:
                del self.in_flight[: self.in_flight.index(progress) + 1]

    def forget_sent(self) -> None:
        """Let the next request continue from `status`."""
        self.sent = None
        self.in_flight.clear()

    def get_own_state(self, reference: LogState | None) -> LogState | None:
        """Return the state of the replica, if it competes with the `reference` of this cluster."""
        state = self.status.state
        if state is None or (reference and reference.log_id == state.log_id):
            return state
        return state if not self.hello.has_other_secret and may_replace(state, reference) else None

    def predates(self, state: LogState | None) -> bool:
        """Return whether the node has joined an older log, for which `state` only stands in.

        Until `state` has a witness, any other log counts as older, whatever the clocks were.
        """
        log_id = self.hello.joined_log_id
        if log_id is None or state is None or self.hello.has_other_secret:
            return False
        is_older = log_id < state.log_id if state.witness_sets else log_id != state.log_id
        return state.is_provisional and is_older

    def is_unaware(self, state: LogState) -> bool:
        """Return whether the replica is of the history of `state`, and names itself as a witness.

        If it was replaced while absent, it would end a restore there instead of at its successors.
        """
        own = self.status.state
        if own is None or own.log_id != state.log_id or has_other_history(own, state):
            return False
        members = own.witness_sets[-1] if own.witness_sets else ()
        return any(item.replica_id == self.status.replica_id for item in members)

    def is_foreign(self, reference: LogState | None) -> bool:
        """Return whether the node's directory is another cluster's than that of `reference`."""
        if self.get_own_state(reference):
            return False
        state = self.status.state
        return self.hello.has_other_secret or (state is not None and not state.is_provisional)


def may_replace(state: LogState, reference: LogState | None) -> bool:
    """Return whether `reference`, which has another log id, may stand in for lost metadata."""
    if reference is None:
        return True
    is_older = get_precedence(state) < get_precedence(reference)
    return reference.is_provisional and (is_older or not state.is_provisional)


def draw_later_number(environment: LogEnvironment, highest: int, ticks_per_second: int) -> int:
    """Return an epoch or a timeline above `highest`.

    Its random part makes it unique, and the clock puts it above earlier ones that are unknown.
    """
    tick = int(environment.get_unix_time() * ticks_per_second)
    return max(highest, tick << 16) + 1 + environment.draw_number(1 << 16)
