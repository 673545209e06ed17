"""A store recovers when a fault of its disk or directory ends, and one job's fault is its own."""

import errno
import os
import queue
import shutil
import threading
from contextlib import closing, contextmanager
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from soapstone.protocol import messages
from soapstone.protocol.checkpoint import StateKey
from soapstone.spec.errors import InputError
from soapstone.storage import disk
from soapstone.storage.errors import DiskError, StoreError
from soapstone.storage.identity import lock_directory
from soapstone.storage.segment import read_index
from soapstone.storage.service import StoreService
from soapstone.storage.store import ChunkStore
from tests.support.commands import read_tree
from tests.support.stores import (
    JOB_ID,
    SECRET,
    TIMEOUT_SECONDS,
    LoggedTraining,
    assert_readable,
    build_retain,
    fail_call,
    flip_bit,
    wait_until,
    write_states,
)

KEY = StateKey(1, 1)


def start_service(served):
    return closing(StoreService(served.store, SECRET, TIMEOUT_SECONDS))


def send_fence(service, generation, job_id=JOB_ID):
    replies = queue.Queue()
    service.submit_request(messages.Fence(job_id=job_id, generation=generation), replies.put)
    return replies.get(timeout=TIMEOUT_SECONDS)


@contextmanager
def fail_path_method(name, path):
    """Make `Path.<name>` raise EIO for `path`."""
    method = getattr(Path, name)

    def call_or_fail(self):
        if self == path:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return method(self)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Path, name, call_or_fail)
        yield


def list_steps(served):
    return sorted(int(path.name.split("-")[0]) for path in served.list_files())


def test_a_deleted_directory_returns_with_a_lock_and_a_new_identity(open_store):
    served = open_store("a", 1)
    disk_id = served.store.identity.disk_id
    shutil.rmtree(served.directory)
    with start_service(served):
        wait_until(lambda: served.store.identity.disk_id != disk_id)
        wait_until(lambda: served.store.disk.get_error() is None)
        with pytest.raises(InputError, match="in use"):
            lock_directory(served.directory)
    assert open_store("a").store.identity == served.store.identity


def test_a_directory_is_not_created_on_another_file_system(open_store, monkeypatch):
    served = open_store("a", 1)
    shutil.rmtree(served.directory)
    monkeypatch.setattr(served.store.directory, "_lock_status", SimpleNamespace(st_dev=-1))
    for _ in range(3):
        served.store.check_health()
    assert "no longer mounted" in served.store.disk.get_error()
    assert served.apply_fence(2).store_generation == 1 and not served.directory.exists()


def test_a_write_recreates_a_deleted_job_directory(open_store, states):
    served = open_store("a", 1)
    write_states([served], KEY, states)
    shutil.rmtree(served.directory / "jobs" / JOB_ID)
    write_states([served], StateKey(2, 1), states)
    assert served.store.disk.get_error() is None
    assert [loss.holding for loss in served.losses] == [messages.Holding(KEY, ((0, 3), (7, 8)))]
    served = open_store("a")
    assert served.apply_fence(0).store_generation == 1
    assert_readable([served], StateKey(2, 1), states)


@pytest.mark.parametrize(("free_fraction", "seconds"), [(0.9, 600), (0.1, -1)])
def test_a_segment_that_does_not_fit_withholds_no_disk_for_good(
    tmp_path, monkeypatch, free_fraction, seconds
):
    usage = shutil.disk_usage(tmp_path)._replace(total=1000, free=int(1000 * free_fraction))
    monkeypatch.setattr(shutil, "disk_usage", lambda path: usage)
    monkeypatch.setattr(disk, "REQUIRED_SPACE_SECONDS", seconds, raising=False)
    small_disk = disk.Disk(tmp_path, TIMEOUT_SECONDS)
    with pytest.raises(DiskError), small_disk.track_write(2000):
        raise OSError(errno.ENOSPC, "full")
    small_disk.check_health()
    assert small_disk.get_error() is None


