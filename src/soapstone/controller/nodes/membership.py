"""Which nodes are connected, and which of them can be given work."""

import errno
import os
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field
from math import inf
from weakref import WeakValueDictionary

from msgspec.structs import replace

from soapstone.controller.environment import Environment
from soapstone.controller.events.recorder import EventRecorder
from soapstone.controller.nodes.check_ledger import CheckLedger
from soapstone.controller.nodes.copy_traffic import CopyTraffic
from soapstone.controller.nodes.disconnections import DisconnectionLog
from soapstone.controller.nodes.failed_links import FailedLinks, Link
from soapstone.controller.nodes.node_identity import unify_hosts
from soapstone.controller.nodes.speeds import SpeedTracker
from soapstone.controller.timeouts import Timeouts
from soapstone.protocol.checkpoint import Address
from soapstone.protocol.messages import Heartbeat, Join, LinksMeasured
from soapstone.protocol.registry import Quarantine, Registry
from soapstone.spec.cluster import Node

MAX_EXCLUSION_DOUBLINGS = 6
SUSPICION_SECONDS = 600.0
# Disconnections count against a node for this many times `exclusion_seconds`.
DISCONNECTION_PERIODS = 4
MAX_REBOOT_SECONDS = 600.0
# The part of a lost node's share of a disk that its files are assumed to leave to the others.
INHERITED_DISK_FRACTION = 0.5
MAX_SETTLE_PERIODS = 5
MAX_NAMED_NODES = 20


def abbreviate_list(items: list[str]) -> str:
    """Join the descriptions of nodes, and only count those beyond `MAX_NAMED_NODES`."""
    text = ", ".join(items[:MAX_NAMED_NODES])
    surplus_count = len(items) - MAX_NAMED_NODES
    return f"{text} and {surplus_count} more" if surplus_count > 0 else text


def is_space_error(message: str) -> bool:
    """Return whether `message` reports a full disk or an exceeded disk quota."""
    return any(os.strerror(code) in message for code in (errno.ENOSPC, errno.EDQUOT))


@dataclass
class BackupLeader:
    """The node that leads a job's pending backups, whose writer other jobs' plans count."""

    is_needed: Callable[[], bool]
    name: str = ""
    memory_bytes: int = 0


@dataclass
class Member:
    """One session of a node. `job_ids` are the jobs that its store may have state for.

    `heartbeat` arrived at `heartbeat_at`. `heard_at` is later by the controller's own stalls.
    """

    join: Join
    joined_at: float
    heard_at: float
    job_ids: set[str]
    heartbeat: Heartbeat = field(default_factory=Heartbeat)
    heartbeat_at: float = 0.0
    links_due_at: float | None = None
    remeasurement_count: int = 0
    remeasured_at: float | None = None
    is_drained: bool = False
    is_leaving: bool = False  # It has got SIGTERM, and exits once it has handed over.
    has_pooled_links: bool = False
    has_loaded_links: bool = False  # Every measurement of its links has been under load.
    entry_counts: dict[str, int] = field(default_factory=dict)
    # When the last fence that its store has answered was sent, and when the answer came.
    last_fence_times: tuple[float, float] = (inf, -inf)
    failed_links: FailedLinks = field(default_factory=FailedLinks)  # Those of the whole cluster.

    def reaches_any(self, names: Iterable[str]) -> bool:
        """Return whether the node can read from or write to one of the nodes `names`."""
        return self.failed_links.reaches_any(self.node.name, names)

    @property
    def is_draining(self) -> bool:
        """Whether the node only serves its store, or is drained, quarantined or leaving."""
        return self.join.draining or self.is_drained or self.is_leaving

    @property
    def needs_link_measurement(self) -> bool:
        """Whether the node has asked to measure its links, and has not been told to yet."""
        return self.join.needs_link_measurement and self.links_due_at is None

    @property
    def node(self) -> Node:
        """The node's profile."""
        return self.join.node

    @property
    def disk_name(self) -> str:
        """The same for all members that share a disk. Loopback nodes are on one machine."""
        return f"{'' if self.node.loopback else self.node.host}/{self.join.device_number}"

    @property
    def is_disk_full(self) -> bool:
        """Whether the node's store refuses writes for lack of disk space."""
        return is_space_error(self.heartbeat.store_error or "")

    @property
    def is_reliable_holder(self) -> bool:
        """Whether the node's copies count towards the two that a chunk should keep."""
        return not self.is_draining and self.heartbeat.store_error is None


