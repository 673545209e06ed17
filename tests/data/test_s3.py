"""Backups and reads on an S3 server that fails, expires credentials or limits rights."""

import math
import queue
import threading
from itertools import count
from types import SimpleNamespace

import numpy as np
import pytest

from soapstone.cli.save_owner import find_save_owner, record_save_owner
from soapstone.data import file_status, files, filesystems, listing, retries
from soapstone.jobs import backup
from soapstone.jobs.backup import MANIFEST_NAME
from soapstone.models.build import build_graph
from soapstone.node.backup_destination import publish_backup
from soapstone.operations.bucket_checks import check_lifecycle_rules
from soapstone.outputs.directory import OutputDirectory
from soapstone.spec.errors import DataUnavailableError
from tests.support.jobs import build_tiny_job
from tests.support.s3 import serve_s3

BACKUP_URL = "s3://corpus/ada/job/step-2"
CONTENTS = {"a": b"first", "optimizer/b": b"second", "optimizer/c": b"third", MANIFEST_NAME: b"{}"}


@pytest.fixture
def s3(tmp_path, monkeypatch):
    monkeypatch.setattr(retries, "RETRY_DELAYS_SECONDS", (0, 0))
    monkeypatch.setattr(retries, "RETRY_WINDOW_SECONDS", math.inf)
    with serve_s3(tmp_path, monkeypatch) as server:
        yield server


def write_backup(directory, url=BACKUP_URL, contents=CONTENTS, on_progress=lambda _: None):
    def write_directory(staging, _):
        for name, content in contents.items():
            (staging / name).parent.mkdir(parents=True, exist_ok=True)
            (staging / name).write_bytes(content)

    publish_backup(SimpleNamespace(url=url), directory / "staging", write_directory, on_progress)


def read_backup(s3):
    s3.intercept = lambda request: None
    objects = s3.filesystem.cat(s3.filesystem.find(BACKUP_URL))
    return {key.partition("step-2/")[2]: content for key, content in objects.items()}


def expire_keys(s3, request_count):
    """Let each key expire after `request_count` requests, when the file gets the next one."""
    numbers = count()
    valid_keys = ["first"]

    def check_key(request):
        if (number := next(numbers)) % request_count == request_count - 1:
            valid_keys[:] = [f"key{number}"]
            s3.set_key(valid_keys[0])
        is_valid = f"={valid_keys[0]}/" in request.headers["Authorization"]
        return None if is_valid else (400, "ExpiredToken")

    s3.intercept = check_key


def fail_periodically(s3, request_count):
    numbers = count(1)
    s3.intercept = lambda _: None if next(numbers) % request_count else (503, "ServiceUnavailable")


@pytest.mark.parametrize("inject_faults", [expire_keys, fail_periodically])
def test_one_attempt_completes_a_backup_through_faults(s3, tmp_path, inject_faults):
    inject_faults(s3, 7)
    write_backup(tmp_path)
    assert read_backup(s3) == CONTENTS


@pytest.mark.parametrize("inject_faults", [expire_keys, fail_periodically])
def test_reads_succeed_through_faults(s3, inject_faults):
    url = "s3://corpus/data/a.bin"
    s3.filesystem.pipe(url, b"content")
    inject_faults(s3, 5)
    for _ in range(5):
        assert listing.expand_pattern("s3://corpus/data/*.bin") == [url]
        assert file_status.read_status(url).size_bytes == 7
        assert files.read_range(url, 1, 3) == b"on"
        assert files.read_file(url) == b"content"
        assert file_status.exists(url)


@pytest.mark.parametrize(("error", "expected_count"), [((503, "Busy"), 3), ((403, "Denied"), 1)])
def test_only_a_transient_error_is_retried_and_only_a_few_times(s3, error, expected_count):
    requests = []
    s3.intercept = lambda request: requests.append(request) or error
    with pytest.raises(DataUnavailableError):
        files.read_range("s3://corpus/a.bin", 0, 1)
    assert len(requests) == expected_count


def test_no_retry_starts_after_the_window(s3, monkeypatch):
    requests = []
    clock = SimpleNamespace(monotonic=lambda: 10 * len(requests), sleep=lambda _: None)
    monkeypatch.setattr(retries, "time", clock)
    monkeypatch.setattr(retries, "RETRY_WINDOW_SECONDS", 5)
    s3.intercept = lambda request: requests.append(request) or (503, "Busy")
    with pytest.raises(DataUnavailableError):
        files.read_range("s3://corpus/a.bin", 0, 1)
    assert len(requests) == 2


