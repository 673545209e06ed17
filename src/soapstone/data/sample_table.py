"""The position of each document sample of a token file, in `.soapstone/` beside that file.

With it, a node locates a sample by one small read, instead of reading a segment of the index or of
the tokens. See journal/corpus-reads.md.
"""

import uuid
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

import msgspec
import numpy as np
import xxhash

from soapstone.data.documents import count_inputs, count_samples, get_sample_range
from soapstone.data.file_cache import create_shared_directory, get_shared_path, read_cached_range
from soapstone.data.fingerprints import get_content_hash
from soapstone.data.indexes import Offsets
from soapstone.spec.job import TokenFile

MIN_CORPUS_BYTES = 1 << 29
"""A reader keeps all document boundaries of a smaller corpus in memory."""

_RECORD_DTYPE = np.dtype("<u8")
_LENGTH_BITS = 24  # A record has the sample's token count in these, and its offset above them.
_PAGE_RECORDS = 63
_PAGE_BYTES = (_PAGE_RECORDS + 1) * _RECORD_DTYPE.itemsize


class SampleTable:
    """Pages of records, each with a checksum over its page number and the files' content.

    A page that is corrupt, or that belongs to other content or settings, is treated as absent.
    """

    def __init__(self, file: TokenFile, sequence_length: int, eos_token_id: int | None) -> None:
        self._file = file
        self._sequence_length = sequence_length
        settings = sequence_length, eos_token_id, file.dtype, file.header_bytes
        hashes = [get_content_hash(part) for part in (file.file, file.index) if part]
        self._identity = xxhash.xxh3_128_digest(msgspec.msgpack.encode((settings, hashes)))
        fits = file.token_count < 1 << (64 - _LENGTH_BITS) and sequence_length < 1 << 23
        name = f"samples-{xxhash.xxh3_64_hexdigest(msgspec.msgpack.encode(settings))}"
        self._path = get_shared_path(file.file.url, name) if fits and all(hashes) else None

    def locate_sample(self, index: int) -> tuple[int, int] | None:
        """Return the token offsets of sample `index` of the file, or None without a valid page."""
        number, slot = divmod(index, _PAGE_RECORDS)
        page = self._path and read_cached_range(self._path, number * _PAGE_BYTES, _PAGE_BYTES)
        if not page or self._seal_page(page[: -_RECORD_DTYPE.itemsize], number) != page:
            return None
        record = int(np.frombuffer(page, _RECORD_DTYPE)[slot])
        start, token_count = divmod(record, 1 << _LENGTH_BITS)
        return (start, start + token_count) if token_count else None

    def write_records(self, segments: Iterable[Offsets]) -> None:
        """Store the samples between the document boundaries `segments`, if that is possible.

        `segments` is not read if the table exists, or if its directory is not writable.
        """
        if self._path is None or self.locate_sample(0):
            return
        create_shared_directory(self._path.parent)
        temporary_path = self._path.with_name(f"{uuid.uuid4().hex}.tmp")
        with suppress(OSError):
            try:
                with temporary_path.open("wb") as output:
                    self._write_pages(output, segments)
                temporary_path.chmod(Path(self._file.file.url).stat().st_mode & 0o644)
                temporary_path.replace(self._path)
            finally:
                temporary_path.unlink(missing_ok=True)

    def _write_pages(self, output: BinaryIO, segments: Iterable[Offsets]) -> None:
        page_bytes = _PAGE_RECORDS * _RECORD_DTYPE.itemsize
        pending = b""
        number = 0
        for boundaries in segments:
            pending += self._build_records(boundaries)
            full_bytes = len(pending) // page_bytes * page_bytes
            for start in range(0, full_bytes, page_bytes):
                output.write(self._seal_page(pending[start : start + page_bytes], number))
                number += 1
            pending = pending[full_bytes:]
        output.write(self._seal_page(pending.ljust(page_bytes, b"\0"), number))

    def _build_records(self, boundaries: Offsets) -> bytes:
        counts = count_samples(count_inputs(boundaries), self._sequence_length)
        documents = np.repeat(np.arange(len(counts)), counts)
        ranks = np.arange(len(documents)) - (np.cumsum(counts) - counts)[documents]
        starts, stops = get_sample_range(
            boundaries[documents], boundaries[documents + 1], ranks, self._sequence_length
        )
        return (starts << _LENGTH_BITS | (stops - starts)).astype(_RECORD_DTYPE).tobytes()

    def _seal_page(self, records: bytes, number: int) -> bytes:
        return records + xxhash.xxh3_64_digest(self._identity + records, number)
