"""Backups to a destination that hangs."""

import queue
import threading
from types import SimpleNamespace

import pytest

from soapstone.node import backup_service
from soapstone.node.backup_destination import BackupReport
from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.messages import WriteBackup
from soapstone.storage.disk import Disk
from tests.support.stores import SECRET, TIMEOUT_SECONDS, build_location


def build_request(job_id, backup_url, user, timeout_seconds):
    return WriteBackup(
        job_id=job_id,
        generation=1,
        copy_id=0,
        source=build_location([], StateKey(1, 1), []),
        job=b"",
        digest="",
        url=f"{backup_url}/{job_id}/step-1",
        user=user,
        timeout_seconds=timeout_seconds,
    )


def create_service(monkeypatch, tmp_path, back_up_state):
    monkeypatch.setattr(backup_service, "back_up_state", back_up_state)
    store = SimpleNamespace(disk=Disk(tmp_path, TIMEOUT_SECONDS))
    return backup_service.BackupService(store, SECRET)


@pytest.mark.parametrize(("backup_url", "user"), [("/shared", "ada"), ("/healthy", "bob")])
def test_hung_backups_time_out_and_delay_no_other_destination(
    monkeypatch, tmp_path, backup_url, user
):
    is_released = threading.Event()
    hung_writers = queue.Queue()

    def hang_or_return(store, request, secret, is_cancelled, *_):
        if request.job_id.startswith("hung"):
            hung_writers.put(is_cancelled)
            is_released.wait()
        return BackupReport()

    service = create_service(monkeypatch, tmp_path, hang_or_return)
    replies = queue.Queue()
    slot_count = backup_service.MAX_BACKUPS_PER_DESTINATION
    try:
        for index in range(3 * slot_count):
            service.start_backup(
                build_request(f"hung-{index}", "/shared", "bob", 0.05), replies.put
            )
        for _ in range(3 * slot_count):
            assert "no progress for 0.05 s" in replies.get(timeout=TIMEOUT_SECONDS).error
        for _ in range(slot_count):
            assert hung_writers.get(timeout=TIMEOUT_SECONDS).is_set()
        service.start_backup(build_request("other", backup_url, user, TIMEOUT_SECONDS), replies.put)
        assert replies.get(timeout=TIMEOUT_SECONDS).error is None
        assert hung_writers.empty()
    finally:
        is_released.set()


@pytest.mark.parametrize("backup_url", ["/shared", "s3://bucket"])
def test_a_backup_outlasts_its_session(monkeypatch, tmp_path, backup_url):
    is_released = threading.Event()
    cancellations = queue.Queue()

    def write_slowly(store, request, secret, is_cancelled, on_progress, on_start, is_requested):
        cancellations.put((is_cancelled, is_requested))
        is_released.wait()
        return BackupReport()

    service = create_service(monkeypatch, tmp_path, write_slowly)
    replies = queue.Queue()
    request = build_request("job", backup_url, "ada", TIMEOUT_SECONDS)
    try:
        service.start_backup(request, lambda _: None)
        is_cancelled, is_requested = cancellations.get(timeout=TIMEOUT_SECONDS)
        service.detach_backups()
        assert (service.list_running_urls(), is_requested.is_set()) == ((request.url,), False)
        service.start_backup(request, replies.put)
        assert is_requested.is_set() and not is_cancelled.is_set()
    finally:
        is_released.set()
    assert replies.get(timeout=TIMEOUT_SECONDS).error is None
