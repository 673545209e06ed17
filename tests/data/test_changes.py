"""Changed data stops a reader, missing data pauses it, and a copy is the same data."""

import os
import shutil

import numpy as np
import pytest

from soapstone.data import dataset as dataset_module
from soapstone.data import fingerprints
from soapstone.data.reader import SampleReader
from soapstone.spec.errors import DataChangedError, DataUnavailableError
from tests.support.hidden_edits import wait_for_clock_tick
from tests.support.token_files import (
    freeze_paths,
    generate_documents,
    write_datatrove,
    write_numpy,
)

TOKENS = np.random.default_rng(0).integers(1, 100, 100_000)


WRITE_TIME_NS = 1_700_000_000_123_456_789


@pytest.fixture(params=["full", "version_or_hash", "version"])
def path(request, tmp_path, monkeypatch):
    """A token file that counts as small, of medium size or large."""
    if request.param != "full":
        monkeypatch.setattr(dataset_module, "FULL_SCAN_BYTES", 0)
    if request.param == "version":
        monkeypatch.setattr(fingerprints, "MAX_HASHED_BYTES", 0)
    path = write_numpy(tmp_path / "a.npy", [TOKENS])
    os.utime(path, ns=(0, WRITE_TIME_NS))
    file = freeze_paths(path).files[0].file
    assert (file.version is None) == (request.param == "full")
    assert (file.content_hash is not None) == (request.param == "version_or_hash")
    return path


def open_readers(path, **options):
    """Return a reader that has verified the file, and one that has not."""
    readers = [SampleReader(freeze_paths(path, **options)) for _ in range(2)]
    readers[0].read_tokens(0)
    return readers


def change_token_between_probes(path):
    write_numpy(path, [TOKENS[:33_333], [0], TOKENS[33_334:]])


def check_confirmation_is_needed(readers):
    for reader in readers:
        with pytest.raises(DataChangedError, match="--accept-timestamps"):
            reader.read_tokens(1)


def check_readable(readers):
    for reader in readers:
        assert reader.read_tokens(1).tolist() == TOKENS[8:17].tolist()


@pytest.mark.parametrize("path", ["full", "version_or_hash"], indirect=True)
@pytest.mark.parametrize("time_ns", [WRITE_TIME_NS, WRITE_TIME_NS // 10**9 * 10**9])
def test_a_copy_that_keeps_the_modification_time_is_the_same_data(path, time_ns):
    readers = open_readers(path)
    shutil.copy(path, path.with_name("copy")).replace(path)
    os.utime(path, ns=(0, time_ns))
    path.chmod(0o400)
    check_readable(readers)


@pytest.mark.parametrize(
    ("path", "full_hash"),
    [("full", False), ("version_or_hash", False), ("version", True)],
    indirect=["path"],
)
def test_a_hashed_copy_with_another_modification_time_is_the_same_data(path, full_hash):
    readers = open_readers(path, full_hash=full_hash)
    shutil.copy(path, path.with_name("copy")).replace(path)
    check_readable(readers)


@pytest.mark.parametrize("path", ["version"], indirect=True)
def test_an_unhashed_file_with_another_modification_time_needs_confirmation(path):
    readers = open_readers(path)
    os.utime(path, (1, 1))
    for reader in readers * 2:
        with pytest.raises(DataChangedError, match=r"1700000000\.123456789 and is 1\..*--accept"):
            reader.read_tokens(1)


@pytest.mark.parametrize("path", ["version"], indirect=True)
@pytest.mark.parametrize("time_ns", [WRITE_TIME_NS, WRITE_TIME_NS // 10**9 * 10**9])
def test_an_unhashed_copy_needs_confirmation(path, time_ns):
    readers = open_readers(path)
    wait_for_clock_tick()
    shutil.copy(path, path.with_name("copy")).replace(path)
    os.utime(path, ns=(0, time_ns))
    check_confirmation_is_needed(readers)


@pytest.mark.parametrize("tokens", [TOKENS[::-1], TOKENS[:50], np.append(TOKENS, 1)])
def test_detects_a_rewritten_file(path, tokens):
    readers = open_readers(path)
    write_numpy(path, [tokens])
    os.utime(path, (1, 1))
    for reader in readers * 2:
        with pytest.raises(DataChangedError, match=r"a\.npy"):
            reader.read_tokens(1000)


@pytest.mark.parametrize("is_linked", [False, True])
def test_detects_one_changed_token(path, is_linked):
    link = path.with_name("link.npy")
    link.symlink_to(path)
    readers = open_readers(link if is_linked else path)
    change_token_between_probes(path)
    for reader in readers * 2:
        with pytest.raises(DataChangedError, match="has changed"):
            reader.read_tokens(0)


@pytest.mark.parametrize("path", ["full"], indirect=True)
def test_detects_a_change_that_restores_the_modification_time_in_a_small_corpus(path):
    reader = SampleReader(freeze_paths(path))
    change_token_between_probes(path)
    os.utime(path, ns=(0, WRITE_TIME_NS))
    with pytest.raises(DataChangedError, match="has changed"):
        reader.read_tokens(0)


def test_detects_a_changed_index(tmp_path):
    documents = generate_documents()
    dataset = freeze_paths(write_datatrove(tmp_path / "a.ds", documents), packing="document")
    write_datatrove(tmp_path / "a.ds", np.array_split(np.concatenate(documents), len(documents)))
    with pytest.raises(DataChangedError, match=r"a\.ds\.index"):
        SampleReader(dataset).get_input_counts([0])


@pytest.mark.parametrize(
    ("path", "check_returned_file"),
    [
        ("full", check_readable),
        ("version_or_hash", check_readable),
        ("version", check_confirmation_is_needed),  # A rename sets the change time, like an edit.
    ],
    indirect=["path"],
)
def test_a_missing_file_is_unavailable_until_it_returns(path, check_returned_file):
    readers = open_readers(path)
    wait_for_clock_tick()
    moved = path.rename(path.with_name("moved"))
    for reader in readers:
        with pytest.raises(DataUnavailableError, match=r"a\.npy"):
            reader.read_tokens(1)
    moved.rename(path)
    check_returned_file(readers)


def test_a_missing_directory_is_unavailable_until_it_returns(path):
    readers = open_readers(path)
    moved = path.parent.rename(f"{path.parent}-unmounted")
    for reader in readers:
        with pytest.raises(DataUnavailableError, match=r"a\.npy"):
            reader.read_tokens(1)
    moved.rename(path.parent)
    check_readable(readers)
