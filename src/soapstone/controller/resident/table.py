"""The jobs that have a state machine, and the tombstones that are not archived yet."""

import logging
from collections import Counter
from collections.abc import Mapping
from functools import partial
from itertools import count

from soapstone.controller.environment import (
    Environment,
)
from soapstone.controller.job.machine import JobMachine
from soapstone.controller.job.sealing import seal_job
from soapstone.controller.job_context import JobContext
from soapstone.controller.nodes.disk_account import DiskAccount, DiskBytes
from soapstone.controller.nodes.membership import Membership
from soapstone.controller.records.lost_blobs import drop_lost_blobs
from soapstone.controller.records.writer import RecordWriter
from soapstone.controller.replication.retention import (
    MAX_SHARE_RATIO,
)
from soapstone.controller.resident.changes import (
    MissingWorkers,
    list_record_events,
)
from soapstone.controller.resident.rotation import JobRotation
from soapstone.controller.timeouts import Timeouts
from soapstone.protocol import messages
from soapstone.protocol.identity import get_timeline
from soapstone.protocol.record import FINAL_STATES, JobRecord

logger = logging.getLogger(__name__)


class JobTable:
    """The resident jobs of the term of the controller `controller_name`.

    Ended and deleted jobs leave the table when they are archived, and return when they are
    restored. Jobs of another timeline than `timeline` are sealed.
    """

    def __init__(
        self,
        controller_name: str,
        environment: Environment,
        timeouts: Timeouts,
        membership: Membership,
        timeline: int,
    ) -> None:
        self.timeline = timeline
        # By job id, in order of submission.
        self.jobs: dict[str, JobMachine] = {}
        self.jobs_by_owner: dict[str, dict[str, JobMachine]] = {}
        # The writers of the tombstones, and the machines of those that are not confirmed yet.
        self.deleted: dict[str, RecordWriter] = {}
        self.deleting: dict[str, JobMachine] = {}
        # Stores have these jobs and the metadata does not, so nothing deletes their files.
        self.unknown_job_ids: set[str] = set()
        # Rises whenever a job comes or goes or its record is confirmed, except for changes within
        # a state after a commit.
        self.listing_version = 0
        self.disks = DiskAccount(environment, timeouts, membership, self._estimate_paused_steps)
        self.rotation = JobRotation(membership)
        self.missing_workers = MissingWorkers(membership)
        self._controller_name = controller_name
        self._environment = environment
        self._timeouts = timeouts
        self._membership = membership
        self._copy_ids = count()  # A restored job keeps its generation, and must not reuse an id.

    def __contains__(self, job_id: str) -> bool:
        return job_id in self.jobs or job_id in self.deleted

    def get_writer(self, job_id: str) -> RecordWriter | None:
        """Return the writer of the record or the tombstone of `job_id`, if it is resident."""
        machine = self.jobs.get(job_id)
        return machine.writer if machine else self.deleted.get(job_id)

    def add_job(self, record: JobRecord, blobs: Mapping[str, bytes], is_new: bool) -> None:
        """Take over a job from its stored record, or create it."""
        self.unknown_job_ids.discard(record.job_id)
        writer = RecordWriter(self._environment, record, blobs, is_new)
        if not is_new:
            self._membership.events.inherit_events(record)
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
            self._environment,
            self._timeouts,
            self._membership,
            writer,
            self.disks,
            self._copy_ids,
            is_sealed=get_timeline(record.job_id) != self.timeline,
        )
        machine = self._create_machine(context)
        writer.list_events = partial(list_record_events, machine)
        later = []
        while (
            self.jobs
            and next(reversed(self.jobs.values())).record.submitted_at > record.submitted_at
        ):
            later.append(self.jobs.popitem())
        self.jobs[record.job_id] = machine
        self.jobs_by_owner.setdefault(record.owner, {})[record.job_id] = machine
        with machine.isolate_errors():
            if context.is_sealed:
                seal_job(machine)
            if record.state == "running":
                self.missing_workers.add_job(machine)
        self.jobs.update(reversed(later))
        self.listing_version += not is_new
        self.rotation.wake_jobs([record.job_id])

    def remove_job(self, job_id: str) -> None:
        """Drop the machine or the writer of a job that moves into the archive."""
        self.listing_version += 1
        if job_id in self.jobs:
            self.pop_machine(job_id)
        else:
            del self.deleted[job_id]

    def pop_machine(self, job_id: str) -> JobMachine:
        """Remove the machine of `job_id`, and return it."""
        machine = self.jobs.pop(job_id)
        self._membership.copy_traffic.forget_job(job_id)
        del self.jobs_by_owner[machine.record.owner][job_id]
        return machine

    def delete_stored_job(self, job_id: str, names: list[str]) -> None:
        """Have the nodes `names` delete the files of `job_id`, if its tombstone is confirmed."""
        if job_id in self.deleted and self.deleted[job_id].is_idle:
            self._environment.send(names, messages.DeleteJob(job_id=job_id))

    def _create_machine(self, context: JobContext) -> JobMachine:
        """Fail a stored job whose machine cannot start, which would stop every controller."""
        arguments = (context, self._controller_name, self.jobs.get)
        try:
            return JobMachine(*arguments)
        except Exception as error:
            if context.writer.confirmed is None:
                raise
            logger.exception("job %s cannot be taken over", context.job_id)
            reason = f"the controller cannot take over this job: {error!a}"
            context.writer.update(state="failed", reason=reason)
            return JobMachine(*arguments)

    def _estimate_paused_steps(self) -> dict[str, DiskBytes]:
        """Return the space of the next step of each unfinished job with a commit and no run."""
        return {
            job_id: _estimate_step_bytes(machine)
            for job_id, machine in self.jobs.items()
            if machine.record.latest and machine.run is None
            if machine.record.state not in FINAL_STATES
        }


def _estimate_step_bytes(machine: JobMachine) -> DiskBytes:
    """Return the space of the next step, if the last step's holders store it."""
    step_bytes: DiskBytes = Counter()
    with machine.isolate_errors():
        if latest := machine.record.latest:
            step_bytes = machine.space.count_held_bytes(latest)
    return Counter({disk: int(MAX_SHARE_RATIO * size) for disk, size in step_bytes.items()})
