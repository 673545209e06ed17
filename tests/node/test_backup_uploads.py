"""A complete backup in S3 has no incomplete uploads."""

from types import SimpleNamespace

import fsspec
from moto.server import ThreadedMotoServer

from soapstone.jobs.backup import MANIFEST_NAME
from soapstone.node.backup_destination import publish_backup


def test_a_backup_aborts_only_the_uploads_of_its_step(tmp_path, monkeypatch, request):
    server = ThreadedMotoServer("127.0.0.1", 0, verbose=False)
    server.start()
    request.addfinalizer(server.stop)
    endpoint = f"http://127.0.0.1:{server.get_host_and_port()[1]}"
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    options = {"endpoint_url": endpoint, "key": "test", "secret": "test"}
    monkeypatch.setitem(fsspec.config.conf, "s3", options)
    s3 = fsspec.filesystem("s3", **options)
    s3.call_s3("create_bucket", Bucket="uploads")
    for key in ("job/step-2/weights", "job/step-20/weights"):
        s3.call_s3("create_multipart_upload", Bucket="uploads", Key=key)

    def write_directory(directory, on_progress):
        (directory / MANIFEST_NAME).write_text("{}")

    backup = SimpleNamespace(url="s3://uploads/job/step-2")
    publish_backup(backup, tmp_path, write_directory, lambda byte_count: None)
    assert s3.cat(f"{backup.url}/{MANIFEST_NAME}") == b"{}"
    assert [item["Key"] for item in s3.list_multipart_uploads("uploads")] == ["job/step-20/weights"]
