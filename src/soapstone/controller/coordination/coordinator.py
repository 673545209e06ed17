"""The active controller's state machine: the nodes, the jobs, and which job gets which nodes."""

from msgspec.structs import replace

from soapstone.controller.archive.archiver import Archiver
from soapstone.controller.coordination import draining
from soapstone.controller.coordination.departures import release_leaving_nodes
from soapstone.controller.coordination.disk_relief import DiskRelief
from soapstone.controller.coordination.isolation import Isolation, isolate_handlers
from soapstone.controller.coordination.origins import load_parent, release_origins
from soapstone.controller.coordination.succession import Succession
from soapstone.controller.environment import (
    ArchiveResult,
    Environment,
    HistoryRequest,
    PlanFailure,
    PlanOutline,
    PlanRequest,
)
from soapstone.controller.job.machine import JobMachine
from soapstone.controller.nodes.link_survey import LinkSurvey
from soapstone.controller.nodes.membership import Membership
from soapstone.controller.nodes.node_identity import (
    build_foreign_refusal,
    build_legacy_refusal,
    derive_identity_changes,
    is_foreign_directory,
    remove_foreign_files,
)
from soapstone.controller.resident.changes import (
    record_log_change,
    record_node_loss,
)
from soapstone.controller.resident.job_queue import JobQueue
from soapstone.controller.resident.table import JobTable
from soapstone.controller.stragglers.links import request_link_measurements
from soapstone.controller.timeouts import Timeouts
from soapstone.controller.verdicts.quarantine import Quarantines
from soapstone.controller.verdicts.tracker import VerdictTracker
from soapstone.protocol import messages
from soapstone.protocol.api import DrainBlocker
from soapstone.protocol.checkpoint import HistoryRow
from soapstone.protocol.record import JobRecord
from soapstone.protocol.registry import Registry
from soapstone.protocol.versions import VERSIONS
from soapstone.spec.cluster import Cluster


