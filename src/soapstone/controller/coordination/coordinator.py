"""The active controller's state machine: the nodes, the jobs, and which job gets which nodes."""

from collections.abc import Mapping
from itertools import count

from msgspec.structs import replace

from soapstone.controller.archive.archiver import Archiver
from soapstone.controller.coordination import succession
from soapstone.controller.coordination.departures import may_leave
from soapstone.controller.environment import (
    Environment,
    HistoryRequest,
    PlanFailure,
    PlanOutline,
    PlanRequest,
)
from soapstone.controller.job.machine import JobMachine
from soapstone.controller.job_context import JobContext
from soapstone.controller.nodes.membership import Membership
from soapstone.controller.nodes.node_identity import (
    build_foreign_refusal,
    is_foreign_directory,
    remove_foreign_files,
)
from soapstone.controller.records.lost_blobs import drop_lost_blobs
from soapstone.controller.records.writer import RecordWriter
from soapstone.controller.replication.paused_steps import PausedSteps
from soapstone.controller.replication.retention import ORIGIN_PIN_PREFIX, select_spare_origins
from soapstone.controller.resident.changes import (
    MissingWorkers,
    record_job_change,
    record_node_loss,
)
from soapstone.controller.resident.job_queue import JobQueue
from soapstone.controller.resident.rotation import JobRotation
from soapstone.controller.stragglers.links import request_link_measurements
from soapstone.controller.timeouts import Timeouts
from soapstone.controller.verdicts.quarantine import handle_miscomputation, store_clean_times
from soapstone.controller.verdicts.tracker import VerdictTracker
from soapstone.protocol import messages
from soapstone.protocol.checkpoint import HistoryRow
from soapstone.protocol.identity import get_timeline
from soapstone.protocol.record import JobRecord
from soapstone.protocol.registry import Registry
from soapstone.protocol.versions import VERSIONS
from soapstone.spec.cluster import Cluster


