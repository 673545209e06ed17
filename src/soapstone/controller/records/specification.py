"""A job's specification, decoded on first use."""

import zlib
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import lru_cache

from msgspec.structs import replace

from soapstone.controller.records.writer import RecordWriter
from soapstone.protocol.api import Specification
from soapstone.protocol.file_lists import decode_specification
from soapstone.protocol.record import StoredCheckpoint
from soapstone.protocol.skip_steps import restore_skip_steps
from soapstone.protocol.specification_blobs import BlobTable, Segments, decode_segments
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
    """Follows the `specification_id` of the desired record."""

    def __init__(self, writer: RecordWriter) -> None:
        self._writer = writer
        self._decoded: tuple[str, Specification] | None = None
        self._skips_checked_for: tuple[str, StoredCheckpoint] | None = None
        self._fingerprint: str | None = None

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
