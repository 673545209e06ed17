"""Keeps a short job from finishing before a test has injected its fault."""

import contextlib
import sqlite3
from pathlib import Path

from soapstone.controller.metadata.history import get_row_key
from soapstone.controller.metadata.sqlite_store import SqliteStore
from tests.support.commands import TIMEOUT_SECONDS


def get_metadata_path(directory: Path) -> Path:
    """Return the SQLite file of the embedded cluster in `directory`."""
    return directory / "state/controller0/metadata.sqlite"


@contextlib.contextmanager
def block_commit(directory: Path, step: int):
    """Fail every commit of `step` in the embedded cluster, which may start inside the block.

    The controller repeats the commit until the block ends, and that job's later writes wait.
    """
    path = get_metadata_path(directory)
    path.parent.mkdir(parents=True, exist_ok=True)
    SqliteStore(path).close()
    _execute_statement(
        path,
        f"CREATE TRIGGER gate BEFORE INSERT ON entries WHEN NEW.key GLOB '{get_row_key('*', step)}'"
        " BEGIN SELECT RAISE(ABORT, 'the test blocks this commit'); END",
    )
    try:
        yield
    finally:
        _execute_statement(path, "DROP TRIGGER gate")


def _execute_statement(path, statement):
    with contextlib.closing(sqlite3.connect(path, TIMEOUT_SECONDS)) as connection:
        connection.execute(statement)
