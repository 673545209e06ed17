"""The files of a node's replica, and its reactions to a full, failing or corrupt disk.

==================  ========================================================================
`database.sqlite`   the `Replica`, with SQLite's write-ahead log beside it
`write_count`       a lower bound of its transactions: SQLite ignores a damaged log's end
`reserve`           allocated space that the database gets when the disk is full
==================  ========================================================================
"""

import logging
import os
import secrets
import shutil
import sqlite3
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from msgspec.structs import replace

from soapstone.atomic_files import create_directory, sync_path
from soapstone.protocol.witness import Append, Page, Promise, ReadStatus, ReplicaStatus, ToWitness
from soapstone.storage.envelope import pack_envelope, unpack_envelope
from soapstone.storage.errors import CorruptDataError, DiskError
from soapstone.storage.replica import Replica

logger = logging.getLogger(__name__)

REPLICA_DIRECTORY_NAME = "replica"
DATABASE_NAME = "database.sqlite"
RESERVE_NAME = "reserve"

_MIN_FREED_BYTES = 16 << 10
_MAX_RESERVE_FRACTION = 0.01
_WRITE_COUNT_BYTES = 64
# An exclusive lock needs no shared-memory file. A secure deletion would need space in the log.
_PRAGMAS = (
    "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;"
    "PRAGMA wal_autocheckpoint = 256; PRAGMA secure_delete = OFF; PRAGMA cache_size = -256"
)
_DISK_ERROR_CODES = (
    sqlite3.SQLITE_FULL,
    sqlite3.SQLITE_IOERR,
    sqlite3.SQLITE_CANTOPEN,
    sqlite3.SQLITE_READONLY,
    sqlite3.SQLITE_PERM,
    sqlite3.SQLITE_BUSY,
    sqlite3.SQLITE_PROTOCOL,
)


