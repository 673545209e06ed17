"""Compares what each node stores of archived jobs with their entries, after the node has joined."""

from collections.abc import Callable, Iterator, Set
from dataclasses import dataclass, field
from itertools import islice

from soapstone.controller.archive.index import ArchiveIndex
from soapstone.controller.environment import Environment
from soapstone.controller.nodes.membership import Member
from soapstone.protocol.archive import ArchiveEntry, compute_chunk_checksum
from soapstone.protocol.messages import DeleteJob, Inventories, Inventory, ReadInventories
from soapstone.protocol.ranges import count_chunks

JOBS_PER_REQUEST = 250
MAX_REQUESTS_PER_ADVANCE = 2


@dataclass
class _NodeAudit:
    """The progress for one session. The node has yet to answer for `awaited_ids`."""

    member: Member
    remaining_ids: Iterator[str]
    requested_ids: set[str] = field(default_factory=set)
    awaited_ids: set[str] = field(default_factory=set)


class ArchiveAudit:
    """Finds the jobs whose chunks a node has lost or gained, or for which it has a newer state.

    These `mismatched_ids` need a state machine. Nothing is written, on a node or to the metadata.
    `handle_unlisted_job` gets a node's name and each of its jobs that has no entry.
    """

    def __init__(
        self,
        environment: Environment,
        index: ArchiveIndex,
        handle_unlisted_job: Callable[[str, str], None],
    ) -> None:
        self.mismatched_ids: dict[str, None] = {}
        self._environment = environment
        self._index = index
        self._handle_unlisted_job = handle_unlisted_job
        self._audits: dict[str, _NodeAudit] = {}

    @property
    def is_complete(self) -> bool:
        """Whether every job of every member has been compared."""
        return not self._audits

    def add_member(self, member: Member) -> None:
        """Begin the audit of a node that has just joined."""
        audit = _NodeAudit(member, iter(member.join.job_ids))
        self._audits[member.node.name] = audit
        if self._index.is_complete:
            self._continue_audit(audit)

    def forget_node(self, name: str) -> None:
        """Drop the audit of node `name`, whose session has ended."""
        self._audits.pop(name, None)

    def advance(self) -> None:
        """Send a bounded number of requests, to the nodes in turn."""
        if self._index.is_complete:
            idle = (audit for audit in self._audits.values() if not audit.awaited_ids)
            for audit in list(islice(idle, MAX_REQUESTS_PER_ADVANCE)):
                self._continue_audit(audit)

    def verify_jobs(self, job_ids: Set[str]) -> bool:
        """Compare `job_ids` ahead of the others, and return whether all members agree on them."""
        is_verified = self.mismatched_ids.keys().isdisjoint(job_ids)
        for audit in self._audits.values():
            self._request_inventories(audit, job_ids & audit.member.job_ids)
            is_verified &= audit.awaited_ids.isdisjoint(job_ids)
        return is_verified

    def handle_inventories(self, name: str, message: Inventories) -> None:
        """Compare the answer of node `name`."""
        if (audit := self._audits.get(name)) is None:
            return
        for inventory in message.inventories:
            audit.awaited_ids.discard(inventory.job_id)
            entry = self._index.entries.get(inventory.job_id)
            if entry is not None and not _matches_entry(name, inventory, entry):
                self.mismatched_ids[entry.job_id] = None

    def _continue_audit(self, audit: _NodeAudit) -> None:
        name = audit.member.node.name
        job_ids = list(islice(audit.remaining_ids, JOBS_PER_REQUEST))
        listed_ids = set()
        for job_id in job_ids:
            entry = self._index.entries.get(job_id)
            if entry is None:
                self._handle_unlisted_job(name, job_id)
            elif entry.state is None:
                self._environment.send([name], DeleteJob(job_id=job_id))
            else:
                listed_ids.add(job_id)
        self._request_inventories(audit, listed_ids)
        del self._audits[name]
        if audit.awaited_ids or len(job_ids) == JOBS_PER_REQUEST:
            self._audits[name] = audit

    def _request_inventories(self, audit: _NodeAudit, job_ids: Set[str]) -> None:
        if new_ids := job_ids - audit.requested_ids:
            audit.requested_ids.update(new_ids)
            audit.awaited_ids.update(new_ids)
            request = ReadInventories(job_ids=tuple(sorted(new_ids)))
            self._environment.send([audit.member.node.name], request)


def _matches_entry(name: str, inventory: Inventory, entry: ArchiveEntry) -> bool:
    """Return whether node `name` has the chunks of `entry`, and nothing newer or obsolete."""
    if inventory.store_generation > entry.generation or inventory.is_compacting:
        return False
    confirmed_keys = (inventory.confirmed.key,) if inventory.confirmed else ()
    if inventory.holdings and (confirmed_keys != entry.keys[:1] or not entry.keys):
        return False
    steps = {holding.key.step for holding in inventory.holdings}
    if any(h.key not in entry.keys and h.key.step + 1 not in steps for h in inventory.holdings):
        return False  # That state is neither listed nor a link of a later one.
    holdings = [holding for holding in inventory.holdings if holding.key in entry.keys]
    groups = [group for group in entry.groups if name in group.holders]
    if sum(count_chunks(h.chunks) for h in holdings) != sum(g.chunk_count for g in groups):
        return False
    checksums = [group.checksum for group in groups if group.checksum is not None]
    checksum = sum(compute_chunk_checksum(h.key.step, h.chunks) for h in holdings)
    return len(checksums) < len(groups) or checksum == sum(checksums)
