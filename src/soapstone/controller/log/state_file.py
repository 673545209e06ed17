"""The highest state of the log that a controller has seen, kept outside the metadata store."""

import os
import threading
from contextlib import suppress
from pathlib import Path

import msgspec

from soapstone.controller.log.peers import may_replace
from soapstone.controller.log.quorum import get_order
from soapstone.controller.metadata.checksums import append_checksum, verify_checksum
from soapstone.protocol.witness import LogState


class StateFile:
    """Keeps `state` in the first line of `path`, as evidence of a later rollback.

    The file is not fsynced. A power loss or a failing disk may lower or erase the state, which
    never causes a false report.
    """

    def __init__(self, path: Path) -> None:
        self.state: LogState | None = None
        self._path = path
        self._lock = threading.Lock()
        with suppress(OSError, msgspec.DecodeError):
            if data := verify_checksum(b"", path.read_bytes().partition(b"\n")[0]):
                self.state = msgspec.json.decode(data, type=LogState)

    def record_state(self, state: LogState | None) -> None:
        """Store `state`, unless the stored one is evidence against it."""
        with self._lock:
            if state is None or (self.state and not _supersedes(state, self.state)):
                return
            self.state = state
            with suppress(OSError):
                descriptor = os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600)
                try:
                    os.write(descriptor, append_checksum(b"", msgspec.json.encode(state)) + b"\n")
                finally:
                    os.close(descriptor)


def _supersedes(state: LogState, seen: LogState) -> bool:
    if state.log_id != seen.log_id:
        return not may_replace(seen, state)
    return (get_order(state), state.released) > (get_order(seen), seen.released)
