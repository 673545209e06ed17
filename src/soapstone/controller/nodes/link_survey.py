"""Finds all failed links after a job's network fault, and notices when they work again.

A link counts as failed only if both of its nodes kept answering the controller during the probe.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, field
from itertools import count
from math import inf

from soapstone.controller.environment import Environment
from soapstone.controller.nodes.failed_links import Link
from soapstone.controller.nodes.membership import Member, Membership
from soapstone.controller.timeouts import Timeouts
from soapstone.protocol.messages import ProbeStores, StoresProbed

SAMPLE_COUNT = 16
MAX_SUSPECT_COUNT = 4
MAX_ROUND_TIMEOUTS = 5
MAX_RECHECK_DOUBLINGS = 3


@dataclass
class _Round:
    """Probes of `targets` by source. `members` are the sessions at its start."""

    round_id: int
    members: Mapping[str, Member]
    targets: Mapping[str, Collection[str]]
    deadline: float
    answered_at: float
    unreached: dict[str, Collection[str]] = field(default_factory=dict)


class LinkSurvey:
    """Keeps `membership.failed_links` up to date, in rounds of probes.

    After a fault, its suspects probe every node, and the job's other nodes probe a sample. Both
    ends of a failed link that no complete probe explains then probe every node. So a healthy
    network costs a few connections for each node, and a failed switch about two rounds.
    A failed link is probed in the other direction too, and again periodically,
    less often if they keep failing anew.
    """

    def __init__(self, environment: Environment, timeouts: Timeouts, membership: Membership):
        self._environment = environment
        self._timeouts = timeouts
        self._membership = membership
        self._round: _Round | None = None
        self._round_ids = count()
        self._surveyed_names: set[str] = set()  # They have probed every node since the last fault.
        self._due_surveys: set[str] = set()
        self._due_samples: set[str] = set()
        self._due_links: set[Link] = set()
        self._recheck_at = inf
        self._healed_at = -inf
        self._relapse_count = 0

    def handle_join(self, name: str) -> None:
        """Probe the links of a node that joins while any link is down."""
        if self._membership.failed_links.links:
            self._due_surveys.add(name)

    def handle_answer(self, name: str, answer: StoresProbed) -> None:
        """Take the result of the probes of node `name`."""
        current = self._round
        if current is not None and answer.round_id == current.round_id and name in current.targets:
            current.unreached[name] = answer.unreached_names
            current.answered_at = self._environment.get_time()

    def advance(self) -> None:
        """End the current round if it is complete, and begin the next one that is due."""
        if self._round is not None and self._is_complete(self._round):
            self._end_round(self._round)
        if self._round is None:
            self._start_round()

    def _start_round(self) -> None:
        membership = self._membership
        now = self._environment.get_time()
        while membership.network_faults:
            suspects, nodes = membership.network_faults.pop()
            self._surveyed_names.clear()
            self._due_surveys.update(suspects[:MAX_SUSPECT_COUNT])
            self._due_samples.update(nodes)
        if now >= self._recheck_at:
            self._recheck_at = inf
            self._due_links |= membership.failed_links.links
        if not (self._due_surveys or self._due_samples or self._due_links):
            return
        members = dict(membership.members)
        round_id = next(self._round_ids)
        partial: dict[str, set[str]] = defaultdict(set)
        for source, target in self._due_links:
            if source in members and target in members:
                partial[source].add(target)
        sampled = sorted(self._due_samples & members.keys(), key=lambda n: _locate(members[n]))
        stride = -(-len(sampled) // SAMPLE_COUNT)
        for index, name in enumerate(sampled):
            partial[name].update(sampled[(index + round_id) % stride :: stride])
        surveying = sorted(self._due_surveys & members.keys())
        self._due_surveys, self._due_samples, self._due_links = set(), set(), set()
        self._surveyed_names.update(surveying)
        targets: dict[str, Collection[str]] = dict.fromkeys(surveying, members.keys())
        self._send_request(surveying, members, round_id)
        for name in sorted(partial.keys() - targets.keys()):
            targets[name] = partial[name]
            self._send_request([name], sorted(partial[name]), round_id)
        deadline = now + MAX_ROUND_TIMEOUTS * self._get_probe_seconds()
        self._round = _Round(round_id, members, targets, deadline, now)

    def _send_request(self, sources: list[str], targets: Iterable[str], round_id: int) -> None:
        request = ProbeStores(
            round_id=round_id,
            addresses=self._membership.get_addresses(targets),
            timeout_seconds=self._get_probe_seconds(),
        )
        self._environment.send(sources, request)

    def _get_probe_seconds(self) -> float:
        """Return a timeout before which a frozen node has either woken or been disconnected."""
        return self._timeouts.silence_seconds + 2 * self._timeouts.heartbeat_seconds

    def _list_continuous(self, current: _Round) -> set[str]:
        """Return the nodes whose session has lasted since the start of the round `current`."""
        members = self._membership.members
        return {name for name, member in current.members.items() if members.get(name) is member}

    def _is_complete(self, current: _Round) -> bool:
        if self._environment.get_time() > current.deadline:
            return True
        continuous = self._list_continuous(current)
        if not continuous.isdisjoint(current.targets.keys() - current.unreached.keys()):
            return False
        unreached = continuous.intersection(set().union(*current.unreached.values()))
        return all(current.members[name].heartbeat_at > current.answered_at for name in unreached)

    def _end_round(self, current: _Round) -> None:
        self._round = None
        membership = self._membership
        continuous = self._list_continuous(current)
        alive = {n for n in continuous if current.members[n].heartbeat_at > current.answered_at}
        answers = {name: set(names) for name, names in current.unreached.items()}
        failed = {(a, b) for a in answers.keys() & continuous for b in answers[a] & alive}
        previous = membership.failed_links.links
        healed = {
            (source, target)
            for source, target in previous
            if source in answers and target in current.targets[source]
            if target not in answers[source]
        }
        self._record_links(previous, (previous | failed) - healed)
        new_links = failed - previous
        self._due_links = {(b, a) for a, b in new_links if a not in current.targets.get(b, ())}
        self._due_links -= previous
        for link in new_links:
            if self._surveyed_names.isdisjoint(link):
                self._due_surveys.update(link)
        if self._due_surveys:
            ends = {name for link in membership.failed_links.links for name in link}
            self._due_samples = ends - self._surveyed_names - self._due_surveys

    def _record_links(self, previous: frozenset[Link], links: frozenset[Link]) -> None:
        membership = self._membership
        now = self._environment.get_time()
        period_seconds = self._timeouts.exclusion_seconds
        if links and not previous:
            is_relapse = now - self._healed_at < period_seconds * 2**MAX_RECHECK_DOUBLINGS
            self._relapse_count = min(self._relapse_count + 1, MAX_RECHECK_DOUBLINGS) * is_relapse
        elif previous and not links:
            self._healed_at = now
        next_recheck_at = now + period_seconds * 2**self._relapse_count
        self._recheck_at = min(self._recheck_at, next_recheck_at) if links else inf
        description = membership.describe_failed_links()
        membership.set_failed_links(links)
        new_description = membership.describe_failed_links()
        if new_description not in (None, description):
            ends = sorted({name for link in links - previous for name in link})
            membership.events.record_event("link_failed", new_description, ends)


def _locate(member: Member) -> tuple[str, str, str]:
    return member.node.rack or "", member.node.host, member.node.name
