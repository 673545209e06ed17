"""Waits for the nodes after a rollback of the metadata, and adopts the jobs that it forgot."""

from collections.abc import Mapping, Set
from math import inf
from typing import TYPE_CHECKING

from soapstone.controller.job.reconciliation import adopt_inventory, adopt_remaining_changes
from soapstone.controller.job.writer import RecordWriter
from soapstone.controller.restore.deletion_publisher import DeletionPublisher
from soapstone.controller.restore.deletions import Deletions
from soapstone.controller.restore.evidence import RollbackCause, RollbackEvidence, StoredRollback
from soapstone.controller.restore.node_reports import NodeReports
from soapstone.protocol.messages import Fence, Inventory
from soapstone.protocol.record import JobRecord

if TYPE_CHECKING:
    from soapstone.controller.coordinator import Coordinator
    from soapstone.controller.restore.registry_mirror import RegistryMirror

PROBE_GENERATION = 0


class Restoration:
    """Finds out what the stores know and the metadata of `coordinator` does not.

    While `is_awaiting_nodes`, the metadata may be old, and nothing may be decided or shown from it.
    `unknown_job_ids` have committed steps but no manifest, and stay on the disks.
    `abandoned_nodes` were drained after the rollback had been noticed.
    """

    def __init__(self, coordinator: "Coordinator") -> None:
        self.unknown_job_ids: set[str] = set()
        self.evidence = RollbackEvidence()
        self.reports = NodeReports(coordinator, self.evidence.reported_hosts)
        self.deletions = Deletions(coordinator)
        self.deletion_publisher = DeletionPublisher(coordinator)
        self.registry_mirror: RegistryMirror | None = None
        self.abandoned_nodes: set[str] = set()
        self._coordinator = coordinator
        self._wait_deadline = inf
        self._new_writers: list[RecordWriter] = []
        self._environment = coordinator.environment
        self._audit_deadline = -inf

    @property
    def is_awaiting_nodes(self) -> bool:
        """Whether the nodes that have not reported may know more than the metadata."""
        return self.evidence.is_awaiting_nodes

    @property
    def is_complete(self) -> bool:
        """Whether the metadata has every job and account that the nodes are expected to know."""
        is_pending = self._new_writers or self.evidence.reporting_nodes
        return self._has_all_jobs() and self.deletions.is_idle and not is_pending

    def await_nodes(self, cause: RollbackCause) -> None:
        """Serve and start nothing until the nodes have reported.

        A mere `RESTART` delays only the jobs whose step no connected store has.
        """
        evidence = self.evidence
        is_embedded = self.reports.max_node_count < inf  # A snapshot of its disk has the stores.
        evidence.cause = cause
        evidence.is_resolved = False
        evidence.has_missing_hosts = self._has_missing_hosts()
        if cause is RollbackCause.RESTART:
            return
        evidence.may_lack_commit = cause is RollbackCause.ROLLBACK or not is_embedded
        evidence.is_awaiting_nodes = True
        self._wait_deadline = inf
        for machine in self._coordinator.jobs.values():
            machine.replicas.revoke_verification()
            if machine.run is not None:
                machine.restart("starting", "waiting for the nodes to report")

    def resume_rollback(self, rollback: StoredRollback) -> None:
        """Begin the term with the `rollback` that the metadata records."""
        self.abandoned_nodes |= rollback.abandoned_nodes
        self.evidence.accepted_steps |= rollback.accepted_steps
        self.await_nodes(rollback.cause)

    def get_unresolved_rollback(self) -> StoredRollback | None:
        """Return what a successor needs to continue the wait, or None if it need not wait."""
        if self.evidence.cause is None or self.evidence.is_resolved:
            return None
        accepted_steps = frozenset(self.evidence.accepted_steps.items())
        return StoredRollback(self.evidence.cause, frozenset(self.abandoned_nodes), accepted_steps)

    def get_node_hosts(self) -> dict[str, str]:
        """Return the host of every node that has joined, also if the metadata has forgotten it."""
        return self.reports.get_node_hosts()

    def add_reported_hosts(self, hosts: Mapping[str, str]) -> None:
        """Add the `hosts` that a node knows, by node name. Forgotten ones begin the wait again."""
        reports = self.reports
        new_names = hosts.keys() - reports.get_node_hosts().keys()
        reports.reported_hosts |= hosts
        if new_names and (self.evidence.is_strong or reports.is_metadata_empty):
            self.await_nodes(RollbackCause.ROLLBACK)

    def set_abandoned(self, names: Set[str], is_abandoned: bool) -> None:
        """Stop or continue waiting for the nodes `names`, which were drained or undrained."""
        if not is_abandoned:
            self.abandoned_nodes -= names
        elif not self.evidence.is_resolved:
            self.abandoned_nodes |= names

    def list_awaited_nodes(self) -> list[str]:
        """Return the nodes that have not reported, if they are on enough hosts to hide a change.

        A drain from before the rollback exempts no node: it may be unfinished, or have been undone.
        One from before an upgrade does.
        An empty disk hides as much as an absent node, and is named last. So does a lost manifest,
        but only other nodes are awaited for that.
        """
        if not self.is_awaiting_nodes:
            return []
        reports = self.reports
        names = reports.find_absent_nodes() - self.abandoned_nodes
        if self._is_upgrade():
            names -= self._coordinator.membership.drained_by_operator
        empty_names = reports.find_empty_nodes() - self.abandoned_nodes
        if not reports.can_hide_change(names | empty_names):
            names |= reports.find_silent_nodes() - self.abandoned_nodes
        corrupt_sets = filter(None, self.evidence.corrupt_nodes.values()) if names else ()
        corrupt_names = set[str]().union(*corrupt_sets) - self.abandoned_nodes
        corrupt_names -= reports.find_upgraded_nodes()
        # Old metadata may name a single host, and the others are in the nodes' registries.
        is_old = self.evidence.cause is RollbackCause.ROLLBACK
        is_named = not is_old or reports.has_intact_member or self.abandoned_nodes
        if is_named and not reports.can_hide_change(names | empty_names | corrupt_names):
            return []
        return sorted(names or empty_names)

    def list_unconfirmed_jobs(self) -> list[str]:
        """Return the jobs that may have a later step, on hosts that have not reported."""
        if self.evidence.is_resolved or self.is_awaiting_nodes:
            return []
        return [key for key, job in self._coordinator.jobs.items() if job.replicas.is_unconfirmed]

    def accept_step(self, job_id: str) -> None:
        """Let the unconfirmed job `job_id` continue from its recorded step."""
        record = self._coordinator.jobs[job_id].record
        self.evidence.accepted_steps[job_id] = record.step
        self._coordinator.verdicts.record_lost_steps(record)

    def advance(self) -> None:
        """Ask the stores while nodes are awaited, and stop waiting once enough have reported."""
        coordinator, evidence = self._coordinator, self.evidence
        now = self._environment.get_time()
        evidence.min_generation = coordinator.queue.registry.min_generation
        is_known = evidence.cause is RollbackCause.ROLLBACK
        if not is_known and evidence.reporting_nodes - coordinator.membership.drained_by_operator:
            self.await_nodes(RollbackCause.ROLLBACK)
        evidence.reporting_nodes.clear()
        self.reports.probe_deadlines = {
            (name, job_id): deadline
            for (name, job_id), deadline in self.reports.probe_deadlines.items()
            if name in coordinator.membership.members
        }
        if self.is_awaiting_nodes:
            self._survey_stores()
            if self._has_enough_nodes(now):
                self._end_wait(now)
        self.deletions.advance(self._has_all_jobs())
        self._new_writers = [writer for writer in self._new_writers if writer.confirmed is None]
        self.deletion_publisher.advance()
        if coordinator.archive.is_audited:
            self._audit_deadline = -inf
        if not (evidence.is_resolved or self.is_awaiting_nodes):
            machines = coordinator.jobs.values()
            is_verified = all(machine.replicas.is_verified for machine in machines)
            has_started = coordinator.membership.has_started()
            evidence.is_resolved = is_verified and has_started and self.is_complete
            evidence.has_missing_hosts = not evidence.is_resolved and self._has_missing_hosts()
            self._drop_passed_steps()

    def add_job(self, record: JobRecord, blobs: dict[str, bytes]) -> None:
        """Create a forgotten job or tombstone. No request is served until it is written."""
        coordinator = self._coordinator
        coordinator.add_job(record, blobs, is_new=True)
        if record.is_deleted:
            writer = coordinator.deleted[record.job_id]
            writer.flush()
        else:
            writer = coordinator.jobs[record.job_id].writer
        self._new_writers.append(writer)

    def probe_job(self, name: str, job_id: str) -> None:
        """Ask node `name` for its manifest if the metadata lacks `job_id` or its specification."""
        machine = self._coordinator.jobs.get(job_id)
        if machine is None or not machine.writer.blobs[machine.record.specification_id]:
            timeout_seconds = self._coordinator.timeouts.silence_seconds
            deadline = self._environment.get_time() + timeout_seconds
            self.reports.probe_deadlines[name, job_id] = deadline
            self._environment.send([name], Fence(job_id=job_id, generation=PROBE_GENERATION))

    def handle_inventory(self, name: str, inventory: Inventory) -> None:
        """Take the answer of node `name` to `probe_job`."""
        coordinator = self._coordinator
        job_id = inventory.job_id
        manifest = inventory.manifest
        self.reports.probe_deadlines.pop((name, job_id), None)
        self.evidence.check_manifest(name, inventory)
        if manifest is None or manifest.specification is None:
            if inventory.confirmed is not None:
                self.unknown_job_ids.add(job_id)
        elif job_id in coordinator.jobs:
            coordinator.jobs[job_id].writer.restore_blob(manifest.specification)
        elif self.is_forgotten(job_id):
            blobs = {manifest.record.specification_id: manifest.specification}
            self.add_job(_build_submitted_record(manifest.record), blobs)
            machine = coordinator.jobs[job_id]
            with machine.isolate_errors():
                machine.apply_restart(adopt_inventory(machine, name, inventory))
            deletions = coordinator.queue.registry.deleted_jobs
            self.deletions.schedule_deletions(item for item in deletions if item.job_id == job_id)

    def is_forgotten(self, job_id: str) -> bool:
        """Return whether the metadata has no record of `job_id`, which has been probed."""
        coordinator = self._coordinator
        tables = (coordinator.jobs, coordinator.deleted, coordinator.archive.index.entries)
        return all(job_id not in table for table in tables)

    def _drop_passed_steps(self) -> None:
        steps, jobs = self.evidence.accepted_steps, self._coordinator.jobs
        for job_id in steps.keys() & jobs.keys():
            if (record := jobs[job_id].writer.confirmed) and record.step > steps[job_id]:
                del steps[job_id]

    def _is_upgrade(self) -> bool:
        return self.evidence.cause is RollbackCause.NEW_DIRECTORY and self.reports.is_first_upgrade

    def _has_all_jobs(self) -> bool:
        deadline = max((self._audit_deadline, *self.reports.probe_deadlines.values()))
        return not self.is_awaiting_nodes and self._environment.get_time() >= deadline

    def _survey_stores(self) -> None:
        self.deletions.request_logs()
        self._coordinator.archive.advance_audit()
        for machine in self._coordinator.jobs.values():
            machine.replicas.fence_stores()
            machine.writer.flush()

    def _has_enough_nodes(self, now: float) -> bool:
        """A weak cause delays the jobs for a limited time, because dead nodes never report.

        Without a reboot, the nodes are running, and need only the time to find this controller.
        No limit applies while an etcd member may have writes that they know too.
        """
        coordinator = self._coordinator
        cause = self.evidence.cause
        is_informed = self.reports.knows_earlier_nodes or self.reports.has_all_nodes
        if cause is RollbackCause.ROLLBACK and not (is_informed or self.abandoned_nodes):
            return False
        awaited_names = self.list_awaited_nodes()
        if self.evidence.is_strong or not coordinator.membership.members:
            return not awaited_names
        timeouts = coordinator.timeouts
        is_reboot = cause is RollbackCause.REBOOT
        wait_seconds = timeouts.startup_seconds if is_reboot else 3 * timeouts.silence_seconds
        self._wait_deadline = min(self._wait_deadline, now + wait_seconds)
        is_overdue = now >= self._wait_deadline and not self.evidence.may_be_stale_majority
        return is_overdue or not awaited_names

    def _has_missing_hosts(self) -> bool:
        """After an ordinary restart, a drain means that the node is not expected.

        After an outage of etcd, jobs on dead hosts pause as they would have without it.
        """
        reports = self.reports
        names = reports.find_absent_nodes()
        if reports.max_node_count < inf or self.evidence.cause is RollbackCause.OUTAGE:
            return False
        if not self.evidence.is_strong:
            return reports.can_hide_change(names - self._coordinator.membership.drained_by_operator)
        return reports.can_hide_change(
            names
            | reports.find_empty_nodes()
            | (self.abandoned_nodes & reports.find_silent_nodes())
        )

    def _end_wait(self, now: float) -> None:
        """A node may leave at any time, so adopt everything while its inventories are known."""
        coordinator = self._coordinator
        if (
            self._is_upgrade()
        ):  # Version 1 kept nothing on the nodes that could confirm a queued job.
            self.evidence.cause = RollbackCause.RESTART
        self.evidence.has_missing_hosts = self._has_missing_hosts()
        if self.evidence.has_missing_hosts and self.evidence.is_strong and self._load_hidden_jobs():
            return
        if self.evidence.has_missing_hosts:
            self._skip_lost_generations()
        for machine in coordinator.jobs.values():
            with machine.isolate_errors():
                machine.apply_restart(adopt_remaining_changes(machine))
        if any(machine.replicas.survey.is_preparing for machine in coordinator.jobs.values()):
            return
        for name in self.reports.find_empty_nodes():  # It may have joined before another named it.
            coordinator.membership.checks.clean_times.pop(name, None)
        self.evidence.is_awaiting_nodes = False
        self.evidence.corrupt_nodes.clear()
        self._audit_deadline = now + coordinator.timeouts.startup_seconds
        coordinator.membership.start_timers()
        self.deletions.schedule_deletions(coordinator.queue.registry.deleted_jobs)

    def _skip_lost_generations(self) -> None:
        """Keep new states from having the keys of those on the missing hosts."""
        evidence = self.evidence
        unix_milliseconds = int(self._environment.get_unix_time() * 1e3)
        evidence.min_generation = max(evidence.min_generation, unix_milliseconds)
        self._coordinator.queue.update_registry(min_generation=evidence.min_generation)

    def _load_hidden_jobs(self) -> bool:
        """Restore the archived jobs that no member stores. Return whether any may be left."""
        archive = self._coordinator.archive
        members = self._coordinator.membership.members.values()
        stored_ids = {job_id for member in members for job_id in member.job_ids}
        hidden_ids = [
            job_id
            for job_id, entry in archive.index.entries.items()
            if entry.state not in (None, "finished") and job_id not in stored_ids
        ]
        archive.audit.mismatched_ids |= dict.fromkeys(hidden_ids)
        return bool(hidden_ids) or not archive.index.is_complete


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
        origin_digest=stored.origin_digest,
        submission_hash=stored.submission_hash,
        quarantine_ids=stored.quarantine_ids,
        unrelated_quarantines=stored.unrelated_quarantines,
        ancestors=stored.ancestors,
        inherited_suspicion=stored.inherited_suspicion,
        generation=stored.generation,
        reason="restored from the stores",
    )
