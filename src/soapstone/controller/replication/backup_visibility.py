"""Which hosts have a backup at its path. The writer's shared file system may not be mounted."""

from dataclasses import dataclass, field

from soapstone.controller.membership import Membership

# One host that does not find a backup may itself lack the mount.
MAX_FAILED_CHECK_COUNT = 2


@dataclass
class BackupVisibility:
    """A backup counts once a host that has not written it finds it, or every host has written it.

    `failed_hosts` have not found it since the last attempt to write it. `found_steps` are the
    job's other backups that any host has found. `failure_count` attempts of further hosts to write
    it have failed, and the next is due at `retry_at`.
    """

    writer_hosts: list[str] = field(default_factory=list)
    failed_hosts: set[str] = field(default_factory=set)
    found_steps: set[int] = field(default_factory=set)
    failure_count: int = 0
    retry_at: float = 0.0

    def list_remaining_hosts(self, membership: Membership) -> set[str]:
        """Return the connected hosts that have not written the backup."""
        return {m.node.host for m in membership.members.values()}.difference(self.writer_hosts)

    def list_checking_hosts(self, membership: Membership) -> set[str]:
        """Return the hosts that may look for the backup next, or none if a write is due."""
        if not self.writer_hosts or len(self.failed_hosts) >= MAX_FAILED_CHECK_COUNT:
            return set()
        return self.list_remaining_hosts(membership) - self.failed_hosts

    def is_awaiting_host(self, membership: Membership) -> bool:
        """Return whether one host has written the backup, and all other machines are disconnected.

        Loopback nodes are on one machine, and drained ones may never return.
        """
        if len(self.writer_hosts) != 1 or self.list_remaining_hosts(membership):
            return False
        return any(
            node.host not in self.writer_hosts and not node.loopback
            for name, node in membership.known.items()
            if name not in membership.drained_by_operator
        )
