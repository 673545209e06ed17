"""Open bugs of models, their arithmetic and their exports."""

import json

import pytest
import torch
import transformers
from msgspec.structs import replace

from soapstone.jobs.resolve import resolve_job
from soapstone.models.attachments import collect_tokenizer
from soapstone.reference import ReferenceTrainer
from tests.support import transformers_peer as peer
from tests.support.checkpoints import write_constant_model
from tests.support.commands import write_job_file
from tests.support.file_server import serve_directory
from tests.support.jobs import build_tiny_job

pytestmark = pytest.mark.filterwarnings("ignore::soapstone.spec.errors.InputWarning")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="one gradient exponent serves all parameters"
)
def test_a_gradient_far_below_the_largest_one_is_resolved(tmp_path):
    path = write_job_file(tmp_path, config={"initializer_range": 1e-5}, steps=1)
    job = resolve_job(path, ["optimizer.epsilon=1e-20"])
    trainer = ReferenceTrainer(job, 1)
    weights = [state.weights for state in trainer.states]
    peer.export_tensors(job, trainer.graph, weights, tmp_path / "initial")
    model_class = transformers.AutoModelForCausalLM
    model = model_class.from_pretrained(tmp_path / "initial", dtype=torch.float64)
    peer.compute_peer_loss(model, peer.read_step_samples(job, 1)).backward()
    trainer.run_step(1)
    actual = peer.export_tensors(job, trainer.graph, trainer.gradients, tmp_path / "gradients")
    for name, parameter in model.named_parameters():
        if parameter.ndim == 2:
            assert (actual[name] - parameter.grad).norm() < 1e-3 * parameter.grad.norm(), name


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the first release recorded only the tokenizer's URL"
)
def test_a_first_release_job_exports_no_replaced_tokenizer_from_a_server_without_times(tmp_path):
    job = build_tiny_job(tmp_path)
    (tmp_path / "tokenizer.model").write_text("written after submission")
    with serve_directory(tmp_path) as server:
        job = replace(job, model=replace(job.model, tokenizer=server.url))
        assert collect_tokenizer(job, submitted_at=0) == {}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="OLMo 2 in Transformers 4.57 has no YaRN"
)
def test_olmo2_with_yarn_has_a_rope_table_that_transformers_4_accepts(tmp_path):
    table = {"rope_type": "yarn", "factor": 2.0}
    job = build_tiny_job(tmp_path, "olmo2", config={"rope_scaling": table})
    config = json.loads((write_constant_model(job, tmp_path / "model") / "config.json").read_text())
    assert config["rope_scaling"].get("type") in ("linear", "dynamic")
