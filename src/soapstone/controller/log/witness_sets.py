"""Moves the witnesses as hosts come, go and are drained.

A set is proposed only if the present witnesses can release it, and is withdrawn if they fail first.
Only a `drain` leaves a set that has had two hosts with one. A witness is identified by its replica.
"""

from collections.abc import Callable, Iterable, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from soapstone.controller.log import quorum
from soapstone.controller.log.peers import Peer
from soapstone.controller.log.quorum import Preference, WitnessCandidate
from soapstone.controller.nodes.membership import Membership
from soapstone.protocol.witness import LogState, Position, Witness


class NodeRoles(NamedTuple):
    """What the coordinator knows about the nodes, by name."""

    accepted: frozenset[str]  # They have joined, so their directories are this cluster's.
    avoided: frozenset[str] = frozenset()  # They are drained or quarantined, or only serve a store.
    drained: frozenset[str] = frozenset()  # The operator does not expect them to return.
    hosts: Mapping[str, str] = {}  # Containers that share a kernel have the same one.
    leaving: frozenset[str] = frozenset()  # They have got SIGTERM.


def describe_roles(membership: Membership) -> NodeRoles:
    """Return the roles of the nodes in `membership`."""
    members = membership.members
    avoided = membership.drained.union(name for name, m in members.items() if m.join.draining)
    hosts = {name: node.host for name, node in membership.known.items()}
    accepted = frozenset(name for name, member in members.items() if not member.join.is_foreign)
    leaving = frozenset(membership.leaving)
    return NodeRoles(accepted, avoided, membership.drained_by_operator, hosts, leaving)


