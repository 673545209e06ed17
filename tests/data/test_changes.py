"""Changed data stops a reader, missing data pauses it, and timestamps do not matter."""

import os

import numpy as np
import pytest

from soapstone.data import dataset as dataset_module
from soapstone.data.reader import SampleReader
from soapstone.spec.errors import DataChangedError, DataUnavailableError
from tests.support.token_files import (
    freeze_paths,
    generate_documents,
    write_datatrove,
    write_numpy,
)

TOKENS = np.random.default_rng(0).integers(1, 100, 100_000)


@pytest.fixture(params=["full", "sampled"])
def path(request, tmp_path, monkeypatch):
    if request.param == "sampled":
        monkeypatch.setattr(dataset_module, "FULL_SCAN_BYTES", 0)
    path = write_numpy(tmp_path / "a.npy", [TOKENS])
    assert freeze_paths(path).files[0].file.fingerprint.startswith(request.param)
    return path


def open_readers(path):
    """Return a reader that has verified the file, and one that has not."""
    readers = [SampleReader(freeze_paths(path)) for _ in range(2)]
    readers[0].read_tokens(0)
    return readers


def test_a_copy_with_another_timestamp_is_the_same_data(path):
    dataset, readers = freeze_paths(path), open_readers(path)
    write_numpy(path.with_name("copy"), [TOKENS]).replace(path)
    os.utime(path, (1, 1))
    assert freeze_paths(path) == dataset
    for reader in readers:
        assert reader.read_tokens(1).tolist() == TOKENS[8:17].tolist()


@pytest.mark.parametrize("tokens", [TOKENS[::-1], TOKENS[:50], np.append(TOKENS, 1)])
def test_detects_a_rewritten_file(path, tokens):
    readers = open_readers(path)
    write_numpy(path, [tokens])
    os.utime(path, (1, 1))
    for reader in readers * 2:
        with pytest.raises(DataChangedError, match=r"a\.npy"):
            reader.read_tokens(1000)


def test_detects_one_changed_token_in_a_small_corpus(tmp_path):
    path = write_numpy(tmp_path / "a.npy", [TOKENS])
    readers = open_readers(path)
    write_numpy(path, [TOKENS[:33_333], [0], TOKENS[33_334:]])
    os.utime(path, (1, 1))
    for reader in readers:
        with pytest.raises(DataChangedError, match="has changed"):
            reader.read_tokens(0)


def test_detects_a_changed_index(tmp_path):
    documents = generate_documents()
    dataset = freeze_paths(write_datatrove(tmp_path / "a.ds", documents), packing="document")
    write_datatrove(tmp_path / "a.ds", np.array_split(np.concatenate(documents), len(documents)))
    with pytest.raises(DataChangedError, match=r"a\.ds\.index"):
        SampleReader(dataset).get_input_counts([0])


def test_a_missing_file_is_unavailable_until_it_returns(path):
    readers = open_readers(path)
    moved = path.rename(path.with_name("moved"))
    for reader in readers:
        with pytest.raises(DataUnavailableError, match=r"a\.npy"):
            reader.read_tokens(1)
    moved.rename(path)
    for reader in readers:
        assert reader.read_tokens(1).tolist() == TOKENS[8:17].tolist()
