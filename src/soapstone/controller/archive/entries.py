"""Reduces an ended job to its `ArchiveEntry`."""

from collections import Counter, defaultdict

from msgspec.msgpack import encode

from soapstone.controller.job.machine import JobMachine
from soapstone.controller.job.status import build_job_status
from soapstone.controller.replication.placement import add_recorded_holders
from soapstone.controller.replication.retention import find_backup_pin
from soapstone.controller.resident.admission import count_stored_bytes
from soapstone.protocol.archive import (
    ArchiveEntry,
    HolderGroup,
    compute_chunk_checksum,
    format_sort_key,
)
from soapstone.protocol.checkpoint import Placement
from soapstone.protocol.encoding import decompress_value
from soapstone.protocol.ranges import count_chunks
from soapstone.protocol.record import FINAL_STATES, JobRecord


def is_archivable(record: JobRecord) -> bool:
    """Return whether the job has ended, without a pending backup or a pin that expires."""
    return (
        record.state in FINAL_STATES
        and not (
            record.is_recomputing or record.is_awaiting_verification or record.is_successor_due
        )
        and find_backup_pin(record.pins) is None
        and all(pin.lifetime_seconds is None for pin in record.pins)
    )


def build_entry(machine: JobMachine) -> ArchiveEntry:
    """Return the entry of an ended job."""
    record = machine.record
    return ArchiveEntry(
        job_id=record.job_id,
        sort_key=format_sort_key(record.submitted_at, record.job_id),
        owner=record.owner,
        state=record.state,
        end_order=record.end_order,
        generation=record.generation,
        keys=tuple(stored.checkpoint.key for stored in record.list_checkpoints()),
        groups=_group_holders(machine),
        stored_bytes=count_stored_bytes(machine),
        ancestors=record.ancestors,
        examined_quarantine_ids=record.quarantine_ids + record.unrelated_quarantines,
        status=encode(build_job_status(record, machine)),
    )


def _group_holders(machine: JobMachine) -> tuple[HolderGroup, ...]:
    """Use the copies that the nodes have reported, or without a survey, the recorded ones.

    A chunk with too few reported copies keeps those of its recorded holders that are disconnected.
    """
    survey = machine.replicas.survey
    members = machine.context.membership.members
    chunk_counts: dict[tuple[str, ...], Counter[int]] = defaultdict(Counter)
    checksums: Counter[tuple[str, ...]] = Counter()
    for stored in machine.record.list_checkpoints():
        placement = decompress_value(machine.writer.blobs[stored.placement_id], Placement)
        if survey.is_complete:
            placement = add_recorded_holders(
                survey.get_placement(stored.checkpoint),
                placement,
                lambda name: name not in members,
            )
        for shard in placement:
            chunk_counts[shard.holders][stored.step] += count_chunks(shard.chunks)
            checksums[shard.holders] += compute_chunk_checksum(stored.step, shard.chunks)
    return tuple(
        HolderGroup(holders, tuple(counts), counts.total(), checksums[holders])
        for holders, counts in chunk_counts.items()
    )
