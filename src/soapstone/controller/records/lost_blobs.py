"""Lets a job continue without those of its blobs that every copy of the metadata has lost."""

from msgspec.structs import replace

from soapstone.controller.records.writer import RecordWriter
from soapstone.protocol.checkpoint import CheckpointMetadata, ChunkShard
from soapstone.protocol.encoding import compress_value
from soapstone.protocol.record import StoredCheckpoint

_OPTIONAL_BLOB_FIELDS = ("plan_id", "participation_id")


def locate_checkpoint(writer: RecordWriter, checkpoint: CheckpointMetadata) -> StoredCheckpoint:
    """Return `checkpoint` with the placement that the record has for it, or without holders."""
    for stored in writer.desired.list_checkpoints():
        if stored.checkpoint.key == checkpoint.key and writer.blobs[stored.placement_id]:
            return replace(stored, checkpoint=checkpoint)
    placement = (ChunkShard(((0, checkpoint.chunk_count),), ()),)
    return StoredCheckpoint(checkpoint, writer.add_blob(compress_value(placement)))


def drop_lost_blobs(writer: RecordWriter) -> None:
    """Remove the record's references to lost blobs, except to its specification."""
    record = writer.desired
    if lost_ids := writer.blobs.list_lost_ids():
        pins = (
            replace(pin, stored=locate_checkpoint(writer, pin.stored.checkpoint))
            for pin in record.pins
        )
        writer.update(
            **{name: None for name in _OPTIONAL_BLOB_FIELDS if getattr(record, name) in lost_ids},
            latest=record.latest and locate_checkpoint(writer, record.latest.checkpoint),
            pins=tuple(pins),
        )
