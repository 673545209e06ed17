"""Which hosts have a backup at its path. The writer's shared file system may not be mounted."""

from collections.abc import Sequence
from dataclasses import dataclass, field

from soapstone.controller.nodes.membership import Membership

# One host that does not find a backup may itself lack the mount.
MAX_FAILED_CHECK_COUNT = 2
# If more hosts lack a backup that names no writer, the one host that has it has a local copy.
MAX_UNMOUNTED_HOST_COUNT = 2


@dataclass
class BackupVisibility:
    """Tracks which hosts have written or found one backup.

    A backup counts once a host that has not written it finds it, or every host has written it.
    """

    # The hosts that have written it.
    writer_hosts: list[str] = field(default_factory=list)
    # The hosts that have not found it since the last attempt to write it.
    failed_hosts: set[str] = field(default_factory=set)
    # The job's other backups that any host has found.
    found_steps: set[int] = field(default_factory=set)
    # The job's other backups that one of `writer_hosts` lacks.
    absent_steps: set[int] = field(default_factory=set)
    # The job's other backups that name no writer.
    writerless_steps: set[int] = field(default_factory=set)
    # How many attempts of further hosts to write it have failed.
    failure_count: int = 0
    # When the next such attempt is due.
    retry_at: float = 0.0
    # By host, the `writer_nodes` of the copy that it has reported.
    writer_ids: dict[str, Sequence[str]] = field(default_factory=dict)

    def record_copy(self, host: str, writer_nodes: Sequence[str], membership: Membership) -> bool:
        """Record that `host` has the copy of `writer_nodes`, and return whether that is shared.

        The copy may be its own, from an attempt whose answer this controller did not get.
        """
        is_shared = bool(writer_nodes) and host not in list_hosts(writer_nodes, membership)
        self.writer_ids[host] = writer_nodes
        if is_shared:  # Its writer has the mount, under any id that it had before a reboot.
            self.writer_hosts = [
                item for item in self.writer_hosts if self.writer_ids.get(item) != writer_nodes
            ]
        if not is_shared and host not in self.writer_hosts:
            self.writer_hosts.append(host)
        return is_shared

    def list_local_steps(self) -> set[int]:
        """Return the other backups that do not count, if no two hosts share this backup."""
        if len(self.writer_hosts) > MAX_UNMOUNTED_HOST_COUNT + 1:
            return self.absent_steps
        return self.absent_steps - self.writerless_steps

    def list_remaining_hosts(self, membership: Membership) -> set[str]:
        """Return the connected hosts that have not written the backup."""
        return {m.node.host for m in membership.members.values()}.difference(self.writer_hosts)

    def list_checking_hosts(self, membership: Membership) -> set[str]:
        """Return the hosts that may look for the backup next, or none if a write is due."""
        if not self.writer_hosts or len(self.failed_hosts) >= MAX_FAILED_CHECK_COUNT:
            return set()
        return self.list_remaining_hosts(membership) - self.failed_hosts

    def is_awaiting_host(self, membership: Membership) -> bool:
        """Return whether each connected host has its own copy, and another machine is disconnected.

        Loopback nodes are on one machine, and drained ones may never return.
        """
        if not self.writer_hosts or self.list_remaining_hosts(membership):
            return False
        return any(
            node.host not in self.writer_hosts and not node.loopback
            for name, node in membership.known.items()
            if name not in membership.drained_by_operator
        )


def list_node_ids(host: str, membership: Membership) -> tuple[str, ...]:
    """Return the names and disk ids of the nodes of `host`. A reboot may change either kind."""
    names = [name for name, node in membership.known.items() if node.host == host]
    members = membership.members
    return (*names, *(members[name].join.disk_id for name in names if name in members))


def list_hosts(node_ids: Sequence[str], membership: Membership) -> set[str]:
    """Return the hosts on which the nodes with the names or disk ids `node_ids` last joined."""
    node_names = (membership.find_disk_user(node_id) or node_id for node_id in node_ids)
    return {membership.known[name].host for name in node_names if name in membership.known}
