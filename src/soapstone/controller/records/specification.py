"""A job's specification, which is read and decoded on first use."""

import zlib
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import lru_cache

from msgspec.structs import replace

from soapstone.controller.environment import Environment
from soapstone.controller.records.writer import RecordWriter
from soapstone.protocol.api import Specification
from soapstone.protocol.file_lists import decode_specification
from soapstone.protocol.record import StoredCheckpoint
from soapstone.protocol.skip_steps import restore_skip_steps
from soapstone.protocol.specification_blobs import (
    BlobTable,
    Segments,
    decode_segments,
    decode_without_files,
)
from soapstone.spec.fingerprint import compute_job_fingerprint

MAX_PRELOADED_COUNT = 4
_MIN_PRELOADED_BYTES = 256 << 10


def preload_specifications(blobs: Iterable[tuple[BlobTable, str]]) -> None:
    """Decode the large ones of at most `MAX_PRELOADED_COUNT` `blobs` in parallel, into a cache.

    Each is a table and an id. The error of an invalid blob is raised when its own job reads it.
    """
    large_blobs = {}
    for table, blob_id in blobs:
        if blob_id in table.decoded:
            continue
        blob = table.get_segments(blob_id) or table.get(blob_id, b"")
        if (
            len(content := blob if isinstance(blob, bytes) else blob.file_list)
            >= _MIN_PRELOADED_BYTES
        ):
            large_blobs[content] = blob
    with ThreadPoolExecutor(MAX_PRELOADED_COUNT) as executor:
        for blob in large_blobs.values():
            executor.submit(_decode_blob, blob)


def decode_blob(table: BlobTable, blob_id: str) -> Specification:
    """Return the specification `blob_id` of `table`."""
    return table.decoded.get(blob_id) or _decode_blob(table.get_segments(blob_id) or table[blob_id])


@lru_cache(maxsize=MAX_PRELOADED_COUNT)
def _decode_blob(blob: bytes | Segments) -> Specification:
    if isinstance(blob, Segments):
        return decode_segments(blob)
    return decode_specification(zlib.decompress(blob), "msgpack")


class SpecificationCache:
    """Follows the `specification_id` of the desired record.

    A new term reads no list of token files for jobs without workers. Until `load_file_list` has
    returned True, `get_settings` works and `get_specification` raises an exception.
    """

    def __init__(self, environment: Environment, writer: RecordWriter) -> None:
        self._environment = environment
        self._writer = writer
        self._decoded: tuple[str, Specification] | None = None
        self._skips_checked_for: tuple[str, StoredCheckpoint] | None = None
        self._fingerprint: str | None = None
        self._settings: Specification | None = None
        self._is_reading = False

    @property
    def unread_segments(self) -> Segments | None:
        """The segments of the specification if its list of token files has not been read."""
        segments = self._writer.blobs.get_segments(self._writer.desired.specification_id)
        return segments if segments and not segments.file_list else None

    def load_file_list(self) -> bool:
        """Return whether the list of token files has been read, and otherwise request it."""
        segments = self.unread_segments
        if segments is not None and not self._is_reading:
            self._is_reading = True
            self._environment.request_file_list(self._writer.desired.job_id, segments)
        return segments is None

    def handle_file_list(self, file_list: bytes) -> None:
        """Complete the specification with `file_list`. An empty one makes it a lost blob."""
        if (segments := self.unread_segments) is not None:
            blob = segments._replace(file_list=file_list) if file_list else b""
            self._writer.blobs[self._writer.desired.specification_id] = blob

    def get_settings(self) -> Specification:
        """Return the specification, whose `job.data.files` may be empty."""
        if (segments := self.unread_segments) is None:
            return self.get_specification()
        if self._settings is None:
            self._settings = decode_without_files(segments)
        return self._settings

    def get_specification(self) -> Specification:
        """Return the specification that the record refers to."""
        blob_id = self._writer.desired.specification_id
        if self._decoded is None or self._decoded[0] != blob_id:
            self._decoded = (blob_id, decode_blob(self._writer.blobs, blob_id))
        specification = self._decoded[1]
        latest = self._writer.desired.latest
        if self._skips_checked_for != (blob_id, latest) and latest is not None:
            self._skips_checked_for = (blob_id, latest)
            job = restore_skip_steps(specification.job, latest.checkpoint)
            self._decoded = (blob_id, replace(specification, job=job))
        return self._decoded[1]

    @property
    def has_fingerprint(self) -> bool:
        """Whether `get_fingerprint` need not compute it."""
        return self._fingerprint is not None or self._writer.desired.latest is not None

    def set_fingerprint(self, fingerprint: str) -> None:
        """Take the `fingerprint` that a thread has computed, unless it is known by now."""
        if not self.has_fingerprint:
            self._fingerprint = fingerprint

    def get_fingerprint(self) -> str:
        """Return the job's fingerprint. No update changes it, and 10,000 files take 0.1 s."""
        if self._fingerprint is None:
            latest = self._writer.desired.latest
            self._fingerprint = (
                latest.checkpoint.job_hash
                if latest
                else compute_job_fingerprint(self.get_specification().job)
            )
        return self._fingerprint
