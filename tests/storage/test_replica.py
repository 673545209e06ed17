"""A replica answers only for what it has stored, through restarts, copies and disk faults."""

import random
import resource
import shutil
import sqlite3
from contextlib import closing
from unittest import mock

import pytest
from msgspec.structs import replace

from soapstone.protocol.witness import (
    MAX_PAGE_BYTES,
    Append,
    KeyChanges,
    Page,
    Position,
    Progress,
    Promise,
    ReadPage,
    ReadStatus,
)
from soapstone.storage.errors import DiskError
from soapstone.storage.replica import Replica
from soapstone.storage.replica_files import DATABASE_NAME, RESERVE_NAME
from tests.support.replica_files import ENTRIES, RESERVE_BYTES, build_copy, build_state, open_files


def build_append(sequence, **change):
    previous = Progress(build_state(sequence - 1).position)
    return Append(
        epoch=1, previous=previous, state=build_state(sequence), change=KeyChanges(**change)
    )


def read_status(files):
    return files.handle_request(ReadStatus(1.0))


def read_entries(files):
    """Return all entries, or None if the node has no replica."""
    entries = {}
    while isinstance(page := files.handle_request(ReadPage(max(entries, default=""))), Page):
        if not page.entries:
            return entries
        entries |= page.entries
    return None


@pytest.fixture
def directory(tmp_path):
    return tmp_path / "replica"


@pytest.fixture
def files(directory):
    with open_files(directory) as files:
        files.handle_request(build_copy(ENTRIES))
        yield files


def test_a_node_creates_no_file_before_its_first_write(directory):
    with open_files(directory) as files:
        replica_id = read_status(files).replica_id
        files.restore_reserve()
        assert files.scrub_page() and read_entries(files) is None and not directory.exists()
        assert files.handle_request(Promise(3)).replica_id == replica_id
    with open_files(directory) as files:
        status = files.handle_request(build_copy(ENTRIES, epoch=2))
        assert (status.replica_id, status.promised_epoch, status.state) == (replica_id, 3, None)


def test_changes_apply_in_order_and_without_a_gap(files):
    puts = {"jobs/101": b"new", "jobs/\U0010ffff": b"", "registry": b"registry"}
    change = {"puts": puts, "deleted_prefixes": ("jobs/1",), "deleted_keys": ("jobs/002", "none")}
    assert files.handle_request(build_append(3, **change)).state == build_state(1)
    assert read_entries(files) == ENTRIES
    for _ in range(2):
        assert files.handle_request(build_append(2, **change)).state == build_state(2)
    kept = {key: ENTRIES[key] for key in ENTRIES if key < "jobs/1" and key != "jobs/002"}
    assert read_entries(files) == kept | puts
    files.handle_request(build_append(3, deleted_prefixes=("jobs/",)))
    assert read_entries(files) == {"registry": b"registry"}


