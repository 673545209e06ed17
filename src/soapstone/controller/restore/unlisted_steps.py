"""Pins the stored steps that restored metadata lacks and that no manifest describes."""

from msgspec.structs import replace

from soapstone.controller.job.context import JobContext
from soapstone.controller.replication.retention import (
    KEPT_PREFIX,
    has_pin_capacity,
    keep_checkpoint,
    keep_listed_step,
    lacks_listed_pin,
    list_known_names,
)
from soapstone.controller.replication.survey import Survey
from soapstone.controller.restore.manifests import locate_checkpoint
from soapstone.optimizer.state import sum_digests
from soapstone.protocol.checkpoint import Checkpoint, HistoryRow, StateKey
from soapstone.protocol.messages import DigestRead, Holding, ReadDigest
from soapstone.protocol.ranges import ChunkRanges, build_ranges
from soapstone.protocol.record import Pin
from soapstone.protocol.skip_steps import list_skipped_steps
from soapstone.spec.checkpoint_steps import get_kept_interval
from soapstone.spec.job import Job
from soapstone.spec.metrics import StepMetrics

RESTORED_PREFIX = "restored-"


class UnlistedSteps:
    """Lists the complete states among the record's `protected_steps`, during one `survey`.

    Their digests are the sums of those in the stores' indexes. Their metrics are lost.
    While `is_reading`, a store has yet to answer, or the pins are not confirmed.
    """

    def __init__(self, context: JobContext, survey: Survey) -> None:
        self.is_reading = False
        self._context = context
        self._survey = survey
        self._requests: set[tuple[str, float, Holding]] = set()
        self._digests: dict[Holding, str] = {}
        self._pinned_steps: set[int] = set()

    def handle_digest(self, answer: DigestRead) -> None:
        """Keep a store's `answer`."""
        self._digests[answer.holding] = answer.partial_digest

    def advance(self, job: Job) -> None:
        """Pin what is complete. End the protection once no absent node can complete more."""
        writer = self._context.writer
        record = writer.desired
        self.is_reading &= not writer.is_idle
        if record.protected_steps is None or record.latest is None or not self._survey.is_complete:
            return
        self._keep_latest_step(job, record.latest.checkpoint, *record.protected_steps)
        is_done = all(map(self._has_reported, self._context.membership.known))
        for key in self._list_keys(job, *record.protected_steps):
            checkpoint = _build_checkpoint(job, record.latest.checkpoint, key)
            if not self._survey.is_available(checkpoint):
                continue
            if not has_pin_capacity(writer.desired.pins, RESTORED_PREFIX):
                return
            self.is_reading = True
            shards = self._survey.get_placement(checkpoint)
            digests = [self._request_digest(s.holders[0], key, s.chunks) for s in shards]
            if None in digests:
                is_done = False
            else:
                row = replace(checkpoint.row, digest=sum_digests(filter(None, digests)))
                self._pin_checkpoint(job, replace(checkpoint, row=row))
        if is_done:
            writer.update(protected_steps=None)

    def _keep_latest_step(
        self, job: Job, latest: Checkpoint, first_step: int, last_step: int
    ) -> None:
        """Pin `latest` if it is protected and due, since the next commit would release it."""
        record, step = self._context.writer.desired, latest.key.step
        is_due = step % get_kept_interval(job) == 0 and step < job.last_step
        is_known = step in self._pinned_steps or f"{KEPT_PREFIX}{step}" in list_known_names(record)
        if is_due and not is_known and first_step <= step <= last_step:
            self._pin_checkpoint(job, latest)

    def _has_reported(self, name: str) -> bool:
        member = self._context.membership.members.get(name)
        may_store_job = member is None or self._context.job_id in member.job_ids
        return name in self._survey.fenced or not may_store_job

    def _list_keys(self, job: Job, first_step: int, last_step: int) -> list[StateKey]:
        """Omit mere links of a redo log. The last generation that stored a step committed it."""
        keys = {key.step: key for key in self._survey.list_keys()}
        record = self._context.writer.desired
        listed_steps = {stored.step for stored in record.list_checkpoints()}
        return [
            keys[step]
            for step in sorted(keys.keys() - listed_steps - self._pinned_steps)
            if first_step <= step <= last_step
            if step % get_kept_interval(job) == 0
            or lacks_listed_pin(job, record, step)
            or step + 1 not in keys
        ]

    def _request_digest(self, name: str, key: StateKey, chunks: ChunkRanges) -> str | None:
        """Return the digest of `chunks`, or ask node `name` for it once in each of its sessions."""
        context = self._context
        holding = Holding(key, chunks)
        request = (name, context.membership.members[name].joined_at, holding)
        if holding not in self._digests and request not in self._requests:
            self._requests.add(request)
            generation = self._survey.generation
            message = ReadDigest(job_id=context.job_id, generation=generation, holding=holding)
            context.environment.send([name], message)
        return self._digests.get(holding)

    def _pin_checkpoint(self, job: Job, checkpoint: Checkpoint) -> None:
        writer = self._context.writer
        stored = locate_checkpoint(writer, checkpoint)
        self._pinned_steps.add(stored.step)
        is_listed = lacks_listed_pin(job, writer.desired, stored.step)
        pins = keep_listed_step(writer.desired.pins, stored) if is_listed else writer.desired.pins
        if stored.step % get_kept_interval(job) == 0:
            pins = keep_checkpoint(job, pins, stored, has_disk=True)
        elif not is_listed:
            pins = (*pins, Pin(f"{RESTORED_PREFIX}{stored.step}", stored))
        writer.update(pins=pins)


def _build_checkpoint(job: Job, latest: Checkpoint, key: StateKey) -> Checkpoint:
    """A `node_count` of 0 marks a row whose metrics and time are unknown."""
    row = HistoryRow(
        metrics=StepMetrics(key.step, None, None, learning_rate=0.0, target_tokens=0),
        digest="",
        generation=key.generation,
        node_count=0,
        committed_at=latest.row.committed_at,
        step_seconds=0.0,
    )
    skip_steps = build_ranges(list_skipped_steps(job, key.step))
    return replace(latest, key=key, row=row, skip_steps=skip_steps)
