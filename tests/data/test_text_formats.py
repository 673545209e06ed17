"""`tokenize` never takes JSON Lines, compressed or binary input for raw text."""

import bz2
import gzip
import lzma
from pathlib import Path

import numpy as np
import pytest

from soapstone.data.tokenize import tokenize_files
from soapstone.spec.errors import InputError, InputWarning

LINES = b'{"text": "red"}\n{"text": "kite"}\n'
DOCUMENTS = b"red\0kite\0"


@pytest.fixture(autouse=True)
def enter_temporary_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def tokenize_content(files, **options):
    for name, content in files.items():
        Path(name).write_bytes(content)
    result = tokenize_files(list(files), "bytes", "output.bin", **options)
    return bytes(np.fromfile(result.path, result.dtype).tolist()), result.skipped_count


@pytest.mark.parametrize(
    "name", ["a.jsonl-00000-of-00002", "a.json.001", "a.JSONL", "a.jsonl.txt", "part-00000"]
)
@pytest.mark.parametrize("encoding", ["utf-8", "utf-16", "utf-32"])
def test_json_lines_are_recognized(name, encoding):
    assert tokenize_content({name: LINES.decode().encode(encoding)}) == (DOCUMENTS, 0)


def test_options_override_the_name():
    assert tokenize_content({"a.txt": LINES}, text_format="jsonl")[0] == DOCUMENTS
    assert tokenize_content({"a.txt": LINES}, text_key="text")[0] == DOCUMENTS
    assert tokenize_content({"a.jsonl": LINES}, text_format="text")[0] == LINES + b"\0"
    with pytest.warns(InputWarning, match="starts like JSON Lines"):
        assert tokenize_content({"a.txt": LINES})[0] == LINES + b"\0"
    with pytest.warns(InputWarning, match="--text-key body has no effect"):
        tokenize_content({"a.txt": b"red"}, text_key="body")


def test_concatenated_files_and_nan_values_are_read():
    content = b'{"text": "red", "score": NaN}\n\xef\xbb\xbf{"text": "kite"}'
    assert tokenize_content({"a.jsonl": content}) == (DOCUMENTS, 0)


@pytest.mark.parametrize("options", [{}, {"text_format": "text"}, {"skips_invalid": True}])
@pytest.mark.parametrize(
    ("kind", "convert"),
    [
        ("gzip", gzip.compress),
        ("bzip2", bz2.compress),
        ("xz", lzma.compress),
        ("Parquet", lambda content: b"PAR1\x15\x04" + content),
        ("Git LFS pointer", lambda _: b"version https://git-lfs.github.com/spec/v1\n"),
    ],
)
def test_other_formats_are_refused_under_any_name(kind, convert, options):
    with pytest.raises(InputError, match=f"{kind} files are not supported"):
        tokenize_content({"a.txt": convert(LINES)}, **options)


def test_nul_characters_need_an_explicit_format():
    files = {"a.txt": "red".encode("utf-16-le")}
    with pytest.raises(InputError, match="NUL character"):
        tokenize_content(files)
    assert tokenize_content(files, text_format="text")[0] == b"r\0e\0d\0\0"


def test_invalid_documents_are_counted():
    invalid_lines = [b'{"text": ', b'{"body": "a"}', b'{"text": null}', b'{"text": "\xe9"}', b"[1]"]
    files = {"a.jsonl": b"\n".join([*invalid_lines, LINES]), "b.txt": b"caf\xe9 au lait"}
    with pytest.warns(InputWarning, match=r"a\.jsonl, line 1"):
        assert tokenize_content(files, skips_invalid=True) == (DOCUMENTS, 6)
