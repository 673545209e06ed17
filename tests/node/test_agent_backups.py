"""Backups that a node writes from stored chunks."""

import threading
from contextlib import closing, suppress

import fsspec
import pytest
from msgspec.structs import replace

from soapstone.jobs.backup import MANIFEST_NAME
from soapstone.models.build import build_graph
from soapstone.node import backups
from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.encoding import compress_value
from soapstone.protocol.messages import WriteBackup
from soapstone.storage.errors import StoreError
from tests.faults.recorder import compute_backup_digest
from tests.support import stores
from tests.support.jobs import build_tiny_job

KEY = StateKey(3, 1)


@pytest.fixture(autouse=True)
def clear_memory_filesystem():
    """It outlives a test, and a later test may get the same `tmp_path`."""
    fsspec.filesystem("memory").store.clear()


@pytest.fixture
def store(tmp_path):
    with closing(stores.ServedStore(tmp_path / "node")) as store:
        store.apply_fence(1)
        yield store


@pytest.fixture(params=[1, 3], ids=["snapshot", "redo-log"])
def backup_request(request, store, tmp_path):
    job = build_tiny_job(tmp_path, "gpt2")
    sizes = {chunk.number: chunk.region.element_count for chunk in build_graph(job).chunks}
    training = stores.LoggedTraining(stores.generate_states(sizes))
    for _ in range(KEY.step // request.param):
        training.write_chains([store], request.param)
    digest = stores.compute_digest(training.history[KEY.step], KEY.step)
    return WriteBackup(
        job_id=stores.JOB_ID,
        generation=1,
        copy_id=1,
        source=stores.build_location([store], KEY, sizes),
        job=compress_value(job),
        digest=digest,
        url=str(tmp_path / "backups/step-3"),
    )


def run_backup(store, request, is_cancelled=None):
    backups.back_up_state(store.store, request, stores.SECRET, is_cancelled or threading.Event())


def test_backup_to_a_path_restores_the_digest_and_is_written_once(store, backup_request, tmp_path):
    run_backup(store, backup_request)
    store.store.delete_job(stores.JOB_ID)
    run_backup(store, backup_request)
    assert compute_backup_digest(tmp_path / "backups/step-3") == backup_request.digest


def test_backup_to_a_url_leaves_no_staged_files(store, backup_request, tmp_path):
    url = f"memory://{tmp_path}/step-3"
    run_backup(store, replace(backup_request, url=url))
    fsspec.filesystem("memory").get(url, str(tmp_path / "download"), recursive=True)
    assert compute_backup_digest(tmp_path / "download") == backup_request.digest
    assert not list((store.directory / "temporary").iterdir())


@pytest.mark.parametrize(
    ("protocol", "late_function"), [("", "run_backup_process"), ("memory://", "_upload_file")]
)
def test_a_deposed_writer_does_not_damage_its_successors_backup(
    store, backup_request, tmp_path, monkeypatch, protocol, late_function
):
    """The successor completes the backup just before the first writer calls `late_function`."""
    request = replace(backup_request, url=protocol + backup_request.url)
    original, is_cancelled = getattr(backups, late_function), threading.Event()

    def run_successor_first(*arguments):
        monkeypatch.setattr(backups, late_function, original)
        run_backup(store, request)
        is_cancelled.set()
        original(*arguments)

    monkeypatch.setattr(backups, "BUFFER_BYTES", 100)
    monkeypatch.setattr(backups, late_function, run_successor_first)
    with suppress(StoreError):
        run_backup(store, request, is_cancelled)
    filesystem, path = fsspec.url_to_fs(request.url)
    filesystem.get(path, str(tmp_path / "download"), recursive=True)
    assert compute_backup_digest(tmp_path / "download") == request.digest


def test_failed_backup_leaves_the_previous_one_in_its_directory(store, backup_request, tmp_path):
    run_backup(store, backup_request)
    with pytest.raises(StoreError, match=f"expected {'0' * 32}"):
        run_backup(store, replace(backup_request, digest="0" * 32))
    assert compute_backup_digest(tmp_path / "backups/step-3") == backup_request.digest


def test_cancelled_or_mismatched_backup_has_no_manifest(store, backup_request, tmp_path):
    with pytest.raises(StoreError, match=f"expected {'0' * 32}"):
        run_backup(store, replace(backup_request, digest="0" * 32))
    is_cancelled = threading.Event()
    is_cancelled.set()
    with pytest.raises(StoreError, match="cancelled"):
        run_backup(store, backup_request, is_cancelled)
    assert not list(tmp_path.rglob(MANIFEST_NAME))
