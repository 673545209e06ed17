"""An open bug of reduced precision (journal/bugs/estimate-misses-trained-scores.md)."""

import pytest

from soapstone.jobs.resolve import resolve_job
from soapstone.spec.errors import GradientOverflowError
from tests.support import transformers_peer as peer
from tests.support.commands import write_job_file
from tests.support.engines import run_reference
from tests.support.jobs import FAMILY_CONFIGS


@pytest.mark.xfail(strict=True, raises=GradientOverflowError, reason="no layer runs in float32")
def test_scores_from_a_direction_that_all_activations_share_run_in_float32(tmp_path):
    model = peer.create_peer_model(tmp_path / "initial", FAMILY_CONFIGS["llama"])
    model.get_input_embeddings().weight.data[:, 0] = 10
    attention = model.model.layers[0].self_attn
    for projection in (attention.q_proj, attention.k_proj):
        projection.weight.data[:, 0] = 2
    model.save_pretrained(tmp_path / "initial")
    path = write_job_file(tmp_path, steps=1, training={"precision": "int8"})
    job = resolve_job(path, ["model.config=", "model.init_from=initial"], reads_tokenizer=False)
    run_reference(job)
    assert job.float32_attention_layers == (0,)
