"""Waits for the nodes after a rollback of the metadata, and adopts the jobs that it forgot."""

from collections.abc import Iterable
from math import inf
from typing import TYPE_CHECKING

from soapstone.controller.job.reconciliation import adopt_inventory
from soapstone.controller.job.writer import RecordWriter
from soapstone.controller.replication.placement import COPY_COUNT
from soapstone.controller.restore.evidence import RollbackCause, RollbackEvidence
from soapstone.protocol.messages import Fence, Inventory
from soapstone.protocol.record import JobRecord
from soapstone.protocol.registry import Deletion

if TYPE_CHECKING:
    from soapstone.controller.coordinator import Coordinator

PROBE_GENERATION = 0
MAX_DELETION_COUNT = 256
"""Every `Join` carries this many, in 9 KB."""


class Restoration:
    """Finds out what the stores know and the metadata of `coordinator` does not.

    While `is_awaiting_nodes`, the metadata may be old, and nothing may be decided or shown from it.
    `unknown_job_ids` have committed steps but no manifest, and stay on the disks.
    `reported_hosts` has the hosts of the nodes that other nodes know, and `abandoned_nodes` were
    drained during this term. At most `max_node_count` nodes can join.
    """

    def __init__(self, coordinator: "Coordinator") -> None:
        self.is_awaiting_nodes = False
        self.unknown_job_ids: set[str] = set()
        self.evidence = RollbackEvidence()
        self.reported_hosts: dict[str, str] = {}
        self.abandoned_nodes: set[str] = set()
        self.max_node_count = inf
        self._coordinator = coordinator
        self._wait_deadline = inf
        self._new_writers: list[RecordWriter] = []
        self._environment = coordinator.environment
        self._audit_deadline = -inf
        self._due_deletions: list[Deletion] = []
        self._probe_deadlines: dict[tuple[str, str], float] = {}

    @property
    def is_complete(self) -> bool:
        """Whether the metadata has every job and account that the nodes are expected to know."""
        is_auditing = self._environment.get_time() < self._audit_deadline
        is_pending = (
            self._probe_deadlines
            or self._due_deletions
            or self._new_writers
            or self.evidence.reporting_nodes
        )
        return not (self.is_awaiting_nodes or is_auditing or is_pending)

    def await_nodes(self, cause: RollbackCause) -> None:
        """Serve and start nothing until the nodes have reported."""
        self.evidence.cause = cause
        is_embedded = self.max_node_count < inf  # A snapshot of its disk includes the stores.
        self.evidence.may_lack_commit = cause is RollbackCause.ROLLBACK or not is_embedded
        self.is_awaiting_nodes = True
        self._wait_deadline = inf

    def get_node_hosts(self) -> dict[str, str]:
        """Return the host of every node that has joined, also if the metadata has forgotten it."""
        known = self._coordinator.membership.known
        return self.reported_hosts | {name: node.host for name, node in known.items()}

    def list_awaited_nodes(self) -> list[str]:
        """Return the absent nodes, if they are on enough hosts to hide a committed step.

        A drain from before the rollback exempts no node: it may be unfinished, or have been undone.
        A node that returns with an empty disk hides as much as an absent one.
        """
        members = self._coordinator.membership.members
        if not self.is_awaiting_nodes or len(members) >= self.max_node_count:
            return []
        hosts = self.get_node_hosts()
        absent_names = sorted(hosts.keys() - members.keys() - self.abandoned_nodes)
        wiped_names = [
            name
            for name, member in members.items()
            if not (member.join.registry or member.join.job_ids) and name in self.reported_hosts
        ]
        host_count = len({hosts[name] for name in (*absent_names, *wiped_names)})
        return absent_names if host_count >= COPY_COUNT else []

    def advance(self) -> None:
        """Stop waiting once enough nodes have reported, and for stores that do not answer."""
        coordinator = self._coordinator
        now = self._environment.get_time()
        is_known = self.evidence.cause is RollbackCause.ROLLBACK
        if not is_known and self.evidence.reporting_nodes - coordinator.membership.drained:
            self.await_nodes(RollbackCause.ROLLBACK)
        self.evidence.reporting_nodes.clear()
        if self.is_awaiting_nodes and self._has_enough_nodes(now):
            self.is_awaiting_nodes = False
            self._audit_deadline = now + coordinator.timeouts.startup_seconds
            coordinator.membership.start_timers()
            self._due_deletions += coordinator.queue.registry.deleted_jobs
        self._due_deletions = [
            item for item in self._due_deletions if not self._try_delete_job(item)
        ]
        self._new_writers = [writer for writer in self._new_writers if writer.confirmed is None]
        if coordinator.archive.is_audited:
            self._audit_deadline = -inf
        self._probe_deadlines = {
            (name, job_id): deadline
            for (name, job_id), deadline in self._probe_deadlines.items()
            if now < deadline and name in coordinator.membership.members
        }

    def add_deletions(self, deletions: Iterable[Deletion]) -> None:
        """Add durable `deletions` to the registry, and repeat those that it has forgotten."""
        queue = self._coordinator.queue
        known = set(queue.registry.deleted_jobs)
        newest = tuple(sorted(known.union(deletions))[-MAX_DELETION_COUNT:])
        if added := [item for item in newest if item not in known]:
            queue.update_registry(deleted_jobs=newest)
            deleted = self._coordinator.deleted
            self._due_deletions += (item for item in added if item.job_id not in deleted)

    def probe_job(self, name: str, job_id: str) -> None:
        """Ask node `name` for its manifest if the metadata lacks `job_id` or its specification."""
        machine = self._coordinator.jobs.get(job_id)
        if machine is None or not machine.writer.blobs[machine.record.specification_id]:
            timeout_seconds = self._coordinator.timeouts.silence_seconds
            self._probe_deadlines[name, job_id] = self._environment.get_time() + timeout_seconds
            self._environment.send([name], Fence(job_id=job_id, generation=PROBE_GENERATION))

    def handle_inventory(self, name: str, inventory: Inventory) -> None:
        """Take the answer of node `name` to `probe_job`."""
        coordinator = self._coordinator
        job_id = inventory.job_id
        manifest = inventory.manifest
        self._probe_deadlines.pop((name, job_id), None)
        if manifest is None or manifest.specification is None:
            if inventory.confirmed is not None:
                self.unknown_job_ids.add(job_id)
        elif job_id in coordinator.jobs:
            coordinator.jobs[job_id].writer.restore_blob(manifest.specification)
        elif self.is_forgotten(job_id):
            blobs = {manifest.record.specification_id: manifest.specification}
            coordinator.add_job(_build_submitted_record(manifest.record), blobs, is_new=True)
            machine = coordinator.jobs[job_id]
            with machine.isolate_errors():
                machine.apply_restart(adopt_inventory(machine, name, inventory))
            self._new_writers.append(machine.writer)
            deletions = coordinator.queue.registry.deleted_jobs
            self._due_deletions += (item for item in deletions if item.job_id == job_id)

    def is_forgotten(self, job_id: str) -> bool:
        """Return whether the metadata has no record of `job_id`, which has been probed."""
        coordinator = self._coordinator
        tables = (coordinator.jobs, coordinator.deleted, coordinator.archive.index.entries)
        return all(job_id not in table for table in tables)

    def _has_enough_nodes(self, now: float) -> bool:
        """A reboot alone delays the jobs for a limited time, because dead nodes never report."""
        coordinator = self._coordinator
        cause = self.evidence.cause
        if cause is RollbackCause.ROLLBACK and not coordinator.membership.known:
            return False
        awaited_names = self.list_awaited_nodes()
        if cause is not RollbackCause.REBOOT or not coordinator.membership.members:
            return not awaited_names
        self._wait_deadline = min(self._wait_deadline, now + coordinator.timeouts.startup_seconds)
        return now >= self._wait_deadline or not awaited_names

    def _try_delete_job(self, deletion: Deletion) -> bool:
        """Delete the job if it exists. Return False while it is being looked up in the archive."""
        coordinator = self._coordinator
        job_id = deletion.job_id
        if not coordinator.archive.load_job(job_id):
            return False
        machine = coordinator.jobs.get(job_id)
        if machine is not None and machine.record.submitted_at == deletion.submitted_at:
            machine.restart("cancelled", None)
            coordinator.delete_job(job_id)
            machine.writer.flush()
        return True


def _build_submitted_record(stored: JobRecord) -> JobRecord:
    """Return the record of a submission of the job of `stored`, which is an ancestor of that."""
    return JobRecord(
        job_id=stored.job_id,
        name=stored.name,
        submitted_at=stored.submitted_at,
        start_step=stored.start_step,
        last_step=stored.last_step,
        specification_id=stored.specification_id,
        user=stored.user,
        account_id=stored.account_id,
        sizing=stored.sizing,
        origin=stored.origin,
        submission_hash=stored.submission_hash,
        quarantine_ids=stored.quarantine_ids,
        generation=stored.generation,
        reason="restored from the stores",
    )
