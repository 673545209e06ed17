"""Failures of the chunk store. None is an OSError, which is left to mean a failed connection."""

from soapstone.spec.errors import SoapstoneError


class StoreError(SoapstoneError):
    """A store refused or failed a request."""


class DiskError(StoreError):
    """A system call on the store's disk failed."""


class CorruptDataError(StoreError):
    """Stored bytes are missing, unreadable or different from their checksum."""


class ReadError(CorruptDataError):
    """A system call could not read stored bytes. They may be intact, and readable later."""


class ReplayError(CorruptDataError):
    """A chain matches its checksums, but its replay does not give its digest."""


class ChunksUnavailableError(StoreError):
    """No holder served a valid copy of some chunks."""


class CopySpaceError(StoreError):
    """A copy has reached the reserved disk space. It received `byte_count` for `stored_chunks`."""

    def __init__(self, stored_chunks: set[int], byte_count: int) -> None:
        super().__init__(f"only {len(stored_chunks)} chunks fit beside the job's next step")
        self.stored_chunks, self.byte_count = stored_chunks, byte_count


class StoreWriteError(StoreError):
    """The store of node `holder` did not acknowledge a segment."""

    def __init__(self, holder: str, reason: object) -> None:
        super().__init__(f"the store of node {holder} did not acknowledge a write: {reason}")
        self.holder = holder
