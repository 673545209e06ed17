"""Chooses the second holders of a job's runs, and notices when better ones become available."""

from collections.abc import Collection, Mapping
from functools import partial

from soapstone.controller.environment import PlanOutline
from soapstone.controller.job_context import JobContext
from soapstone.controller.nodes.membership import MAX_EXCLUSION_DOUBLINGS
from soapstone.controller.replication.placement import choose_partners
from soapstone.controller.replication.retention import count_copy_peak_bytes
from soapstone.controller.replication.small_disks import fit_partners
from soapstone.protocol.ranges import count_chunks
from soapstone.spec.job import Job


class PartnerSelector:
    """Chooses the node that stores the second copy of each owner's chunks.

    `current` has the second holder of each owner of the job's last run.
    """

    def __init__(self, context: JobContext) -> None:
        self.current: dict[str, str] = {}
        self._context = context
        self._checked_inputs: tuple[object, ...] = ()
        self._restart_count = 0
        self._next_restart_at = 0.0

    def select_partners(
        self, job: Job, outline: PlanOutline, avoided_nodes: Collection[str]
    ) -> dict[str, str] | None:
        """Return the partners for a new run. `avoided_nodes` are used only if no others can be."""
        membership = self._context.membership
        owned_chunks = zip(outline.nodes, outline.owned_chunks, strict=True)
        owners = [membership.known[name] for name, chunks in owned_chunks if chunks]
        share_bytes = count_copy_peak_bytes(job, outline) // len(owners)
        writable = membership.list_writable()
        preferred = [member for member in writable if member.node.name not in avoided_nodes]
        sizes = outline.owned_bytes or tuple(map(count_chunks, outline.owned_chunks))
        scale = count_copy_peak_bytes(job, outline) / max(1, sum(sizes))
        shares = {name: int(scale * size) for name, size in zip(outline.nodes, sizes, strict=True)}
        get_runs = partial(self._context.disks.get_other_runs, job_id=self._context.job_id)
        for candidates in (preferred, writable):
            if partners := choose_partners(owners, candidates, self.current, share_bytes, get_runs):
                return fit_partners(partners, shares, membership.known, candidates)
        return None

    def decide_restart(
        self, job: Job, outline: PlanOutline, avoided_nodes: Collection[str]
    ) -> bool:
        """Return whether to restart the run of `outline`, because it would get better partners.

        A better partner may keep failing, so the delay between such restarts doubles.
        """
        context = self._context
        membership = context.membership
        now = context.environment.get_time()
        inputs = (membership.version, self.current, set(avoided_nodes))
        if inputs == self._checked_inputs or now < self._next_restart_at:
            return False
        if not membership.have_joins_settled():
            return False
        self._checked_inputs = inputs
        cost = self._compute_cost(self.current, avoided_nodes)
        partners = self.select_partners(job, outline, avoided_nodes) if any(cost) else None
        if partners is None or self._compute_cost(partners, avoided_nodes) >= cost:
            return False
        delay_seconds = context.timeouts.exclusion_seconds * 2**self._restart_count
        if now > self._next_restart_at + 2 * delay_seconds:
            self._restart_count = 0
            delay_seconds = context.timeouts.exclusion_seconds
        self._restart_count = min(self._restart_count + 1, MAX_EXCLUSION_DOUBLINGS)
        self._next_restart_at = now + delay_seconds
        self._checked_inputs = ()
        return True

    def _compute_cost(
        self, partners: Mapping[str, str], avoided_nodes: Collection[str]
    ) -> tuple[int, int, int]:
        """Count the partners that are draining, in their owner's rack, and avoided."""
        members = self._context.membership.members
        pairs = [(members[owner].node, members[partner]) for owner, partner in partners.items()]
        return (
            sum(partner.is_draining for _, partner in pairs),
            sum(owner.rack == partner.node.rack for owner, partner in pairs),
            sum(name in avoided_nodes for name in partners.values()),
        )
