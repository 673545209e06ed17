"""A long document has the ids of the whole text, also where a token depends on distant text."""

import random

import numpy as np
import pytest
from tokenizers import Regex, Tokenizer, models, pre_tokenizers

from soapstone.data import text as text_module
from soapstone.data import text_pieces
from soapstone.data.text_pieces import Piece, split_piece
from soapstone.data.tokenize import tokenize_files
from soapstone.data.tokenizer import load_encoder

DIGIT_GROUPS = pre_tokenizers.Split(Regex(r"\d{1,3}|\D+"), "isolated")
DIGIT_MERGES = [(a, b) for a in "12" for b in "12"] + [(a + a, b) for a in "12" for b in "12"]


@pytest.fixture(autouse=True)
def use_small_pieces(monkeypatch):
    monkeypatch.setattr(text_pieces, "PIECE_CHARACTERS", 100)
    monkeypatch.setattr(text_module, "_READ_BYTES", 1009)


def write_bpe(directory, characters, merges, pre_tokenizer=None):
    tokens = dict.fromkeys([*characters, *map("".join, merges)])
    tokenizer = Tokenizer(models.BPE({token: n for n, token in enumerate(tokens)}, merges))
    tokenizer.pre_tokenizer = pre_tokenizer
    tokenizer.save(str(directory / "tokenizer.json"))
    return tokenizer


@pytest.mark.parametrize(
    ("text", "merges", "pre_tokenizer"),
    [
        ("x" + "a" * 5000, [("a", "a"), ("aa", "aa")], None),
        ("x" + "a " * 3000, [("a", " "), ("a ", "a "), ("a a ", "a a ")], None),
        ("x" + "".join(random.Random(0).choices("12", k=5000)), DIGIT_MERGES, DIGIT_GROUPS),
        ("a x" * 2000, [("a", " "), ("x", "a")], pre_tokenizers.Split(Regex(".{4}"), "isolated")),
    ],
    ids=["equal-characters", "equal-words", "digit-groups", "fixed-length"],
)
def test_a_token_may_depend_on_the_start_of_a_long_run(tmp_path, text, merges, pre_tokenizer):
    tokenizer = write_bpe(tmp_path, "xa 12", merges, pre_tokenizer)
    (tmp_path / "a.txt").write_text(text)
    result = tokenize_files([f"{tmp_path}/a.txt"], str(tmp_path), tmp_path / "a.bin")
    assert np.fromfile(result.path, result.dtype).tolist() == tokenizer.encode(text).ids


@pytest.mark.parametrize(
    ("word", "pre_tokenizer"),
    [("aa x ", pre_tokenizers.Whitespace()), ("aa x ", None), ("12 ", DIGIT_GROUPS)],
)
def test_ordinary_text_is_still_cut(tmp_path, word, pre_tokenizer):
    write_bpe(tmp_path, "xa 12", [("a", "a"), (" ", "aa"), *DIGIT_MERGES], pre_tokenizer)
    is_token_boundary = load_encoder(str(tmp_path)).is_token_boundary
    pieces = split_piece(Piece("", word * 2000, ends_document=True), is_token_boundary)
    assert max(len(piece.text) for piece in pieces) < 1000


def test_bytes_are_cut_anywhere():
    is_token_boundary = load_encoder("bytes").is_token_boundary
    pieces = split_piece(Piece("", "a" * 10_000, ends_document=True), is_token_boundary)
    assert max(len(piece.text) for piece in pieces) < 1000