@pytest.mark.parametrize(("method", "name"), [("iterdir", ""), ("read_bytes", "record")])
def test_a_read_error_at_the_start_loses_no_generation(open_store, states, method, name):
    served = open_store("a", 1)
    write_states([served], KEY, states)
    served.apply_fence(5)
    with fail_path_method(method, served.directory / "jobs" / JOB_ID / name):
        served = open_store("a")
        assert served.apply_fence(2).store_generation == 0
        other_fence = messages.Fence(job_id="other", generation=1)
        assert served.store.apply_fence(other_fence).store_generation == 1
        assert served.store.disk.get_error() is None
    assert served.apply_fence(2).store_generation == 5
    assert_readable([served], KEY, states)


@pytest.mark.parametrize(
    ("method", "name", "expected_count"), [("iterdir", "", 0), ("read_bytes", "record", 1)]
)
def test_a_lasting_read_error_of_one_job_is_replaced(
    open_store, states, method, name, expected_count
):
    served = open_store("a", 1)
    write_states([served], KEY, states)
    with fail_path_method(method, served.directory / "jobs" / JOB_ID / name):
        served = open_store("a")
        served.store.jobs[JOB_ID].opened_at -= TIMEOUT_SECONDS
        served.apply_fence(2)
    inventory = served.apply_fence(2)
    assert (inventory.store_generation, len(inventory.holdings)) == (2, expected_count)
    assert len(list(served.directory.rglob("*.segment"))) == 1
    served.store.delete_job(JOB_ID)
    assert not list((served.directory / "jobs").iterdir())


def test_a_stuck_disk_answers_fences_from_memory(open_store, states, monkeypatch):
    served = open_store("a", 1)
    is_released = threading.Event()
    write_states([served], KEY, states)
    served.store.disk.timeout_seconds = 0.01
    is_syncing = threading.Event()
    monkeypatch.setattr(os, "fdatasync", lambda _: is_syncing.set() or is_released.wait())
    with start_service(served) as service:
        try:
            service.submit_request(build_retain(1, KEY), lambda reply: None)
            wait_until(lambda: is_syncing.is_set() and served.store.disk.get_error())
            served.store.disk.timeout_seconds = 0
            inventory = send_fence(service, 2)
        finally:
            is_released.set()
    assert inventory.store_generation == 1 and [item.key for item in inventory.holdings] == [KEY]


@pytest.mark.parametrize(
    "request_message", [messages.DeleteJob(job_id=JOB_ID), build_retain(1, StateKey(9, 1))]
)
def test_slow_deletions_delay_no_other_job(open_store, states, monkeypatch, request_message):
    served = open_store("a", 1)
    is_released = threading.Event()
    unlink = os.unlink
    for step in (1, 2):
        write_states([served], StateKey(step, 1), states)

    def unlink_slowly(path, **options):
        if str(path).endswith(".segment"):
            is_released.wait()
        unlink(path, **options)

    monkeypatch.setattr(os, "unlink", unlink_slowly)
    monkeypatch.setattr("soapstone.storage.service.MAX_DELETION_SECONDS", 0, raising=False)
    with start_service(served) as service:
        try:
            service.submit_request(request_message, lambda reply: None)
            assert send_fence(service, 1, "other").store_generation == 1
        finally:
            is_released.set()
        wait_until(lambda: not served.list_files())


@pytest.mark.parametrize(
    ("call", "request_message"),
    [
        ("unlink", messages.DeleteJob(job_id=JOB_ID)),
        ("unlink", build_retain(1, StateKey(9, 1))),
        ("fdatasync", build_retain(1, StateKey(9, 1))),
    ],
)
def test_failed_deletions_are_repeated(open_store, states, monkeypatch, call, request_message):
    served = open_store("a", 1)
    write_states([served], KEY, states)
    with start_service(served) as service:
        with monkeypatch.context() as patch:
            fail_call(patch, call, errno.EROFS)
            service.submit_request(request_message, lambda reply: None)
            send_fence(service, 0, "other")
            assert served.list_files()
        wait_until(lambda: not served.list_files())


def test_a_pending_deletion_spares_a_new_job_with_the_same_id(open_store, states):
    served = open_store("a", 5)
    served.store.delete_job(JOB_ID, timeout_seconds=0)
    assert served.apply_fence(1).store_generation == 1
    write_states([served], KEY, states)
    served.store.deletions.delete_pending()
    assert_readable([served], KEY, states)


