"""A job's `StoreRecord` on disk, in two slots that are overwritten in turn.

A write costs one fdatasync and allocates nothing, so a full disk can still confirm a step and
delete the previous one. A torn write leaves the other slot valid.

A job with hundreds of validated sources needs two large slots behind those. The first large record
allocates both, which precedes the commit of its step.
"""

import os
from contextlib import suppress
from itertools import accumulate, pairwise
from pathlib import Path

from soapstone.atomic_files import sync_path, write_atomically
from soapstone.storage.disk import BLOCK_BYTES, write_all
from soapstone.storage.envelope import pack_envelope, unpack_envelope
from soapstone.storage.errors import CorruptDataError
from soapstone.storage.ledger import StoreRecord

_SLOT_COUNT = 2
_LARGE_SLOT_BYTES = 8 * BLOCK_BYTES
_SLOT_SIZES = (BLOCK_BYTES,) * _SLOT_COUNT + (_LARGE_SLOT_BYTES,) * _SLOT_COUNT
_SLOT_OFFSETS = (0, *accumulate(_SLOT_SIZES))


class RecordFile:
    """The file at `path`, which the first write creates. Calls must not overlap."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._sequence = 0

    def read_record(self) -> StoreRecord:
        """Return the latest valid record. Without one, the store is as if never fenced.

        Raises OSError if the file exists and cannot be read.
        """
        record = StoreRecord()
        try:
            data = self.path.read_bytes()
        except FileNotFoundError:
            return record
        for start, stop in pairwise(_SLOT_OFFSETS):
            with suppress(CorruptDataError):
                sequence, candidate = unpack_envelope(data[start:stop], tuple[int, StoreRecord])
                if sequence > self._sequence:
                    self._sequence, record = sequence, candidate
        with suppress(OSError):
            sync_path(self.path)  # The previous process may have ended before its fdatasync.
        return record

    def is_deleted(self) -> bool:
        """Return whether the file has held a record, but no longer exists."""
        return self._sequence > 0 and not self.path.exists()

    def write_record(self, record: StoreRecord) -> None:
        """Make `record` durable, or raise OSError."""
        sequence = self._sequence + 1
        envelope = pack_envelope((sequence, record))
        if len(envelope) > _LARGE_SLOT_BYTES:
            raise ValueError(f"a record of {len(envelope)} bytes exceeds {_LARGE_SLOT_BYTES}")
        first_index = 0 if len(envelope) <= BLOCK_BYTES else _SLOT_COUNT
        slot = envelope.rjust(_SLOT_SIZES[first_index], b"\0")
        if sequence == 1:
            write_atomically(self.path, bytes(_SLOT_OFFSETS[first_index]) + slot * _SLOT_COUNT)
        else:
            descriptor = os.open(self.path, os.O_WRONLY)
            try:
                file_bytes = os.fstat(descriptor).st_size
                if first_index and file_bytes < _SLOT_OFFSETS[-1]:
                    write_all(descriptor, bytes(_SLOT_OFFSETS[-1] - file_bytes), file_bytes)
                write_all(descriptor, slot, _SLOT_OFFSETS[first_index + sequence % _SLOT_COUNT])
                os.fdatasync(descriptor)
            finally:
                os.close(descriptor)
        self._sequence = sequence
