"""Token files and weights on HTTP and S3 servers, which run on loopback."""

import os
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from soapstone.data import dataset as dataset_module
from soapstone.data import fingerprints, retries
from soapstone.data.reader import SampleReader
from soapstone.models.build import build_graph
from soapstone.models.export import write_model
from soapstone.models.weights import load_initial_weights
from soapstone.spec.errors import DataChangedError, DataUnavailableError, InputError
from tests.support.jobs import build_tiny_job
from tests.support.models import read_model
from tests.support.token_files import (
    freeze_paths,
    generate_documents,
    list_expected_samples,
    read_samples,
    write_megatron,
    write_numpy,
)

DOCUMENTS = generate_documents(12)


@pytest.fixture(params=["http_server", "s3_server"])
def server(request):
    return request.getfixturevalue(request.param)


@pytest.mark.parametrize("packing", ["concatenate", "document"])
def test_reads_the_files_of_a_glob(tmp_path, server, packing):
    write_megatron(tmp_path / "a.bin", DOCUMENTS[:5])
    write_numpy(tmp_path / "b.bin", DOCUMENTS[5:])
    server.upload()
    dataset = freeze_paths(f"{server.url}/*.bin", packing=packing, eos_token_id=0)
    assert [f.file.url for f in dataset.files] == [f"{server.url}/a.bin", f"{server.url}/b.bin"]
    assert read_samples(dataset) == list_expected_samples(DOCUMENTS, packing=packing)


def test_detects_changed_and_absent_files(tmp_path, server):
    write_numpy(tmp_path / "a.npy", DOCUMENTS)
    server.upload()
    reader = SampleReader(freeze_paths(f"{server.url}/a.npy"))
    reader.read_tokens(0)
    write_numpy(tmp_path / "a.npy", DOCUMENTS[::-1])
    server.upload()
    with pytest.raises(DataChangedError):
        reader.read_tokens(0)
    with pytest.raises(InputError, match=r"b\.npy"):
        freeze_paths(f"{server.url}/b.npy")


def test_detects_a_change_between_the_probes_of_an_unhashed_file(tmp_path, server, monkeypatch):
    monkeypatch.setattr(dataset_module, "FULL_SCAN_BYTES", 0)
    monkeypatch.setattr(fingerprints, "MAX_HASHED_BYTES", 0)
    tokens = np.random.default_rng(0).integers(1, 100, 100_000)
    os.utime(write_numpy(tmp_path / "a.npy", [tokens]), (1, 1))
    server.upload()
    dataset = freeze_paths(f"{server.url}/a.npy")
    server.upload()
    assert SampleReader(dataset).read_tokens(0).tolist() == tokens[:9].tolist()
    tokens[33_333] = 0
    write_numpy(tmp_path / "a.npy", [tokens])
    server.upload()
    with pytest.raises(DataChangedError, match="ETag"):
        SampleReader(dataset).read_tokens(0)


def test_imports_weights(tmp_path, server):
    job = build_tiny_job(tmp_path, "gpt2", config={"n_layer": 1})
    graph = build_graph(job)
    generator = np.random.default_rng(0)
    expected = {c.number: generator.random(c.region.element_count, "f4") for c in graph.chunks}
    write_model(job, graph, lambda c: expected[c.number], tmp_path / "m", max_shard_bytes=70_000)
    server.upload()
    job = msgspec.structs.replace(job, model=read_model(init_from=f"{server.url}/m"))
    actual = {number: np.zeros_like(values) for number, values in expected.items()}
    load_initial_weights(job, graph, actual)
    np.testing.assert_equal(actual, expected)


@pytest.mark.parametrize("status", [429, 500, 503])
def test_a_transient_http_error_is_retried(tmp_path, http_server, monkeypatch, status):
    def end_failure(_):
        http_server.failure_status = None

    write_numpy(tmp_path / "a.npy", DOCUMENTS)
    monkeypatch.setattr(retries, "time", SimpleNamespace(sleep=end_failure, monotonic=float))
    http_server.failure_status = status
    reader = SampleReader(freeze_paths(f"{http_server.url}/a.npy"))
    http_server.failure_status = status
    assert reader.read_tokens(1).tolist() == list_expected_samples(DOCUMENTS)[1]


def test_a_failing_server_is_unavailable_until_it_recovers(tmp_path, http_server):
    write_numpy(tmp_path / "a.npy", DOCUMENTS)
    reader = SampleReader(freeze_paths(f"{http_server.url}/a.npy?signature=1"))
    for status in (503, 404):
        http_server.failure_status = status
        with pytest.raises(DataUnavailableError, match=str(status)):
            reader.read_tokens(1)
        http_server.failure_status = None
        assert reader.read_tokens(1).tolist() == list_expected_samples(DOCUMENTS)[1]


def test_an_unavailable_index_is_not_taken_for_an_absent_one(tmp_path, http_server):
    write_megatron(tmp_path / "a.bin", DOCUMENTS)
    url = f"{http_server.url}/a.bin"
    http_server.failure_suffix = ".idx"
    http_server.failure_status = 503
    with pytest.raises(InputError, match=r"a\.idx.*503"):
        freeze_paths(url, dtype="uint16")
    http_server.failure_status = 403  # A bucket that may not be listed has no 404.
    assert freeze_paths(url, dtype="uint16").files[0].index is None


def test_refuses_a_server_without_range_requests(tmp_path, http_server):
    write_numpy(tmp_path / "a.npy", DOCUMENTS)
    http_server.ignores_ranges = True
    with pytest.raises(InputError, match="range requests"):
        freeze_paths(f"{http_server.url}/a.npy")


def test_refuses_an_unknown_protocol():
    with pytest.raises(InputError, match=r"nosuch://a\.bin"):
        freeze_paths("nosuch://a.bin")
