"""Patterns select each token file once, and no validation file, sidecar or other file."""

import bz2
import gzip
import io
import json
import lzma
import os
import pickle
import struct
import tarfile

import numpy as np
import pytest
import safetensors.numpy
from msgspec.structs import replace

from soapstone.data.dataset import freeze_dataset
from soapstone.jobs.compare import list_changes
from soapstone.jobs.resolve import resolve_job
from soapstone.spec.errors import InputError, InputWarning
from tests.support.commands import write_job_file
from tests.support.file_selection import TOKENS, select_names, write_files
from tests.support.token_files import freeze_paths, write_numpy

TEXT = "Le café brûlant de la forêt.\n" * 200
LFS_POINTER = b"version https://git-lfs.github.com/spec/v1\noid sha256:" + b"ab12" * 16 + b"\n"


def test_a_file_with_several_names_counts_once(tmp_path):
    write_files(tmp_path, "v1/a.bin", "v2/a.bin")
    (tmp_path / "latest").symlink_to("v2")
    (tmp_path / "loop").symlink_to(".")
    (tmp_path / "soft.bin").symlink_to("v1/a.bin")
    (tmp_path / "v2/hard.bin").hardlink_to(tmp_path / "v1/a.bin")
    with pytest.warns(InputWarning, match=r"counts once.*latest/a\.bin"):
        training, _ = select_names(tmp_path, ["**/*.bin", "v1/*", "soft.bin"])
    assert training == ["v1/a.bin", "v2/a.bin"]


def test_a_repeated_pattern_counts_for_each_listing(tmp_path):
    write_files(tmp_path, "a.bin", "b.bin")
    with pytest.warns(InputWarning, match=r"a\.bin is listed more than once"):
        assert select_names(tmp_path, ["a.bin", "b*", "a.bin"])[0] == ["a.bin", "b.bin", "a.bin"]


@pytest.mark.parametrize(
    ("training", "validation", "expected"),
    [
        ("*.bin", "val.bin", (["train.bin"], ["val.bin"])),
        ("*.bin", "v*.bin", (["train.bin"], ["val.bin"])),
        ("*.bin", "link", (["train.bin"], ["link"])),
        ("train.bin", "*.bin", (["train.bin"], ["val.bin"])),
        ("t*.bin", "*.bin", (["train.bin"], ["val.bin"])),
        ("train.bin", "train.bin", (["train.bin"], ["train.bin"])),
    ],
)
def test_a_glob_does_not_mix_training_and_validation(tmp_path, training, validation, expected):
    write_files(tmp_path, "train.bin", "val.bin")
    (tmp_path / "link").symlink_to("val.bin")
    with pytest.warns(InputWarning, match="both match"):
        assert select_names(tmp_path, [training], [validation]) == expected


def test_refuses_a_glob_of_only_validation_files(tmp_path):
    write_files(tmp_path, "val.bin")
    with pytest.raises(InputError, match=r"val\.bin.*no training file is left"):
        select_names(tmp_path, ["*.bin"], ["val.bin"])


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("labels_mask_part_0000.npy", b"\1\0" * 5000),
        ("a_train_indexmap_100ns_shuffle_idx.npy", None),
        ("b.ds.part", None),
        ("README.md", TEXT.encode()),
        ("meta.json", b"{}"),
        ("meta.pkl", pickle.dumps({"vocab_size": 65})),
        ("a.csv.gz", gzip.compress(b"0,100", mtime=0)),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_a_glob_skips_sidecars(tmp_path, name, content):
    write_files(tmp_path, "a.ds", "face_mask.bin", "tokens.txt")
    write_files(tmp_path, name, content=content)
    with pytest.warns(InputWarning, match=f"skipped: {tmp_path}/{name}$"):
        assert select_names(tmp_path, ["*"])[0] == ["a.ds", "face_mask.bin", "tokens.txt"]


def test_refuses_a_mask_that_is_named(tmp_path):
    write_files(tmp_path, "a.ds.loss")
    with pytest.raises(InputError, match="only index or mask files"):
        select_names(tmp_path, ["a.ds.loss"])


def encode_npz():
    stream = io.BytesIO()
    np.savez(stream, TOKENS)
    return stream.getvalue()