class ReplicaFiles:
    """The replica in `directory`, which the first write creates. Calls must not overlap.

    `before_write` is called with each request that may change a file, and may raise OSError.
    A replica that is corrupt or deleted is replaced by an empty one with another id.
    """

    def __init__(
        self,
        directory: Path,
        reserve_bytes: int,
        before_write: Callable[[Promise | Append], None] = lambda request: None,
    ) -> None:
        self._directory = directory
        self._path = directory / DATABASE_NAME
        self._reserve_bytes = reserve_bytes
        self._before_write = before_write
        self._connection: sqlite3.Connection | None = None
        self._file_statuses: dict[Path, os.stat_result] = {}
        self._replica: Replica | None = None
        self._new_id = secrets.token_hex(8)
        self._error: str | None = None
        self._scrubbed_key = ""

    def close(self) -> None:
        """Close the database. The next request opens it again."""
        if self._connection is not None:
            self._connection.close()
        self._connection = None
        self._replica = None
        self._file_statuses = {}

    def handle_request(self, request: ToWitness) -> ReplicaStatus | Page:
        """Return the answer to `request`. Raise DiskError if the replica's id cannot be read."""
        try:
            with self._translate_errors():
                answer = self._handle_with_reserve(request)
        except DiskError as error:
            if self._replica is None and self._path.exists():
                raise
            if self._error is None:
                logger.warning("%s", error)
            self._error = str(error)
            answer = self._get_status()
        except CorruptDataError as error:
            self._discard_replica(error)
            answer = self._get_status()
        return answer if isinstance(answer, Page) else replace(answer, error=self._error)

    def scrub_page(self) -> bool:
        """Verify the next page of the replica, and return whether that has ended a pass."""
        last_key = None
        with suppress(DiskError):
            try:
                with self._translate_errors():
                    last_key = self._replica and self._replica.verify_page(self._scrubbed_key)
            except CorruptDataError as error:
                self._discard_replica(error)
        self._scrubbed_key = last_key or ""
        return last_key is None

    def restore_reserve(self) -> None:
        """Allocate the reserve of a node that has a replica, if that leaves as much space free."""
        if not self._reserve_bytes or self._get_status().state is None:
            return
        with suppress(OSError), (self._directory / RESERVE_NAME).open("ab") as file:
            usage = shutil.disk_usage(self._directory)
            byte_count = min(self._reserve_bytes, int(_MAX_RESERVE_FRACTION * usage.total))
            missing_bytes = byte_count - file.tell()
            if 0 < 2 * missing_bytes < usage.free:
                os.posix_fallocate(file.fileno(), 0, byte_count)

    def _get_status(self) -> ReplicaStatus:
        return self._replica.status if self._replica else ReplicaStatus(replica_id=self._new_id)

    def _handle_with_reserve(self, request: ToWitness) -> ReplicaStatus | Page:
        """After a failure, reuse the write-ahead log's space, and then free parts of the reserve.

        The parts are small, because another writer may take what is left of them. SQLite reports
        some failures of a full disk as I/O errors.
        """
        freed_bytes = None
        while True:
            try:
                if freed_bytes is not None and self._connection is not None:
                    self._connection.execute("PRAGMA wal_checkpoint").fetchall()
                return self._handle_once(request)
            except sqlite3.OperationalError as error:
                if not _is_disk_error(error):
                    raise
                if freed_bytes is None:
                    freed_bytes = 0
                elif byte_count := self._shrink_reserve(max(_MIN_FREED_BYTES, freed_bytes // 2)):
                    freed_bytes += byte_count
                else:
                    raise

    def _shrink_reserve(self, max_bytes: int) -> int:
        """Return the number of bytes that were freed."""
        path = self._directory / RESERVE_NAME
        size = path.stat().st_size if path.exists() else 0
        if size:
            os.truncate(path, max(0, size - max_bytes))
        return min(size, max_bytes)

    def _handle_once(self, request: ToWitness) -> ReplicaStatus | Page:
        self._check_files()
        if isinstance(request, Promise | Append):
            self._before_write(request)
        elif self._replica is None and not self._path.exists():
            self._error = None  # Only the next write can tell whether the disk works.
            return self._get_status()
        replica = self._replica or self._open_replica()
        write_count = replica.write_count
        if self._error and isinstance(request, ReadStatus | Promise):
            replica.write_status(replica.status)
        answer = replica.handle_request(request)
        if replica.write_count > write_count:
            self._check_files()
            self._error = None
            self._record_write_count(replica.write_count)
        return answer

    def _open_replica(self) -> Replica:
        self.close()
        if not self._path.exists():
            self._directory.mkdir(0o700, exist_ok=True)
            sync_path(self._directory.parent)
        connection = sqlite3.connect(self._path, isolation_level=None, check_same_thread=False)
        self._connection = connection
        connection.executescript(_PRAGMAS)
        replica = Replica(connection, self._new_id, self._save_diverged_replica)
        if replica.write_count < (min_count := self._read_write_count()):
            raise CorruptDataError(f"it has {replica.write_count} of {min_count} transactions")
        # The previous process may have ended before its fsync, and a status must be durable.
        self._file_statuses = {path: path.stat() for path in self._directory.glob("*.sqlite*")}
        for path in (*self._file_statuses, self._directory):
            sync_path(path)
        self._replica = replica
        return replica

    def _check_files(self) -> None:
        """Raise CorruptDataError if SQLite's descriptors are those of deleted files."""
        for path, status in self._file_statuses.items():
            if not path.exists() or not os.path.samestat(status, path.stat()):
                raise CorruptDataError(f"{path.name} has been deleted")

    def _read_write_count(self) -> int:
        with suppress(FileNotFoundError, CorruptDataError):
            return unpack_envelope((self._directory / "write_count").read_bytes(), int)
        return 0

    def _record_write_count(self, write_count: int) -> None:
        """Overwrite the file in place, without an fsync: an old or a torn one is a lower bound."""
        with suppress(OSError):
            descriptor = os.open(self._directory / "write_count", os.O_WRONLY | os.O_CREAT, 0o600)
            try:
                os.pwrite(descriptor, pack_envelope(write_count).rjust(_WRITE_COUNT_BYTES), 0)
            finally:
                os.close(descriptor)

    def _save_diverged_replica(self) -> None:
        assert self._connection is not None
        status = self._get_status()
        if status.state is None:
            return
        position = status.state.position
        name = f"{self._directory.name}.diverged-{position.epoch}-{position.sequence}"
        path = self._directory.with_name(name) / DATABASE_NAME
        create_directory(path.parent, 0o700)
        path.unlink(missing_ok=True)  # An interrupted attempt may have left it.
        self._connection.execute("VACUUM INTO ?", (str(path),))
        sync_path(path)
        sync_path(path.parent)
        logger.warning("the replica is of another history, and is saved as %s", path)

    def _discard_replica(self, error: CorruptDataError) -> None:
        """Keep the files in place of those of an earlier corrupt replica, and draw a new id."""
        damaged_path = self._directory.with_name(f"{self._directory.name}.damaged")
        logger.warning("the replica is corrupt, and is moved to %s: %s", damaged_path, error)
        self.close()
        self._new_id = secrets.token_hex(8)
        self._error = None
        with self._translate_errors(), suppress(FileNotFoundError):
            (self._directory / RESERVE_NAME).unlink(missing_ok=True)
            shutil.rmtree(damaged_path, ignore_errors=True)
            self._directory.rename(damaged_path)
            sync_path(self._directory.parent)

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        """Raise DiskError if the disk refuses a call, and CorruptDataError for wrong content."""
        try:
            yield
        except (OSError, sqlite3.Error, UnicodeDecodeError) as error:
            if isinstance(error, OSError) or _is_disk_error(error):
                raise DiskError(f"cannot access {self._path}: {error}") from error
            raise CorruptDataError(str(error)) from error


def _is_disk_error(error: Exception) -> bool:
    return getattr(error, "sqlite_errorcode", 0) & 0xFF in _DISK_ERROR_CODES
