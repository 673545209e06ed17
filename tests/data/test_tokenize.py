"""Text and JSON Lines become token files that a job reads without further settings."""

import json
import math
import random

import pytest
from tokenizers import Tokenizer, models, normalizers, pre_tokenizers, trainers

from soapstone.data import encoding as encoding_module
from soapstone.data import text as text_module
from soapstone.data import text_pieces
from soapstone.data.tokenize import tokenize_files
from soapstone.spec.errors import InputError, InputWarning
from tests.support.token_files import freeze_paths, read_samples

WORDS = ["the", "a", "naïve", "東京", "stone,", "soap.\n", " ", "\n\n", "42", "\u2028", "it's"]
TEXT = " ".join(random.Random(0).choices(WORDS, k=3000))


@pytest.fixture(autouse=True, params=[math.inf, 0], ids=["threads", "processes"])
def use_small_blocks(monkeypatch, request):
    monkeypatch.setattr(encoding_module, "_MIN_PARALLEL_BYTES", request.param)
    monkeypatch.setattr(text_pieces, "PIECE_CHARACTERS", 40)
    monkeypatch.setattr(text_module, "_READ_BYTES", 101)
    monkeypatch.setattr(encoding_module, "_BATCH_BYTES", 300)


def tokenize_documents(directory, pattern, tokenizer="bytes", **options):
    result = tokenize_files([str(directory / pattern)], tokenizer, directory / "o/t.bin", **options)
    size = result.vocabulary_size
    dataset = freeze_paths(result.path, length=10**6, packing="document", vocabulary_size=size)
    documents = read_samples(dataset)
    assert (result.document_count, result.token_count) == (len(documents), sum(map(len, documents)))
    return documents


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
@pytest.mark.parametrize("newline", ["\n", "\r\n"])
def test_each_text_file_is_one_document(tmp_path, encoding, newline):
    texts = [TEXT, "", "x" * 1000, "short"]
    for number, text in enumerate(texts):
        (tmp_path / f"{number}.txt").write_text(text, encoding, newline=newline)
    assert tokenize_documents(tmp_path, "*.txt") == [[*t.encode(), 0] for t in texts if t]


@pytest.mark.parametrize(("encoding", "newline"), [("utf-8", "\n"), ("utf-8-sig", "\r\n")])
def test_each_json_line_is_one_document(tmp_path, encoding, newline):
    texts = ["one", TEXT, "", "two\r\nlines"]
    lines = [json.dumps({"id": 1, "body": text}, ensure_ascii=False) for text in texts]
    (tmp_path / "a.jsonl").write_text("\n\n".join(lines), encoding, newline=newline)
    progress = []
    documents = tokenize_documents(
        tmp_path, "a.jsonl", text_key="body", report_progress=lambda *pair: progress.append(pair)
    )
    assert documents == [[*text.encode(), 0] for text in texts if text]
    size = (tmp_path / "a.jsonl").stat().st_size
    assert progress == sorted(progress) and progress[-1] == (size, size)


@pytest.mark.parametrize("style", ["byte-level", "metaspace", "prepend"])
def test_pieces_give_the_ids_of_the_whole_text(tmp_path, style):
    tokenizer = Tokenizer(models.BPE())
    is_byte_level = style == "byte-level"
    tokenizer.pre_tokenizer = (
        pre_tokenizers.ByteLevel() if is_byte_level else pre_tokenizers.Metaspace()
    )
    trainer = trainers.BpeTrainer(special_tokens=["<pad>", "<end>"], show_progress=False)
    tokenizer.train_from_iterator([TEXT], trainer)
    if style == "prepend":
        tokenizer.pre_tokenizer = None
        steps = [normalizers.Prepend("▁"), normalizers.Replace(" ", "▁")]
        tokenizer.normalizer = normalizers.Sequence(steps)
    expected = [*tokenizer.encode(TEXT).ids, 1]
    tokenizer.enable_truncation(5)
    tokenizer.save(str(tmp_path / "tokenizer.json"))
    (tmp_path / "tokenizer_config.json").write_text('{"eos_token": {"content": "<end>"}}')
    (tmp_path / "a.txt").write_text(TEXT, "utf-8")
    assert tokenize_documents(tmp_path, "a.txt", str(tmp_path)) == [expected]


def test_text_without_spaces_is_cut_at_the_ends_of_clauses(tmp_path):
    text = "".join(random.Random(0).choices(["東京", "天気", "学習", "\u3002", "\n"], k=3000))
    tokenizer = Tokenizer(models.BPE())
    steps = [pre_tokenizers.Metaspace(), pre_tokenizers.UnicodeScripts()]
    tokenizer.pre_tokenizer = pre_tokenizers.Sequence(steps)
    tokenizer.train_from_iterator([text, "a"], trainers.BpeTrainer(show_progress=False))
    tokenizer.save(str(tmp_path / "tokenizer.json"))
    (tmp_path / "a.txt").write_text(text, "utf-8")
    assert tokenize_documents(tmp_path, "a.txt", str(tmp_path)) == [tokenizer.encode(text).ids]


