"""The highest state of the log that a controller has seen, kept outside the metadata store."""

import os
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import suppress
from math import inf
from pathlib import Path

import msgspec

from soapstone.controller.log.peers import may_replace
from soapstone.controller.log.quorum import get_order
from soapstone.controller.metadata.checksums import append_checksum, verify_checksum
from soapstone.controller.timeouts import Timeouts
from soapstone.protocol.boot_id import read_boot_id
from soapstone.protocol.witness import LogState

MAX_WRITE_SECONDS = 0.1
MAX_CHANGE_DELAY_SECONDS = 1.0
MAX_CURRENT_SECONDS = 60.0
"""A state that was the latest this recently shows any rollback but that of its last moments."""


class _Origin(msgspec.Struct, frozen=True):
    """The boot and the Unix time at which the stored state was the latest."""

    boot_id: str | None
    unix_time: float


class StateFile:
    """Keeps `state` in the first line of `path`, as evidence of a later rollback.

    The file is not fsynced. A power loss or a failing disk may lower or erase the state, which
    never causes a false report. A write that takes longer than `MAX_WRITE_SECONDS` continues in
    the background, and further ones are left out until it ends.
    """

    def __init__(self, path: Path) -> None:
        self.state: LogState | None = None
        self._path = path
        self._boot_id = read_boot_id()
        self._origin: _Origin | None = None
        self._confirmed_at = -inf
        self._lock = threading.Lock()
        self._writer = ThreadPoolExecutor(1, "position")
        self._write: Future[None] = Future()
        self._write.set_result(None)
        with suppress(OSError, msgspec.DecodeError):
            self._load_file()

    def get_wait_seconds(self, timeouts: Timeouts) -> float:
        """Return how long a takeover waits for all witnesses, in case `state` is outdated."""
        if time.monotonic() - self._confirmed_at < MAX_CURRENT_SECONDS:
            return 0.0
        has_rebooted = self._origin is not None and self._origin.boot_id != self._boot_id
        return get_cold_start_seconds(timeouts, has_rebooted)

    def record_state(self, state: LogState | None, is_latest: bool = False) -> None:
        """Store `state`, unless the stored one is evidence against it.

        It `is_latest` if it is that of a running controller that has released a write.
        """
        with self._lock:
            if is_latest:
                self._confirmed_at = time.monotonic()
                self._origin = _Origin(self._boot_id, time.time())
            if state is None or (self.state and not _supersedes(state, self.state)):
                return
            self.state = state
            if not self._write.done():
                return
            self._write = self._writer.submit(self._write_file, state, self._origin)
        wait([self._write], MAX_WRITE_SECONDS)

    def _load_file(self) -> None:
        state_line, _, rest = self._path.read_bytes().partition(b"\n")
        if data := verify_checksum(b"", state_line):
            self.state = msgspec.json.decode(data, type=LogState)
        if self.state and (data := verify_checksum(b"", rest.partition(b"\n")[0])):
            self._origin = msgspec.json.decode(data, type=_Origin | None)
        if self._origin is not None and self._origin.boot_id == self._boot_id:
            written_at = self._origin.unix_time
            # A file that was copied back has a later change time, which no tool can set.
            if abs(self._path.stat().st_ctime - written_at) < MAX_CHANGE_DELAY_SECONDS:
                self._confirmed_at = time.monotonic() - abs(time.time() - written_at)

    def _write_file(self, *values: object) -> None:
        lines = (append_checksum(b"", msgspec.json.encode(value)) + b"\n" for value in values)
        with suppress(OSError):
            descriptor = os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600)
            try:
                os.write(descriptor, b"".join(lines))
            finally:
                os.close(descriptor)


def get_cold_start_seconds(timeouts: Timeouts, has_rebooted: bool) -> float:
    """Return the wait for all witnesses. After a reboot, the nodes' machines may be booting too."""
    return timeouts.startup_seconds if has_rebooted else 3 * timeouts.silence_seconds


def _supersedes(state: LogState, seen: LogState) -> bool:
    if state.log_id != seen.log_id:
        return not may_replace(seen, state)
    return (get_order(state), state.released) > (get_order(seen), seen.released)
