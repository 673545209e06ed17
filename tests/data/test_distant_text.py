"""A long document has the ids of the whole text, also where a token depends on distant text."""

import random
from itertools import pairwise

import numpy as np
import pytest
from tokenizers import Regex, Tokenizer, models, normalizers, pre_tokenizers

from soapstone.data import text as text_module
from soapstone.data import text_pieces
from soapstone.data.regex_barriers import RegexBarriers
from soapstone.data.text_pieces import TextPiece, split_piece
from soapstone.data.tokenize import tokenize_files
from soapstone.data.tokenizer import load_encoder

DIGIT_GROUPS = pre_tokenizers.Split(Regex(r"\d{1,3}|\D+"), "isolated")
DIGIT_MERGES = [(a, b) for a in "12" for b in "12"] + [(a + a, b) for a in "12" for b in "12"]
COMMON_PATTERNS = [
    r"(?i:'s|'t|'re|'ve|'m|'ll|'d)|[^\r\n\p{L}\p{N}]?\p{L}+|\p{N}{1,3}| ?[^\s\p{L}\p{N}]+[\r\n]*"
    r"|\s*[\r\n]+|\s+(?!\S)|\s+",
    r"[^\r\n\p{L}\p{N}]?+[\p{Lu}\p{Lo}\p{M}]*[\p{Ll}\p{Lo}\p{M}]+(?i:'s|'t)?|\s++$|\s",
    r" ?[^(\s|[.,!?])]+",
    r"\d{1,3}(?=(?:\d{3})*\b)",
]
QUOTATION = "x " * 200 + '"' + "xa " * 400 + '"' + "xa " * 200


@pytest.fixture(autouse=True)
def use_small_pieces(monkeypatch):
    monkeypatch.setattr(text_pieces, "PIECE_CHARACTERS", 100)
    monkeypatch.setattr(text_module, "_READ_BYTES", 1009)


def write_bpe(directory, characters, merges, pre_tokenizer=None, normalizer=None):
    tokens = dict.fromkeys([*characters, *map("".join, merges)])
    tokenizer = Tokenizer(models.BPE({token: n for n, token in enumerate(tokens)}, merges))
    tokenizer.pre_tokenizer = pre_tokenizer
    tokenizer.normalizer = normalizer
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


def build_split(pattern):
    return pre_tokenizers.Split(Regex(pattern), "isolated")


@pytest.mark.parametrize(
    ("pre_tokenizer", "normalizer"),
    [
        (build_split(r'"[^"]*"|\w+|.'), None),
        (build_split(r'xa (?=[^"]{200,}")|.'), None),
        (build_split(r'(").*?\1|\w+|.'), None),
        (build_split(r'"[xa_]*"|[xa]+|.'), normalizers.Replace(" ", "_")),
        (
            pre_tokenizers.Sequence(
                [pre_tokenizers.Metaspace("_", "never", False), build_split(r'"\w*"|[xa]+|.')]
            ),
            None,
        ),
        (pre_tokenizers.Whitespace(), normalizers.Replace(Regex('"[^"]*"'), "x")),
    ],
    ids=["quotation", "lookahead", "backreference", "normalized", "sequence", "normalizer"],
)
def test_a_pattern_may_look_far_past_a_word(tmp_path, pre_tokenizer, normalizer):
    tokenizer = write_bpe(tmp_path, 'xa "_', [("a", " "), ("a", "_")], pre_tokenizer, normalizer)
    (tmp_path / "a.txt").write_text(QUOTATION)
    result = tokenize_files([f"{tmp_path}/a.txt"], str(tmp_path), tmp_path / "a.bin")
    assert np.fromfile(result.path, result.dtype).tolist() == tokenizer.encode(QUOTATION).ids


def build_random_pattern(generator, depth):
    if depth == 0:
        return generator.choice(["a", "x", " ", "1", r"\w", r"\s", "[^a]", "[]a[1]]", r"\x61"])
    first, second = (build_random_pattern(generator, generator.randrange(depth)) for _ in "12")
    forms = ["@#", "@#", "@|#", "(@)*#", "@(?:#)+", "@(#)?", "(@){2}#", "@(?=#)", "(?!@)#", r"@\b#"]
    return generator.choice([*forms, "(?i:@)#"]).replace("@", first).replace("#", second)


def test_the_matches_between_barriers_depend_on_no_other_text():
    generator = random.Random(0)

    def draw_text(length):
        return "".join(generator.choices("aAx 1", k=length))

    def list_matches(pattern, text, start, stop):
        split = pre_tokenizers.Split(Regex(pattern), "removed", invert=True)
        offsets = (span for _, span in split.pre_tokenize_str(text))
        return [(a - start, b - start) for a, b in offsets if a < stop and b > start]

    checked_count = 0
    for _ in range(1000):
        pattern = build_random_pattern(generator, 4)
        window = draw_text(12)
        barriers = RegexBarriers(pattern).list_barriers(window)
        for start, stop in pairwise(barriers):
            checked_count += 1
            text = draw_text(5) + window[start - 1 : stop + 1] + draw_text(5)
            expected = list_matches(pattern, window, start, stop)
            assert list_matches(pattern, text, 6, 6 + stop - start) == expected, pattern
    assert checked_count > 1000


@pytest.mark.parametrize(
    ("word", "pre_tokenizer"),
    [
        ("aa x ", pre_tokenizers.Whitespace()),
        ("aa x ", None),
        ("12 ", DIGIT_GROUPS),
        *(("aa 12 x ", build_split(pattern)) for pattern in COMMON_PATTERNS),
    ],
)
def test_ordinary_text_is_still_cut(tmp_path, word, pre_tokenizer):
    write_bpe(tmp_path, "xa 12", [("a", "a"), (" ", "aa"), *DIGIT_MERGES], pre_tokenizer)
    is_token_boundary = load_encoder(str(tmp_path)).is_token_boundary
    pieces = split_piece(TextPiece("", word * 2000, ends_document=True), is_token_boundary)
    assert max(len(piece.text) for piece in pieces) < 1000


def test_bytes_are_cut_anywhere():
    is_token_boundary = load_encoder("bytes").is_token_boundary
    pieces = split_piece(TextPiece("", "a" * 10_000, ends_document=True), is_token_boundary)
    assert max(len(piece.text) for piece in pieces) < 1000
