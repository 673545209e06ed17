"""With `document_attention`, the documents of a sample are trained as if each were alone."""

from itertools import pairwise

import numpy as np
import pytest
from msgspec.structs import replace

from soapstone.data.job_reader import JobReader
from soapstone.data.schedule import SampleSchedule
from soapstone.jobs.compare import list_changes
from soapstone.jobs.resolve import resolve_job
from soapstone.reference import ReferenceTrainer
from soapstone.spec.errors import InputError, InputWarning
from soapstone.spec.fingerprint import compute_job_fingerprint
from soapstone.spec.mode import Mode
from tests.support import transformers_peer as peer
from tests.support.commands import write_job_file
from tests.support.engines import run_engines, run_reference, use_one_cpu
from tests.support.jobs import EOS_TOKEN_ID, build_tiny_job
from tests.support.random_cases import draw_case

NO_DROPOUT = {"attn_pdrop": 0.0, "embd_pdrop": 0.0, "resid_pdrop": 0.0}


@pytest.mark.parametrize(
    ("family", "config"), [("llama", {}), ("mistral", {}), ("gpt2", NO_DROPOUT), ("olmo2", {})]
)
def test_loss_and_gradient_match_transformers_on_each_document_alone(tmp_path, family, config):
    job = build_tiny_job(
        tmp_path, family, config=config, sequence_length=150, document_attention=True
    )
    trainer = ReferenceTrainer(job, 1)
    model = peer.create_peer_model(tmp_path / "peer", job.model.config)
    weights = [state.weights for state in trainer.states]
    tensors = peer.export_tensors(job, trainer.graph, weights, tmp_path / "weights")
    assert not model.load_state_dict(tensors, strict=False).unexpected_keys
    metrics, _ = trainer.run_step(1)
    documents = [
        tokens[start:stop]
        for tokens in peer.read_step_samples(job, 1)
        for start, stop in pairwise([0, *np.flatnonzero(tokens == EOS_TOKEN_ID) + 1, len(tokens)])
        if stop - start > 1
    ]
    loss = peer.compute_peer_loss(model, documents)
    loss.backward()
    assert len(documents) > 3 * job.global_batch_size
    assert metrics.target_tokens == sum(len(tokens) - 1 for tokens in documents)
    assert metrics.loss == pytest.approx(loss.item(), rel=1e-6)
    actual = peer.export_tensors(job, trainer.graph, trainer.gradients, tmp_path / "gradients")
    expected = {name: parameter.grad for name, parameter in model.named_parameters()}
    assert peer.compute_relative_error(actual, expected) < 1e-5


@pytest.mark.parametrize("seed", range(12, 28))
def test_random_plans_equal_the_reference(tmp_path, seed):
    job, plan = draw_case(tmp_path, seed, ("gpt2", "llama", "mistral", "olmoe"), "concatenate")
    job = replace(job, document_attention=True)
    with use_one_cpu():
        assert run_engines(job, plan) == run_reference(job)


def test_the_job_file_needs_document_ends_and_changes_only_the_loss(tmp_path):
    path = write_job_file(tmp_path)
    plain = resolve_job(path)
    with pytest.raises(InputError, match=r"tokens\.bin has no document index.*data\.eos_token_id"):
        resolve_job(path, ["data.document_attention=true"])
    job, other = (
        resolve_job(path, ["data.document_attention=true", f"data.eos_token_id={token_id}"])
        for token_id in (0, 1)
    )
    assert [change.key for change in list_changes(job, other)] == ["data.eos_token_id"]
    assert "data.document_attention" in [change.key for change in list_changes(plain, job)]
    assert compute_job_fingerprint(job) != compute_job_fingerprint(
        replace(job, document_attention=False)
    )
    assert SampleSchedule(job).get_step(1) == SampleSchedule(plain).get_step(1)
    assert JobReader(job, Mode.TRAINING).has_loss_masks


def test_an_id_that_ends_no_document_is_reported(tmp_path):
    path = write_job_file(tmp_path)
    np.full(8000, 5, "uint16").tofile(tmp_path / "tokens.bin")
    with pytest.warns(InputWarning, match="eos_token_id = 7 does not occur in the first 8,000"):
        resolve_job(path, ["data.document_attention=true", "data.eos_token_id=7"])
