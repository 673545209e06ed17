"""Killed writers of backups leave no incomplete uploads in S3."""

import json
import threading
from contextlib import closing
from types import SimpleNamespace

import fsspec
import pytest
from moto.server import ThreadedMotoServer

from soapstone.jobs.backup import MANIFEST_NAME
from soapstone.node import backups
from soapstone.node.backup_destination import publish_backup
from soapstone.protocol.messages import AbortUploads
from soapstone.storage.disk import Disk
from tests.support.scripted_controller import ScriptedController
from tests.support.stores import SECRET, TIMEOUT_SECONDS, wait_until

KEYS = ["job/step-1/weights", "job/step-2/weights", "job/step-20/weights", "job2/step-1/weights"]
BACKUP = SimpleNamespace(url="s3://uploads/job/step-2")


@pytest.fixture
def s3(tmp_path, monkeypatch):
    """A local server with an incomplete upload for each of `KEYS`. Child processes use it too."""
    server = ThreadedMotoServer("127.0.0.1", 0, verbose=False)
    server.start()
    endpoint = f"http://127.0.0.1:{server.get_host_and_port()[1]}"
    options = {"endpoint_url": endpoint, "key": "test", "secret": "test"}
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    monkeypatch.setenv("FSSPEC_S3", json.dumps(options))
    monkeypatch.setitem(fsspec.config.conf, "s3", options)
    s3 = fsspec.filesystem("s3", **options)
    s3.call_s3("create_bucket", Bucket="uploads")
    for key in KEYS:
        s3.call_s3("create_multipart_upload", Bucket="uploads", Key=key)
    yield s3
    s3.clear_multipart_uploads("uploads")
    s3.rm("uploads", recursive=True)
    server.stop()


def list_keys(s3):
    return sorted(item["Key"] for item in s3.list_multipart_uploads("uploads"))


def test_a_backup_aborts_only_the_uploads_of_its_job_up_to_its_step(s3, tmp_path):
    def write_directory(directory, on_progress):
        (directory / MANIFEST_NAME).write_text("{}")

    publish_backup(BACKUP, tmp_path, write_directory, lambda byte_count: None)
    assert s3.cat(f"{BACKUP.url}/{MANIFEST_NAME}") == b"{}"
    assert list_keys(s3) == KEYS[2:]


def test_the_next_start_aborts_the_uploads_of_an_unfinished_backup(s3, tmp_path, monkeypatch):
    def fail_to_start(module_name):
        raise ConnectionResetError

    store = SimpleNamespace(disk=Disk(tmp_path, TIMEOUT_SECONDS))
    monkeypatch.setattr(backups, "connect_to_child", fail_to_start)
    for _ in range(2):
        with pytest.raises(ConnectionResetError):
            backups.back_up_state(store, BACKUP, SECRET, threading.Event())
    (record_path,) = backups.list_destination_records(store.disk)
    backups.clean_destination(record_path, TIMEOUT_SECONDS)
    assert list_keys(s3) == [KEYS[0], *KEYS[2:]] and not record_path.exists()


def test_a_node_aborts_the_uploads_of_another_one_on_request(s3, tmp_path):
    with closing(ScriptedController(tmp_path)) as controller:
        controller.start_nodes("a", store_only=True)
        controller.accept_session().send(AbortUploads(url=BACKUP.url))
        wait_until(lambda: list_keys(s3) == [KEYS[0], *KEYS[2:]])
