"""The record's list of the backups that a job has written, and of their locations.

The list is bounded, and a backup can be deleted or written without the record's knowledge. So
readers also list each location, and the list never proves that a backup is absent.
"""

from collections.abc import Iterable

from soapstone.controller.backups.step_ranges import append_step, encode_ranges, list_newest_steps
from soapstone.controller.records.writer import RecordWriter
from soapstone.protocol.api import BackupList
from soapstone.protocol.record import JobRecord, WrittenBackups
from soapstone.spec.size_limits import MAX_URL_LENGTH

MAX_ROOT_COUNT = 8
# For each root. The record is written at every commit, and a range takes about 10 bytes of it.
MAX_RANGE_COUNT = 64
MAX_LISTED_STEP_COUNT = 1000


def record_backups(writer: RecordWriter, root: str, steps: Iterable[int] = ()) -> None:
    """Make `root` the job's newest backup location, and list the backups of `steps` there.

    The oldest locations and ranges beyond the limits are dropped, except ranges with a stored step.
    """
    record = writer.desired
    locations = [item for item in record.written_backups if item.root != root]
    known = (item.ranges for item in record.written_backups if item.root == root)
    spans = [range(*fields) for fields in next(known, ())]
    for step in steps:
        if not any(step in span for span in spans):
            append_step(spans, step)
    stored_steps = {stored.step for stored in record.list_checkpoints()}
    old_spans = [s for s in spans[:-MAX_RANGE_COUNT] if any(step in s for step in stored_steps)]
    locations.append(WrittenBackups(root, encode_ranges(old_spans + spans[-MAX_RANGE_COUNT:])))
    del locations[:-MAX_ROOT_COUNT]
    while len(locations) > 1 and sum(len(item.root) for item in locations) > MAX_URL_LENGTH:
        del locations[0]
    writer.update(written_backups=tuple(locations))


def list_written_steps(location: WrittenBackups, max_step: int) -> tuple[int, ...]:
    """Return the newest `MAX_LISTED_STEP_COUNT` steps of `location` up to `max_step`, in order."""
    ranges = ((start, min(stop, max_step + 1), stride) for start, stop, stride in location.ranges)
    return list_newest_steps(ranges, MAX_LISTED_STEP_COUNT)


def has_written_backup(record: JobRecord, max_step: int) -> bool:
    """Return whether `record` lists a backup of a step up to `max_step`."""
    return any(start <= max_step for item in record.written_backups for start, _, _ in item.ranges)


def build_backup_list(record: JobRecord) -> BackupList:
    """Return the pins and the written backups of `record`, whatever copies their steps have."""
    pins = {pin.name: pin.stored.step for pin in record.list_lasting_pins()}
    steps: set[int] = set()
    for location in record.written_backups:
        spans = [range(*fields) for fields in location.ranges]
        steps.update(step for step in pins.values() if any(step in span for span in spans))
        steps.update(list_written_steps(location, record.step))
    return BackupList(record.step, pins, tuple(sorted(steps)))
