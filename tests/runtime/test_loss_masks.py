"""A masked loss is the mean over the step's unmasked targets, in every plan."""

import numpy as np
import pytest
import torch

from soapstone.data.job_reader import JobReader
from soapstone.data.schedule import SampleSchedule
from soapstone.planner.planning import plan_job
from soapstone.reference import ReferenceTrainer
from soapstone.spec.errors import CorruptionError
from soapstone.spec.job import Dataset
from soapstone.spec.mode import Mode
from tests.support import transformers_peer as peer
from tests.support.engines import build_cluster, run_engines, run_reference, use_one_cpu
from tests.support.jobs import build_tiny_job
from tests.support.random_cases import draw_case


@pytest.fixture
def masked_indices(monkeypatch):
    """Mask a prefix of each sample, and all of every third one and of those added to the result."""
    indices = set()
    read_samples = JobReader.read_samples

    def add_mask(sample):
        index = sample.sample_index
        length = len(sample.tokens)
        start = length if index % 3 == 0 or index in indices else index % length
        return sample._replace(token_mask=np.arange(length) >= start)

    monkeypatch.setattr(Dataset, "has_masks", True)
    monkeypatch.setattr(JobReader, "read_samples", lambda *a: [*map(add_mask, read_samples(*a))])
    return indices


def test_the_loss_and_the_gradient_match_transformers(tmp_path, masked_indices):
    job = build_tiny_job(tmp_path)
    trainer = ReferenceTrainer(job, 1)
    model = peer.create_peer_model(tmp_path / "peer", job.model.config)
    weights = [state.weights for state in trainer.states]
    model.load_state_dict(peer.export_tensors(job, trainer.graph, weights, tmp_path / "weights"))
    metrics, _ = trainer.run_step(1)
    samples = JobReader(job, Mode.TRAINING).read_samples(SampleSchedule(job).get_step(1))
    tokens = torch.tensor(np.stack([sample.tokens for sample in samples]))
    mask = torch.tensor(np.stack([sample.token_mask for sample in samples]))
    loss = model(tokens, labels=tokens.masked_fill(~mask, -100)).loss
    loss.backward()
    assert (metrics.target_tokens, metrics.masked_tokens) == (
        mask[:, 1:].sum(),
        (~mask[:, 1:]).sum(),
    )
    assert metrics.loss == pytest.approx(loss.item(), rel=1e-6)
    gradients = peer.export_tensors(job, trainer.graph, trainer.gradients, tmp_path / "gradients")
    for name, parameter in model.named_parameters():
        assert (gradients[name] - parameter.grad).norm() < 1e-5 * parameter.grad.norm(), name


@pytest.mark.parametrize("seed", range(15))
def test_random_plans_equal_the_reference(tmp_path, masked_indices, seed):
    job, plan = draw_case(tmp_path, seed, precision="int8" if seed >= 12 else None)
    with use_one_cpu():
        assert run_engines(job, plan) == run_reference(job)


@pytest.mark.parametrize("strategy", ["data", "pipeline", "fsdp"])
def test_a_step_without_targets_is_skipped(tmp_path, masked_indices, strategy):
    job = build_tiny_job(tmp_path, last_step=3)
    masked_indices.update(sample.index for sample in SampleSchedule(job).get_step(2))
    results = run_engines(job, plan_job(job, build_cluster(3), strategy))
    metrics = results[1][0]
    assert (metrics.loss, metrics.target_tokens, metrics.masked_tokens) == (None, 0, 8 * 32)
    assert results == run_reference(job)
    listed = run_reference(build_tiny_job(tmp_path, last_step=3, skip_steps=(2,)))
    assert [digest for _, digest in results] == [digest for _, digest in listed]


def test_validation_without_targets_has_no_loss(tmp_path, masked_indices):
    job = build_tiny_job(tmp_path, last_step=1, validation_token_count=40)
    ((metrics, _),) = run_engines(job, plan_job(job, build_cluster(2), "data"))
    assert metrics.loss is not None and metrics.validation_loss is None


def test_masks_that_the_reader_does_not_declare_fail_the_step(
    tmp_path, masked_indices, monkeypatch
):
    monkeypatch.setattr(Dataset, "has_masks", False)
    job = build_tiny_job(tmp_path, last_step=1)
    with pytest.raises(CorruptionError, match="was divided by 256"):
        run_engines(job, plan_job(job, build_cluster(2), "data"))
