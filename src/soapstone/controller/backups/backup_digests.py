"""Tells the backups that a node has found from those of a lost or rebuilt history."""

from msgspec.structs import replace

from soapstone.controller.backups.backup_schedule import list_missing_steps
from soapstone.controller.records.digests import CommittedDigests
from soapstone.protocol.messages import CopyFinished
from soapstone.protocol.record import JobRecord


def compare_digests(
    answer: CopyFinished, record: JobRecord, committed: CommittedDigests
) -> CopyFinished:
    """Add to `absent_steps` each missing step of `record` whose backup has another digest.

    The result's `step_digests` wait for a page of the history, and need a further call.
    """
    missing_steps = set(list_missing_steps(record.missing_backups))
    absent_steps = list(answer.absent_steps)
    remaining = []
    for step, digest in answer.step_digests:
        if step not in missing_steps or step > record.step:
            continue
        if not committed.prepare_step(step):
            remaining.append((step, digest))
        elif committed.get_digest(step) not in (None, digest):
            absent_steps.append(step)
    return replace(answer, absent_steps=tuple(absent_steps), step_digests=tuple(remaining))
