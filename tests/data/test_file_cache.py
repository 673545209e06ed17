"""A corpus is read once for all users, and no cached hash can change what a job trains."""

import os
import shutil
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from soapstone.data import dataset, file_cache, files, fingerprints, freezing, sample_table
from soapstone.data.block_checksums import hash_file, read_verified_range
from soapstone.data.reader import SampleReader
from soapstone.data.tokenize import tokenize_files
from soapstone.jobs.resolve import resolve_job
from soapstone.protocol.api import Specification
from soapstone.spec.errors import DataChangedError, InputError
from soapstone.spec.job import LEAF_BYTES, InputFile
from tests.support.commands import write_job_file
from tests.support.hidden_edits import wait_for_clock_tick
from tests.support.threaded_controller import ThreadedController
from tests.support.token_files import write_megatron

TOKEN_COUNT = 1 << 22
CORPUS_BYTES = 2 * 2 * TOKEN_COUNT


class Site:
    """A corpus of two files that counts as large, and users who count the bytes that they read."""

    def __init__(self, directory, monkeypatch):
        self.directory = directory
        self.monkeypatch = monkeypatch
        self.read_bytes = 0
        self.job_path = write_job_file(directory, data={"paths": ["corpus/*"]})
        (directory / "corpus").mkdir()
        tokens = np.random.default_rng(0).integers(1, 101, (2, TOKEN_COUNT), np.uint16)
        tokens[:, ::5000] = 0
        tokens[0].tofile(directory / "corpus/a.bin")
        write_megatron(directory / "corpus/b.bin", np.split(tokens[1], 16))
        wait_for_clock_tick()
        monkeypatch.setattr(dataset, "FULL_SCAN_BYTES", 0)
        for module in (fingerprints, freezing):
            monkeypatch.setattr(module, "MAX_HASHED_BYTES", 0)
        read_ranges = files._read_bytes

        def count_bytes(url, ranges):
            self.read_bytes += sum(stop - start for start, stop in ranges)
            return read_ranges(url, ranges)

        monkeypatch.setattr(files, "_read_bytes", count_bytes)

    def resolve_job(self, user, *overrides, **options):
        self.monkeypatch.setenv("XDG_CACHE_HOME", str(self.directory / user))
        self.read_bytes = 0
        return resolve_job(self.job_path, overrides, **options)

    def forbid_shared_entries(self):
        (self.directory / "corpus/.soapstone").touch()

    def edit_file(self):
        path = self.directory / "corpus/a.bin"
        status = path.stat()
        with path.open("r+b") as file:
            file.seek(1_000_000)
            file.write(b"\1\0")
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


@pytest.fixture
def site(tmp_path, monkeypatch):
    return Site(tmp_path, monkeypatch)


@pytest.mark.parametrize("overrides", [(), ("data.packing=document", "data.eos_token_id=0")])
def test_another_user_reads_nothing_of_an_unchanged_corpus(site, overrides):
    job = site.resolve_job("alice", *overrides)
    assert site.read_bytes > CORPUS_BYTES
    assert site.resolve_job("bob", *overrides) == job
    site.resolve_job("bob", *overrides, origin=(job, 2))
    site.resolve_job("bob", *overrides, previous=job)
    assert site.read_bytes == 0


def test_hashes_serve_every_model_and_block_size(site, monkeypatch):
    site.resolve_job("alice")
    monkeypatch.setattr(freezing, "choose_block_bytes", lambda _: 1 << 20)
    job = site.resolve_job("bob", "model.overrides.vocab_size=200")
    assert site.read_bytes < CORPUS_BYTES / 100
    shutil.rmtree(site.directory / "corpus/.soapstone")
    assert site.resolve_job("bob", "model.overrides.vocab_size=200") == job


