"""Keeps recent steps, and steps before loss spikes, in disk space that nothing else needs."""

from collections.abc import Collection
from math import inf
from typing import TYPE_CHECKING

from msgspec.structs import replace

from soapstone.controller.job.loss_spikes import select_notable_spikes
from soapstone.controller.replication.placement import COPY_COUNT
from soapstone.controller.replication.retention import REQUIRED_FREE_STEPS, drop_layer_norms
from soapstone.protocol.record import FINAL_STATES, JobRecord, LossSpike, Pin, StoredCheckpoint
from soapstone.spec.checkpoint_steps import get_kept_interval

if TYPE_CHECKING:
    from soapstone.controller.job.machine import JobMachine

RECENT_PREFIX = "recent-"
SPIKE_PREFIX = "spike-"
RECENT_INTERVAL_STEPS = 32
MAX_GAP_SECONDS = 3600.0
MAX_RECENT_COUNT = 10
# The updates that cause a spike precede the first loss that shows it.
MIN_ROLLBACK_STEPS = 8
# A job with reclaimable pins that expire stays out of the archive, which could not reclaim them.
ENDED_LIFETIME_SECONDS = 24 * 3600.0
MIN_FREE_FRACTION = 0.2
# Adding a step needs this many steps of free space beyond the reserve.
HYSTERESIS_STEPS = 2


def find_rollback_step(record: JobRecord, spike: LossSpike) -> StoredCheckpoint | None:
    """Return the stored step to resume from in order to avoid `spike`, if there is one."""
    steps = {pin.stored.step: pin.stored for pin in record.list_lasting_pins()}
    steps |= {pin.stored.step: pin.stored for pin in record.pins if pin.is_reclaimable}
    earlier = [step for step in steps if step < spike.step]
    safe = [step for step in earlier if step <= spike.step - MIN_ROLLBACK_STEPS]
    return steps[max(safe, default=min(earlier))] if earlier else None


def add_recent_step(record: JobRecord, latest: StoredCheckpoint) -> list[Pin] | None:
    """Return the recent pins with one on `latest`, oldest first, or None if that is not due.

    The newest two are always kept. An older one stays only if the gap would otherwise be too long.
    """
    pins = _list_pins(record, RECENT_PREFIX)
    times = [record.submitted_at, *(pin.stored.checkpoint.row.committed_at for pin in pins)]
    row = latest.checkpoint.row
    step_count = latest.step - (pins[-1].stored.step if pins else record.start_step)
    seconds = row.committed_at - times[-1] if pins else record.used_seconds
    if step_count < RECENT_INTERVAL_STEPS and seconds + row.step_seconds <= MAX_GAP_SECONDS / 2:
        return None
    if len(pins) >= 2 and times[-1] - times[-3] <= MAX_GAP_SECONDS:
        del pins[-2]
    return [
        *pins,
        Pin(f"{RECENT_PREFIX}{latest.step}", drop_layer_norms(latest), is_reclaimable=True),
    ]


def _list_pins(record: JobRecord, prefix: str) -> list[Pin]:
    pins = (pin for pin in record.pins if pin.is_reclaimable and pin.name.startswith(prefix))
    return sorted(pins, key=lambda pin: pin.stored.step)


