"""Keeps the stores' manifests of one job current, also if the job has never had a node."""

import zlib
from collections import defaultdict

from soapstone.controller.job.context import JobContext
from soapstone.controller.membership import Member
from soapstone.controller.replication.placement import COPY_COUNT
from soapstone.controller.replication.survey import Survey
from soapstone.controller.restore.stored_copies import StoredCopies
from soapstone.protocol.lineage import get_version
from soapstone.protocol.messages import ManifestStored, StoreManifest
from soapstone.protocol.record import JobRecord

MANIFEST_COPY_COUNT = 3
"""A command waits for two of them, so one slow store does not delay it."""


class ManifestPublisher:
    """Sends the confirmed record to the stores that have an earlier version, during `survey`."""

    def __init__(self, context: JobContext, survey: Survey) -> None:
        self.copies = StoredCopies(context.environment, context.membership, context.timeouts)
        self._context = context
        self._survey = survey
        self._version: int | None = None
        self._membership_version: int | None = None
        self._outdated: set[str] = set()
        self._specification_ids: dict[str, str | None] = {}

    def add_store(self, name: str, manifest_version: int | None) -> None:
        """Note the inventory of node `name`, whose manifest has nothing that the record lacks."""
        record = self._context.writer.confirmed
        if record is not None and manifest_version == (version := get_version(record.lineage)):
            self._specification_ids[name] = record.specification_id
            self._version = version if self._version is None else self._version
            self.copies.record_answer(name, version, is_durable=True)
        else:
            self._mark_empty(name)

    def handle_answer(self, name: str, answer: ManifestStored) -> None:
        """Count the `answer` of node `name`. Another node replaces one that has failed."""
        if answer.generation == self._survey.generation:
            self.copies.record_answer(name, answer.version, answer.is_durable)
            if not answer.is_durable:
                self._specification_ids[name] = self._membership_version = None

    def fence_further_stores(self) -> None:
        """Put the job on `MANIFEST_COPY_COUNT` hosts. Drained ones only supply the first two."""
        context = self._context
        if self._membership_version == context.membership.version:
            return
        candidates = self.copies.list_candidates()
        holders = [m for m in candidates if context.job_id in m.job_ids and not m.is_draining]
        host_count = len({member.node.host for member in holders})
        is_joining = not context.membership.have_joins_settled()
        if COPY_COUNT <= host_count < MANIFEST_COPY_COUNT and is_joining:
            return  # Otherwise the first new host gets a copy of every job.
        self._membership_version = context.membership.version
        if host_count >= MANIFEST_COPY_COUNT:
            return
        names_by_host: dict[str, str] = {}
        for member in sorted(candidates, key=self._rank_member):
            if len(names_by_host) >= (COPY_COUNT if member.is_draining else MANIFEST_COPY_COUNT):
                break
            names_by_host.setdefault(member.node.host, member.node.name)
        self._survey.fence(names_by_host.values())

    def publish_record(self, record: JobRecord) -> None:
        """Send `record` to those of the fenced stores that lack it. Call it before `Retain`."""
        if (version := get_version(record.lineage)) != self._version:
            self._version = version
            self._outdated = set(self._specification_ids)
        for name in self.copies.pop_due_retries():
            self._mark_empty(name)
        names_by_specification_id = defaultdict(list)
        for name in sorted(self._outdated & self._survey.fenced):
            names_by_specification_id[self._specification_ids[name]].append(name)
            self._specification_ids[name] = record.specification_id
            self._outdated.remove(name)
        for specification_id, names in names_by_specification_id.items():
            specification = self._context.writer.blobs[record.specification_id]
            is_needed = specification and specification_id != record.specification_id
            message = StoreManifest(
                job_id=record.job_id,
                generation=record.generation,
                record=record,
                specification=specification if is_needed else None,
            )
            self._context.environment.send(names, message)

    def _mark_empty(self, name: str) -> None:
        self._specification_ids[name] = None
        self._outdated.add(name)

    def _rank_member(self, member: Member) -> tuple[bool, bool, int, int]:
        job_id = self._context.job_id
        order = zlib.crc32((member.node.name + job_id).encode())
        return member.is_draining, job_id not in member.job_ids, len(member.job_ids), order
