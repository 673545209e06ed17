"""The steps that the controller has chosen to keep, and their release when disk space is short.

They yield to the next steps of their job. A step that a user has named or counted never does.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from math import inf

from msgspec.structs import replace

from soapstone.controller.environment import PlanOutline
from soapstone.controller.job_context import JobContext
from soapstone.controller.replication.retention import (
    KEPT_PREFIX,
    RECENT_PREFIX,
    SPIKE_PREFIX,
)
from soapstone.controller.replication.survey import Survey
from soapstone.protocol.ranges import count_chunks
from soapstone.protocol.record import JobRecord, Pin, StoredCheckpoint
from soapstone.spec.job import Job


def list_optional_pins(job: Job, record: JobRecord) -> list[Pin]:
    """Return the pins that may yield to the job's next steps. `keep_every` requires its newest."""
    pins = [pin for pin in record.pins if pin.name.startswith((RECENT_PREFIX, SPIKE_PREFIX))]
    if job.checkpoint.keep_latest is not None:
        return pins
    kept = [pin for pin in record.pins if pin.name.startswith(KEPT_PREFIX)]
    kept.sort(key=lambda pin: pin.stored.step)
    return pins + (kept[:-1] if job.checkpoint.keep_every else kept)


def _remove_pins(record: JobRecord, removed: list[Pin]) -> dict[str, object]:
    """Return the changes of `record` that remove pins. Its spike then names no released step."""
    changes: dict[str, object] = {"pins": tuple(p for p in record.pins if p not in removed)}
    spike = record.loss_spike
    if spike and any(pin.name == f"{SPIKE_PREFIX}{spike.first_step}" for pin in removed):
        changes["loss_spike"] = replace(spike, kept_step=None)
    return changes


