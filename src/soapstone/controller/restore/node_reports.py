"""Tracks which nodes have yet to tell the controller what they store, after a rollback."""

from collections.abc import Iterable
from math import inf
from typing import TYPE_CHECKING

from soapstone.controller.replication.placement import COPY_COUNT

if TYPE_CHECKING:
    from soapstone.controller.coordinator import Coordinator


class NodeReports:
    """Every acknowledged change is on `COPY_COUNT` hosts, so fewer hosts cannot hide one.

    `reported_hosts` is that of the `RollbackEvidence`. `probe_deadlines` has the unanswered probes,
    by node name and job id. At most `max_node_count` nodes can join.
    """

    def __init__(self, coordinator: "Coordinator", reported_hosts: dict[str, str]) -> None:
        self.reported_hosts = reported_hosts
        self.probe_deadlines: dict[tuple[str, str], float] = {}
        self.max_node_count = inf
        self._coordinator = coordinator
        self._stored_names = frozenset(coordinator.membership.known)

    @property
    def is_metadata_empty(self) -> bool:
        """Whether the metadata had no node at the start of the term."""
        return not self._stored_names

    @property
    def has_intact_member(self) -> bool:
        """Whether a member has joined with a disk that is not empty."""
        members = self._coordinator.membership.members.values()
        return any(member.join.registry or member.join.job_ids for member in members)

    @property
    def knows_earlier_nodes(self) -> bool:
        """Whether any source has named the nodes that had joined before this term."""
        return bool(self._stored_names or self.reported_hosts) or self.has_intact_member

    @property
    def has_all_nodes(self) -> bool:
        """Whether no further node can join."""
        return len(self._coordinator.membership.members) >= self.max_node_count

    @property
    def is_first_upgrade(self) -> bool:
        """Whether two hosts show that no release after version 1 has run, and none denies it."""
        members = self._coordinator.membership.members.values()
        has_registry = any(member.join.registry for member in members)
        return not has_registry and self.can_hide_change(self.find_upgraded_nodes())

    def is_probing(self, job_id: str) -> bool:
        """Return whether a node may yet answer a probe for `job_id` in time."""
        now = self._coordinator.environment.get_time()
        return any(key[1] == job_id and now < at for key, at in self.probe_deadlines.items())

    def get_node_hosts(self) -> dict[str, str]:
        """Return the host of every node that has joined, also if the metadata has forgotten it."""
        known = self._coordinator.membership.known
        return self.reported_hosts | {name: node.host for name, node in known.items()}

    def can_hide_change(self, names: Iterable[str]) -> bool:
        """Return whether the nodes `names` are on enough hosts to have all copies of a change."""
        hosts = self.get_node_hosts()
        return len({hosts[name] for name in names}) >= COPY_COUNT

    def find_absent_nodes(self) -> set[str]:
        """Return the nodes that are not connected."""
        if self.has_all_nodes:
            return set()
        return self.get_node_hosts().keys() - self._coordinator.membership.members.keys()

    def find_empty_nodes(self) -> set[str]:
        """Return the members that had joined before, and have returned with an empty disk."""
        return {
            name
            for name, member in self._coordinator.membership.members.items()
            if not (member.join.registry or member.join.job_ids or member.join.is_from_version_1)
            if not self.has_all_nodes
            if name in self._stored_names or name in self.reported_hosts
        }

    def find_upgraded_nodes(self) -> set[str]:
        """Return the members that only version 1 has written to, and that thus have no manifest."""
        return {
            name
            for name, member in self._coordinator.membership.members.items()
            if member.join.is_from_version_1 and member.join.registry is None
        }

    def find_silent_nodes(self) -> set[str]:
        """Return the members that store a job for which they have sent no inventory."""
        coordinator = self._coordinator
        members = coordinator.membership.members
        if coordinator.archive.has_due_restores:
            return set(members)
        names = {name for name, _ in self.probe_deadlines}
        names.update(coordinator.archive.audit.list_pending_nodes())
        names |= coordinator.restoration.deletions.find_unread_nodes()
        unasked_ids = set()
        for job_id, machine in coordinator.jobs.items():
            names |= machine.replicas.survey.unanswered
            if not machine.replicas.survey.is_current:
                unasked_ids.add(job_id)
        names.update(name for name, item in members.items() if unasked_ids & item.job_ids)
        return names & members.keys()
