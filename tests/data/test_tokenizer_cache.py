"""Transformers runs once for each tokenizer content, export config and library version."""

import importlib.metadata

import msgspec
import pytest

from soapstone.data import tokenizer_process
from soapstone.data.loaded_tokenizer import LoadedTokenizer
from soapstone.data.tokenizer_process import load_with_transformers

FILES = {"tokenizer.json": b"first"}


@pytest.fixture
def requests(tmp_path, monkeypatch):
    """Replace the child process. A result's `vocabulary_size` is the number of its request."""
    recorded = []

    def run_child(request):
        recorded.append(request)
        return msgspec.msgpack.encode(
            LoadedTokenizer("", len(recorded), None, None, {}, False, "right")
        )

    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setattr(tokenizer_process, "_run_child", run_child)
    return recorded


def test_only_an_equal_request_is_answered_from_the_cache(requests, monkeypatch):
    assert load_with_transformers(FILES).vocabulary_size == 1
    assert load_with_transformers({"tokenizer.json": b"other"}).vocabulary_size == 2
    assert load_with_transformers(FILES, b"config").vocabulary_size == 3
    assert load_with_transformers(FILES).vocabulary_size == 1
    monkeypatch.setattr(importlib.metadata, "version", lambda _: "99.0")
    assert load_with_transformers(FILES).vocabulary_size == 4


def test_a_corrupt_entry_is_replaced(requests, tmp_path):
    load_with_transformers(FILES)
    (path,) = tmp_path.glob("soapstone/tokenizers/*")
    path.write_bytes(path.read_bytes().replace(b"vocabulary_size\x01", b"vocabulary_size\x07"))
    assert [load_with_transformers(FILES).vocabulary_size for _ in range(2)] == [2, 2]


def test_an_unwritable_cache_is_not_an_error(requests, tmp_path):
    (tmp_path / "soapstone").touch()
    assert [load_with_transformers(FILES).vocabulary_size for _ in range(2)] == [1, 2]
