"""Edits and copies that keep a file's size and modification time."""

import os
import shutil

import numpy as np
import pytest

from soapstone.data import block_checksums, file_status, files, fingerprints
from soapstone.data import dataset as dataset_module
from soapstone.data.reader import SampleReader
from soapstone.jobs.file_versions import accept_versions
from soapstone.jobs.resolve import resolve_job
from soapstone.spec.errors import DataChangedError, InputError
from soapstone.spec.fingerprint import compute_job_fingerprint
from tests.support.commands import write_job_file
from tests.support.file_server import serve_directory
from tests.support.hidden_edits import (
    EDITED_SAMPLE,
    TOKEN_COUNT,
    edit_token,
    open_copy,
    wait_for_clock_tick,
)

HASHED_KINDS = ["small", "medium", "large", "large with full_hash"]


@pytest.fixture(params=[*HASHED_KINDS, "large without full_hash"])
def job_path(request, tmp_path, monkeypatch):
    """A job whose 4 MiB corpus counts as one of the size that the parameter names."""
    if request.param != "small":
        monkeypatch.setattr(dataset_module, "FULL_SCAN_BYTES", 0)
    if request.param.startswith("large"):
        monkeypatch.setattr(fingerprints, "MAX_HASHED_BYTES", 0)
        monkeypatch.setattr(block_checksums, "MAX_SMALL_BLOCK_COUNT", 0)
    # Up to MAX_HASHED_BYTES, a corpus is hashed even with full_hash = false.
    data = {} if request.param == "large" else {"full_hash": "with full_hash" in request.param}
    path = write_job_file(tmp_path, data=data)
    np.full(TOKEN_COUNT, 2, np.uint16).tofile(tmp_path / "tokens.bin")
    os.utime(tmp_path / "tokens.bin", (1, 1))
    shutil.copy2(tmp_path / "tokens.bin", tmp_path / "copy.bin")
    wait_for_clock_tick()
    return path


def check_readable(reader):
    assert reader.read_tokens(EDITED_SAMPLE).tolist() == [2] * 33


@pytest.mark.parametrize("is_replaced", [False, True])
def test_an_edit_stops_running_and_restarted_readers_and_a_rerun(job_path, is_replaced):
    job = resolve_job(job_path)
    running = SampleReader(job.data)
    check_readable(running)
    path = job_path.with_name("copy.bin" if is_replaced else "tokens.bin")
    path.chmod(0o600)
    edit_token(path)
    path.replace(job_path.with_name("tokens.bin"))
    for reader in [running, SampleReader(job.data)] * 2:
        with pytest.raises(DataChangedError, match=r"tokens\.bin has changed"):
            reader.read_tokens(EDITED_SAMPLE)
    with pytest.raises(InputError, match=r"tokens\.bin has changed"):
        resolve_job(job_path, ["data.full_hash=false"], job)


def test_a_node_reads_its_own_copy_until_it_is_edited(job_path):
    job = resolve_job(job_path)
    path = job_path.with_name("copy.bin")
    running = open_copy(job, path)
    check_readable(running)
    edit_token(path)
    for reader in (running, open_copy(job, path)):
        with pytest.raises(DataChangedError, match=r"copy\.bin has changed"):
            reader.read_tokens(EDITED_SAMPLE)


@pytest.mark.parametrize("job_path", HASHED_KINDS, indirect=True)
def test_a_hash_detects_a_copy_that_differed_before_submission(job_path):
    edit_token(job_path.with_name("copy.bin"))
    wait_for_clock_tick()
    with pytest.raises(DataChangedError, match=r"content of .*copy\.bin"):
        open_copy(resolve_job(job_path), job_path.with_name("copy.bin")).read_tokens(EDITED_SAMPLE)


@pytest.mark.parametrize(
    ("job_path", "expected"),
    [
        ("small", "262144 bytes from offset 2359296"),
        ("medium", "262144 bytes from offset 2359296"),
        ("large", "1048576 bytes from offset 2097152"),
    ],
    indirect=["job_path"],
)
def test_blocks_detect_an_edit_that_no_metadata_shows(job_path, monkeypatch, expected):
    path = job_path.with_name("tokens.bin")
    reader = SampleReader(resolve_job(job_path).data)
    check_readable(reader)
    cached_status = file_status.read_status(str(path))
    monkeypatch.setattr(fingerprints, "read_status", lambda url: cached_status)
    edit_token(path)
    with pytest.raises(DataChangedError, match=expected):
        reader.read_tokens(EDITED_SAMPLE)


@pytest.mark.parametrize("job_path", ["large", "large with full_hash"], indirect=True)
def test_a_large_corpus_is_verified_only_where_it_is_read_and_once_for_each_read(
    job_path, monkeypatch
):
    def record_read(url, start, stop):
        ranges.append((start, stop))
        return files.read_range(url, start, stop)

    reader = SampleReader(resolve_job(job_path).data)
    ranges = []
    monkeypatch.setattr(block_checksums, "read_range", record_read)
    check_readable(reader)
    assert ranges == [(2 << 20, 3 << 20)]
    job_path.with_name("tokens.bin").touch()
    check_readable(reader)  # The new status repeats this read, and no later one.
    assert ranges == 3 * [(2 << 20, 3 << 20)]
    check_readable(reader)
    assert ranges == 4 * [(2 << 20, 3 << 20)]


@pytest.mark.parametrize("job_path", HASHED_KINDS, indirect=True)
def test_an_edit_on_a_server_without_versions_is_detected(job_path):
    with serve_directory(job_path.parent) as server:
        reader = SampleReader(resolve_job(job_path, [f"data.paths={server.url}/tokens.bin"]).data)
        check_readable(reader)
        edit_token(job_path.with_name("tokens.bin"))
        with pytest.raises(DataChangedError, match=r"tokens\.bin has changed"):
            reader.read_tokens(EDITED_SAMPLE)


def test_weights_are_verified_at_every_read(tmp_path, monkeypatch):
    path = tmp_path / "model.safetensors"
    path.write_bytes(bytes(2 * TOKEN_COUNT))
    file = fingerprints.freeze_file(str(path), fingerprints.Check.VERSION_OR_HASH)
    cached_status = file_status.read_status(str(path))
    monkeypatch.setattr(fingerprints, "read_status", lambda url: cached_status)
    edit_token(path)
    with pytest.raises(DataChangedError, match=r"model\.safetensors has changed"):
        file.read(0, file.size_bytes)


@pytest.mark.parametrize("job_path", ["large without full_hash"], indirect=True)
def test_without_a_hash_a_harmless_change_needs_one_confirmation(job_path):
    job = resolve_job(job_path)
    paths = [job_path.with_name(name) for name in ("tokens.bin", "copy.bin")]
    for path in paths:
        path.chmod(0o600)
        with pytest.raises(DataChangedError, match="--accept-timestamps"):
            open_copy(job, path).read_tokens(0)
    wait_for_clock_tick()
    accepted_jobs = accept_versions(job, 1), resolve_job(job_path, (), job, accepts_timestamps=True)
    for accepted in accepted_jobs:
        assert compute_job_fingerprint(accepted) == compute_job_fingerprint(job)
        for path in paths:
            check_readable(open_copy(accepted, path))
    edit_token(paths[1])
    for accepted in accepted_jobs:
        with pytest.raises(DataChangedError):
            open_copy(accepted, paths[1]).read_tokens(0)
