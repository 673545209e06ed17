"""Reads an embedded cluster's metadata, and blocks a commit until a test has injected its fault."""

import contextlib
import sqlite3
from pathlib import Path

from soapstone.controller.metadata.history import get_row_key
from soapstone.controller.metadata.layout import Metadata
from soapstone.controller.metadata.sqlite_store import SqliteStore
from soapstone.protocol.checkpoint import Placement
from soapstone.protocol.encoding import decompress_value
from tests.support.commands import TIMEOUT_SECONDS


def get_metadata_path(directory: Path) -> Path:
    """Return the SQLite file of the embedded cluster in `directory`."""
    return directory / "state/controller0/metadata.sqlite"


def choose_lost_holders(directory: Path, count: int) -> set[str]:
    """Return up to `count` holders of the latest step, such that each chunk has another holder."""
    with contextlib.closing(SqliteStore(get_metadata_path(directory))) as store:
        ((record, blobs),) = Metadata(store).load_jobs()
    shards = decompress_value(blobs[record.latest.placement_id], Placement)
    names = set()
    for name in sorted({holder for shard in shards for holder in shard.holders}):
        has_other_copies = not any({name, *names} >= set(shard.holders) for shard in shards)
        if has_other_copies and len(names) < count:
            names.add(name)
    return names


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
