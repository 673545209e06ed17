"""The pins on the steps that other jobs start from. All functions are pure.

All jobs that start from one checkpoint share one pin, so a sweep adds only its ids to the record.
"""

from collections.abc import Iterable, Mapping

from soapstone.controller.replication.retention import ORIGIN_PIN_PREFIX, add_pin
from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.record import JobRecord, Pin, StoredCheckpoint
from soapstone.spec.errors import InputError

MAX_CHILD_COUNT = 5000


def get_origins(pins: Iterable[Pin]) -> dict[str, StoredCheckpoint]:
    """Return the checkpoint that `pins` keep for each child, by the child's job id."""
    return {
        name.removeprefix(ORIGIN_PIN_PREFIX): pin.stored
        for pin in pins
        if pin.name.startswith(ORIGIN_PIN_PREFIX)
        for name in (pin.name, *pin.other_names)
    }


def replace_origins(
    pins: Iterable[Pin], origins: Mapping[str, StoredCheckpoint]
) -> tuple[Pin, ...]:
    """Return `pins` with such origin pins that `get_origins` returns `origins`."""
    groups: dict[StateKey, tuple[StoredCheckpoint, list[str]]] = {}
    for child_id, stored in origins.items():
        _, names = groups.pop(stored.checkpoint.key, (stored, []))  # The newest child's comes last.
        names.append(ORIGIN_PIN_PREFIX + child_id)
        groups[stored.checkpoint.key] = stored, names
    shared = (Pin(names[0], item, other_names=tuple(names[1:])) for item, names in groups.values())
    return (*(pin for pin in pins if not pin.name.startswith(ORIGIN_PIN_PREFIX)), *shared)


def add_origin(record: JobRecord, child_id: str, step: int, digest: str | None) -> tuple[Pin, ...]:
    """Return the record's pins with one for `child_id` on `step`, or raise as `add_pin` does."""
    origins = get_origins(record.pins)
    origins.pop(child_id, None)
    if len(origins) >= MAX_CHILD_COUNT:
        raise InputError(
            f"{MAX_CHILD_COUNT} jobs have yet to start from job {record.job_id}, which is the limit"
        )
    stored = record.find_checkpoint(step, digest)
    if stored is None or stored not in origins.values():
        stored = add_pin(record, ORIGIN_PIN_PREFIX + child_id, step, None, digest)[-1].stored
    return replace_origins(record.pins, origins | {child_id: stored})
