"""Checks the log's invariants against the true contents of the metadata store and the replicas.

- One history: of two released transactions of a timeline, one precedes the other.
- No loss: a controller begins to serve with all released transactions of its timeline.
"""

from typing import NamedTuple

from msgspec.msgpack import decode

from soapstone.controller.log.stored_log import HEAD_KEY, UNREPLICATED_KEYS, Head, read_head
from soapstone.protocol.witness import LogState, Position
from tests.support.simulation.events import require


class Version(NamedTuple):
    """The `entries` after the transaction of `state`, and the job `records`, also archived ones."""

    state: LogState
    parent: "Version | None"
    entries: dict
    records: dict

    def __repr__(self):
        return repr(self.state.position)

    def precedes(self, other):
        while other is not None and other.state.position.sequence > self.state.position.sequence:
            other = other.parent
        return other is self


class LogChecker:
    """`head` is the version that the store last had. `released` is by timeline."""

    def __init__(self, world):
        self.head = None
        self.released = {}
        self.last_released = None
        self._world = world
        self._versions = {}
        self._highest_statuses = {}
        self._retired_ids = set()

    def add_version(self, puts, changed_records):
        """Return the version that `puts` have just written, or None if they are not the log's."""
        head = read_head(self._world.store) if HEAD_KEY in puts else None
        if head is None or head.state is None or head.fault is not None:
            return None
        state = head.state
        entries = {k: v for k, v in self._world.store.entries.items() if k not in UNREPLICATED_KEYS}
        known = self._versions.get((state.log_id, state.position))
        if known is not None and known.entries == entries:  # A delayed write, after a restore.
            self.head = known
            return known
        parent = self.head
        if parent is None or parent.state.position.epoch != state.position.epoch:
            parent = self._versions.get((state.log_id, state.epoch_ends[-1]))
            previous = parent.entries if parent else {}
            keys = {key for key, _ in entries.items() ^ previous.items()} - puts.keys()
            require(not keys, f"no loss: a takeover from {parent} has other values of {keys}")
        self._retired_ids.update(state.retired_ids)
        records = (parent.records if parent else {}) | changed_records
        self.head = Version(state, parent, entries, records)
        self._versions[state.log_id, state.position] = self.head
        return self.head

    def check_restore(self):
        """Read the head of the replaced store, so that a write which ignores it is detected."""
        state = read_head(self._world.store).state
        self.head = state and self._versions.get((state.log_id, state.position))

    def check_release(self, state):
        version = self._versions[state.log_id, state.released]
        timeline = state.position.timeline
        known = self.released.setdefault(timeline, version)
        if self.is_provisional(state) or version.precedes(known):
            return
        invariant = (
            "no loss" if state.released.epoch > known.state.position.epoch else "one history"
        )
        require(known.precedes(version), f"{invariant}: {version} is released without {known}")
        self.released[timeline] = self.last_released = version

    def is_provisional(self, state):
        """Return whether `state` is of an empty log that replaces the lost one."""
        known = self.released.get(0)
        return state.is_provisional and known is not None and known.state.log_id != state.log_id

    def check_replica_write(self, previous, status, is_set_aside):
        """Require that a replica's change from `previous` deletes no released transaction."""
        if previous.state and not (is_set_aside or previous.state.is_provisional):
            released = self._versions.get((previous.state.log_id, previous.state.released))
            version = self._versions[status.state.log_id, status.state.position]
            is_kept = released is None or released.precedes(version)
            require(is_kept, f"lost: a replica with {released} was overwritten by {version}")
        known = self._highest_statuses.get(status.replica_id, _get_order(status))
        self._highest_statuses[status.replica_id] = max(known, _get_order(status))

    def has_misleading_replica(self):
        """Return whether a replica is old, or has returned after it was retired."""
        return any(
            _get_order(status) < self._highest_statuses.get(status.replica_id, ())
            or status.replica_id in self._retired_ids
            for status in self._list_statuses()
        )

    def hides_restore(self, snapshot):
        """Return whether witnesses that are as old as `snapshot` suffice for a takeover."""
        if HEAD_KEY not in snapshot:
            return True
        head = decode(snapshot[HEAD_KEY], type=Head)
        if head.fault is not None:
            return False
        ahead_ids = {
            status.replica_id
            for status in self._list_statuses()
            if status.state and status.state.position > head.state.position
        }
        stale_ids = {status.replica_id for status in self._list_statuses()} - ahead_ids
        required_ids = ahead_ids.difference(head.state.retired_ids)
        return all(
            _count_hosts(members, stale_ids) >= 2 or not _count_hosts(members, required_ids)
            for members in head.state.witness_sets
        )

    def is_intact(self):
        """Return whether there is one witness set, and all its members have the last release."""
        sets = self.head.state.witness_sets if self.head else ()
        agents = self._world.agents
        names = self.list_holders(self.last_released)
        replica_ids = {agents[name].store.disk.replica_file.status.replica_id for name in names}
        is_complete = len(sets) == 1 and all(item.replica_id in replica_ids for item in sets[0])
        return is_complete and self.last_released.state.witness_sets == sets

    def count_tolerated_losses(self):
        """Return 0 if the last release needed only one witness of a set, and otherwise 1."""
        state = self.last_released.state
        member_ids = {item.replica_id for members in state.witness_sets for item in members}
        replica_ids = member_ids.difference(state.retired_ids)
        return int(all(_count_hosts(members, replica_ids) >= 2 for members in state.witness_sets))

    def list_holders(self, version):
        """Return the nodes whose disks have `version`."""
        return [
            name
            for name, agent in self._world.agents.items()
            if (state := agent.store.disk.replica_file.status.state)
            and version.precedes(self._versions[state.log_id, state.position])
        ]

    def is_replicated(self):
        """Return whether the last transaction is on up to five hosts, with the store's entries."""
        agents = self._world.agents
        names = self.list_holders(self.head)
        for name in names:
            entries = agents[name].store.disk.replica_file.read_entries()
            require(entries == self.head.entries, f"no loss: the replica of {name} differs")
        host_count = len({agent.node.host for agent in agents.values()})
        return len(self.head.state.witness_sets) == 1 and len(names) >= min(5, host_count)

    def _list_statuses(self):
        return [agent.store.disk.replica_file.status for agent in self._world.agents.values()]


def _count_hosts(members, replica_ids):
    return len({item.host for item in members if item.replica_id in replica_ids})


def _get_order(status):
    return status.state.position if status.state else Position(), status.promised_epoch