def test_a_corrupt_index_keeps_only_the_links_that_it_may_need(open_store, states):
    served = open_store("a", 1)
    training = LoggedTraining(states)
    for snapshots in (states, states, (), ()):
        key = training.write_step([served], snapshots)
    path = served.list_files("4-*")[0]
    flip_bit(path, path.stat().st_size - 30)
    served = open_store("a", 1)
    served.store.apply_retain(build_retain(1, key))
    assert list_steps(served) == [2, 3, 4]


def test_a_start_syncs_the_files_that_a_killed_process_renamed(open_store, monkeypatch):
    directory = open_store("a", 1).directory
    synced_paths = []
    monkeypatch.setattr(
        os,
        "fsync",
        lambda descriptor: synced_paths.append(Path(f"/proc/self/fd/{descriptor}").readlink()),
    )
    open_store("a")
    assert {directory, directory / "jobs" / JOB_ID} <= set(synced_paths)


def test_the_identity_of_a_possibly_foreign_directory_changes_only_at_a_fence(tmp_path):
    ChunkStore(tmp_path, "first", TIMEOUT_SECONDS, pytest.fail).close()
    content = (tmp_path / "identity.json").read_text()
    with closing(ChunkStore(tmp_path, "second", TIMEOUT_SECONDS, pytest.fail, True)) as store:
        assert store.identity.name == "second"
        assert (tmp_path / "identity.json").read_text() == content
        store.apply_fence(messages.Fence(job_id=JOB_ID, generation=1))
    assert (tmp_path / "identity.json").read_text() == content.replace("first", "second")


def test_a_possibly_foreign_directory_is_cleaned_and_repaired_only_once_accepted(
    open_store, states
):
    served = open_store("a", 1)
    write_states([served], StateKey(1, 1), states)
    (path,) = served.list_files()
    directory = served.directory
    served.close()
    unfinished = [path.with_name("1-1-2.partial"), directory / "temporary/backup/weights"]
    unfinished[1].parent.mkdir(parents=True)
    for unfinished_path in unfinished:
        unfinished_path.touch()
    losses = []
    files = read_tree(directory)
    with closing(ChunkStore(directory, "a", TIMEOUT_SECONDS, losses.append, True)) as store:
        assert read_tree(directory) == files
        flip_bit(path, 0)
        flip_bit(path, path.stat().st_size - 1)
        files = read_tree(directory)
        store.reader.restore_indexes(JOB_ID)
        assert not store.reader.verify_chunk(store.list_chunks()[0])
        with pytest.raises(StoreError), store.write_segment(JOB_ID, 1, StateKey(1, 1)):
            pass
        assert read_tree(directory) == files and losses
        store.apply_fence(messages.Fence(job_id=JOB_ID, generation=1))
        with store.write_segment(JOB_ID, 1, StateKey(1, 1)) as writer:
            store.directory.apply_deferred_changes()
            writer.finish(JOB_ID, StateKey(1, 1), [])
    assert not any(map(Path.exists, unfinished)) and path.with_name("corrupt_chunks").exists()
    assert read_index(path).key == StateKey(1, 1)


@pytest.mark.parametrize(
    ("step", "skip_steps", "digest", "is_foreign"),
    [
        (5, ((3, 4),), "0", False),
        (2, (), "1", False),
        (9, ((3, 4), (6, 7)), "1", False),
        (5, ((3, 4),), "1", True),
        (4, (), "1", True),
        (9, ((2, 4),), "1", True),
    ],
)
def test_another_history_of_the_same_job_is_no_copy(
    open_store, states, step, skip_steps, digest, is_foreign
):
    served = open_store("a", 1)
    key = StateKey(5, 1)
    write_states([served], key, states)
    retain = build_retain(1, key)
    served.store.apply_retain(
        replace(retain, confirmed=replace(retain.confirmed, skip_steps=((3, 4),)))
    )
    latest = build_retain(1, StateKey(step, 1)).confirmed
    latest = replace(latest, skip_steps=skip_steps, row=replace(latest.row, digest=digest * 32))
    fence = messages.Fence(job_id=JOB_ID, generation=2, job_hash="hash", latest=latest)
    assert bool(served.store.apply_fence(fence).holdings) != is_foreign
    assert len(list(served.directory.glob("jobs/*.foreign-*/*.segment"))) == is_foreign
