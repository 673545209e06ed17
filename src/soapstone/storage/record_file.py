"""A job's `StoreRecord` on disk, in two slots that are overwritten in turn.

A write costs one fdatasync and allocates nothing, so a full disk can still confirm a step and
delete the previous one. A torn write leaves the other slot valid.
"""

import os
from contextlib import suppress
from pathlib import Path

from soapstone.atomic_files import sync_path, write_atomically
from soapstone.storage.disk import BLOCK_BYTES, write_all
from soapstone.storage.envelope import pack_envelope, unpack_envelope
from soapstone.storage.errors import CorruptDataError
from soapstone.storage.ledger import StoreRecord

_SLOT_COUNT = 2


class RecordFile:
    """The file at `path`, which the first write creates. Calls must not overlap."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._sequence = 0

    def read_record(self) -> StoreRecord:
        """Return the latest valid record. Without one, the store is as if never fenced."""
        record = StoreRecord()
        with suppress(OSError):
            data = self.path.read_bytes()
            for offset in range(0, _SLOT_COUNT * BLOCK_BYTES, BLOCK_BYTES):
                with suppress(CorruptDataError):
                    slot = data[offset : offset + BLOCK_BYTES]
                    sequence, candidate = unpack_envelope(slot, tuple[int, StoreRecord])
                    if sequence > self._sequence:
                        self._sequence, record = sequence, candidate
            sync_path(self.path)  # The previous process may have ended before its fdatasync.
        return record

    def is_deleted(self) -> bool:
        """Return whether the file has held a record, but no longer exists."""
        return self._sequence > 0 and not self.path.exists()

    def write_record(self, record: StoreRecord) -> None:
        """Make `record` durable, or raise OSError."""
        sequence = self._sequence + 1
        slot = pack_envelope((sequence, record)).rjust(BLOCK_BYTES, b"\0")
        if len(slot) > BLOCK_BYTES:
            raise ValueError(f"a record of {len(slot)} bytes exceeds the slot of {BLOCK_BYTES}")
        if sequence == 1:
            write_atomically(self.path, slot * _SLOT_COUNT)
        else:
            descriptor = os.open(self.path, os.O_WRONLY)
            try:
                write_all(descriptor, slot, sequence % _SLOT_COUNT * BLOCK_BYTES)
                os.fdatasync(descriptor)
            finally:
                os.close(descriptor)
        self._sequence = sequence