class OptionalSteps:
    """Releases the oldest optional steps that make room on the disks of a run, or else none.

    `step_bytes` are those of `Run`. Heartbeats count a release late. For `silence_seconds` after
    one, the spare space of each disk is therefore carried forward instead of read from them.
    """

    def __init__(self, context: JobContext) -> None:
        self._context = context
        self._released_at = -inf
        self._spare_bytes: dict[str, float] = {}

    def prepare_run(
        self, job: Job, survey: Survey, outline: PlanOutline, step_bytes: Mapping[str, int]
    ) -> bool:
        """Make room for a run's first two steps and its log. Return False while that is awaited."""
        record = self._context.writer.desired
        latest = record.latest
        if latest is None or not (record.pins and survey.is_available(latest.checkpoint)):
            return True
        replaced = [] if any(pin.stored == latest for pin in record.pins) else [latest]
        freed_bytes = self._count_bytes(survey, outline, replaced)
        log_ratio = outline.log_bytes / max(1, outline.state_bytes)
        needed_bytes = {
            disk: max(size, (2 + log_ratio) * size - (1 + log_ratio) * freed_bytes[disk])
            for disk, size in self._sum_by_disk(step_bytes).items()
        }
        spare_bytes = self._read_spare_bytes(needed_bytes)
        if min(spare_bytes.values(), default=0) >= 0:
            return True
        if not self._has_recent_release():
            self._release_steps(job, survey, outline, spare_bytes)
        return not self._has_recent_release()

    def finish_commit(
        self,
        job: Job,
        survey: Survey,
        outline: PlanOutline,
        step_bytes: Mapping[str, int],
        previous: JobRecord,
    ) -> None:
        """Make room for the next steps, if the commit after `previous` has pinned a step."""
        record = self._context.writer.desired
        names = {pin.name for pin in previous.pins}
        if record.step == record.last_step or all(pin.name in names for pin in record.pins):
            return
        sizes = self._sum_by_disk(step_bytes)
        if self._has_recent_release() and sizes.keys() <= self._spare_bytes.keys():
            old_steps = {pin.stored.step: pin.stored for pin in previous.pins}
            steps = {pin.stored.step for pin in record.pins}
            unpinned = (stored for step, stored in old_steps.items() if step not in steps)
            freed_bytes = self._count_bytes(survey, outline, unpinned)
            added_count = len(steps - old_steps.keys())
            spare_bytes = {
                disk: self._spare_bytes[disk] + freed_bytes[disk] - added_count * size
                for disk, size in sizes.items()
            }
        else:
            steps = {stored.step for stored in record.list_checkpoints()}
            dropped = (stored for stored in previous.list_checkpoints() if stored.step not in steps)
            freed_bytes = self._count_bytes(survey, outline, dropped)
            # Heartbeats may not count the committed step yet. A pinned one needs two beside it.
            step_count = 2 + any(pin.stored == record.latest for pin in record.pins)
            spare_bytes = self._read_spare_bytes(
                {disk: step_count * size - freed_bytes[disk] for disk, size in sizes.items()}
            )
        self._release_steps(job, survey, outline, spare_bytes)

    def _read_spare_bytes(self, needed_bytes: Mapping[str, float]) -> dict[str, float]:
        """Return, by disk, the free space beyond `needed_bytes`. It is negative for a shortage."""
        return {
            member.disk_name: member.heartbeat.free_disk_bytes - needed_bytes[member.disk_name]
            for member in self._context.membership.members.values()
            if member.disk_name in needed_bytes
        }

    def _release_steps(
        self, job: Job, survey: Survey, outline: PlanOutline, spare_bytes: dict[str, float]
    ) -> None:
        """Release steps so that none of `spare_bytes` is negative, if that is possible."""
        self._spare_bytes = spare_bytes
        writer = self._context.writer
        record = writer.desired
        # A recomputation starts from an earlier step, and suspect steps will need one.
        if record.is_recomputing or record.suspect_steps:
            return
        released: list[Pin] = []
        for pins in self._group_optional_pins(job):
            if not (short_disks := [disk for disk, size in spare_bytes.items() if size < 0]):
                break
            freed_bytes = self._count_bytes(survey, outline, [pins[0].stored])
            if any(freed_bytes[disk] for disk in short_disks):
                released += pins
                spare_bytes = {disk: size + freed_bytes[disk] for disk, size in spare_bytes.items()}
        if released and min(spare_bytes.values()) >= 0:
            self._released_at = self._context.environment.get_time()
            self._spare_bytes = spare_bytes
            writer.update(**_remove_pins(record, released))

    def _group_optional_pins(self, job: Job) -> list[list[Pin]]:
        """Return the pins of each earlier step that has only optional ones, oldest step first."""
        record = self._context.writer.desired
        optional = list_optional_pins(job, record)
        by_step = defaultdict(list)
        for pin in sorted(record.pins, key=lambda pin: pin.stored.step):
            by_step[pin.stored.step].append(pin)
        by_step.pop(record.step, None)
        return [pins for pins in by_step.values() if all(pin in optional for pin in pins)]

    def _has_recent_release(self) -> bool:
        seconds = self._context.environment.get_time() - self._released_at
        return seconds < self._context.timeouts.silence_seconds

    def _count_bytes(
        self, survey: Survey, outline: PlanOutline, steps: Iterable[StoredCheckpoint]
    ) -> Counter[str]:
        """Return, by disk, an estimate of the space that `steps` take."""
        chunk_counts: Counter[str] = Counter()
        for stored in steps:
            for shard in survey.get_placement(stored.checkpoint):
                chunk_counts.update(dict.fromkeys(shard.holders, count_chunks(shard.chunks)))
        chunk_bytes = outline.state_bytes / outline.chunk_count
        return self._sum_by_disk({n: int(count * chunk_bytes) for n, count in chunk_counts.items()})

    def _sum_by_disk(self, node_bytes: Mapping[str, int]) -> Counter[str]:
        members = self._context.membership.members
        totals: Counter[str] = Counter()
        for name, byte_count in node_bytes.items():
            totals[members[name].disk_name] += byte_count
        return totals
