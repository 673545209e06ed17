"""`tokenize` reads corpora as they are published, writes shards and resumes."""

import bz2
import gzip
import io
import json
import lzma
import os
import random
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pyarrow
import pyarrow.parquet
import pytest

from soapstone.data import text, text_pieces, tokenize
from soapstone.data.tokenize import tokenize_files
from soapstone.failpoints import clear_failpoints, set_failpoint
from soapstone.spec.errors import InputError, InputWarning
from tests.support.checkpoints import read_relative_tree
from tests.support.token_files import freeze_paths, read_samples

TEXTS = [
    " ".join(random.Random(n).choices(["red", "東京", "kite"], k=n % 37 + 1)) for n in range(90)
]
LINES = "".join(json.dumps({"text": item, "id": 1}) + "\n" for item in TEXTS).encode()
TABLE = pyarrow.table({"id": range(len(TEXTS)), "text": TEXTS})


def encode_parquet(table):
    buffer = io.BytesIO()
    pyarrow.parquet.write_table(table, buffer, row_group_size=40)
    return buffer.getvalue()


def encode_arrow(create_writer):
    buffer = io.BytesIO()
    with create_writer(buffer, TABLE.schema) as writer:
        writer.write_table(TABLE, 40)
    return buffer.getvalue()


def compress_members(compress):
    return compress(LINES[:999]) + compress(LINES[999:])


CORPORA = {
    "a.jsonl": LINES,
    "a.json.gz": compress_members(gzip.compress),
    "a.jsonl.bz2": compress_members(bz2.compress),
    "a.jsonl.xz": compress_members(lzma.compress),
    "a.jsonl.zst": compress_members(partial(pyarrow.compress, codec="zstd", asbytes=True)),
    "a.jsonl.lz4": compress_members(partial(pyarrow.compress, codec="lz4", asbytes=True)),
    "a.parquet": encode_parquet(TABLE),
    "stream.arrow": encode_arrow(pyarrow.ipc.new_stream),
    "file.arrow": encode_arrow(pyarrow.ipc.new_file),
}


@pytest.fixture(autouse=True)
def use_small_blocks(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(text, "_READ_BYTES", 1000)
    monkeypatch.setattr(text_pieces, "PIECE_CHARACTERS", 40)
    monkeypatch.setattr(tokenize, "_BATCH_BYTES", 1500)


def read_documents(result):
    datasets = [
        freeze_paths(p, length=10**6, packing="document", vocabulary_size=256) for p in result.paths
    ]
    return [bytes(ids[:-1]).decode() for dataset in datasets for ids in read_samples(dataset)]


@pytest.mark.parametrize("name", CORPORA)
def test_files_pipes_and_urls_give_the_same_documents(name):
    Path(name).write_bytes(CORPORA[name])
    reader, writer = os.pipe()
    with os.fdopen(writer, "wb") as pipe:
        pipe.write(CORPORA[name])
    with (
        os.fdopen(reader),
        ThreadingHTTPServer(("127.0.0.1", 0), SimpleHTTPRequestHandler) as server,
        ThreadPoolExecutor(1) as executor,
    ):
        executor.submit(server.serve_forever, 0.01)
        try:
            for url in (name, f"/dev/fd/{reader}", f"http://127.0.0.1:{server.server_port}/{name}"):
                assert read_documents(tokenize_files([url], "bytes", "t.bin")) == TEXTS
        finally:
            server.shutdown()


@pytest.mark.parametrize("name", list(CORPORA)[1:])
def test_a_truncated_file_is_never_skipped(name):
    Path(name).write_bytes(CORPORA[name][:-30])
    with pytest.raises(InputError, match=f"cannot read .*{name}"):
        tokenize_files([name], "bytes", "t.bin", skips_invalid=True)


@pytest.mark.parametrize("name", ["a.json.gz", "a.jsonl.bz2", "a.jsonl.xz"])
def test_a_damaged_second_member_is_refused(name):
    content = bytearray(CORPORA[name])
    content[-100] ^= 0x55
    Path(name).write_bytes(content)
    with pytest.raises(InputError, match=f"cannot read .*{name}"):
        tokenize_files([name], "bytes", "t.bin", skips_invalid=True)


INVALID_UTF8 = pyarrow.array([b"a", b"caf\xe9"]).view(pyarrow.string())


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (LINES + b'{"text": "a\\ud800"}', r"line 91 has half a surrogate pair \(\\ud800\)"),
        (LINES + b'{"text": "caf\xe9"}', r"line 91 has a byte that is not UTF-8 \(0xe9\)"),
        (b'{"score": NaN, "body": "a"}', "line 1 has no key 'text'"),
        (b'{"score": NaN, "text": null}', "line 1 .* string at 'text': it has None"),
        (b'{"score": NaN, "text": "a', "line 1 .* Unterminated string"),
        (encode_parquet(pyarrow.table({"text": [*TEXTS, None]})), "row 91 .* it has None"),
        (encode_parquet(pyarrow.table({"text": INVALID_UTF8})), "row 2 has a byte that is not"),
        (encode_parquet(pyarrow.table({"body": TEXTS})), r"its columns are \['body'\]"),
    ],
    ids=range(8),
)
def test_a_bad_record_is_named_with_its_cause(content, message):
    Path("corpus").write_bytes(gzip.compress(content))
    with pytest.raises(InputError, match=f"corpus.*{message}"):
        tokenize_files(["corpus"], "bytes", "t.bin")