class WitnessSelector:
    """Keeps the `desired` witness set. `roles` is None until the coordinator runs.

    A witness that is only slow to answer is replaced after `grace_seconds`. So is a single one that
    fails, because it may be restarting, and so are any number in the first `grace_seconds` after
    `started_at`. `abandoned_names` are retired as soon as they are absent.

    Every further state has the `pinned_sets`, because an earlier one may lead a restore to them
    alone. They are the last released set, or until the first release those that the term has found.
    """

    def __init__(self, peers: Mapping[str, Peer], grace_seconds: float, started_at: float) -> None:
        self.desired: tuple[Witness, ...] = ()
        self.pinned_sets: tuple[tuple[Witness, ...], ...] = ()
        self.roles: NodeRoles | None = None
        self.abandoned_names: set[str] = set()
        self._peers = peers
        self._grace_seconds = grace_seconds
        self._started_at = started_at
        self._failed_at: dict[str, float] = {}  # By replica id.
        self._present_ids: set[str] = set()
        self._applied_roles: NodeRoles | None = None
        self._roles_position = Position()  # The log's position when it got `_applied_roles`.

    def find_retired_ids(self, state: LogState, now: float) -> set[str]:
        """Return the witnesses of `state` that have a new disk, or were drained while absent.

        A disk that was rolled back to before the end of its first copy counts as a new one.
        """
        holders = [peer for peer in self._peers.values() if peer.status.state]
        present_ids = {peer.status.replica_id for peer in holders if peer.is_working}
        connected_ids = {peer.status.replica_id for peer in holders}
        drained = self.roles.drained if self.roles else frozenset()
        return {
            item.replica_id
            for item in quorum.list_witnesses(state)
            if item.replica_id not in present_ids
            if item.replica_id in state.retired_ids
            or item.name in self.abandoned_names
            or (item.name in self._peers and item.replica_id not in connected_ids)
            or (item.name in drained and self._has_failed(item, now))
        }

    def update_desired(self, state: LogState, now: float) -> None:
        """Select the witnesses that should follow the last of the `pinned_sets`."""
        current = self.pinned_sets[-1] if self.pinned_sets else ()
        if self.roles is not self._applied_roles:
            self._applied_roles = self.roles
            self._roles_position = state.position
        present = self._find_present(state, now)
        self._present_ids = {item.replica_id for item in present}
        kept = [item for item in current if item.replica_id not in state.retired_ids]
        needed_host_count = min(quorum.COPY_COUNT, quorum.count_hosts(current))
        if self.roles is None and quorum.count_hosts(kept) >= needed_host_count:
            self.desired = current
            return
        members = quorum.select_witnesses(self._list_candidates(state, kept, present, now))
        is_large_enough = quorum.count_hosts(members) >= self._count_min_hosts(state, current)
        has_quorum = quorum.has_write_quorum(members, self._present_ids, ())
        self.desired = members if members and is_large_enough and has_quorum else current

    def change_sets(self, state: LogState, copied_ids: set[str]) -> LogState:
        """Return `state` with the next step of a change. `copied_ids` have a current replica.

        The sets of a transaction that is about to be released stay, so that no change delays it.
        """
        sets = state.witness_sets
        if state.released == state.position or not quorum.may_release(state, self._present_ids):
            sets = self.pinned_sets
            current = sets[-1] if sets else ()
            if self.desired != current and _get_ids(self.desired) - _get_ids(current) <= copied_ids:
                proposed = (*(members for members in sets if members != self.desired), self.desired)
                if quorum.may_release(replace(state, witness_sets=proposed), self._present_ids):
                    sets = proposed
        member_ids = {item.replica_id for members in sets for item in members}
        retired_ids = tuple(key for key in state.retired_ids if key in member_ids)
        return replace(state, witness_sets=sets, retired_ids=retired_ids)

    def list_needed_nodes(
        self, state: LogState, confirmed: Mapping[str, Position]
    ) -> frozenset[str]:
        """Return the witnesses that must not be switched off. `confirmed` is by replica id.

        A leaving or avoided one is needed until the `desired` set is the only one, and until as
        many staying hosts as that has, up to two, have all that was written before its notice.
        """
        names = frozenset(item.name for item in (*quorum.list_witnesses(state), *self.desired))
        roles = self._applied_roles
        if roles is None or roles is not self.roles or state.witness_sets != (self.desired,):
            return names
        staying = [
            item
            for item in self.desired
            if item.replica_id in self._present_ids and item.name not in roles.leaving
        ]
        current = [
            item
            for item in staying
            if confirmed.get(item.replica_id, Position()) >= self._roles_position
        ]
        if quorum.count_hosts(current) < min(quorum.COPY_COUNT, quorum.count_hosts(staying)):
            return names
        return names - roles.avoided - roles.leaving

    def _find_present(self, state: LogState, now: float) -> set[Witness]:
        """Return the nodes that may be witnesses and can write, including the slow members."""
        usable = self._find_usable(state)
        members = (*quorum.list_witnesses(state), *self.desired)
        self._failed_at = {
            key: self._failed_at.get(key, now) for key in _get_ids(members) - _get_ids(usable)
        }
        late_ids = {
            peer.status.replica_id
            for peer in self._peers.values()
            if peer.is_late and peer.status.error is None
        }
        return usable.union(
            item
            for item in members
            if item.replica_id in late_ids and not self._has_failed(item, now)
        )

    def _build_locator(self, state: LogState) -> Callable[[Witness], Witness]:
        """Return the function that gives a witness its present host, whose name a reboot changes.

        One that has not joined is where a member of its recorded host has joined.
        """
        roles = self.roles
        joined = {
            peer.status.replica_id: self._describe_peer(peer)
            for name, peer in self._peers.items()
            if roles is None or name in roles.accepted
        }
        hosts: dict[str, str] = {}
        for item in (*quorum.list_witnesses(state), *self.desired):
            if item.replica_id in joined and hosts.get(item.host) != item.host:
                hosts[item.host] = joined[item.replica_id].host
        located = joined | {
            item.replica_id: replace(item, host=hosts.get(item.host, item.host))
            for item in quorum.list_witnesses(state)
            if item.replica_id not in joined
        }
        return lambda item: located.get(item.replica_id, item)

    def _list_candidates(
        self, state: LogState, kept: list[Witness], present: set[Witness], now: float
    ) -> Iterable[WitnessCandidate]:
        roles = self.roles or NodeRoles(frozenset())
        current_ids = _get_ids(self.pinned_sets[-1] if self.pinned_sets else ())
        desired_ids = _get_ids(self.desired)
        locate = self._build_locator(state)
        kept, present = list(map(locate, kept)), set(map(locate, present))
        added = (item for item in self.desired if item.replica_id not in current_ids)
        selected = {*kept, *(locate(item) for item in added if item.name in self._peers)}
        departing_names = roles.avoided | roles.leaving
        usable_hosts = {item.host for item in present if item.name not in departing_names}
        failed = selected - present
        is_starting = now - self._started_at < self._grace_seconds
        if (len(failed) == 1 or is_starting) and len(usable_hosts) >= quorum.COPY_COUNT:
            present = present.union(item for item in failed if not self._has_failed(item, now))
        for item in present.union(kept):
            is_avoided = item.name in roles.avoided
            rank = (item.replica_id not in desired_ids) + 2 * (item.replica_id not in current_ids)
            if item in present:
                preference = Preference(is_avoided + 2 * (item.name in roles.leaving))
                yield WitnessCandidate(item, preference, rank)
            elif not is_avoided:
                yield WitnessCandidate(item, Preference.ABSENT, rank)

    def _count_min_hosts(self, state: LogState, current: tuple[Witness, ...]) -> int:
        """Return the number of hosts that the set after `current` needs."""
        roles = self.roles or NodeRoles(frozenset())
        drained_names = roles.drained | self.abandoned_names
        hosts = {
            roles.hosts.get(item.name, item.host)
            for item in current
            if not (item.name in drained_names and item.replica_id in state.retired_ids)
        }
        return min(quorum.COPY_COUNT, len(hosts))

    def _find_usable(self, state: LogState) -> set[Witness]:
        working = [peer for peer in self._peers.values() if peer.is_working]
        if (roles := self.roles) is None:
            return {peer.witness for peer in working if not peer.is_foreign(state)}
        member_ids = {item.replica_id for item in quorum.list_witnesses(state)}
        return {
            self._describe_peer(peer)
            for peer in working
            if peer.hello.name in roles.accepted or peer.status.replica_id in member_ids
        }

    def _describe_peer(self, peer: Peer) -> Witness:
        hosts = self.roles.hosts if self.roles else {}
        return replace(peer.witness, host=hosts.get(peer.hello.name, peer.hello.host))

    def _has_failed(self, witness: Witness, now: float) -> bool:
        return now - self._failed_at.get(witness.replica_id, now) >= self._grace_seconds


def _get_ids(members: Iterable[Witness]) -> set[str]:
    return {item.replica_id for item in members}