def test_a_page_ends_with_the_entry_that_reaches_the_limit(files):
    entries = {key: bytes(MAX_PAGE_BYTES // 2) for key in "abc"}
    files.handle_request(build_copy(entries, 2))
    assert list(files.handle_request(ReadPage("")).entries) == ["a", "b"]
    assert read_entries(files) == entries


@pytest.mark.parametrize("sets_aside", [False, True])
def test_an_interrupted_copy_leaves_the_replica_whole(files, directory, sets_aside):
    replica_id = read_status(files).replica_id
    files.handle_request(build_copy({"abandoned": b"1"}, 7, 2, last_key="b"))
    first = build_copy({"a": b"1"}, 9, 2, last_key="a")
    first = replace(first, state=replace(first.state, log_id="other" if sets_aside else "log"))
    progress = files.handle_request(first).copy
    files.close()
    assert (read_status(files).state, read_entries(files)) == (build_state(1), ENTRIES)
    last = replace(first, previous=progress, change=KeyChanges({"b": b"2"}), last_key=None)
    status = files.handle_request(last)
    assert (status.replica_id, status.state, status.copy) == (replica_id, first.state, None)
    assert read_entries(files) == {"a": b"1", "b": b"2"}
    # A controller that has not seen that status yet repeats the copy, and continues it.
    files.handle_request(replace(last, previous=None))
    following = replace(first.state, position=Position(0, 2, 10))
    append = replace(last, previous=Progress(first.state.position), state=following)
    assert files.handle_request(append).state == following
    paths = list(directory.parent.glob("replica.diverged-*"))
    assert len(paths) == sets_aside
    for path in paths:
        with open_files(path) as diverged:
            assert read_entries(diverged) == ENTRIES


@pytest.mark.parametrize("pattern", ["*", DATABASE_NAME, "*-wal"])
@pytest.mark.parametrize("is_running", [False, True])
def test_a_deleted_file_gives_another_id(files, directory, pattern, is_running):
    replica_id = read_status(files).replica_id
    if not is_running:
        directory = shutil.copytree(directory, directory.with_name("crashed"))
    with open_files(directory) as restarted:
        files = files if is_running else restarted
        for path in directory.glob(pattern):
            path.unlink()
        status = files.handle_request(build_append(2, puts={"key": b"value"}))
        assert status.replica_id != replica_id and status.state is None
        assert files.handle_request(build_copy(ENTRIES, 2)).replica_id == status.replica_id
        assert read_entries(files) == ENTRIES


@pytest.mark.parametrize("name", [DATABASE_NAME, f"{DATABASE_NAME}-wal"])
def test_no_flipped_bit_gives_a_wrong_answer_under_the_same_id(files, directory, name):
    files.close()  # The entries are now in the database, and the next change is in its log.
    expected = files.handle_request(build_append(2, puts={"jobs/000": b"new"}))
    generator = random.Random(0)
    loss_count = 0
    for _ in range(300):
        copy_directory = shutil.copytree(directory, directory.parent / "copy/replica")
        content = bytearray((copy_directory / name).read_bytes())
        page_offset = generator.randrange(0, len(content), 4096)
        offset = page_offset + generator.randrange(generator.choice([128, 4096]))
        content[min(offset, len(content) - 1)] ^= 1 << generator.randrange(8)
        (copy_directory / name).write_bytes(content)
        with open_files(copy_directory) as corrupt:
            entries = read_entries(corrupt)
            status = read_status(corrupt)
        if status.replica_id == expected.replica_id:
            assert (status, entries) == (expected, ENTRIES | {"jobs/000": b"new"})
        else:
            assert (status.state, entries) == (None, None)
            loss_count += 1
        shutil.rmtree(copy_directory.parent)
    assert loss_count > 50


@pytest.mark.parametrize("query", ["UPDATE entries SET value = x'00'", "DELETE FROM entries"])
def test_the_scrub_finds_a_changed_or_lost_entry(files, directory, query):
    replica_id = read_status(files).replica_id
    files.close()
    with closing(sqlite3.connect(directory / DATABASE_NAME, isolation_level=None)) as connection:
        connection.execute(f"{query} WHERE key = ?", (b"jobs/100",))
    assert read_status(files).replica_id == replica_id
    while not files.scrub_page():
        pass
    assert read_status(files).replica_id != replica_id
    assert (directory.with_suffix(".damaged") / DATABASE_NAME).exists()


def test_an_unreadable_replica_neither_answers_nor_changes_its_id(files, monkeypatch):
    def fail_open(*_, **__):
        raise OSError("Input/output error")

    expected = read_status(files)
    files.close()
    with monkeypatch.context() as patch, pytest.raises(DiskError):
        patch.setattr(sqlite3, "connect", fail_open)
        read_status(files)
    assert read_status(files) == expected


def test_the_reserve_takes_writes_on_a_full_disk_until_it_is_used_up(files, directory, monkeypatch):
    """SQLite's page limit emulates a disk that has no space beside the reserve."""

    def write_within_capacity(replica, *arguments):
        page_count = 1 + (capacity_bytes - reserve_path.stat().st_size) // 4096
        replica._connection.execute(f"PRAGMA max_page_count = {page_count}")
        write_status(replica, *arguments)

    files.restore_reserve()
    reserve_path = directory / RESERVE_NAME
    capacity_bytes = reserve_path.stat().st_blocks * 512
    write_status = Replica.write_status
    monkeypatch.setattr(Replica, "write_status", write_within_capacity)
    status = files.handle_request(build_append(2, puts={"a": bytes(RESERVE_BYTES // 2)}))
    assert (status.state, status.error) == (build_state(2), None)
    request = build_append(3, puts={"b": bytes(RESERVE_BYTES)})
    status = files.handle_request(request)
    assert status.state == build_state(2) and "full" in status.error
    capacity_bytes *= 3
    assert read_status(files).error is None
    assert files.handle_request(request).state == build_state(3)
    files.restore_reserve()
    assert reserve_path.stat().st_size == RESERVE_BYTES


def test_a_write_ahead_log_that_cannot_grow_is_reused_before_the_reserve(files, directory):
    files.restore_reserve()
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (256 << 10, limits[1]))
    try:
        for sequence in range(2, 100):
            status = files.handle_request(build_append(sequence, puts={"a": b"%d" % sequence}))
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert status.state == build_state(99)
    assert (directory / RESERVE_NAME).stat().st_size == RESERVE_BYTES


def test_every_transaction_is_fsynced(files, directory):
    """SQLite calls no function of `os`, so no test of a power loss can observe its `fsync`."""
    files.close()
    with mock.patch.object(Replica, "write_status", autospec=True) as write_status:
        files.handle_request(build_append(2, puts={"a": b"1"}))
    connection = write_status.call_args.args[0]._connection
    assert connection.execute("PRAGMA synchronous").fetchone() == (2,)  # FULL
