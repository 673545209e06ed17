"""A corrupt, silent or refused response costs only time, and a stale cache entry only one job."""

import threading
from types import SimpleNamespace

import numpy as np
import pytest

from soapstone.data import file_cache, files, filesystems, retries
from soapstone.data.block_checksums import hash_file
from soapstone.data.file_status import read_status
from soapstone.data.fingerprints import Check, FrozenFile, freeze_file
from soapstone.data.tokenize import tokenize_files
from soapstone.spec.errors import DataChangedError, DataUnavailableError, InputError
from tests.support.file_server import serve_directory

CONTENT = bytes(range(200))


@pytest.fixture
def server(tmp_path):
    (tmp_path / "a.bin").write_bytes(CONTENT)
    with serve_directory(tmp_path) as server:
        yield server


def test_one_corrupt_response_is_no_change_of_the_file(server):
    file = freeze_file(f"{server.url}/a.bin", Check.FULL)
    responses = [(206, CONTENT[::-1], {"Content-Range": "bytes 0-199/200"})]
    server.override_answer = lambda r: r.command == "GET" and responses and responses.pop()
    assert file.read(0, 4) == CONTENT[:4]
    assert not responses


def test_a_request_without_an_answer_is_repeated(server, monkeypatch):
    monkeypatch.setattr(filesystems, "SILENCE_TIMEOUT_SECONDS", 0.5)
    monkeypatch.setattr(retries, "RETRY_WINDOW_SECONDS", 100)
    requests = []
    is_repeated = threading.Event()

    def stall_first_request(request):
        requests.append(request)
        if len(requests) == 1:
            is_repeated.wait(60)
        is_repeated.set()

    server.override_answer = stall_first_request
    assert files.read_range(f"{server.url}/a.bin", 0, 4) == CONTENT[:4]
    assert len(requests) > 1


def test_retries_last_for_the_whole_window(server, monkeypatch):
    delays = []
    clock = SimpleNamespace(monotonic=lambda: sum(delays), sleep=delays.append)
    monkeypatch.setattr(retries, "time", clock)
    monkeypatch.setattr(retries.random, "uniform", min)
    server.override_answer = lambda _: (503, b"", {})
    with pytest.raises(DataUnavailableError):
        files.read_range(f"{server.url}/a.bin", 0, 4)
    assert sum(delays) == pytest.approx(retries.RETRY_WINDOW_SECONDS)


def test_a_cache_entry_that_has_missed_a_change_is_deleted(tmp_path, monkeypatch):
    url = str(tmp_path / "a.bin")
    np.ones(1 << 20, np.uint8).tofile(url)
    stale_hashes = hash_file(url, 1 << 20)
    np.arange(1 << 18, dtype=np.uint32).tofile(url)
    with monkeypatch.context() as patch:
        patch.setattr(file_cache, "hash_file", lambda *_: stale_hashes)
        file_cache.read_hashes(url, read_status(url))

    def read_in_new_job():
        frozen = freeze_file(url, Check.FULL, read_hashes=file_cache.read_hashes).frozen
        return FrozenFile(frozen).read(4, 5)

    with pytest.raises(DataChangedError):
        read_in_new_job()
    assert read_in_new_job() == b"\1"


def test_a_large_zstandard_window_is_not_called_corruption(tmp_path):
    header = b"\x28\xb5\x2f\xfd\x00" + bytes([(31 - 10) << 3])
    (tmp_path / "a.txt.zst").write_bytes(header + (4 << 3 | 1).to_bytes(3, "little") + b"text")
    with pytest.raises(InputError, match=r"window above 128 MiB.*--long=31"):
        tokenize_files([str(tmp_path / "a.txt.zst")], "bytes", tmp_path / "a.bin")
