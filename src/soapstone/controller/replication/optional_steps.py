"""The stored steps that the controller has chosen to keep, which yield to their job's next step.

A step that a user has named never does: by `keep_latest`, `keep_steps` or a pin, or as the newest
one of `keep_every`. Nor does one that a backup, a reader or a recomputation may need.
"""

from collections.abc import Set

from msgspec.structs import replace

from soapstone.controller.records.writer import RecordWriter
from soapstone.controller.replication.retention import KEPT_PREFIX, RECENT_PREFIX, SPIKE_PREFIX
from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.record import JobRecord, StoredCheckpoint
from soapstone.spec.job import Job


def list_optional_steps(job: Job, record: JobRecord) -> list[StoredCheckpoint]:
    """Return the steps that may yield, oldest first, and those before a loss spike last."""
    may_recompute = record.is_recomputing or record.is_awaiting_verification
    if may_recompute or record.suspect_steps or record.wrong_step is not None or not record.latest:
        return []
    kept = [pin for pin in record.pins if pin.name.startswith(KEPT_PREFIX)]
    kept.sort(key=lambda pin: pin.stored.step)
    if job.checkpoint.keep_latest is not None:
        kept = []
    elif job.checkpoint.keep_every is not None:
        del kept[-1:]
    optional_names = {pin.name for pin in kept}
    required_keys = {record.latest.checkpoint.key}
    spike_keys = set()
    for pin in record.pins:
        if pin.name.startswith(SPIKE_PREFIX):
            spike_keys.add(pin.stored.checkpoint.key)
        elif not (pin.name in optional_names or pin.name.startswith(RECENT_PREFIX)):
            required_keys.add(pin.stored.checkpoint.key)
    steps = [
        stored
        for stored in reversed(record.list_checkpoints())
        if stored.checkpoint.key not in required_keys
        if stored.checkpoint.key.generation > record.protected_generation  # Stores keep those.
    ]
    return sorted(steps, key=lambda stored: stored.checkpoint.key in spike_keys)


def release_steps(writer: RecordWriter, keys: Set[StateKey]) -> None:
    """Remove the pins on the states `keys`, and a loss spike's reference to one."""
    record = writer.desired
    writer.update(pins=tuple(p for p in record.pins if p.stored.checkpoint.key not in keys))
    if record.loss_spike and any(key.step == record.loss_spike.kept_step for key in keys):
        writer.update(loss_spike=replace(record.loss_spike, kept_step=None))
