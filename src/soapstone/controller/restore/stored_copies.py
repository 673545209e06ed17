"""Counts the hosts that have acknowledged a value which a restore of the metadata needs."""

from collections.abc import Callable, Container, Iterable

from soapstone.controller.environment import Environment
from soapstone.controller.membership import Member, Membership
from soapstone.controller.replication.placement import COPY_COUNT, count_hosts
from soapstone.controller.timeouts import Timeouts


def expects_two_hosts(membership: Membership) -> bool:
    """Return whether the nodes that have joined and are not drained are on two hosts."""
    known = membership.known
    return (
        count_hosts(known[name] for name in known.keys() - membership.drained_by_operator)
        >= COPY_COUNT
    )


def can_add_copy(holders: Iterable[Member], list_candidates: Callable[[], list[Member]]) -> bool:
    """Return whether `holders` are on too few reliable hosts, and a candidate is on another."""
    hosts = {member.node.host for member in holders if member.is_reliable_holder}
    return len(hosts) < COPY_COUNT and any(
        member.is_reliable_holder and member.node.host not in hosts for member in list_candidates()
    )


class StoredCopies:
    """The version of one value on each member, and the members whose last write has failed."""

    def __init__(
        self, environment: Environment, membership: Membership, timeouts: Timeouts
    ) -> None:
        self._environment = environment
        self._membership = membership
        self._timeouts = timeouts
        self._versions: dict[str, int] = {}
        self._retry_times: dict[str, float] = {}
        self._failed_names: set[str] = set()

    def record_answer(self, name: str, version: int, is_durable: bool) -> None:
        """Note that node `name` has stored `version`, or has failed to."""
        if is_durable:
            self._versions[name] = version
            self._failed_names.discard(name)
        else:
            self._failed_names.add(name)
            self._retry_times[name] = self._environment.get_time() + self._timeouts.silence_seconds

    def forget_node(self, name: str) -> None:
        """Drop what is known about node `name`, which may return with another disk."""
        self._versions.pop(name, None)
        self._retry_times.pop(name, None)
        self._failed_names.discard(name)

    def pop_due_retries(self) -> list[str]:
        """Return the nodes whose failed write should be repeated now."""
        now = self._environment.get_time()
        names = [name for name, retry_at in self._retry_times.items() if retry_at <= now]
        for name in names:
            del self._retry_times[name]
        return names

    def list_candidates(self) -> list[Member]:
        """Return the members that are expected to be able to store the value."""
        writable = self._membership.list_writable()
        return [member for member in writable if member.node.name not in self._failed_names]

    def list_holders(self, version: int) -> list[str]:
        """Return the members that have `version` or a later one."""
        return sorted(name for name, stored in self._versions.items() if stored >= version)

    def lacks_copies(self, version: int, target_names: Container[str] | None = None) -> bool:
        """Return whether `version` should be copied before drained nodes are switched off.

        With `target_names`, no other member can get a copy.
        """
        members = self._membership.members
        holders = [members[name] for name in self.list_holders(version) if name in members]
        names = members if target_names is None else target_names
        return can_add_copy(
            holders, lambda: [item for item in self.list_candidates() if item.node.name in names]
        )

    def is_stored(self, version: int | None, needs_two_hosts: bool = False) -> bool:
        """Return whether two hosts have `version` or a later one, or else all that can store it.

        None is a version that is not assigned yet. A new controller first lets the nodes join. If
        the caller `needs_two_hosts`, fewer suffice only in a cluster without two undrained hosts.
        """
        known = self._membership.known
        hosts = {
            known[name].host
            for name, stored in self._versions.items()
            if version is not None and stored >= version
        }
        if len(hosts) >= COPY_COUNT:
            return True
        if needs_two_hosts and expects_two_hosts(self._membership):
            return False
        elapsed_seconds = self._environment.get_time() - self._membership.started_at
        has_joined = len(self._membership.members) == len(known)
        is_settled = has_joined or elapsed_seconds > self._timeouts.silence_seconds
        return is_settled and all(member.node.host in hosts for member in self.list_candidates())
