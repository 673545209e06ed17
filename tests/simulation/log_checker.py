"""Checks the log's invariants against the true contents of the metadata store and the replicas.

- One history: of two released transactions of a timeline, one precedes the other.
- No loss: a controller begins to serve with all released transactions of its timeline.

The model in the journal's `replicated-log.md` has the same ones.
"""

from typing import NamedTuple

from soapstone.controller.log.stored_log import HEAD_KEY, UNREPLICATED_KEYS, read_head
from soapstone.protocol.witness import LogState
from tests.simulation.events import require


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
        self._world = world
        self._versions = {}

    def add_version(self, puts, changed_records):
        """Return the version that `puts` have just written, or None if they are not the log's."""
        head = read_head(self._world.store) if HEAD_KEY in puts else None
        if head is None or head.state is None or head.fault is not None:
            return None
        state = head.state
        entries = {k: v for k, v in self._world.store.entries.items() if k not in UNREPLICATED_KEYS}
        parent = self.head
        if parent is None or parent.state.position.epoch != state.position.epoch:
            parent = self._versions.get((state.log_id, state.epoch_ends[-1]))
            previous = parent.entries if parent else {}
            keys = {key for key, _ in entries.items() ^ previous.items()} - puts.keys()
            require(not keys, f"no loss: a takeover from {parent} has other values of {keys}")
        records = (parent.records if parent else {}) | changed_records
        self.head = Version(state, parent, entries, records)
        self._versions[state.log_id, state.position] = self.head
        return self.head

    def check_restore(self):
        """The store has been replaced, so a write that ignores its position forks the history."""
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
        self.released[timeline] = version

    def is_provisional(self, state):
        """Return whether `state` is of an empty log that stands in for the lost one."""
        known = self.released.get(0)
        return state.is_provisional and known is not None and known.state.log_id != state.log_id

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