def test_unused_fields_may_be_invalid():
    Path("a.jsonl").write_bytes(b'{"a": "\\ud800", "b": -Infinity, "c": "\xe9", "text": "red"}')
    assert read_documents(tokenize_files(["a.jsonl"], "bytes", "t.bin")) == ["red"]


def test_shards_end_with_whole_documents():
    Path("a.jsonl").write_bytes(LINES)
    result = tokenize_files(["a.jsonl"], "bytes", "t.bin", shard_tokens=700)
    assert read_documents(result) == TEXTS and result.paths[9].endswith("/t-00009.bin")
    assert all(700 <= Path(path).stat().st_size // 2 < 950 for path in result.paths[:-1])
    with pytest.raises(InputError, match=r"t-00002\.bin is not one of the 2 new"):
        tokenize_files(["a.jsonl"], "bytes", "t.bin", shard_tokens=5000)
    assert read_documents(result) == TEXTS


def count_batches(output, interrupted_batch=None, **options):
    batch_count = 0

    def count_batch():
        nonlocal batch_count
        batch_count += 1
        if batch_count == interrupted_batch:
            raise KeyboardInterrupt

    set_failpoint("tokenize.written", count_batch)
    try:
        tokenize_files(["a.*"], "bytes", f"{output}/t.bin", **options)
    finally:
        clear_failpoints()
    return batch_count


@pytest.mark.parametrize("shard_tokens", [None, 6000])
def test_a_resumed_run_writes_the_same_bytes(monkeypatch, shard_tokens):
    for name in ("a.json.gz", "a.parquet"):
        Path(name).write_bytes(CORPORA[name])
    Path("a.txt").write_text(" ".join(TEXTS), "utf-8")
    batch_count = count_batches("expected", shard_tokens=shard_tokens)
    monkeypatch.setattr(tokenize, "_CHECKPOINT_SECONDS", 0)
    with pytest.warns(InputWarning, match="resuming"):
        for _ in range(batch_count - 1):  # Each attempt stores one batch, and loses the next.
            with pytest.raises(KeyboardInterrupt):
                count_batches("actual", 2, shard_tokens=shard_tokens)
        assert not list(Path("actual").glob("t*"))
        assert count_batches("actual", shard_tokens=shard_tokens) == 1
    assert read_relative_tree(Path("actual")) == read_relative_tree(Path("expected"))


@pytest.mark.parametrize("change", ["input", "option", "staged file"])
def test_a_changed_run_starts_again(monkeypatch, change):
    monkeypatch.setattr(tokenize, "_CHECKPOINT_SECONDS", 0)
    Path("a.jsonl").write_bytes(LINES)
    with pytest.raises(KeyboardInterrupt):
        count_batches("actual", 3, text_format="text" if change == "option" else None)
    if change == "input":
        Path("a.jsonl").write_bytes(LINES.replace(b"red", b"blue"))
    if change == "staged file":
        os.truncate("actual/.tokenize-t/0.tokens", 2)
    assert count_batches("actual") == count_batches("expected")
    assert read_relative_tree(Path("actual")) == read_relative_tree(Path("expected"))
