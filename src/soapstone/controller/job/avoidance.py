"""The nodes that one job avoids, because its faults have pointed to them."""

from collections import Counter, deque
from collections.abc import Callable, Collection, Sequence

from soapstone.controller.job.fault_kinds import NETWORK_FAULT_KINDS, Fault, FaultCause
from soapstone.controller.job_context import JobContext
from soapstone.controller.nodes.membership import MAX_EXCLUSION_DOUBLINGS, Member, abbreviate_list
from soapstone.controller.replication.placement import COPY_COUNT, count_hosts, count_racks
from soapstone.controller.stragglers.delays import Delay, Part
from soapstone.protocol.checkpoint import Placement
from soapstone.spec.cluster import Node

# A defective memory module or link corrupts only some steps, so its faults outlast commits.
CORRUPTION_WINDOW_SECONDS = 600.0
# A node that stores copies still delays the job by any other part, even if it does not compute.
WORKER_PARTS = (Part.CPU, Part.TOKEN_READS)


class Avoidance:
    """A fault that follows the job to other nodes is the job's, and one that stays is the node's.

    A node is avoided for `exclusion_seconds` after the last fault of the step. That time doubles
    with each further step in which the node fails. `unlinked_names` are left out for failed
    links, whoever was blamed, and for as long as those are down.
    """

    def __init__(self, context: JobContext) -> None:
        self.unlinked_names: list[str] = []
        self._context = context
        self._link_inputs: tuple[object, ...] = ()
        self._exclusions: list[list[str]] = []
        self._redundancy_inputs: tuple[object, ...] = ()
        self._is_redundant = True  # The result of `_keeps_redundancy` for those inputs.
        self._links = context.membership.failed_links.links
        self._network_names: set[str] = set()  # Those of `_ends_at` that a link may have failed.
        self._suspicions: Counter[str] = Counter()
        self._corruptions: deque[tuple[float, str]] = deque()
        self._step_counts: Counter[str] = Counter()
        self._blamed_in_step: set[str] = set()
        self._system_errors: dict[str, str] = {}
        self._ends_at: dict[str, float] = {}
        self._slow_nodes: dict[str, Delay] = {}  # Those of `_ends_at` that have had no fault.

    def list_avoided(self) -> list[str]:
        """Return the avoided workers: unlinked, most recently blamed, and then short of space.

        Slow disks and links are used again while the copies need their hosts or racks.
        """
        names = self._list_blamed()
        holders = set(self._select_holders(names))
        return [n for n in names if n in holders or self._slow_nodes[n].part in WORKER_PARTS]

    def list_avoided_holders(self) -> list[str]:
        """Return the nodes to store no copies on, without the slow ones that the copies need."""
        return self._select_holders(self._list_blamed())

    def describe_slow_nodes(self) -> str | None:
        """Return which nodes the job leaves out for a slow part, if any."""
        delays = [self._slow_nodes[n] for n in self.list_avoided() if n in self._slow_nodes]
        reasons = [f"{delay.name} (slow {delay.part})" for delay in delays]
        return f"leaving out {abbreviate_list(reasons)}" if reasons else None

    def get_remaining_seconds(self, name: str) -> float | None:
        """Return for how much longer node `name` is avoided, or None if time does not decide."""
        now = self._context.environment.get_time()
        ends_at = self._ends_at.get(name, now)
        return ends_at - now if ends_at > now and name not in self.unlinked_names else None

    def has_idle_node(self) -> bool:
        """Return whether the job avoids a usable node on which no other job has a worker."""
        avoided = set(self.list_avoided())
        members = self._context.membership.list_writable()
        return any(self._is_idle(member) for member in members if member.node.name in avoided)

    def update_unlinked(
        self,
        placement: Placement,
        workers: Collection[str],
        min_nodes: int,
        may_fit: Callable[[Sequence[Node]], bool],
    ) -> None:
        """Choose `unlinked_names` for a job that has `workers`, or is to load `placement`.

        The job takes a side of the failed links that it `may_fit`: the one with its `workers`, or
        else one with `min_nodes` free nodes, or else the largest. New failed links explain the
        network faults so far, so the nodes that were blamed for those return.
        """
        membership = self._context.membership
        links = membership.failed_links.links
        if links is not self._links and not links <= self._links:
            self._ends_at.update(dict.fromkeys(self._network_names, 0.0))
            self._blamed_in_step -= self._network_names
        self._links = links
        usable = membership.list_usable()
        groups = {shard.holders for shard in placement if shard.holders}
        if (inputs := (membership.version, groups, workers)) != self._link_inputs:
            self._link_inputs = inputs
            store_nodes = [member.node for member in membership.list_writable()]
            self._exclusions = membership.failed_links.list_exclusions(
                usable, store_nodes, groups, workers
            )

        def rank_exclusion(names: list[str]) -> tuple[bool, bool, bool, int]:
            excluded = set(names)
            nodes = [node for node in usable if node.name not in excluded]
            return (
                len(nodes) >= min_nodes and may_fit(nodes),
                bool(workers) and excluded.isdisjoint(workers),
                sum(self._is_idle(membership.members[node.name]) for node in nodes) >= min_nodes,
                sum(node.memory_bytes for node in nodes),
            )

        self.unlinked_names = max(self._exclusions, key=rank_exclusion)

    def add_fault(self, fault: Fault, delay_seconds: float) -> None:
        """Avoid the nodes that `fault` points to. The next attempt is in `delay_seconds`."""
        context = self._context
        for name in self._select_blamed(fault):
            self._step_counts[name] += name not in self._blamed_in_step
            self._blamed_in_step.add(name)
            self._slow_nodes.pop(name, None)
            self._ends_at[name] = self._ends_at.pop(name, 0.0)
            self._network_names.discard(name)
            if fault.kind in NETWORK_FAULT_KINDS:
                self._network_names.add(name)
            if fault.kind == "system":
                self._system_errors[name] = fault.reason
            if fault.rule.cause is not FaultCause.JOB:
                context.membership.add_suspicion(name, context.writer.desired.user, fault.reason)
        if self._blamed_in_step.issuperset(node.name for node in context.membership.list_usable()):
            self.clear()  # No node is better than another.
        starts_at = context.environment.get_time() + delay_seconds
        for name in self._blamed_in_step:
            doubling_count = min(self._step_counts[name] - 1, MAX_EXCLUSION_DOUBLINGS)
            self._ends_at[name] = starts_at + context.timeouts.exclusion_seconds * 2**doubling_count

    def can_omit_node(self, delay: Delay) -> bool:
        """Return whether avoiding its node would end `delay`. Copies keep two hosts and racks."""
        names = self.list_avoided_holders()
        if delay.name in names:
            return False
        return delay.part in WORKER_PARTS or self._keeps_redundancy([delay.name, *names])

    def add_slow_node(self, delay: Delay, seconds: float) -> bool:
        """Avoid the node of `delay` for `seconds`, which double each time. Return whether it is."""
        name = delay.name
        if not self.can_omit_node(delay):
            return False
        seconds *= 2 ** min(self._step_counts[name], MAX_EXCLUSION_DOUBLINGS)
        self._step_counts[name] += 1
        self._network_names.discard(name)
        self._slow_nodes[name] = delay
        self._ends_at.pop(name, None)
        self._ends_at[name] = self._context.environment.get_time() + seconds
        message = f"for {seconds:.0f} s: {delay.description}"
        self._context.record_event("node_avoided", message, [name])
        return True

    def remove_slow_node(self, name: str) -> None:
        """Use node `name` again, unless it is avoided for a fault."""
        if self._slow_nodes.pop(name, None) is not None:
            del self._ends_at[name]

    def exclude_defective_nodes(self, workers: Collection[str]) -> None:
        """Withhold from all jobs the nodes that lacked resources for a step that `workers` did."""
        for name in self._system_errors.keys() - workers:
            self._context.membership.exclude(name, self._system_errors[name])

    def end_step(self) -> None:
        """Forget the suspicions of a step that has been stored."""
        self._suspicions.clear()
        self._blamed_in_step.clear()
        self._system_errors.clear()

    def clear(self) -> None:
        """Let the job use every node again."""
        self.end_step()
        self._step_counts.clear()
        self._ends_at.clear()
        self._slow_nodes.clear()
        self._network_names.clear()

    def _list_blamed(self) -> list[str]:
        now = self._context.environment.get_time()
        periods = reversed(self._ends_at.items())
        blamed = (name for name, ends_at in periods if now < ends_at)
        short_names = self._context.disks.list_avoided_nodes(self._context.job_id)
        return list(dict.fromkeys((*self.unlinked_names, *blamed, *short_names)))

    def _select_holders(self, names: list[str]) -> list[str]:
        slow_names = self._slow_nodes.keys() - self.unlinked_names
        if slow_names.isdisjoint(names) or self._keeps_redundancy(names):
            return names
        omitted = set(names) - slow_names
        for name in reversed(names):  # The newest is last, as `can_omit_node` has assumed.
            if name in slow_names and self._keeps_redundancy([name, *omitted]):
                omitted.add(name)
        return [name for name in names if name in omitted]

    def _keeps_redundancy(self, omitted_names: Collection[str]) -> bool:
        """Return whether copies span as many hosts and racks without `omitted_names`."""
        membership = self._context.membership
        if (inputs := (membership.version, set(omitted_names))) != self._redundancy_inputs:
            nodes = membership.list_usable()
            others = [node for node in nodes if node.name not in omitted_names]
            self._is_redundant = all(
                count(others) >= min(COPY_COUNT, count(nodes))
                for count in (count_hosts, count_racks)
            )
            self._redundancy_inputs = inputs
        return self._is_redundant

    def _is_idle(self, member: Member) -> bool:
        worker = member.heartbeat.worker
        return worker is None or worker.job_id == self._context.job_id

    def _select_blamed(self, fault: Fault) -> list[str]:
        """Of the two ends of a link, only the one with more faults is blamed."""
        names = fault.suspects if fault.peer is None else (fault.peer, *fault.suspects)
        if fault.kind == "corruption":
            counts = self._count_corruptions(names)
        else:
            counts = self._suspicions
            counts.update(names)
        blamed = [name for name in names if counts[name] >= fault.rule.suspicion_count]
        if blamed and fault.peer is not None:
            blamed = [max(blamed, key=counts.__getitem__)]
        if fault.kind == "corruption":
            self._corruptions = deque(item for item in self._corruptions if item[1] not in blamed)
        return blamed

    def _count_corruptions(self, names: tuple[str, ...]) -> Counter[str]:
        now = self._context.environment.get_time()
        self._corruptions.extend((now, name) for name in names)
        while self._corruptions and now - self._corruptions[0][0] > CORRUPTION_WINDOW_SECONDS:
            self._corruptions.popleft()
        return Counter(name for _, name in self._corruptions)