@isolate_handlers
class Coordinator:
    """Routes events to the jobs' state machines during one term of one controller.

    A heartbeat or a step report costs constant time. `advance` costs time in proportion to the
    nodes and jobs; call it periodically, and soon after any other event. `network` is a cluster
    without nodes that describes the links between them.

    `jobs` and `deleted` are those of `table`. Ended jobs may be in the `archive` instead.
    """

    def __init__(
        self,
        name: str,
        environment: Environment,
        timeouts: Timeouts,
        membership: Membership,
        network: Cluster,
        registry: Registry,
        data_roots: tuple[str, ...] = (),
        timeline: int = 0,
        log_id: str = "",
    ) -> None:
        self.environment = environment
        self.timeouts = timeouts
        self.membership = membership
        self.table = JobTable(name, environment, timeouts, membership, timeline)
        self.jobs = self.table.jobs
        self.deleted = self.table.deleted
        self.queue = JobQueue(environment, membership, self.table.disks, network, registry)
        self.archive = Archiver(environment, timeouts, membership, self.table)
        self.succession = Succession(self.table, self.archive, self.queue)
        self.verdicts = VerdictTracker(environment, self.table, self.archive, self.queue)
        self.quarantines = Quarantines(
            environment, membership, self.table, self.queue, self.verdicts
        )
        self._link_survey = LinkSurvey(environment, timeouts, membership)
        self._disk_relief = DiskRelief(environment, timeouts, membership, self.table)
        self._joined_reports: dict[str, messages.WorkerFailed] = {}
        self.isolation = Isolation()
        self._log_id = log_id
        self._data_roots = data_roots
        self._network = network
        self._advanced_jobs: list[JobMachine] = []
        self._running_jobs: list[JobMachine] = []
        self._recorded_log_problem: str | None = None
        self._departure_requests: set[str] = set()  # Each heartbeat causes one evaluation.
        if timeline not in (0, *registry.timelines):
            self.queue.update_registry(timelines=(*registry.timelines, timeline))

    def load_job(self, job_id: str) -> bool:
        """Return whether commands can act on `job_id`, and otherwise request what is missing.

        They need the job restored from the archive, and its list of token files.
        """
        if not self.archive.load_job(job_id):
            return False
        return job_id not in self.jobs or self.jobs[job_id].specifications.load_file_list()

    def delete_job(self, job_id: str) -> None:
        """Replace the record of a job without workers by its tombstone."""
        self.verdicts.update_job(self.jobs[job_id])
        machine = self.table.pop_machine(job_id)
        writer = machine.writer
        self.table.deleting[job_id] = machine
        self.deleted[job_id] = writer
        with machine.isolate_errors():
            writer.update(deleted_steps=machine.participation.summarize_steps())
        step = writer.desired.step
        writer.update(is_deleted=True, is_successor_due=False, latest=None, pins=(), plan_id=None)
        writer.update(written_backups=())  # Their URLs may have credentials.
        machine.context.record_event("deleted", "with its stored steps", step=step)
        self.verdicts.publish_verdict(writer.desired)
        self.verdicts.update_deleted_job(writer.desired)

    def get_cluster(self) -> Cluster:
        """Return the nodes that can run workers."""
        return self._network.select_nodes(self.membership.list_usable())

    def get_known_cluster(self) -> Cluster:
        """Return the nodes that have run workers, also disconnected and drained ones."""
        members = self.membership.members
        known = self.membership.known
        names = [name for name in known if name not in members or not members[name].join.draining]
        nodes = [known[name] for name in sorted(names) if known[name].gflops_per_core > 0]
        return self._network.select_nodes(nodes)

    def find_drain_blocker(self, name: str) -> DrainBlocker | None:
        """Return why node `name` cannot be switched off yet, or None."""
        return draining.find_drain_blocker(self.membership, self.table, self.archive, name)

    def check_join(self, join: messages.Join) -> messages.Refusal | None:
        """Return why the node of `join` may not join, or None."""
        name = join.node.name
        if differences := join.versions.describe_differences(VERSIONS):
            reason = f"node {name} is incompatible: {'; '.join(differences)}"
            return messages.Refusal(reason=reason, is_permanent=True)
        if join.job_ids and is_foreign_directory(join, self.queue.registry):
            return build_foreign_refusal(join)
        if join.has_legacy_jobs and not self.queue.registry.is_migrated:
            return build_legacy_refusal(join)
        disk_user = self.membership.find_disk_user(join.disk_id)
        if disk_user == (name if name in self.membership.members else None):
            return None
        shared = f"disk id {join.disk_id}" if disk_user else "name"
        reason = f"node {name} has the same {shared} as the connected node {disk_user or name}"
        return messages.Refusal(reason=reason, is_permanent=False)

    def handle_join(self, join: messages.Join) -> messages.Join:
        """Begin a session, and return `join` without the files of any other cluster.

        `check_join` has passed, and any earlier session has ended.
        """
        if is_foreign_directory(join, self.queue.registry):
            join = remove_foreign_files(join)
        try:
            self._add_member(join)
        except Exception as error:
            self._end_failed_session(join.node.name, error)
        return join

    def _add_member(self, join: messages.Join) -> None:
        name = join.node.name
        timeouts = self.timeouts
        if name not in self.membership.known and not (join.has_cluster_file or join.job_ids):
            self.membership.checks.set_clean_time(name, self.environment.get_unix_time())
            if name in self.membership.drained_by_operator:  # It has a removed node's name.
                drained = self.membership.drained_by_operator - {name}
                self.queue.update_registry(drained_nodes=tuple(sorted(drained)))
        if join.miscomputation is not None:
            self._joined_reports[name] = join.miscomputation
        stale_worker = None if self._may_inherit(join.worker) else join.worker
        if stale_worker is not None:
            join = replace(join, worker=None)
        self.membership.add_member(join)
        self.table.missing_workers.handle_join(name)
        self._link_survey.handle_join(name)
        if changes := derive_identity_changes(join, self.queue.registry):
            self.queue.update_registry(**changes)
        welcome = messages.Welcome(
            cluster_id=self.queue.registry.cluster_id,
            log_id=self._log_id,
            heartbeat_seconds=timeouts.heartbeat_seconds,
            timeout_seconds=timeouts.silence_seconds,
            data_roots=self._data_roots,
        )
        self.environment.send([name], welcome)
        if stale_worker is not None:
            stop = messages.StopWorker(
                job_id=stale_worker.job_id, generation=stale_worker.generation
            )
            self.environment.send([name], stop)
        elif join.worker is not None:
            job = self.jobs[join.worker.job_id]
            with self.isolation.isolate_job(job):
                job.inherit_worker(name, join.worker)
        self.archive.audit.add_member(self.membership.members[name])

    def handle_disconnect(self, name: str, cause: str = "its connection closed") -> None:
        """End the session of node `name`."""
        with self.isolation.isolate_task("the loss of a node"):
            record_node_loss(self.membership, self.jobs.values(), name, cause)
        self.membership.remove_member(name)
        for job in self.jobs.values():
            with self.isolation.isolate_job(job):
                job.handle_disconnect(name)
        self.archive.audit.forget_node(name)

    def handle_message(self, name: str, message: messages.ToController) -> None:
        """Process a message from the connected node `name`."""
        try:
            self._route_message(name, message)
        except Exception as error:
            self._end_failed_session(name, error)

    def _route_message(self, name: str, message: messages.ToController) -> None:
        if isinstance(message, messages.WorkerFailed) and message.kind == "miscomputation":
            self.quarantines.handle_miscomputation(name, message)
        if isinstance(message, messages.Heartbeat):
            self.membership.record_heartbeat(name, message)
            if message.is_leaving:
                self._departure_requests.add(name)
            ping = messages.Ping(
                unix_time=self.environment.get_unix_time(),
                timeout_seconds=self.membership.get_silence_seconds(name),
            )
            self.environment.send([name], ping)
            for job in self._running_jobs:
                if job.run is not None and name in job.run.nodes:
                    with job.isolate_errors():
                        job.run.handle_heartbeat(name, message)
        elif isinstance(message, messages.LinksMeasured):
            self.membership.record_links(name, message)
        elif isinstance(message, messages.StoresProbed):
            self._link_survey.handle_answer(name, message)
        elif isinstance(message, messages.Inventories):
            self.archive.audit.handle_inventories(name, message)
        elif (
            isinstance(message, messages.JobMessage | messages.ChunksLost | messages.ChunksFound)
            and message.job_id in self.jobs
        ):
            job = self.jobs[message.job_id]
            with self.isolation.isolate_job(job):
                job.handle_message(name, message)
            self.table.rotation.wake_jobs([message.job_id])
        elif isinstance(message, messages.ChunksLost | messages.ChunksFound):
            self.archive.handle_changed_copies(message.job_id)

    def handle_written(self, job_id: str) -> None:
        """Continue after the write of the record of `job_id` has been applied."""
        if job_id in self.jobs:
            job = self.jobs[job_id]
            previous = job.writer.confirmed
            with self.isolation.isolate_job(job):
                job.handle_written()
            record = job.writer.confirmed
            if record is not None:
                self.membership.events.release_events(record)
            with self.isolation.isolate_job(job):
                self.verdicts.update_job(job)
            self.table.listing_version += not _is_progress(previous, record)
            self.table.rotation.wake_jobs([job_id])
            return
        self.table.listing_version += 1
        self.deleted[job_id].confirm()
        self.deleted[job_id].flush()
        if self.deleted[job_id].is_idle:
            self.membership.events.release_events(self.deleted[job_id].desired)
            self.table.deleting.pop(job_id, None)
        if (origin := self.deleted[job_id].desired.origin) is not None:
            self.archive.load_job(origin.job_id)  # It may have a pin to release.
        members = self.membership.members
        self.table.delete_stored_job(job_id, [n for n in members if job_id in members[n].job_ids])

    def handle_plan(self, request: PlanRequest, result: PlanOutline | PlanFailure) -> None:
        """Pass the planner's `result` to the job that asked for it."""
        if (job := self.jobs.get(request.job_id)) is not None:
            with job.isolate_errors():
                job.plans.handle_plan(request, result)

    def handle_history(self, request: HistoryRequest, rows: list[HistoryRow]) -> None:
        """Pass history `rows` to the job that asked for them."""
        if (job := self.jobs.get(request.job_id)) is not None:
            with job.isolate_errors():
                job.recomputer.digests.handle_history(request, rows)
                job.backups.digests.handle_history(request, rows)
        self.verdicts.lost_steps.handle_history(request, rows)

    def handle_file_list(self, job_id: str, file_list: bytes) -> None:
        """Pass `file_list`, which is empty if it is lost, to the job that asked for it."""
        if (job := self.jobs.get(job_id)) is not None:
            with self.isolation.isolate_job(job):
                job.handle_file_list(file_list)
            self.table.rotation.wake_jobs([job_id])

    def handle_archive_result(self, result: ArchiveResult) -> None:
        """Pass the `result` of its request to the archive."""
        self.archive.handle_result(result)

    def advance(self) -> None:
        """Apply timeouts, divide the nodes among the jobs, and let the jobs proceed.

        A task that raises is repeated by the next call, and does not keep the others from running.
        """
        for subject, task in (
            ("the nodes' timeouts", self._end_silent_sessions),
            ("the state of the log", self._record_log_change),
            ("the check of the nodes", self._check_nodes),
            ("the quarantines", self._quarantine_nodes),
            ("the verdicts", self.verdicts.advance),
            ("the queue", self._grant_nodes),
            ("the jobs", self._advance_jobs),
            ("the search for disk space", self._disk_relief.advance),
            ("the archive", lambda: self.archive.advance(self._advanced_jobs)),
            ("the handovers", self._answer_departure_requests),
        ):
            with self.isolation.isolate_task(subject):
                task()

    def _end_silent_sessions(self) -> None:
        for name in self.membership.find_silent_members():
            cause = f"it was silent for {self.membership.get_silence_seconds(name):g} s"
            for job in self.jobs.values():
                job.policy.add_silence(name, job.run.nodes if job.run else ())
            self.environment.disconnect(name)
            self.handle_disconnect(name, cause)
        self.membership.end_exclusions()

    def _end_failed_session(self, name: str, error: Exception) -> None:
        """Drop a node whose message was not handled. Its next `Join` repeats all that matters."""
        self.isolation.record_error(f"node {name}", error)
        self.environment.disconnect(name)
        if name in self.membership.members:
            self.handle_disconnect(name, "the controller cannot handle its messages")

    def _record_log_change(self) -> None:
        record_log_change(self.membership, self.jobs.values(), self._recorded_log_problem)
        self._recorded_log_problem = self.membership.log_problem

    def _check_nodes(self) -> None:
        self.table.missing_workers.advance()
        request_link_measurements(self.environment, self.membership)
        self._link_survey.advance()

    def _quarantine_nodes(self) -> None:
        while self._joined_reports:
            name, report = self._joined_reports.popitem()
            try:
                self.quarantines.handle_miscomputation(name, report)
            except Exception as error:
                if name not in self.membership.members:
                    raise
                self._end_failed_session(name, error)
        self.quarantines.quarantine_outvoted_nodes()
        self.quarantines.store_clean_times()

    def _grant_nodes(self) -> None:
        if self.queue.is_decision_due():
            self.queue.grant_nodes(
                self.jobs.values(), self.archive.count_stored_bytes(self.queue.registry)
            )
            self.table.rotation.wake_jobs(
                key for key, grant in self.queue.grants.items() if grant.nodes
            )

    def _advance_jobs(self) -> None:
        self._advanced_jobs = []
        jobs = self.table.rotation.select_jobs(self.jobs, self.environment.get_time())
        for job in jobs:
            if job.context.is_sealed:
                with job.isolate_errors():
                    self.succession.advance_sealed_job(job)
            with self.isolation.isolate_job(job):
                with job.isolate_errors():
                    if not job.record.is_successor_due:
                        release_origins(self.table, self.archive.index, job)
                    if load_parent(self.archive, job):
                        job.advance()
                self.verdicts.update_job(job)
        self._advanced_jobs = jobs
        self._running_jobs = [job for job in jobs if job.run is not None]

    def _answer_departure_requests(self) -> None:
        requests = self._departure_requests & self.membership.leaving
        self._departure_requests = set()
        if requests:
            released = release_leaving_nodes(self.membership, self.table, self.archive, requests)
            self.environment.send(released, messages.MayLeave())

    def _may_inherit(self, worker: messages.RunningWorker | None) -> bool:
        if worker is None or (job := self.jobs.get(worker.job_id)) is None:
            return False
        return worker.data_roots == self._data_roots and job.may_inherit_worker(worker)


def _is_progress(previous: JobRecord | None, record: JobRecord | None) -> bool:
    if not (previous and record and previous.latest):
        return False
    return (previous.state, previous.visible_state) == (record.state, record.visible_state)
