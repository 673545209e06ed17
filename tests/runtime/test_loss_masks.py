"""Loss masks: the mathematics, equality of plans, and the checks of mask files."""

import numpy as np
import pytest
import torch
import transformers

from soapstone.data.job_reader import JobReader
from soapstone.data.reader import SampleReader
from soapstone.data.schedule import SampleSchedule
from soapstone.jobs.resolve import resolve_job
from soapstone.models.export import write_model
from soapstone.planner.planning import plan_job
from soapstone.reference import ReferenceTrainer
from soapstone.spec.errors import CorruptionError, DataChangedError, InputError
from soapstone.spec.fingerprint import compute_job_fingerprint
from tests.support.commands import write_job_file
from tests.support.engines import build_cluster, run_engines, run_reference, use_one_cpu
from tests.support.recipes import VALIDATED_SOURCES, write_recipe
from tests.support.transformers_peer import (
    compute_balancing_loss,
    compute_relative_error,
    export_tensors,
)


def write_mask(token_path, probability=0.4, run_length=20):
    token_count = token_path.stat().st_size // 2
    runs = np.random.default_rng(0).random(token_count) < probability
    mask = runs.repeat(run_length)[:token_count]
    mask.tofile(f"{token_path}.loss")
    return mask


@pytest.mark.parametrize("family", ["llama", "qwen3_moe"])
def test_the_loss_and_gradient_match_transformers(tmp_path, family):
    config = {"router_aux_loss_coef": 0.5} if family == "qwen3_moe" else {}
    path = write_job_file(tmp_path, family, config=config, training={"z_loss": 0.01})
    mask = write_mask(tmp_path / "tokens.bin")
    job = resolve_job(path)
    trainer = ReferenceTrainer(job, 1)
    write_model(job, trainer.graph, lambda c: trainer.states[c.number].weights, tmp_path / "model")
    metrics, _ = trainer.run_step(1)

    offsets = np.array([32 * s.index + np.arange(33) for s in SampleSchedule(job).get_step(1)])
    samples = np.fromfile(tmp_path / "tokens.bin", np.uint16).astype(np.int64)[offsets]
    is_target = torch.from_numpy(mask[offsets[:, 1:]])
    model = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "model")
    logits = model(torch.from_numpy(samples[:, :-1])).logits[is_target]
    loss = torch.nn.functional.cross_entropy(logits, torch.from_numpy(samples[:, 1:])[is_target])
    total = loss + 0.01 * logits.logsumexp(-1).square().mean()
    if config:
        balancing_loss = compute_balancing_loss(model, samples)
        assert metrics.balancing_loss == pytest.approx(balancing_loss.item(), rel=1e-5)
        total = total + 0.5 * balancing_loss
    total.backward()
    assert metrics.loss == pytest.approx(loss.item(), rel=1e-6)
    assert (metrics.target_tokens, metrics.input_tokens) == (len(logits), is_target.numel())
    actual = export_tensors(job, trainer.graph, trainer.gradients, tmp_path / "gradients")
    expected = {name: parameter.grad for name, parameter in model.named_parameters()}
    assert compute_relative_error(actual, expected) < 1e-5


@pytest.mark.parametrize(
    ("family", "precision", "strategy"),
    [
        ("llama", "fp32", "tensor"),
        ("llama", "bf16", "pipeline"),
        ("llama", "int8", "random"),
        ("qwen3_moe", "fp32", "data"),
        ("qwen3_moe", "int8", "tensor"),
    ],
)
def test_plans_equal_the_reference(tmp_path, family, precision, strategy):
    training = {"precision": precision, "validation_samples": 4, "z_loss": 1e-4}
    path = write_recipe(tmp_path, VALIDATED_SOURCES, family=family, steps=2, training=training)
    for name in ("web-0", "math", "web-1-validation"):
        write_mask(tmp_path / f"{name}.bin", run_length=50)
    write_mask(tmp_path / "math-validation.bin", probability=0)
    job = resolve_job(path)
    expected = run_reference(job)
    with use_one_cpu():
        assert run_engines(job, plan_job(job, build_cluster(2), strategy)) == expected
    metrics, _ = expected[-1]
    assert metrics.masked_tokens > 0 and metrics.gradient_exponent == 0
    assert [loss is None for loss in metrics.validation_losses] == [False, True, False]


def test_steps_without_targets_are_skipped_and_nodes_share_the_counting(tmp_path, monkeypatch):
    path = write_job_file(tmp_path, steps=8, training={"global_batch_size": 2})
    write_mask(tmp_path / "tokens.bin", probability=0.3, run_length=200)
    job = resolve_job(path)
    expected = run_reference(job)
    assert {(m.is_skipped, m.masked_tokens) for m, _ in expected} >= {(True, 64), (False, 32)}
    counted_indices = []
    find_span = SampleReader.find_span

    def record_count(reader, index):
        counted_indices.append(index)
        return find_span(reader, index)

    monkeypatch.setattr(SampleReader, "find_span", record_count)
    assert run_engines(job, plan_job(job, build_cluster(2), "data")) == expected
    assert len(counted_indices) == 16


def test_a_job_that_started_without_masks_continues_without_them(tmp_path):
    path = write_job_file(tmp_path, data={"paths": ["a.ds"]})
    (tmp_path / "tokens.bin").rename(tmp_path / "a.ds")
    np.array([3000, 8000], np.uint64).tofile(tmp_path / "a.ds.index")
    started = resolve_job(path)
    write_mask(tmp_path / "a.ds")
    assert resolve_job(path, previous=started) == started
    assert compute_job_fingerprint(resolve_job(path)) != compute_job_fingerprint(started)


def test_masks_are_checked_like_token_files(tmp_path):
    path = write_job_file(tmp_path)
    mask = write_mask(tmp_path / "tokens.bin")
    job = resolve_job(path)
    samples = SampleSchedule(job).get_step(1)[:1]
    reader = JobReader(job, training=True)
    (span,) = reader.find_spans(samples)
    with pytest.raises(CorruptionError, match="masked targets"):
        reader.read_loss_masks(samples, [span._replace(masked_count=span.masked_count ^ 1)])
    mask_path = tmp_path / "tokens.bin.loss"
    (~mask).tofile(mask_path)
    with pytest.raises(DataChangedError, match=r"tokens\.bin\.loss has changed"):
        reader.find_spans(samples)
    for content, message in ((bytes(7999), "has 7999 bytes"), (b"\0\2" * 4000, "offset 1 is 2")):
        mask_path.write_bytes(content)
        with pytest.raises(InputError, match=message):
            resolve_job(path)