class RollbackSteps:
    """Adds and removes the reclaimable pins of one job."""

    def __init__(self, machine: "JobMachine") -> None:
        self._machine = machine
        self._checked_at = -inf

    def handle_commit(self, previous: StoredCheckpoint | None, holders: Collection[str]) -> None:
        """Update the pins in the write that replaces `previous` by a step on `holders`."""
        record = self._machine.record
        keep_latest = self._machine.job.checkpoint.keep_latest
        assert record.latest is not None
        if record.loss_spikes and record.loss_spikes[-1].step == record.step and keep_latest != 0:
            self._keep_steps_before_spikes(None if self._list_full_nodes(holders) else previous)
        is_dense = get_kept_interval(self._machine.job) <= RECENT_INTERVAL_STEPS
        if record.step == record.last_step or keep_latest is not None or is_dense:
            self._replace_pins(RECENT_PREFIX, [])
        elif (pins := add_recent_step(record, record.latest)) is not None:
            count = MAX_RECENT_COUNT
            is_demanded = self._machine.context.membership.has_disk_shortage
            if is_demanded or self._list_full_nodes(holders, HYSTERESIS_STEPS):
                count = len(_list_pins(record, RECENT_PREFIX))
            self._replace_pins(RECENT_PREFIX, pins[max(0, len(pins) - count) :])

    def reclaim_space(self) -> None:
        """Release a step in each heartbeat interval while disk is short, those of spikes last."""
        machine = self._machine
        record = machine.record
        now = machine.context.environment.get_time()
        if now - self._checked_at < machine.context.timeouts.heartbeat_seconds:
            return
        self._checked_at = now
        recent_pins = _list_pins(record, RECENT_PREFIX)
        pins = recent_pins + _list_pins(record, SPIKE_PREFIX)
        survey = machine.replicas.survey
        if not (pins and record.latest and machine.replicas.is_verified and survey.is_complete):
            return
        if record.is_recomputing or not survey.is_available(record.latest.checkpoint):
            return  # The job may have to start from one of them.
        membership = machine.context.membership
        full_nodes = self._list_full_nodes(membership.members)
        for pin in pins:
            shards = survey.get_placement(pin.stored.checkpoint) if full_nodes else ()
            is_demanded = membership.has_disk_shortage and pin in recent_pins
            if is_demanded or any(full_nodes.intersection(shard.holders) for shard in shards):
                machine.writer.update(pins=tuple(item for item in record.pins if item is not pin))
                return
        if record.state in FINAL_STATES and not all(pin.lifetime_seconds for pin in recent_pins):
            expiring = [replace(p, lifetime_seconds=ENDED_LIFETIME_SECONDS) for p in recent_pins]
            self._replace_pins(RECENT_PREFIX, expiring)

    def _keep_steps_before_spikes(self, previous: StoredCheckpoint | None) -> None:
        record = self._machine.record
        *earlier, last = (
            find_rollback_step(record, spike) for spike in select_notable_spikes(record.loss_spikes)
        )
        steps = {item.step: item for item in filter(None, (*earlier, last or previous))}
        pins = [Pin(f"{SPIKE_PREFIX}{n}", item, is_reclaimable=True) for n, item in steps.items()]
        self._replace_pins(SPIKE_PREFIX, pins)

    def _replace_pins(self, prefix: str, pins: list[Pin]) -> None:
        """A user's pin takes precedence over one of `pins` with its name."""
        record = self._machine.record
        replaced = _list_pins(record, prefix)
        others = {pin.name: pin for pin in record.pins if pin not in replaced}
        added = (pin for pin in pins if pin.name not in others)
        self._machine.writer.update(pins=(*others.values(), *added))

    def _list_full_nodes(self, names: Collection[str], extra_step_count: int = 0) -> set[str]:
        """Return those of `names` that lack space for the reserve and `extra_step_count` steps."""
        members = self._machine.context.membership.members
        share_bytes = 0.0
        if (plan := self._machine.plans.current) is not None:
            outline = plan.outline
            disks = {members[name].disk_name for name in outline.nodes if name in members}
            share_bytes = COPY_COUNT * (outline.state_bytes + outline.log_bytes) / (len(disks) or 1)
        full_nodes = set()
        for member in filter(None, map(members.get, names)):
            heartbeat = member.heartbeat
            reserve_bytes = MIN_FREE_FRACTION * member.node.disk_bytes
            reserve_bytes = max(reserve_bytes, REQUIRED_FREE_STEPS * share_bytes)
            is_reported = heartbeat.free_disk_bytes or heartbeat.store_error
            free_bytes = heartbeat.free_disk_bytes - extra_step_count * share_bytes
            if is_reported and free_bytes < reserve_bytes:
                full_nodes.add(member.node.name)
        return full_nodes