class Coordinator:
    """Routes events to the jobs' state machines during one term of one controller.

    A heartbeat or a step report costs constant time. `advance` costs time in proportion to the
    nodes and jobs; call it periodically, and soon after any other event. `network` is a cluster
    without nodes that describes the links between them.

    `jobs` is in order of submission. It and `deleted` lack the ended and deleted jobs that are in
    the `archive`, until its `load_job` has restored them. `listing_version` rises whenever a job
    comes or goes or its record is confirmed, except for changes within a state after a commit.
    `deleting` has the machines of those `deleted` jobs whose tombstone is not confirmed yet.
    Stores have `unknown_job_ids` and the metadata does not, so nothing deletes their files.
    Jobs of another timeline than `timeline` are sealed.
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
        self.timeline = timeline
        self._log_id = log_id
        self.environment = environment
        self.membership = membership
        self.jobs: dict[str, JobMachine] = {}
        self.deleted: dict[str, RecordWriter] = {}
        self.deleting: dict[str, JobMachine] = {}
        self.queue = JobQueue(environment, membership, network, registry)
        self.timeouts = timeouts
        self.listing_version = 0
        self.archive = Archiver(self)
        self.unknown_job_ids: set[str] = set()
        self.verdicts = VerdictTracker(self)
        self._joined_reports: dict[str, messages.WorkerFailed] = {}
        self._paused_steps = PausedSteps(self.jobs)
        self._missing_workers = MissingWorkers(membership)
        self._rotation = JobRotation(membership)
        self._copy_ids = count()  # A restored job keeps its generation, and must not reuse an id.
        self._data_roots = data_roots
        self._name = name
        self._network = network
        self._running_jobs: list[JobMachine] = []
        self._departure_requests: set[str] = set()  # Each heartbeat causes one evaluation.
        if timeline not in (0, *registry.timelines):
            self.queue.update_registry(timelines=(*registry.timelines, timeline))

    def add_job(self, record: JobRecord, blobs: Mapping[str, bytes], is_new: bool) -> None:
        """Take over a job from its stored record, or create it."""
        self.unknown_job_ids.discard(record.job_id)
        writer = RecordWriter(self.environment, record, blobs, is_new)
        if record.is_deleted:
            self.deleted[record.job_id] = writer
            return
        has_segments = writer.blobs.get_segments(record.specification_id) is not None
        if not (is_new or has_segments) and (specification := blobs[record.specification_id]):
            # The archive compresses some specifications again, perhaps with another zlib.
            writer.update(specification_id=writer.add_blob(specification))
        drop_lost_blobs(writer)
        context = JobContext(
            record.job_id,
            self.environment,
            self.timeouts,
            self.membership,
            writer,
            self._copy_ids,
            self._paused_steps,
            is_sealed=get_timeline(record.job_id) != self.timeline,
        )
        later = []
        while (
            self.jobs
            and next(reversed(self.jobs.values())).record.submitted_at > record.submitted_at
        ):
            later.append(self.jobs.popitem())
        self.jobs[record.job_id] = JobMachine(context, self._name, self.jobs.get)
        if context.is_sealed:
            succession.seal_job(self.jobs[record.job_id])
        if record.state == "running":
            self._missing_workers.add_job(self.jobs[record.job_id])
        self.jobs.update(reversed(later))
        self.listing_version += not is_new
        self._rotation.wake_jobs([record.job_id])

    def delete_job(self, job_id: str) -> None:
        """Replace the record of a job without workers by its tombstone."""
        self.verdicts.update_job(self.jobs[job_id])
        machine = self.deleting[job_id] = self.jobs.pop(job_id)
        writer = self.deleted[job_id] = machine.writer
        with machine.isolate_errors():
            writer.update(deleted_steps=machine.participation.summarize_steps())
        step = writer.desired.step
        writer.update(is_deleted=True, is_successor_due=False, latest=None, pins=(), plan_id=None)
        machine.context.record_event("deleted", "with its stored steps", step=step)
        self.verdicts.publish_verdict(writer.desired)
        self.verdicts.update_deleted_job(writer.desired)

    def remove_job(self, job_id: str) -> None:
        """Drop the machine or the writer of a job that moves into the archive."""
        self.listing_version += 1
        if self.jobs.pop(job_id, None) is None:
            del self.deleted[job_id]

    def list_successors(self) -> dict[str, str] | None:
        """Return the successor's id of each resident sealed job, or None until they exist."""
        sealed = [machine for machine in self.jobs.values() if machine.context.is_sealed]
        if not all(map(succession.is_settled, sealed)):
            return None
        records = (machine.record for machine in sealed)
        return {item.job_id: item.successor_job_id for item in records if item.successor_job_id}

    def get_cluster(self) -> Cluster:
        """Return the nodes that can run workers."""
        return self._network.select_nodes(self.membership.list_usable())

    def get_known_cluster(self) -> Cluster:
        """Return the nodes that have run workers, also disconnected and drained ones."""
        members, known = self.membership.members, self.membership.known
        names = [name for name in known if name not in members or not members[name].join.draining]
        nodes = [known[name] for name in sorted(names) if known[name].gflops_per_core > 0]
        return self._network.select_nodes(nodes)

    def check_join(self, join: messages.Join) -> messages.Refusal | None:
        """Return why the node of `join` may not join, or None."""
        name = join.node.name
        if differences := join.versions.describe_differences(VERSIONS):
            reason = f"node {name} is incompatible: {'; '.join(differences)}"
            return messages.Refusal(reason=reason, is_permanent=True)
        if join.job_ids and is_foreign_directory(join, self.queue.registry):
            return build_foreign_refusal(join)
        if join.has_legacy_jobs and not self.queue.registry.is_migrated:
            reason = (
                f"node {name} has jobs of an earlier release, but the metadata is new, and only "
                "that release can restore them from the nodes. Nothing was changed: run it with "
                "empty metadata, and then upgrade; or give the node an empty directory"
            )
            return messages.Refusal(reason=reason, is_permanent=True)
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
        name, timeouts = join.node.name, self.timeouts
        if name not in self.membership.known and not (join.has_cluster_file or join.job_ids):
            self.membership.checks.clean_times[name] = self.environment.get_unix_time()
        if join.miscomputation is not None:
            self._joined_reports[name] = join.miscomputation
        stale_worker = None if self._is_adoptable(name, join.worker) else join.worker
        if stale_worker is not None:
            join = replace(join, worker=None)
        self.membership.add_member(join)
        self._missing_workers.handle_join(name)
        if self.queue.registry.cluster_id is None and join.cluster_id is not None:
            self.queue.update_registry(cluster_id=join.cluster_id)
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
        self.archive.audit.add_member(self.membership.members[name])
        return join

    def reconcile_stored_job(self, name: str, job_id: str) -> None:
        """Act on a job that node `name` stored when it joined, and that is not in the archive."""
        if job_id in self.deleted:
            self._delete_stored_job(job_id, [name])
        elif job_id not in self.jobs and job_id not in self.archive.index.entries:
            self.unknown_job_ids.add(job_id)

    def handle_disconnect(self, name: str, cause: str = "its connection closed") -> None:
        """End the session of node `name`."""
        record_node_loss(self, name, cause)
        self.membership.remove_member(name)
        self.archive.audit.forget_node(name)
        for job in self.jobs.values():
            with job.isolate_errors():
                job.handle_disconnect(name)
            job.writer.flush()

    def handle_message(self, name: str, message: messages.ToController) -> None:
        """Process a message from the connected node `name`."""
        if isinstance(message, messages.WorkerFailed) and message.kind == "miscomputation":
            handle_miscomputation(self, name, message)
        if isinstance(message, messages.Heartbeat):
            self.membership.record_heartbeat(name, message)
            if message.is_leaving:
                self._departure_requests.add(name)
            self.environment.send([name], messages.Ping(unix_time=self.environment.get_unix_time()))
            for job in self._running_jobs:
                if job.run is not None and name in job.run.nodes:
                    with job.isolate_errors():
                        job.run.handle_heartbeat(name, message)
        elif isinstance(message, messages.LinksMeasured):
            self.membership.record_links(name, message)
        elif isinstance(message, messages.Inventories):
            self.archive.audit.handle_inventories(name, message)
        elif (
            isinstance(message, messages.JobMessage | messages.ChunksLost | messages.ChunksFound)
            and message.job_id in self.jobs
        ):
            job = self.jobs[message.job_id]
            with job.isolate_errors():
                job.handle_message(name, message)
            job.writer.flush()
            self._rotation.wake_jobs([message.job_id])
        elif isinstance(message, messages.ChunksLost | messages.ChunksFound):
            self.archive.handle_changed_copies(message.job_id)

    def handle_written(self, job_id: str) -> None:
        """Continue after the write of the record of `job_id` has been applied."""
        if job_id in self.jobs:
            job = self.jobs[job_id]
            previous = job.writer.confirmed
            with job.isolate_errors():
                job.handle_written()
                record_job_change(job, previous)
            job.writer.flush()
            record = job.writer.confirmed
            self.verdicts.update_job(job)
            self.listing_version += not _is_progress(previous, record)
            self._rotation.wake_jobs([job_id])
            return
        self.listing_version += 1
        self.deleted[job_id].confirm()
        self.deleted[job_id].flush()
        if self.deleted[job_id].is_idle:
            self.membership.events.release_events(self.deleted[job_id].desired)
            self.deleting.pop(job_id, None)
        if (origin := self.deleted[job_id].desired.origin) is not None:
            self.archive.load_job(origin.job_id)  # It may have a pin to release.
        members = self.membership.members
        self._delete_stored_job(job_id, [n for n in members if job_id in members[n].job_ids])

    def handle_plan(self, request: PlanRequest, result: PlanOutline | PlanFailure) -> None:
        """Pass the planner's `result` to the job that asked for it."""
        if (job := self.jobs.get(request.job_id)) is not None:
            with job.isolate_errors():
                job.plans.handle_plan(request, result)

    def handle_history(self, request: HistoryRequest, rows: list[HistoryRow]) -> None:
        """Pass history `rows` to the job that asked for them."""
        self.verdicts.lost_steps.handle_history(request, rows)
        if (job := self.jobs.get(request.job_id)) is not None:
            job.recomputer.digests.handle_history(request, rows)
            job.backups.digests.handle_history(request, rows)

    def advance(self) -> None:
        """Apply timeouts, divide the nodes among the jobs, and let the jobs proceed."""
        for name in self.membership.find_silent_members():
            self.environment.disconnect(name)
            self.handle_disconnect(name, f"it was silent for {self.timeouts.silence_seconds:g} s")
        self.membership.end_exclusions()
        self._missing_workers.advance()
        request_link_measurements(self.environment, self.membership)
        while self._joined_reports:
            handle_miscomputation(self, *self._joined_reports.popitem())
        store_clean_times(self)
        self.verdicts.advance()
        if self.queue.is_decision_due():
            self.queue.grant_nodes(self.jobs.values(), self.archive.count_stored_bytes())
            self._rotation.wake_jobs(key for key, grant in self.queue.grants.items() if grant.nodes)
        jobs = self._rotation.select_jobs(self.jobs, self.environment.get_time())
        for job in jobs:
            if job.context.is_sealed:
                with job.isolate_errors():
                    succession.advance_sealed_job(self, job)
            if not job.record.is_successor_due:
                self._release_origins(job)
            if self._load_parent(job):
                with job.isolate_errors():
                    job.advance()
            self.verdicts.update_job(job)
            job.writer.flush()
        self.archive.advance(jobs)
        self._running_jobs = [job for job in jobs if job.run is not None]
        self._answer_departure_requests()

    def _answer_departure_requests(self) -> None:
        names = sorted(self._departure_requests & self.membership.leaving)
        self._departure_requests = set()
        if released := [name for name in names if may_leave(self, name)]:
            self.environment.send(released, messages.MayLeave())

    def _is_adoptable(self, name: str, worker: messages.RunningWorker | None) -> bool:
        job = self.jobs.get(worker.job_id) if worker else None
        if worker is None or job is None or job.adoption is None:
            return False
        return worker.data_roots == self._data_roots and job.adoption.is_expected(name, worker)

    def _load_parent(self, child: JobMachine) -> bool:
        """Return False while a job that `child` may have to load a step from is being restored."""
        record = child.record
        may_load = (child.is_active and _may_load_origin(record)) or record.is_awaiting_verification
        return record.origin is None or not may_load or self.archive.load_job(record.origin.job_id)

    def _release_origins(self, parent: JobMachine) -> None:
        """Unpin the steps that deleted jobs started from, and the oldest beyond a limit.

        A job with a step of its own reads its origin again only to recompute its first steps.
        """
        unneeded = {
            child_id: pin
            for pin in parent.record.pins
            if (child_id := pin.name.removeprefix(ORIGIN_PIN_PREFIX)) != pin.name
            and not self.needs_origin(child_id)
        }
        spare = select_spare_origins([pin for key, pin in unneeded.items() if self._has_job(key)])
        if released := [pin for pin in unneeded.values() if pin not in spare]:
            parent.writer.update(pins=tuple(p for p in parent.record.pins if p not in released))

    def _has_job(self, job_id: str) -> bool:
        entry = self.archive.index.entries.get(job_id)
        return job_id in self.jobs or (entry is not None and entry.state is not None)

    def needs_origin(self, job_id: str) -> bool:
        """Return whether the job `job_id` may be about to load the step that it started from."""
        if job_id in self.deleted:
            return not self.deleted[job_id].is_idle
        if job_id in self.jobs:
            writer = self.jobs[job_id].writer
            records = (writer.confirmed, writer.desired)
            return any(record is None or _may_load_origin(record) for record in records)
        if (entry := self.archive.index.entries.get(job_id)) is not None:
            return entry.state is not None and not entry.keys
        return not self.archive.index.is_complete

    def _delete_stored_job(self, job_id: str, names: list[str]) -> None:
        if job_id in self.deleted and self.deleted[job_id].is_idle:
            self.environment.send(names, messages.DeleteJob(job_id=job_id))


def _is_progress(previous: JobRecord | None, record: JobRecord | None) -> bool:
    if not (previous and record and previous.latest):
        return False
    return (previous.state, previous.visible_state) == (record.state, record.visible_state)


def _may_load_origin(record: JobRecord) -> bool:
    return record.latest is None or record.is_recomputing