@pytest.mark.parametrize("name", ["a.txt", "a.jsonl"])
@pytest.mark.parametrize(
    ("words", "pre_tokenizer"),
    [
        (["<tool call> ", "good lord ", "42 "], pre_tokenizers.ByteLevel()),
        (["by the way ", "of course ", "in fact "], None),
        (["ACG", "TT", "GATC", "C"], None),
        (["12 ", "345 ", "6789 "], pre_tokenizers.Metaspace()),
    ],
    ids=["added-tokens", "merges-across-spaces", "no-spaces", "no-letters"],
)
def test_no_token_is_cut(tmp_path, name, words, pre_tokenizer):
    text = "".join(random.Random(0).choices(words, k=1000))
    tokenizer = Tokenizer(models.BPE())
    tokenizer.pre_tokenizer = pre_tokenizer
    tokenizer.train_from_iterator([text], trainers.BpeTrainer(vocab_size=45, show_progress=False))
    tokenizer.add_tokens(["<tool call>", "good lord"])
    tokenizer.save(str(tmp_path / "tokenizer.json"))
    (tmp_path / name).write_text(text if name == "a.txt" else json.dumps({"text": text}))
    assert tokenize_documents(tmp_path, name, str(tmp_path)) == [tokenizer.encode(text).ids]


def test_ids_above_65535_are_kept(tmp_path):
    content = json.loads(Tokenizer(models.WordLevel({"a": 0}, unk_token="a")).to_str())
    content["model"]["vocab"]["big"] = 70_000
    content["pre_tokenizer"] = {"type": "Whitespace"}
    (tmp_path / "tokenizer.json").write_text(json.dumps(content))
    (tmp_path / "a.txt").write_text("big a big")
    documents = tokenize_documents(tmp_path, "a.txt", str(tmp_path / "tokenizer.json"))
    assert documents == [[70_000, 0, 70_000]]


@pytest.mark.parametrize(
    ("name", "content", "message"),
    [
        ("b.txt", b"x" * 150 + b"\xe9 ", r"b\.txt is not UTF-8 text: .* at byte 150"),
        ("b.jsonl", b'{"text": "a"}\n\n{"text": ', r"b\.jsonl, line 3 is not a JSON object"),
        ("b.jsonl", b'{"text": "a"}\r\n\n' * 60 + b"{", r"b\.jsonl, line 121 is not a JSON object"),
        ("b.jsonl", b'{"content": "a"}', r"line 1 has no key 'text'; its keys are \['content'\]"),
        ("b.jsonl", b'{"text": 1}', "line 1 has a number at 'text', expected a string"),
        ("b.jsonl", b'{"text": "\\ud800"}', r"line 1 .* unpaired surrogate \\ud800"),
        ("b.jsonl", b'{"text": "a"}\n{"text": "\xe9"}', "line 2 is not UTF-8 text: .* byte 0xe9"),
        ("b.json", b'[\n {"text": "a"}\n]', "is one JSON array"),
        ("b.parquet", b"PAR1", r"does not start like a \.parquet file"),
        ("b.txt", b"", "no text"),
    ],
)
def test_bad_input_leaves_the_previous_output(tmp_path, name, content, message):
    (tmp_path / "a.txt").write_text("previous")
    tokenize_documents(tmp_path, "a.txt")
    before = {path: path.read_bytes() for path in (tmp_path / "o").iterdir()}
    (tmp_path / name).write_bytes(content)
    with pytest.raises(InputError, match=message):
        tokenize_documents(tmp_path, name)
    assert {path: path.read_bytes() for path in (tmp_path / "o").iterdir()} == before


def test_refuses_bad_arguments(tmp_path):
    path = tmp_path / "a.txt"
    path.write_text("text")
    with pytest.raises(InputError, match="an input"):
        tokenize_files([str(path)], "bytes", path)
    with pytest.raises(InputError, match=r"absent\.txt"):
        tokenize_documents(tmp_path, "absent.txt")
    with pytest.raises(InputError, match="no tokenizer files"):
        tokenize_documents(tmp_path, "a.txt", str(tmp_path))
    (tmp_path / "tokenizer.json").write_text("{}")
    with pytest.raises(InputError, match="is not a tokenizer"):
        tokenize_documents(tmp_path, "a.txt", str(tmp_path))
    Tokenizer(models.BPE({"</s>": 0}, [])).save(str(tmp_path / "tokenizer.json"))
    (tmp_path / "tokenizer_config.json").write_text('{"eos_token": "<end>"}')
    with pytest.raises(InputError, match=r"config\.json: eos_token = '<end>' is not a token"):
        tokenize_documents(tmp_path, "a.txt", str(tmp_path))


def test_a_file_that_a_link_also_reaches_is_tokenized_once(tmp_path):
    (tmp_path / "v1").mkdir()
    (tmp_path / "v1/a.txt").write_text("one")
    (tmp_path / "latest").symlink_to("v1")
    with pytest.warns(InputWarning, match=r"skipped: .*latest/a\.txt"):
        result = tokenize_files([str(tmp_path / "**/*.txt")], "bytes", tmp_path / "t.bin")
    assert result.document_count == 1