@pytest.mark.parametrize(
    ("description", "content"),
    [
        ("text", b"The quick brown fox.\n"),
        ("text", TEXT.encode()),
        ("text", TEXT.encode("latin-1")),
        ("text", TEXT.encode("utf-16")),
        ("text", "日本語の文。".encode() * 1000),
        ("Git LFS", LFS_POINTER),
        ("lit-gpt", b"LITPKDS" + struct.pack("<QBQ", 1, 8, 100) + TOKENS.tobytes()),
        *(("compressed", module.compress(TOKENS.tobytes())) for module in (gzip, bz2, lzma)),
        ("zip", encode_npz()),
        ("tar", tarfile.TarInfo("a.bin").tobuf()),
        ("pickle", pickle.dumps(TOKENS)),
        ("safetensors", safetensors.numpy.save({"tokens": TOKENS})),
        ("LitData", struct.pack("<III", 1, 12, 212) + TOKENS.tobytes()),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_refuses_files_that_hold_something_else(tmp_path, description, content):
    write_files(tmp_path, "a.bin")
    write_files(tmp_path, "b.bin", content=content)
    with pytest.raises(InputError, match=rf"b\.bin is not a token file: .*{description}"):
        freeze_paths(tmp_path / "*", dtype="uint16", vocabulary_size=65536)


def test_text_is_a_file_of_byte_tokens_but_a_pointer_is_not(tmp_path):
    write_files(tmp_path, "a.txt", "b.md", content=TEXT.encode())
    assert len(freeze_paths(tmp_path / "*", dtype="uint8", vocabulary_size=256).files) == 2
    write_files(tmp_path, "c.txt", content=LFS_POINTER)
    with pytest.raises(InputError, match="git lfs pull"):
        freeze_paths(tmp_path / "*", dtype="uint8", vocabulary_size=256)


@pytest.mark.parametrize(
    "tokens",
    [
        np.full(5000, 0x4120),
        np.random.default_rng(0).integers(0x2000, 0x7F00, 5000),
        np.append([0x8B1F, 8], TOKENS),
        np.append(np.frombuffer(b"printable " * 500, np.uint16), np.tile(TOKENS, 100)),
    ],
)
def test_accepts_tokens_that_resemble_another_file(tmp_path, tokens):
    write_files(tmp_path, "a.bin", content=tokens.astype(np.uint16).tobytes())
    dataset = freeze_paths(tmp_path / "a.bin", dtype="uint16", vocabulary_size=65536)
    assert dataset.files[0].token_count == len(tokens)


def test_a_latin_1_name_is_refused_unless_the_file_is_skipped(tmp_path):
    write_files(tmp_path, "a.bin", os.fsdecode(b"caf\xe9.crc"))
    with pytest.warns(InputWarning):
        assert select_names(tmp_path, ["*"])[0] == ["a.bin"]
    write_files(tmp_path, os.fsdecode(b"caf\xe9.bin"))
    with pytest.raises(InputError, match=r"caf.*e9\.bin.*UTF-8"):
        select_names(tmp_path, ["*.bin"])


def test_warns_of_a_dtype_that_the_header_overrides(tmp_path):
    with pytest.warns(InputWarning, match=r"overrides it in .*a\.npy \(uint16\)"):
        freeze_paths(write_numpy(tmp_path / "a.npy", [TOKENS]), dtype="uint32")


@pytest.mark.parametrize("name", ["~no-such-user/a.bin", "S3://a/b", "simplecache::s3://a/b"])
@pytest.mark.parametrize("key", ["data.paths", "checkpoint.backup_url"])
def test_refuses_a_name_that_is_neither_a_path_nor_a_url(tmp_path, key, name):
    with pytest.raises(InputError, match=r"no home directory|lowercase protocol"):
        resolve_job(write_job_file(tmp_path), [f"{key}={name}"])


@pytest.mark.filterwarnings("ignore::soapstone.spec.errors.InputWarning")
@pytest.mark.parametrize(
    ("pattern", "stored_names"),
    [
        ("d/*", ["d/a.ds", "d/a.ds.loss", "d/link.ds", "d/text.bin", "d/val.bin"]),
        ("link/../*.bin", ["tokens.bin"]),
    ],
)
def test_a_stored_job_keeps_files_that_a_new_job_would_not_get(tmp_path, pattern, stored_names):
    write_files(tmp_path, "d/a.ds", "d/a.ds.loss", "d/val.bin", "other/sub/a", "other/b.bin")
    write_files(tmp_path, "d/text.bin", content=b"plain text" * 10)
    (tmp_path / "d/link.ds").symlink_to("a.ds")
    (tmp_path / "link").symlink_to("other/sub")
    job_path = write_job_file(
        tmp_path, config={"vocab_size": 32000}, data={"validation_paths": ["d/val.bin"]}
    )
    urls = [str(tmp_path / name) for name in stored_names]
    data = freeze_dataset(
        urls, "uint16", 32, "concatenate", None, 32000, checks_content=False, uses_masks=False
    )
    stored = replace(resolve_job(job_path), data=data)
    assert resolve_job(job_path, [f"data.paths={json.dumps([pattern])}"], stored) == stored
    changed = resolve_job(job_path, ["data.paths=d/a.ds"], stored)
    assert [change.key for change in list_changes(stored, changed)] == ["data.paths"]
