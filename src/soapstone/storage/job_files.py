"""The directory of one job in a chunk store."""

import itertools
import logging
import threading
import time
from contextlib import suppress
from pathlib import Path

from soapstone.atomic_files import sync_path
from soapstone.protocol.checkpoint import StateKey
from soapstone.storage import segment
from soapstone.storage.disk import punch_hole
from soapstone.storage.errors import CorruptDataError, ReadError
from soapstone.storage.ledger import Ledger, SegmentId, StoreRecord
from soapstone.storage.record_file import RecordFile
from soapstone.storage.segment import ChunkEntry, SegmentIndex

logger = logging.getLogger(__name__)

_CORRUPT_CHUNKS_NAME = "corrupt_chunks"
_COMPACTION_MARKER_NAME = "compacting"


class JobFiles:
    """Opening the directory reads every index, and changes nothing.

    The indexes of `unopened_segments` met a read error, which may be transient.
    `suspect_chunks` were corrupt before a restart, and stay unlisted until a read has passed.
    `punched_chunks` are never listed again, even if a read that began before the hole passes.
    Unless it `is_complete`, the directory or its record could not be read, and it is unfenced.
    `record_lock` is held while the record is written. `retained_keys` are the states of the last
    `Retain` that has been applied, including its deletions. While it `is_compacting`, the directory
    may have links that a compaction has replaced by snapshots.
    """

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.record_file = RecordFile(directory / "record")
        self.record_lock = threading.Lock()
        self.opened_at = time.monotonic()
        self.is_listed = self.is_complete = False
        paths, record = [], StoreRecord()
        try:
            paths = list(directory.iterdir())
            self.is_listed = True
            record = self.record_file.read_record()
            self.is_complete = True
        except OSError as error:
            logger.warning("job directory %s cannot be read: %s", directory, error)
        self.ledger = Ledger(record)
        self.entries: dict[SegmentId, dict[int, ChunkEntry]] = {}
        self.punched_chunks: set[tuple[SegmentId, int]] = set()
        self.retained_keys: set[StateKey] = set()
        self.unopened_segments: list[SegmentId] = []
        self.partial_paths = [path for path in paths if path.suffix == ".partial"]
        self.is_compacting = directory / _COMPACTION_MARKER_NAME in paths
        for path in paths:
            if segment_id := segment.parse_file_name(path.name):
                self._open_segment(segment_id)
        self.suspect_chunks = self._read_corrupt_chunks()
        for segment_id, number in self.suspect_chunks:
            self.ledger.set_validity(segment_id, number, False)
        with suppress(OSError):  # A disk that fails now must still serve reads.
            sync_path(directory)  # The previous process may have ended just after a rename.
        names = (path.with_suffix(".segment").name for path in self.partial_paths)
        used_ids = [*self.entries, *filter(None, map(segment.parse_file_name, names))]
        self.sequences = itertools.count(1 + max((s.sequence for s in used_ids), default=0))

    def delete_partial_files(self) -> None:
        """Delete the unfinished segments that the directory had when it was opened."""
        for path in self.partial_paths:
            with suppress(OSError):
                path.unlink()

    def get_path(self, segment_id: SegmentId) -> Path:
        """Return the file of `segment_id`."""
        return self.directory / segment.format_file_name(segment_id)

    def read_index(self, segment_id: SegmentId) -> SegmentIndex:
        """Return the index in the file of `segment_id`, or raise CorruptDataError or DiskError."""
        index = segment.read_index(self.get_path(segment_id))
        if (index.job_id, index.key) != (self.directory.name, segment_id.key):
            raise CorruptDataError(f"its index is for {index.key} of job {index.job_id}")
        return index

    def build_index(self, segment_id: SegmentId) -> SegmentIndex:
        """Return the index that the file of `segment_id` should have."""
        entries = tuple(self.entries[segment_id].values())
        base_generation = self.ledger.base_generations[segment_id]
        return SegmentIndex(self.directory.name, segment_id.key, entries, base_generation)

    def add_segment(self, segment_id: SegmentId, index: SegmentIndex) -> None:
        """List the chunks of an fsynced segment."""
        self.entries[segment_id] = {entry.number: entry for entry in index.entries}
        logged = [entry.number for entry in index.entries if not entry.has_snapshot]
        self.ledger.add_segment(segment_id, self.entries[segment_id], logged, index.base_generation)

    def remove_segment(self, segment_id: SegmentId) -> None:
        """Stop listing a segment. Its file stays."""
        del self.entries[segment_id]
        self.ledger.remove_segment(segment_id)

    def set_compacting(self, is_compacting: bool) -> None:
        """Keep `is_compacting` in an empty file. The next segment's fsync makes that durable."""
        self.is_compacting = is_compacting
        path = self.directory / _COMPACTION_MARKER_NAME
        with suppress(OSError):
            if is_compacting:
                path.touch(0o600)
            else:
                path.unlink()

    def record_corruption(self, segment_id: SegmentId, number: int) -> bool:
        """Remember a corrupt chunk, or return False. The scrub finds one whose line is lost."""
        try:
            with (self.directory / _CORRUPT_CHUNKS_NAME).open("a") as file:
                file.write(f"{segment.format_file_name(segment_id)}:{number}\n")
        except OSError:
            return False
        return True

    def punch_chunk(self, segment_id: SegmentId, entry: ChunkEntry) -> None:
        """Free the blocks of the unlisted `entry`, or raise OSError. A hole is like a corrupt copy.

        No index changes, since a torn one would lose its whole segment.
        """
        is_recorded = self.record_corruption(segment_id, entry.number)
        with suppress(FileNotFoundError):
            punch_hole(self.get_path(segment_id), entry.offset, entry.byte_count)
        if not is_recorded:  # The disk may have had no free block.
            self.record_corruption(segment_id, entry.number)

    def sync_corruptions(self) -> None:
        """Make the lines of `record_corruption` durable, or raise OSError."""
        sync_path(self.directory / _CORRUPT_CHUNKS_NAME)
        sync_path(self.directory)

    def _read_corrupt_chunks(self) -> list[tuple[SegmentId, int]]:
        try:
            lines = set((self.directory / _CORRUPT_CHUNKS_NAME).read_text(errors="replace").split())
        except OSError:
            return []
        return [
            (segment_id, number)
            for segment_id, entries in self.entries.items()
            for number in entries
            if f"{segment.format_file_name(segment_id)}:{number}" in lines
        ]

    def _open_segment(self, segment_id: SegmentId) -> None:
        try:
            self.add_segment(segment_id, self.read_index(segment_id))
        except CorruptDataError as error:
            logger.warning("segment %s is unusable: %s", self.get_path(segment_id), error)
            self.entries[segment_id] = {}
            self.ledger.add_unreadable_segment(segment_id)
            if isinstance(error, ReadError):
                self.unopened_segments.append(segment_id)
