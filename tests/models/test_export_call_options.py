"""A config's defaults for calls of the model do not break its export."""

import pytest
import torch
from transformers import AutoModelForCausalLM

from tests.support.checkpoints import write_constant_model
from tests.support.jobs import build_tiny_job


@pytest.mark.filterwarnings("ignore::soapstone.spec.errors.InputWarning")
@pytest.mark.parametrize(
    "config", [{"return_dict": False}, {"output_attentions": True, "attn_implementation": "sdpa"}]
)
def test_the_export_loads_and_runs(tmp_path, config):
    job = build_tiny_job(tmp_path, config=config)
    model = AutoModelForCausalLM.from_pretrained(write_constant_model(job, tmp_path / "model"))
    assert model(torch.tensor([[1, 2]]))[0].shape == (1, 2, job.model.config["vocab_size"])