@pytest.mark.parametrize(("output", "pattern"), [("out/", "out/*"), ("out.bin", "out.bin")])
def test_the_output_of_tokenize_is_not_read_again(site, output, pattern):
    (site.directory / "a.txt").write_text("A KITE " * (CORPUS_BYTES // 6))
    for _ in range(2):
        tokenize_files([f"{site.directory}/a.txt"], "bytes", f"{site.directory}/{output}")
    site.resolve_job("alice", f"data.paths={pattern}", "data.dtype=")
    assert site.read_bytes < CORPUS_BYTES / 100


def test_an_edit_that_keeps_the_modification_time_is_hashed_again(site):
    job = site.resolve_job("alice")
    site.edit_file()
    with pytest.raises(InputError, match=r"a\.bin has changed"):
        site.resolve_job("alice", origin=(job, 2))
    assert site.read_bytes < 0.6 * CORPUS_BYTES


def test_corrupt_entries_are_ignored(site):
    job = site.resolve_job("alice")
    for path in (site.directory / "corpus/.soapstone").iterdir():
        content = path.read_bytes()
        path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    assert site.resolve_job("alice") == job
    assert site.read_bytes > CORPUS_BYTES


def test_an_outdated_entry_stops_the_read(site, monkeypatch):
    for module in (file_cache, freezing):
        monkeypatch.setattr(module, "get_state", lambda status: status.size_bytes)
    job = site.resolve_job("alice")
    site.edit_file()
    assert site.resolve_job("alice") == job
    with pytest.raises(DataChangedError):
        SampleReader(job.data).read_tokens(500_000 // 32)


def test_a_sticky_directory_has_no_shared_entries(site):
    (site.directory / "corpus").chmod(0o1777)
    site.resolve_job("alice")
    site.resolve_job("alice")
    assert site.read_bytes == 0
    assert not (site.directory / "corpus/.soapstone").exists()


@pytest.mark.parametrize(
    ("override", "message"),
    [
        ("data.validation_paths=config.json", "not a token file"),
        ("steps=2", "leaves nothing to train"),
        ("model.overrides.num_hidden_layers=1", "cannot change the model"),
        ("seed=2", "does not fit"),
    ],
)
def test_cheap_checks_precede_the_hashing(site, override, message):
    origin = site.resolve_job("alice", "data.full_hash=false"), 2
    check_job = Mock(side_effect=InputError("the job does not fit"))
    with pytest.raises(InputError, match=message):
        site.resolve_job(
            "alice", "data.full_hash=true", override, origin=origin, check_job=check_job
        )
    assert site.read_bytes < CORPUS_BYTES / 100


def test_the_cluster_shares_the_hashes_of_a_read_only_corpus(site, tmp_path):
    def check_job(job):
        return client.check_job(Specification(job))

    site.forbid_shared_entries()
    with ThreadedController(tmp_path, data_roots=(str(tmp_path),)) as controller:
        client = controller.client
        job = site.resolve_job("alice", check_job=check_job)
        job_id = client.submit_job(job)
        client.cancel_job(job_id)
        client.delete_job(job_id)
        client = type(client)(controller.address, client.add_user("bob"))
        assert site.resolve_job("bob", check_job=check_job) == job
        assert site.read_bytes < CORPUS_BYTES / 100
        with pytest.raises(InputError, match="outside the cluster's data_roots"):
            site.resolve_job("bob", "checkpoint.backup_url=/elsewhere", check_job=check_job)
        site.edit_file()
        assert site.resolve_job("bob", check_job=check_job).data == site.resolve_job("carol").data


def test_a_false_hash_from_the_cluster_does_not_continue_an_epoch(site):
    site.forbid_shared_entries()
    origin = site.resolve_job("alice")
    site.edit_file()
    edited = site.resolve_job("mallory").data.files[0].file
    check_job = Mock(
        return_value=[replace(edited, content_hash=origin.data.files[0].file.content_hash)]
    )
    site.resolve_job("bob", check_job=check_job)
    with pytest.raises(InputError, match="--new-epoch"):
        site.resolve_job("bob", origin=(origin, 2), check_job=check_job)


def test_a_block_with_swapped_leaves_is_refused(tmp_path):
    path = tmp_path / "leaves"
    leaves = [bytes([index]) * LEAF_BYTES for index in range(5)]
    path.write_bytes(b"".join(leaves) + b"end")
    file = InputFile(str(path), path.stat().st_size, "")
    blocks = hash_file(file.url, file.size_bytes).build_blocks(2 * LEAF_BYTES)
    path.write_bytes(b"".join(leaves[index] for index in (1, 0, 2, 3, 4)) + b"end")
    assert read_verified_range(file, blocks, 2 * LEAF_BYTES, file.size_bytes).endswith(b"\4end")
    with pytest.raises(DataChangedError):
        read_verified_range(file, blocks, 0, 1)


def read_samples(site, data, step=97):
    reader = SampleReader(data)
    indices = [*range(0, data.sample_count, data.sample_count // step), data.sample_count - 1]
    site.read_bytes = 0
    return [reader.read_tokens(index).tolist() for index in indices]


@pytest.mark.parametrize("packing", ["concatenate", "document"])
@pytest.mark.parametrize("damage", ["deleted", "zeros", "truncated", "flipped"])
def test_entries_make_reads_small_and_change_no_sample(site, monkeypatch, packing, damage):
    monkeypatch.setattr(sample_table, "MIN_CORPUS_BYTES", 0)
    data = site.resolve_job("ada", f"data.packing={packing}", "data.eos_token_id=0").data
    expected = read_samples(site, data)
    assert site.read_bytes < len(expected) * 2 * LEAF_BYTES
    for path in (site.directory / "corpus/.soapstone").iterdir():
        content = np.fromfile(path, np.uint8)
        path.unlink()
        if damage == "flipped":
            content[::61] ^= 1
        if damage != "deleted":
            content[: len(content) // 2 if damage == "truncated" else None].tofile(path)
        if damage == "zeros":
            path.write_bytes(bytes(len(content)))
    assert read_samples(site, data) == expected
    assert site.read_bytes > len(expected) * 20 * LEAF_BYTES


def test_entries_of_newer_content_do_not_verify_it_for_an_older_job(site, monkeypatch):
    monkeypatch.setattr(sample_table, "MIN_CORPUS_BYTES", 0)
    monkeypatch.setattr(fingerprints, "SMALL_BLOCK_BYTES", 0)  # No node hashes a whole file.
    settings = "data.packing=document", "data.eos_token_id=0"
    data = site.resolve_job("ada", *settings).data
    index = data.sample_count // 7
    url, offset = SampleReader(data).locate_sample(index)
    tokens = np.fromfile(url, np.uint16)
    tokens[offset + 2] = 0
    tokens.tofile(url)
    site.resolve_job("ada", *settings)
    with pytest.raises(DataChangedError):
        SampleReader(data).read_tokens(index)


@pytest.mark.parametrize(
    ("dtype", "token"), [("uint16", 101), ("int16", -1), ("uint32", 1 << 16), ("int64", -1)]
)
def test_hashing_finds_an_id_outside_the_vocabulary(site, dtype, token):
    tokens = np.random.default_rng(0).integers(1, 101, TOKEN_COUNT).astype(dtype)
    path = site.directory / "tokens.npy"
    np.save(path, tokens)
    overrides = ('data.paths=["tokens.npy"]', f"data.dtype={dtype}")
    site.resolve_job("alice", *overrides)
    assert site.read_bytes < 1.1 * tokens.nbytes
    tokens[-7] = token
    wait_for_clock_tick()
    np.save(path, tokens)
    with pytest.raises(InputError, match=f"{token} at token offset {TOKEN_COUNT - 7} is outside"):
        site.resolve_job("alice", *overrides)
