"""Moves the witnesses as hosts come, go and are drained."""

from collections.abc import Mapping
from typing import NamedTuple

from msgspec.structs import replace

from soapstone.controller.log import quorum
from soapstone.controller.log.peers import Peer
from soapstone.controller.log.quorum import Preference, WitnessCandidate
from soapstone.controller.nodes.membership import Membership
from soapstone.protocol.witness import LogState, Witness


class NodeRoles(NamedTuple):
    """What the coordinator knows about the nodes, by name."""

    accepted: frozenset[str]  # They have joined, so their directories are this cluster's.
    avoided: frozenset[str] = frozenset()  # They are drained or quarantined, or only serve a store.
    drained: frozenset[str] = frozenset()  # The operator does not expect them to return.
    hosts: Mapping[str, str] = {}  # Containers that share a kernel have the same one.


def describe_roles(membership: Membership) -> NodeRoles:
    """Return the roles of the nodes in `membership`."""
    draining = (name for name, member in membership.members.items() if member.is_draining)
    avoided = membership.drained.union(draining)
    hosts = {name: node.host for name, node in membership.known.items()}
    accepted = frozenset(name for name, m in membership.members.items() if not m.join.is_foreign)
    return NodeRoles(accepted, avoided, membership.drained_by_operator, hosts)


class WitnessSelector:
    """Keeps the `desired` witness set. `roles` is None until the coordinator runs.

    A single witness that fails is replaced after `grace_seconds`, because it may only be
    restarting. So are any number in the first `grace_seconds` after `started_at`.
    `abandoned_names` are retired as soon as they are absent.
    """

    def __init__(self, peers: Mapping[str, Peer], grace_seconds: float, started_at: float) -> None:
        self.desired: tuple[Witness, ...] = ()
        self.roles: NodeRoles | None = None
        self.abandoned_names: set[str] = set()
        self._peers = peers
        self._grace_seconds = grace_seconds
        self._started_at = started_at
        self._failed_at: dict[Witness, float] = {}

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
        """Select the witnesses that should follow the newest set of `state`."""
        current = state.witness_sets[-1] if state.witness_sets else ()
        usable = self._find_usable(state)
        self._failed_at = {
            item: self._failed_at.get(item, now)
            for item in (*quorum.list_witnesses(state), *self.desired)
            if item not in usable
        }
        kept = [item for item in current if item.replica_id not in state.retired_ids]
        needed_host_count = min(quorum.COPY_COUNT, quorum.count_hosts(current))
        if self.roles is None and quorum.count_hosts(kept) >= needed_host_count:
            self.desired = current
            return
        selected = {*kept, *(w for w in self.desired if w.name in self._peers and w not in current)}
        avoided_names = self.roles.avoided if self.roles else frozenset()
        usable_hosts = {item.host for item in usable if item.name not in avoided_names}
        failed = selected - usable
        is_starting = now - self._started_at < self._grace_seconds
        if (len(failed) == 1 or is_starting) and len(usable_hosts) >= quorum.COPY_COUNT:
            usable |= {item for item in failed if not self._has_failed(item, now)}
        candidates = [
            WitnessCandidate(
                item,
                Preference(2 * (item.name in avoided_names) + (item not in usable)),
                rank=(item not in self.desired) + 2 * (item not in current),
            )
            for item in usable.union(kept)
        ]
        self.desired = quorum.select_witnesses(candidates) or current

    def change_sets(self, state: LogState, is_released: bool, copied_ids: set[str]) -> LogState:
        """Return `state` with the next step of a change. `copied_ids` have a current replica."""
        sets = state.witness_sets[-1:] if is_released else state.witness_sets
        current = sets[-1] if sets else ()
        added = [item for item in self.desired if item not in current]
        if self.desired != current and all(item.replica_id in copied_ids for item in added):
            sets = (*(members for members in sets if members != self.desired), self.desired)
        member_ids = {item.replica_id for members in sets for item in members}
        retired_ids = tuple(key for key in state.retired_ids if key in member_ids)
        return replace(state, witness_sets=sets, retired_ids=retired_ids)

    def _find_usable(self, state: LogState) -> set[Witness]:
        working = [peer for peer in self._peers.values() if peer.is_working]
        if (roles := self.roles) is None:
            return {peer.witness for peer in working if not peer.is_foreign(state)}
        member_ids = {item.replica_id for item in quorum.list_witnesses(state)}
        return {
            replace(peer.witness, host=roles.hosts.get(peer.hello.name, peer.hello.host))
            for peer in working
            if peer.hello.name in roles.accepted or peer.status.replica_id in member_ids
        }

    def _has_failed(self, witness: Witness, now: float) -> bool:
        return now - self._failed_at.get(witness, now) >= self._grace_seconds
