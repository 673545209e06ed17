"""Limits that the manual states, and that can give a wrong result."""

import numpy as np
import pytest
from tokenizers import Regex, pre_tokenizers

from soapstone.data.text_pieces import CONTEXT_CHARACTERS, PIECE_CHARACTERS
from soapstone.data.tokenize import tokenize_files
from tests.data.test_distant_text import write_bpe


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a cut sees 128 characters")
def test_a_pre_tokenizer_may_look_far_past_a_word(tmp_path):
    quotation_or_word = pre_tokenizers.Split(Regex(r'"[^"]*"|\w+|.'), "isolated")
    tokenizer = write_bpe(tmp_path, 'xa "', [("a", " ")], quotation_or_word)
    prefix = "x " * ((PIECE_CHARACTERS - CONTEXT_CHARACTERS) // 2)
    text = prefix + '"' + "xa " * PIECE_CHARACTERS + '"'
    (tmp_path / "a.txt").write_text(text)
    result = tokenize_files([f"{tmp_path}/a.txt"], str(tmp_path), tmp_path / "a.bin")
    assert np.array_equal(np.fromfile(result.path, result.dtype), tokenizer.encode(text).ids)