@dataclass
class Exclusion:
    """A suspected node is avoided from `started_at` to `ends_at`."""

    reason: str
    started_at: float
    ends_at: float
    fault_count: int


class Membership:
    """The connected `members`, and the profiles of all nodes that have ever joined (`known`).

    If `is_failover`, the nodes are running already, so one that is late has failed.
    """

    def __init__(
        self,
        environment: Environment,
        timeouts: Timeouts,
        known: Iterable[Node] = (),
        expected_node_count: int = 0,
        is_failover: bool = False,
    ) -> None:
        self.members: dict[str, Member] = {}
        self.known = {node.name: node for node in known}
        self.previous_nodes = tuple(self.known.values())  # They joined before this term.
        # The drained and the quarantined nodes.
        self.drained: frozenset[str] = frozenset()
        self.drained_by_operator: frozenset[str] = frozenset()  # Only these may never return.
        self.leaving: set[str] = set()  # The members that are `is_leaving`.
        self.quarantines: dict[str, Quarantine] = {}
        self.checks = CheckLedger()
        self.events = EventRecorder(environment)
        self.speeds = SpeedTracker()
        self.failed_links = FailedLinks()
        self.copy_traffic = CopyTraffic()
        # The suspects and the nodes of runs that have failed, until a `LinkSurvey` probes them.
        self.network_faults: list[tuple[tuple[str, ...], Collection[str]]] = []
        # By job and by node, how often the node's silence has interrupted the job's current step.
        self.silence_counts: dict[str, Counter[str]] = {}
        self.backup_leaders = WeakValueDictionary[str, BackupLeader]()  # By job.
        # The nodes whose replicas the metadata log needs.
        self.needed_witnesses: frozenset[str] = frozenset()
        # The nodes with a witness session, which a starting node opens seconds before it joins.
        self.witness_sessions: frozenset[str] = frozenset()
        self.cluster_id: str | None = None
        # Set while too few witnesses can store, so that no write is confirmed.
        self.log_problem: str | None = None
        # Rises whenever a member comes, goes, or changes in whether it can be given work.
        self.version = 0
        # Rises whenever a repeated measurement changes a profile.
        self.link_version = 0
        self.may_start_workers = True
        self.pause_reason: str | None = None  # While it is set, no job of any member commits.
        self._environment = environment
        self._timeouts = timeouts
        self._expected_node_count = expected_node_count
        self._is_failover = is_failover
        self._previous_node_count = len(self.known)
        self._unjoined_names = set(self.known)
        self._exclusions: dict[str, Exclusion] = {}
        self._excluded: set[str] = set()
        self._suspicions: dict[str, tuple[str, float]] = {}
        self._disconnections = DisconnectionLog(DISCONNECTION_PERIODS * timeouts.exclusion_seconds)
        self._names_by_disk_id: dict[str, str] = {}
        self._writable: tuple[int, list[Member]] = (self.version, [])
        self._has_started = False
        self._link_description: tuple[int, str | None] = (self.version, None)
        self._departed_at = -inf
        # By `disk_name` and by node, the `disk_bytes` that each has reported in this term.
        self._disk_shares: dict[str, dict[str, int]] = defaultdict(dict)
        self._lost_at: dict[str, float] = {}
        self._left_at: dict[str, float] = {}  # For the nodes that have handed over.
        self.start_timers()

    def start_timers(self) -> None:
        """Count the waits for nodes from now, when they can first join."""
        now = self._environment.get_time()
        self.started_at = now
        self._checked_at = now
        # When all members last repeated their link measurements together.
        self.links_remeasured_at = now
        self._first_join_at = now
        self._last_join_at = now

    def add_member(self, join: Join) -> None:
        """Start a session for the node of `join`."""
        now = self._environment.get_time()
        if now - self._last_join_at >= self._timeouts.settle_seconds:
            self._first_join_at = now
        self._last_join_at = now
        free_bytes = join.node.disk_bytes if join.free_disk_bytes is None else join.free_disk_bytes
        heartbeat = Heartbeat(free_disk_bytes=free_bytes)
        self.members[join.node.name] = Member(join, now, now, set(join.job_ids), heartbeat, now)
        self.members[join.node.name].failed_links = self.failed_links
        self.members[join.node.name].is_drained = join.node.name in self.drained
        if join.is_leaving:
            self._mark_leaving(join.node.name)
        self.known[join.node.name] = join.node
        self._lost_at.pop(join.node.name, None)
        self._left_at.pop(join.node.name, None)
        self._unjoined_names.discard(join.node.name)
        for node in unify_hosts(join, (member.join for member in self.members.values())):
            self.set_profile(node)
        self._names_by_disk_id[join.disk_id] = join.node.name
        self._divide_disk(self.members[join.node.name], join.node.disk_bytes)
        self.speeds.forget_node(join.node.name)
        self.events.record_event("node_joined", f"on host {join.node.host}", [join.node.name])
        self.version += 1

    def _divide_disk(self, member: Member, share_bytes: int | None = None) -> None:
        """Note the `share_bytes` of `member`, and set the `disk_bytes` of the nodes on its disk.

        If their shares divide the disk, the connected nodes get a part of those of the lost ones.
        """
        shares = self._disk_shares[member.disk_name]
        if share_bytes is not None:
            shares[member.node.name] = share_bytes
        members = [self.members[name] for name in shares.keys() & self.members.keys()]
        members = [item for item in members if item.disk_name == member.disk_name]
        total_bytes = max((item.heartbeat.total_disk_bytes for item in members), default=0)
        lost_bytes = sum(shares.values()) - sum(shares[item.node.name] for item in members)
        inherited_bytes = (
            INHERITED_DISK_FRACTION * lost_bytes * (sum(shares.values()) <= total_bytes)
        )
        for item in members:
            byte_count = shares[item.node.name] + int(inherited_bytes / len(members))
            if byte_count != item.node.disk_bytes:
                self.set_profile(replace(item.node, disk_bytes=byte_count))

    def _mark_leaving(self, name: str) -> None:
        self.leaving.add(name)
        self.members[name].is_leaving = True
        self.version += 1

    def find_disk_user(self, disk_id: str) -> str | None:
        """Return the name of the member that joined with `disk_id`, if any."""
        return self._names_by_disk_id.get(disk_id)

    def apply_registry(self, registry: Registry) -> None:
        """Drain the nodes that `registry` lists as drained or quarantined, and no others."""
        previous = self.drained
        self.cluster_id = registry.cluster_id
        self.quarantines = registry.quarantines
        self.drained_by_operator = frozenset(registry.drained_nodes)
        self.drained = frozenset((*registry.drained_nodes, *registry.quarantines))
        for name in (previous ^ self.drained) & self.members.keys():
            self.members[name].is_drained = name in self.drained
            self.version += 1

    def remove_member(self, name: str) -> None:
        """End the session of node `name`. A node that keeps disconnecting is avoided."""
        member = self.members.pop(name)
        self._names_by_disk_id.pop(member.join.disk_id, None)
        self._divide_disk(member)
        now = self._environment.get_time()
        if name in self.leaving:
            self.leaving.remove(name)
            self._left_at[name] = now
        else:
            self._lost_at[name] = now
            self._disconnections.add_disconnection(name, now)
            if self._disconnections.is_outlier(name, self.known.keys()):
                self.exclude(name, "it disconnected repeatedly")
        if now - self._departed_at >= 2 * self._timeouts.repair_seconds:
            self._departed_at = now
        self.version += 1

    def forget_nodes(self, names: Iterable[str]) -> None:
        """Remove the disconnected nodes `names` from `known`."""
        for name in names:
            if self.known.pop(name, None) is not None:
                self.events.record_event("node_removed", "an operator removed it", [name])
            self._unjoined_names.discard(name)
        self.set_failed_links(
            item for item in self.failed_links.links if self.known.keys() >= {*item}
        )
        self.version += 1

    def is_awaiting_return(self) -> bool:
        """Return whether repairs should wait, because a node has left and may only be restarting.

        Departures cause this at most half of the time, so a crash loop blocks no repair.
        """
        waiting_since = max(self.started_at, self._departed_at)
        return self._environment.get_time() - waiting_since <= self._timeouts.repair_seconds

    def list_returning(self) -> list[Node]:
        """Return the undrained nodes that were lost so recently that they may be reconnecting."""
        return self._list_absent(3 * self._timeouts.silence_seconds, self._lost_at)

    def list_rebooting(self) -> list[Node]:
        """Return the undrained nodes that were lost or have left within `MAX_REBOOT_SECONDS`."""
        return self._list_absent(MAX_REBOOT_SECONDS, self._lost_at | self._left_at)

    def _list_absent(self, max_seconds: float, absent_since: dict[str, float]) -> list[Node]:
        since = self._environment.get_time() - max_seconds
        lost_at = dict.fromkeys(self._unjoined_names, self.started_at) | absent_since
        names = {name for name, time in lost_at.items() if time > since} - self.drained
        return [self.known[name] for name in names & self.known.keys()]

    def record_heartbeat(self, name: str, heartbeat: Heartbeat) -> None:
        """Keep `heartbeat` as the last one of node `name`."""
        member = self.members[name]
        if (heartbeat.store_error is None) != (member.heartbeat.store_error is None):
            self.version += 1
            if heartbeat.store_error is not None:
                self.events.record_event("store_failed", heartbeat.store_error, [name])
        if heartbeat.is_leaving and name not in self.leaving:
            self._mark_leaving(name)
        if heartbeat.disk_bytes > self._disk_shares[member.disk_name].get(name, 0):
            self._divide_disk(member, heartbeat.disk_bytes)
            self.version += 1
        member.entry_counts |= heartbeat.entry_counts
        member.heartbeat = heartbeat
        member.heartbeat_at = self._environment.get_time()
        member.heard_at = member.heartbeat_at

    def find_silent_members(self) -> list[str]:
        """Return the members whose heartbeats have stopped.

        After a gap between two calls, the controller itself was blocked, and heartbeats may be
        waiting in its sockets. Such a gap is not counted against the members.
        """
        now = self._environment.get_time()
        gap_seconds = now - self._checked_at
        self._checked_at = now
        if gap_seconds > self._timeouts.silence_seconds / 2:
            for member in self.members.values():
                member.heard_at = min(now, member.heard_at + gap_seconds)
        deadline = now - self._timeouts.silence_seconds
        late = ((n, now - m.heard_at) for n, m in self.members.items() if m.heard_at < deadline)
        return [name for name, seconds in late if seconds > self.get_silence_seconds(name)]

    def get_silence_seconds(self, name: str) -> float:
        """Return the timeout for node `name`, which doubles while its silence holds up a job."""
        count = max((counts[name] for counts in self.silence_counts.values()), default=0)
        return self._timeouts.silence_seconds * 2.0**count

    def set_failed_links(self, links: Iterable[Link]) -> None:
        """Replace the failed links."""
        version = self.failed_links.version
        self.failed_links.set_links(links)
        self.version += self.failed_links.version != version

    def describe_failed_links(self) -> str | None:
        """Return which connected nodes cannot reach each other, or None."""
        if self.failed_links.links and self._link_description[0] != self.version:
            nodes = {name: member.node for name, member in self.members.items()}
            self._link_description = self.version, self.failed_links.describe(nodes)
        return self._link_description[1] if self.failed_links.links else None

    def exclude(self, name: str, reason: str) -> None:
        """Avoid node `name` for a time that doubles if it fails again soon afterwards."""
        if name in self._excluded:
            return
        now = self._environment.get_time()
        last = self._exclusions.get(name)
        fault_count = 0
        if last is not None and now - last.ends_at < 2 * (last.ends_at - last.started_at):
            fault_count = min(last.fault_count + 1, MAX_EXCLUSION_DOUBLINGS)
        seconds = self._timeouts.exclusion_seconds * 2**fault_count
        self._exclusions[name] = Exclusion(reason, now, now + seconds, fault_count)
        self._excluded.add(name)
        self.events.record_event("node_avoided", f"for {seconds:g} s: {reason}", [name])
        self.version += 1

    def add_suspicion(self, name: str, user: str, reason: str) -> None:
        """Note that a job of `user` avoids node `name`. Exclude it if another user's just did."""
        now = self._environment.get_time()
        other_user, suspected_at = self._suspicions.get(name, (user, now))
        self._suspicions[name] = (user, now)
        if other_user != user and now - suspected_at < SUSPICION_SECONDS:
            self.exclude(name, reason)

    def end_exclusion(self, name: str, reason: str) -> None:
        """End the exclusion of node `name` if it was for `reason`, which no longer applies."""
        if name in self._excluded and self._exclusions[name].reason == reason:
            self._excluded.remove(name)
            self.version += 1

    def end_exclusions(self, is_urgent: bool = False) -> None:
        """End expired exclusions. If a job cannot run without the nodes, end all but the newest."""
        now = self._environment.get_time()
        for name in list(self._excluded):
            exclusion = self._exclusions[name]
            retry_at = exclusion.started_at + self._timeouts.retry_seconds
            if now >= (retry_at if is_urgent else exclusion.ends_at):
                self._excluded.remove(name)
                self.version += 1

    def get_problem(self, name: str) -> str | None:
        """Return why the connected node `name` must not get work or chunks, or None."""
        if name not in self._excluded:
            return self.members[name].heartbeat.store_error
        reason = self._exclusions[name].reason
        store_error = self.members[name].heartbeat.store_error if name in self.members else None
        return f"{reason}; {store_error}" if store_error and store_error not in reason else reason

    def has_working_store(self, name: str) -> bool:
        """Return whether node `name` is connected, and its store answers and reports no error."""
        return name in self.members and self.get_problem(name) is None

    def list_writable(self) -> list[Member]:
        """Return the members that can store chunks, by name. Drained ones can, leaving ones not."""
        if self._writable[0] != self.version:
            staying = self.members.keys() - self.leaving
            names = sorted(name for name in staying if self.get_problem(name) is None)
            self._writable = self.version, [self.members[name] for name in names]
        return list(self._writable[1])

    def list_usable(self) -> list[Node]:
        """Return the nodes that can run a worker, by name."""
        return [member.node for member in self.list_writable() if not member.is_draining]

    def list_compute_names(self) -> list[str]:
        """Return the nodes that can run a worker now, or once they are connected and trusted."""
        return [
            name
            for name, node in self.known.items()
            if node.gflops_per_core > 0 and name not in self.drained
            if name not in self.members or not self.members[name].join.draining
        ]

    def get_addresses(self, names: Iterable[str]) -> dict[str, Address]:
        """Return the store address of each of the connected nodes `names`."""
        return {name: self.members[name].join.store_address for name in names}

    def describe_unavailable(self) -> str:
        """Return a message suffix that names the disconnected, suspected and drained nodes."""
        problems = [
            f"{name} ({problem})"
            for name in sorted(self.known)
            if (problem := self._explain_unavailability(name))
        ]
        return f"; unavailable: {abbreviate_list(problems)}" if problems else ""

    def _explain_unavailability(self, name: str) -> str | None:
        if name not in self.members:
            return "disconnected"
        if name in self.leaving:
            return "shutting down"
        if name in self.quarantines:
            return f"quarantined until `soapstone unquarantine`: {self.quarantines[name].reason}"
        return self.get_problem(name) or ("drained" if name in self.drained else None)

    def is_complete(self) -> bool:
        """Return whether no further node is expected to join or to become usable."""
        expected_count = self._expected_node_count or len(self.known)
        return len(self.list_writable()) >= expected_count

    def has_started(self) -> bool:
        """Return whether the nodes have had time to join this controller since it took over."""
        self._has_started = self._has_started or self._check_start()
        return self._has_started

    def is_awaiting_handover(self) -> bool:
        """Return whether a predecessor that is cut off from the metadata may still have nodes.

        It releases them after twice `silence_seconds`, and they then have to find this controller.
        """
        if not self._is_failover and len(self.members) >= self._expected_node_count > 0:
            return False
        elapsed_seconds = self._environment.get_time() - self.started_at
        return bool(self._unjoined_names) and elapsed_seconds < 3 * self._timeouts.silence_seconds

    def _check_start(self) -> bool:
        now = self._environment.get_time()
        timeouts = self._timeouts
        count = len(self.members)
        if count >= (self._expected_node_count or self._previous_node_count) > 0:
            return True
        quiet_seconds = now - self._last_join_at
        if self._expected_node_count and not self._is_failover:
            has_stopped_growing = count > 0 and quiet_seconds >= timeouts.silence_seconds
            return has_stopped_growing or now - self.started_at >= timeouts.startup_seconds
        has_majority = count > self._previous_node_count // 2
        is_overdue = now - self.started_at >= timeouts.silence_seconds
        return is_overdue or (has_majority and self.is_settled())

    def await_links(self, name: str, seconds: float) -> None:
        """Delay planning until node `name` has measured its links, or has failed to."""
        timeout_seconds = seconds + self._timeouts.silence_seconds
        self.members[name].links_due_at = self._environment.get_time() + timeout_seconds

    def record_links(self, name: str, links: LinksMeasured) -> None:
        """Replace the nominal network figures of node `name` by measured ones."""
        member = self.members[name]
        node = links.update_node(member.node)
        is_repeated = member.node.round_trip_ms is not None
        member.has_loaded_links = links.is_loaded and (member.has_loaded_links or not is_repeated)
        if is_repeated and node != member.node:
            self.link_version += 1
            self.speeds.forget_node(name)  # Its speeds are relative to the earlier profile.
        self.set_profile(node)
        member.links_due_at = self._environment.get_time()

    def set_profile(self, node: Node) -> None:
        """Replace the profile of the member `node.name`."""
        member = self.members[node.name]
        member.join = replace(member.join, node=node)
        self.known[node.name] = node

    def is_settled(self) -> bool:
        """Return whether the nodes that are joining have joined and have measured their links."""
        now = self._environment.get_time()
        deadlines = (member.links_due_at for member in self.members.values())
        return self.have_joins_settled() and not any(due and due > now for due in deadlines)

    def have_joins_settled(self) -> bool:
        """Return whether the nodes that are joining at about the same time have all joined."""
        if len(self.members) >= self._expected_node_count > 0:
            return True
        now = self._environment.get_time()
        seconds = self._timeouts.settle_seconds
        return (
            now - self._last_join_at >= seconds
            or now - self._first_join_at >= MAX_SETTLE_PERIODS * seconds
        )
