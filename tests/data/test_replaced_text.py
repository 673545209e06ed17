"""`tokenize` never combines the blocks of two versions of an input."""

import itertools
import os

import numpy as np
import pytest

from soapstone.data import input_stream, text
from soapstone.data.files import read_range
from soapstone.data.tokenize import tokenize_files
from soapstone.spec.errors import InputError
from tests.support.file_server import serve_directory

BLOCK_BYTES = 8192
CONTENT = b"old " * BLOCK_BYTES


@pytest.fixture(params=["local", "unversioned", "mirrors"])
def url(request, tmp_path):
    (tmp_path / "a.txt").write_bytes(CONTENT)
    with serve_directory(tmp_path) as server:
        if request.param == "mirrors":
            counter = itertools.count()
            server.get_headers = lambda: {"ETag": f'"{next(counter)}"'}
        yield f"{tmp_path if request.param == 'local' else server.url}/a.txt"


def replace_after_first_block(monkeypatch, path, content):
    """Replace `path` by a file with `content` and the same modification time."""
    replacement = path.with_name("replacement")
    replacement.write_bytes(content)
    os.utime(replacement, ns=(0, path.stat().st_mtime_ns))

    def read_block(url, start, stop):
        if start and replacement.exists():
            replacement.replace(path)
        return read_range(url, start, stop)

    monkeypatch.setattr(text, "_READ_BYTES", BLOCK_BYTES)
    monkeypatch.setattr(input_stream, "_READ_BYTES", BLOCK_BYTES)
    monkeypatch.setattr(input_stream, "read_range", read_block)


@pytest.mark.parametrize("skips_invalid", [False, True])
@pytest.mark.parametrize(
    "content",
    [b"new " * BLOCK_BYTES, b"longer " * BLOCK_BYTES, f" {'é' * (2 * BLOCK_BYTES - 1)} ".encode()],
    ids=["same_size", "longer", "split_character"],
)
def test_an_input_that_is_replaced_between_two_blocks_is_refused(
    tmp_path, monkeypatch, url, content, skips_invalid
):
    replace_after_first_block(monkeypatch, tmp_path / "a.txt", content)
    with pytest.raises(InputError, match=r"a\.txt: .*changed"):
        tokenize_files([url], "bytes", tmp_path / "a.bin", skips_invalid=skips_invalid)
    assert not (tmp_path / "a.bin").exists()


def test_a_link_that_switches_to_another_file_and_back_is_refused(tmp_path, monkeypatch):
    (tmp_path / "old").write_bytes(CONTENT)
    (tmp_path / "new").write_bytes(b"new " * BLOCK_BYTES)
    link = tmp_path / "a.txt"
    link.symlink_to("old")

    read_numbers = itertools.count()

    def read_block(url, start, stop):
        link.unlink()
        link.symlink_to("new" if next(read_numbers) == 1 else "old")
        return read_range(url, start, stop)

    monkeypatch.setattr(text, "_READ_BYTES", BLOCK_BYTES)
    monkeypatch.setattr(input_stream, "_READ_BYTES", BLOCK_BYTES)
    monkeypatch.setattr(input_stream, "read_range", read_block)
    with pytest.raises(InputError, match=r"a\.txt: .*changed"):
        tokenize_files([str(link)], "bytes", tmp_path / "a.bin")
    assert not (tmp_path / "a.bin").exists()


def test_an_input_may_be_replaced_by_an_equal_copy(tmp_path, monkeypatch, url):
    replace_after_first_block(monkeypatch, tmp_path / "a.txt", CONTENT)
    result = tokenize_files([url], "bytes", tmp_path / "a.bin")
    assert np.fromfile(result.path, result.dtype).tolist() == [*CONTENT, 0]
