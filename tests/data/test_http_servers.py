"""Servers that compress, have mirrors, deny access or show a maintenance page."""

import gzip
import itertools

import numpy as np
import pytest

from soapstone.data.reader import SampleReader
from soapstone.spec.errors import DataChangedError, DataUnavailableError, InputError
from tests.support.file_server import serve_directory
from tests.support.token_files import (
    freeze_paths,
    generate_documents,
    list_expected_samples,
    read_samples,
    write_megatron,
    write_numpy,
)

DOCUMENTS = generate_documents(12)
EXPECTED_SAMPLES = list_expected_samples(DOCUMENTS)


@pytest.fixture
def server(tmp_path):
    write_megatron(tmp_path / "a.bin", DOCUMENTS)
    write_numpy(tmp_path / "b.npy", DOCUMENTS)
    with serve_directory(tmp_path) as server:
        yield server


def test_reads_from_a_server_that_compresses(tmp_path, server):
    answer = 200, gzip.compress((tmp_path / "b.npy").read_bytes()), {"Content-Encoding": "gzip"}
    server.override_answer = lambda request: "gzip" in request.headers["Accept-Encoding"] and answer
    assert read_samples(freeze_paths(f"{server.url}/b.npy")) == EXPECTED_SAMPLES


def test_reads_from_mirrors_with_their_own_etags_until_the_file_changes(tmp_path, server):
    request_numbers = itertools.count()
    server.get_headers = lambda: {"ETag": f'"{next(request_numbers)}"'}
    reader = SampleReader(freeze_paths(f"{server.url}/b.npy"))
    assert reader.read_tokens(1).tolist() == EXPECTED_SAMPLES[1]
    write_numpy(tmp_path / "b.npy", DOCUMENTS[::-1])
    with pytest.raises(DataChangedError):
        reader.read_tokens(1)


@pytest.mark.parametrize("media_type", ["text/html; charset=utf-8", "text/plain"])
@pytest.mark.parametrize("normal_request_count", range(4))
def test_a_maintenance_page_makes_a_file_unavailable(server, media_type, normal_request_count):
    def answer_with_page(request):
        if request.path == "/maintenance":
            page = b"Down for maintenance. " * 1000
            if "Range" in request.headers:
                return 206, page[:size], {"Content-Range": f"bytes 0-{size - 1}/{len(page)}"}
            return 200, page, {"Content-Type": media_type}
        is_down = next(request_numbers) >= normal_request_count
        return is_down and (302, b"", {"Location": "/maintenance"})

    dataset = freeze_paths(f"{server.url}/b.npy")
    size = dataset.files[0].file.size_bytes
    reader = SampleReader(dataset)
    request_numbers = itertools.count()
    server.override_answer = answer_with_page
    with pytest.raises(DataUnavailableError, match="a page of 22000 bytes"):
        reader.read_tokens(1)
    server.override_answer = lambda request: None
    assert reader.read_tokens(1).tolist() == EXPECTED_SAMPLES[1]


def test_a_file_of_another_size_has_changed(tmp_path, server):
    reader = SampleReader(freeze_paths(f"{server.url}/b.npy"))
    write_numpy(tmp_path / "b.npy", [np.arange(20)])
    with pytest.raises(DataChangedError, match="at submission"):
        reader.read_tokens(1)


def test_a_forbidden_index_is_not_taken_for_an_absent_one(server):
    server.override_answer = lambda request: request.path == "/a.idx" and (403, b"", {})
    with pytest.raises(InputError, match=r"a\.idx.*403"):
        freeze_paths(f"{server.url}/a.bin", dtype="uint16")
