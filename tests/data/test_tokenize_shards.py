"""`tokenize` writes shards, and continues an interrupted run to the same bytes."""

import gzip
import itertools
import json
import os
import random
from contextlib import suppress
from pathlib import Path

import pyarrow
import pyarrow.parquet
import pytest

from soapstone.data import encoding, tables, text, text_pieces, tokenize
from soapstone.data.tokenize import tokenize_files
from soapstone.spec.errors import InputError, InputWarning
from tests.support.checkpoints import read_relative_tree
from tests.support.token_files import freeze_paths, read_samples

TEXTS = [" ".join(random.Random(n).choices(["red", "kite"], k=1 + n % 20)) for n in range(45)]
LONG_TEXT = " ".join(TEXTS[:20])
DOCUMENTS = [*TEXTS[:30], LONG_TEXT, *TEXTS[30:]]


@pytest.fixture(autouse=True)
def write_inputs(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(text_pieces, "PIECE_CHARACTERS", 40)
    monkeypatch.setattr(text, "_READ_BYTES", 200)
    monkeypatch.setattr(tables, "_BLOCK_ROW_COUNT", 4)
    monkeypatch.setattr(encoding, "_BATCH_BYTES", 300)
    monkeypatch.setattr(encoding, "_MIN_PARALLEL_BYTES", 0)
    monkeypatch.setattr(encoding, "count_usable_cpus", lambda: 1)
    monkeypatch.setattr(tokenize, "_CHECKPOINT_SECONDS", 0)
    Path("in").mkdir()
    lines = "".join(json.dumps({"text": item}) + "\n" for item in TEXTS[:30])
    Path("in/a.jsonl.gz").write_bytes(gzip.compress(lines.encode()))
    Path("in/b.txt").write_text(LONG_TEXT)
    pyarrow.parquet.write_table(pyarrow.table({"text": TEXTS[30:]}), "in/c.parquet")


def write_shards(output="out/", **options):
    return tokenize_files(["in/*"], "bytes", output, **{"shard_tokens": 250} | options)


def interrupt_run(checkpoint_count, **options):
    """Stop one batch after the checkpoint `checkpoint_count`. Return whether a run gets there."""
    batch_numbers = itertools.count(1)

    def report_progress(*_):
        number = next(batch_numbers)
        if number == checkpoint_count:
            patch.setattr(tokenize, "_CHECKPOINT_SECONDS", 1e9)
        if number > checkpoint_count:
            raise KeyboardInterrupt

    with pytest.MonkeyPatch.context() as patch, suppress(KeyboardInterrupt):
        write_shards(report_progress=report_progress, **options)
        return False
    return True


def test_shards_end_between_documents():
    result = write_shards()
    paths = sorted(Path("out").glob("*.bin"))
    assert len(paths) == result.shard_count > 5
    assert all(path.stat().st_size >= 2 * 250 for path in paths[:-1])
    dataset = freeze_paths("out/*", length=10**6, packing="document", vocabulary_size=256)
    assert read_samples(dataset) == [[*item.encode(), 0] for item in DOCUMENTS]
    write_shards(shard_tokens=10**6)
    assert sorted(os.listdir("out")) == ["000000.bin", "000000.idx"]  # noqa: PTH208


@pytest.mark.parametrize("options", [{}, {"output": "out/a.bin", "shard_tokens": None}])
def test_a_run_resumes_from_every_checkpoint(options):
    write_shards(**options)
    expected = read_relative_tree(Path("out"))
    resumed_counts = []
    for checkpoint_count in itertools.count(1):
        if not interrupt_run(checkpoint_count, **options):
            break
        resumed_counts.append(write_shards(**options).resumed_token_count)
        assert read_relative_tree(Path("out")) == expected
        assert sorted(os.listdir()) == ["in", "out"]  # noqa: PTH208
    assert len(resumed_counts) > 5 and resumed_counts == sorted({*resumed_counts} - {0})


@pytest.mark.parametrize("change", ["content", "input", "option"])
def test_a_run_starts_again_after_a_change(change):
    assert interrupt_run(7)
    assert not Path("out").exists()
    if change == "content":
        Path("in/a.jsonl.gz").write_bytes(gzip.compress(b'{"text": "other"}'))
    elif change == "input":
        Path("in/0.txt").write_text("first")
    options = {"shard_tokens": 100} if change == "option" else {}
    with pytest.warns(InputWarning, match="starts again"):
        assert write_shards(**options).resumed_token_count == 0
    write_shards("expected/", **options)
    assert read_relative_tree(Path("out")) == read_relative_tree(Path("expected"))


@pytest.mark.filterwarnings("ignore::soapstone.spec.errors.InputWarning")
@pytest.mark.parametrize("is_repaired", [False, True])
def test_a_bad_record_costs_no_finished_work(is_repaired):
    Path("in/d.jsonl").write_text('{"text": "last"}\n{"text": ')
    with pytest.raises(InputError, match=r"d\.jsonl, line 2"):
        write_shards()
    if is_repaired:
        Path("in/d.jsonl").write_text('{"text": "last"}\n')
    result = write_shards(skips_invalid=not is_repaired)
    assert result.resumed_token_count > 2000
    assert (result.document_count, result.skipped_count) == (len(DOCUMENTS) + 1, not is_repaired)


def test_only_a_directory_of_shards_is_replaced():
    write_shards()
    Path("out/notes.txt").write_text("mine")
    with pytest.raises(InputError, match=r"holds notes\.txt"):
        write_shards()
    with pytest.raises(InputError, match="needs a directory"):
        write_shards("a.bin")


def test_an_error_before_publishing_costs_no_finished_work():
    def add_file(*_):
        Path("out").mkdir(exist_ok=True)
        Path("out/README.md").touch()

    with pytest.raises(InputError, match=r"holds README\.md"):
        write_shards(report_progress=add_file)
    Path("out/README.md").unlink()
    result = write_shards()
    assert result.resumed_token_count == result.token_count
    write_shards("expected/")
    assert read_relative_tree(Path("out")) == read_relative_tree(Path("expected"))


@pytest.mark.parametrize("is_running", [False, True])
def test_a_changed_input_costs_only_the_work_from_about_its_start(is_running):
    def change_last_input(done_bytes, _):
        if done_bytes > first_bytes and Path("in/d.txt").read_text() != "other":
            Path("in/d.txt").write_text("other")
            if not is_running:
                raise InputError("changed")

    first_bytes = sum(path.stat().st_size for path in Path("in").iterdir())
    Path("in/d.txt").write_text(LONG_TEXT * 4)
    with pytest.raises(InputError, match="changed"):
        write_shards(report_progress=change_last_input)
    assert write_shards().resumed_token_count > 2000
    write_shards("expected/")
    assert read_relative_tree(Path("out")) == read_relative_tree(Path("expected"))