def test_the_next_attempt_uploads_only_missing_and_differing_files(s3, tmp_path):
    s3.intercept = lambda request: (403, "AccessDenied") if request.path.endswith("/c") else None
    with pytest.raises(PermissionError):
        write_backup(tmp_path, contents=CONTENTS | {"a": b"other"})
    paths = set()
    s3.intercept = lambda request: paths.add(request.path) if request.method == "PUT" else None
    write_backup(tmp_path)
    assert {path.partition("step-2/")[2] for path in paths} == CONTENTS.keys() - {"optimizer/b"}
    assert read_backup(s3) == CONTENTS


def test_a_cancelled_upload_leaves_no_object_and_no_parts(s3, tmp_path):
    byte_counts = []

    def cancel_upload(byte_count):
        byte_counts.append(byte_count)
        if sum(byte_counts) > len(CONTENTS["a"]):  # The first pass only hashes the file.
            raise InterruptedError

    with pytest.raises(InterruptedError):
        write_backup(tmp_path, on_progress=cancel_upload)
    assert not s3.filesystem.find("corpus") and not s3.filesystem.list_multipart_uploads("corpus")


def test_a_misspelled_bucket_is_not_created(s3, tmp_path):
    with pytest.raises(FileNotFoundError, match="bucket does not exist"):
        write_backup(tmp_path, "s3://copus/job/step-2")
    assert s3.filesystem.ls("") == ["corpus"]


@pytest.mark.parametrize("may_read", [True, False])
def test_a_backup_needs_rights_only_under_its_prefix(s3, tmp_path, may_read):
    def check_rights(request):
        is_read = request.method in ("GET", "HEAD")
        key = request.args.get("prefix") or request.path.removeprefix("/corpus/")
        assert key.startswith("ada/")
        return (403, "AccessDenied") if is_read and not may_read else None

    s3.intercept = check_rights
    write_backup(tmp_path)
    assert read_backup(s3) == CONTENTS


def test_doctor_names_the_backup_urls_without_a_lifecycle_rule(s3):
    urls = ["s3://corpus/ada", "s3://corpus/adam", "/srv/backups", ""]
    (finding,) = check_lifecycle_rules(urls)
    assert finding.message.endswith(": s3://corpus/ada, s3://corpus/adam")
    abort = {"AbortIncompleteMultipartUpload": {"DaysAfterInitiation": 1}}
    rules = [
        {"ID": "1", "Status": "Enabled", "Filter": {"Prefix": "ada/"}, **abort},
        {"ID": "2", "Status": "Disabled", "Filter": {}, **abort},
        {"ID": "3", "Status": "Enabled", "Filter": {}, "Expiration": {"Days": 1}},
    ]
    s3.filesystem.call_s3(
        "put_bucket_lifecycle_configuration",
        Bucket="corpus",
        LifecycleConfiguration={"Rules": rules},
    )
    (finding,) = check_lifecycle_rules(urls)
    assert finding.message.endswith(": s3://corpus/adam")
    assert check_lifecycle_rules(urls[:1]) == []


def test_only_the_products_retries_repeat_a_request_without_an_answer(s3, monkeypatch):
    monkeypatch.delenv("AWS_MAX_ATTEMPTS")
    monkeypatch.setattr(filesystems, "SILENCE_TIMEOUT_SECONDS", 0.05)
    requests = queue.Queue()
    is_released = threading.Event()
    s3.intercept = lambda request: requests.put(request) or (is_released.wait() and (503, "Busy"))
    try:
        with pytest.raises(DataUnavailableError, match="Read timeout"):
            files.read_range("s3://corpus/a.bin", 0, 1)
        for _ in range(3):
            requests.get(timeout=60)
        assert requests.empty()
    finally:
        is_released.set()


def test_a_backup_is_opened_without_a_request_for_each_tensor(s3, tmp_path):
    job = build_tiny_job(tmp_path, config={"num_hidden_layers": 20})

    def read_zeros(chunk, part):
        return np.zeros(chunk.region.element_count, np.float32)

    backup.write_backup(
        backup.Manifest(2, "0" * 32, job), build_graph(job), read_zeros, tmp_path / "b"
    )
    s3.filesystem.put(str(tmp_path / "b"), BACKUP_URL, recursive=True)
    requests = []
    s3.intercept = requests.append
    assert backup.read_backup(BACKUP_URL).step == 2
    assert len(requests) < 60


def test_a_save_on_s3_names_its_directory(s3, tmp_path):
    directory = OutputDirectory(tmp_path.resolve() / "run")
    directory.state_path.mkdir(parents=True)
    directory.job_path.touch()
    url = "s3://corpus/ada/job-084edffcadb9/step-2/"
    assert find_save_owner(url) == url
    record_save_owner(directory, "s3://corpus/ada/", "job-084edffcadb9")
    assert find_save_owner(url) == str(directory.path)
