"""`tokenize` reads corpora as they are published, and never takes a binary input for text."""

import bz2
import gzip
import io
import lzma
import os
import subprocess
import sys
import threading
from pathlib import Path

import numpy as np
import pyarrow
import pyarrow.parquet
import pytest

from soapstone.data.tokenize import tokenize_files
from soapstone.spec.errors import InputError, InputWarning
from tests.support.file_server import serve_directory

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
        ("Twice compressed", lambda content: gzip.compress(bz2.compress(content))),
        ("tar", lambda _: gzip.compress(bytes(257) + b"ustar\0")),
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


def compress_zstandard(content):
    return pyarrow.compress(content, "zstd", asbytes=True)


def encode_table(kind, texts=("red", "kite"), key="text"):
    table = pyarrow.table({"id": range(len(texts)), key: texts})
    sink = io.BytesIO()
    if kind == "parquet":
        pyarrow.parquet.write_table(table, sink, row_group_size=300, write_page_checksum=True)
    else:
        with getattr(pyarrow.ipc, f"new_{kind}")(sink, table.schema) as writer:
            writer.write_table(table, max_chunksize=300)
    return sink.getvalue()


COMPRESSORS = {
    "gz": gzip.compress,
    "zst": compress_zstandard,
    "xz": lzma.compress,
    "bz2": bz2.compress,
}
TABLE_KINDS = ("parquet", "file", "stream")


@pytest.mark.parametrize("suffix", COMPRESSORS)
def test_compressed_inputs_give_the_tokens_of_their_content(suffix):
    compress = COMPRESSORS[suffix]
    members = compress(LINES[:20]) + compress(LINES[20:])
    files = {f"a.jsonl.{suffix}": members, "part-0": members, f"b.txt.{suffix}": compress(b"red")}
    assert tokenize_content(files) == (2 * DOCUMENTS + b"red\0", 0)


@pytest.mark.parametrize("padding_bytes", [4, 2**20 + 4])
def test_xz_streams_may_be_padded_by_a_multiple_of_four_zeros(padding_bytes):
    content = b"".join(
        lzma.compress(part) + bytes(padding_bytes) for part in (LINES[:20], LINES[20:])
    )
    assert tokenize_content({"a.jsonl.xz": content}) == (DOCUMENTS, 0)
    for suffix in (b"\0", b"junk"):
        with pytest.raises(InputError, match="truncated or corrupt"):
            tokenize_content({"b.jsonl.xz": content + suffix})


@pytest.mark.parametrize("options", [{}, {"skips_invalid": True}])
@pytest.mark.parametrize("kind", [*COMPRESSORS, *TABLE_KINDS])
def test_a_truncated_input_is_refused(kind, options):
    content = COMPRESSORS[kind](LINES * 1000) if kind in COMPRESSORS else encode_table(kind)
    with pytest.raises(InputError, match="part-0 is truncated or corrupt"):
        tokenize_content({"part-0": content[:-13]}, **options)
    assert os.listdir() == ["part-0"]  # noqa: PTH208


@pytest.mark.parametrize("is_served", [False, True])
@pytest.mark.parametrize("kind", TABLE_KINDS)
def test_each_row_of_a_table_is_one_document(tmp_path, kind, is_served):
    texts = [f"r\u00f6w {number}" for number in range(1000)]
    Path("a").write_bytes(encode_table(kind, texts, "body"))
    with serve_directory(tmp_path) as server:
        url = f"{server.url}/a" if is_served else "a"
        result = tokenize_files([url], "bytes", "output.bin", text_key="body")
    assert bytes(np.fromfile(result.path, result.dtype).tolist()).decode() == "\0".join(
        [*texts, ""]
    )


@pytest.mark.parametrize("kind", TABLE_KINDS)
def test_a_bad_row_is_named_with_its_cause(kind):
    with pytest.raises(InputError, match=r"no column 'text'; its columns are \['id', 'body'\]"):
        tokenize_content({"a": encode_table(kind, key="body")})
    texts = pyarrow.array([b"red"] * 400 + [None, b"\xe9", b"kite"]).view(pyarrow.string())
    with pytest.raises(InputError, match="a, row 401 has null at 'text'"):
        tokenize_content({"a": encode_table(kind, texts)})
    with pytest.raises(InputError, match="a, row 1 is not UTF-8"):
        tokenize_content({"a": encode_table(kind, texts[401:])})
    with pytest.warns(InputWarning, match="row 401"):
        result = tokenize_content({"a": encode_table(kind, texts)}, skips_invalid=True)
    assert result == (b"red\0" * 400 + b"kite\0", 2)


@pytest.mark.parametrize(
    "content", [LINES, gzip.compress(LINES), encode_table("stream")], ids=["jsonl", "gzip", "arrow"]
)
def test_a_named_pipe_is_read(content):
    os.mkfifo("pipe")
    threading.Thread(target=Path("pipe").write_bytes, args=[content], daemon=True).start()
    result = tokenize_files(["pipe"], "bytes", "output.bin")
    assert bytes(np.fromfile(result.path, result.dtype).tolist()) == DOCUMENTS


def test_the_standard_input_is_read_unless_it_is_parquet():
    command = [sys.executable, "-m", "soapstone", "tokenize", "-", "--tokenizer=bytes"]
    subprocess.run([*command, "--output=a.bin"], input=compress_zstandard(LINES), check=True)
    assert bytes(np.fromfile("a.bin", "uint16").tolist()) == DOCUMENTS
    options = {"input": encode_table("parquet"), "capture_output": True}
    assert b"from a pipe" in subprocess.run([*command, "--output=b.bin"], **options).stderr


@pytest.mark.parametrize("offset", [0, 6, 15])
@pytest.mark.parametrize("suffix", COMPRESSORS)
def test_a_corrupt_later_stream_is_refused(suffix, offset):
    stream = COMPRESSORS[suffix](LINES)
    corrupt = stream[:offset] + bytes(len(stream) - offset - 1) + b"\1"
    with pytest.raises(InputError, match="truncated or corrupt"):
        tokenize_content({"a.jsonl": stream + corrupt + stream})
