"""Tests the links of a node that a job has avoided, before the job returns to it."""

from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass, field

from soapstone.controller.job_context import JobContext
from soapstone.protocol.messages import ProbeStores

MAX_PEER_COUNT = 8


@dataclass
class _Probe:
    """The test of one avoided node's links.

    `fault_nodes` took part in the node's faults. `pending_links` are (source, target) pairs.
    """

    fault_nodes: set[str] = field(default_factory=set)
    pending_links: set[tuple[str, str]] = field(default_factory=set)
    repeat_at: float = 0.0


class LinkProbes:
    """A node is suspected until, in one round, it and its peers have reached each other's store."""

    def __init__(self, context: JobContext) -> None:
        self._context = context
        self._probes: dict[str, _Probe] = {}

    def list_suspects(self) -> Collection[str]:
        """Return the nodes that have not passed a probe since their last fault."""
        return self._probes.keys()

    def add_suspect(self, name: str, fault_nodes: Iterable[str]) -> None:
        """Suspect the links of node `name`, above all those to `fault_nodes`."""
        previous = self._probes.get(name, _Probe())
        self._probes[name] = _Probe(previous.fault_nodes.union(fault_nodes))

    def start_round(self, name: str, candidates: Sequence[str]) -> None:
        """Probe the links between suspect `name` and some of `candidates`, if a round is due."""
        context = self._context
        probe = self._probes[name]
        now = context.environment.get_time()
        members = context.membership.members
        if now < probe.repeat_at or name not in members:
            return
        peers = [peer for peer in candidates if peer != name and peer in members]
        spaced_peers = peers[:: max(1, len(peers) // MAX_PEER_COUNT)]
        fault_peers = [peer for peer in peers if peer in probe.fault_nodes]
        peers = list(dict.fromkeys(fault_peers + spaced_peers))[:MAX_PEER_COUNT]
        if not peers:
            del self._probes[name]
            return
        probe.repeat_at = now + context.timeouts.exclusion_seconds
        probe.pending_links.clear()
        for source, targets in [(name, peers), *((peer, [name]) for peer in peers)]:
            probe.pending_links.update((source, target) for target in targets)
            request = ProbeStores(
                job_id=context.job_id,
                generation=context.writer.desired.generation,
                addresses=context.membership.get_addresses(targets),
            )
            context.environment.send([source], request)

    def handle_answer(self, source: str, target: str) -> None:
        """Note that node `source` has reached the store of node `target`."""
        for name in self._probes.keys() & {source, target}:
            pending_links = self._probes[name].pending_links
            if pending_links == {(source, target)}:
                del self._probes[name]
            pending_links.discard((source, target))

    def clear(self) -> None:
        """Suspect no node."""
        self._probes.clear()
