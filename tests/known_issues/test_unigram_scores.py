"""Transformers 4.57 runs `tokenizer.json`, from which some scores cannot be parsed exactly."""

import pytest
from tokenizers import Tokenizer

from soapstone.data.tokenizer import load_encoder
from soapstone.jobs.resolve import resolve_job
from tests.support.checkpoints import write_constant_model
from tests.support.commands import write_job_file
from tests.support.unigram import UNPARSABLE_SCORE, write_t5_tokenizer


@pytest.mark.process
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the parser rounds the score")
def test_an_unchanged_pipeline_file_breaks_ties_like_tokenize(tmp_path):
    source = tmp_path / "source"
    write_t5_tokenizer(source, {"▁a": UNPARSABLE_SCORE + 8, "b": -8.0, "▁ab": UNPARSABLE_SCORE})
    job = resolve_job(write_job_file(tmp_path), [f"model.tokenizer={source}"])
    write_constant_model(job, tmp_path / "model")
    exported = Tokenizer.from_file(str(tmp_path / "model/tokenizer.json"))
    expected = load_encoder(str(source)).encode_text("ab")
    assert exported.encode("ab", add_special_tokens=False).ids == expected
