"""An open bug of reduced precision (journal/large-attention-scores.md)."""

from contextlib import suppress
from statistics import median

import pytest

from soapstone.jobs.resolve import resolve_job
from soapstone.spec.errors import GradientOverflowError, InputError
from tests.support import transformers_peer as peer
from tests.support.commands import write_job_file
from tests.support.gradient_errors import measure_errors
from tests.support.jobs import FAMILY_CONFIGS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it trains on rounding errors")
def test_a_checkpoint_with_chaotic_attention_is_accurate_or_stopped(tmp_path):
    config = FAMILY_CONFIGS["llama"] | {"initializer_range": 1.0, "num_hidden_layers": 6}
    peer.create_peer_model(tmp_path / "initial", config).save_pretrained(tmp_path / "initial")
    path = write_job_file(tmp_path, steps=1, training={"precision": "int8"})
    with suppress(InputError, GradientOverflowError):
        job = resolve_job(path, ["model.config=", "model.init_from=initial"], reads_tokenizer=False)
        (errors,) = measure_errors(job, tmp_path)
        assert median(errors.values()) < 0.25
