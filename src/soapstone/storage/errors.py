"""Failures of the chunk store. None is an OSError, which is left to mean a failed connection."""

from soapstone.spec.errors import SoapstoneError


class StoreError(SoapstoneError):
    """A store refused or failed a request."""


class DiskError(StoreError):
    """A system call on the store's disk failed."""


class CorruptDataError(StoreError):
    """Stored bytes are missing, unreadable or different from their checksum."""


class ChunksUnavailableError(StoreError):
    """No holder served a valid copy of some chunks."""


class StoreWriteError(StoreError):
    """The store of node `holder` did not acknowledge a segment."""

    def __init__(self, holder: str, reason: object) -> None:
        super().__init__(f"the store of node {holder} did not acknowledge a write: {reason}")
        self.holder = holder
