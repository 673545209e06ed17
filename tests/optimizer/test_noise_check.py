"""A job from given weights stops at its first update if its gradient is rounding error."""

from statistics import median

import pytest

from soapstone.jobs.resolve import resolve_job
from soapstone.planner.planning import plan_job
from soapstone.reference import ReferenceTrainer
from soapstone.spec.errors import GradientOverflowError
from tests.support import transformers_peer as peer
from tests.support.commands import write_job_file
from tests.support.engines import build_cluster, run_engines, run_reference
from tests.support.gradient_errors import convert_to_stored, measure_errors, resolve_case
from tests.support.jobs import FAMILY_CONFIGS


def resolve_checkpoint_job(directory, precision, deviation, family="llama", overrides=()):
    layers = {"n_layer" if family == "gpt2" else "num_hidden_layers": 6}
    config = FAMILY_CONFIGS[family] | layers | {"initializer_range": deviation}
    peer.create_peer_model(directory / "initial", config).save_pretrained(directory / "initial")
    path = write_job_file(directory, steps=2, training={"precision": precision})
    overrides = ["model.config=", "model.init_from=initial", *overrides]
    return resolve_job(path, overrides, reads_tokenizer=False)


@pytest.mark.parametrize("precision", ["bf16", "int8"])
@pytest.mark.parametrize("deviation", [0.5, 1.0])
def test_chaotic_attention_stops_a_new_job_but_no_stored_one(tmp_path, precision, deviation):
    job = resolve_checkpoint_job(tmp_path, precision, deviation)
    with pytest.raises(GradientOverflowError, match=r"step 1: .* a different rounding changes"):
        run_reference(job)
    errors, _ = measure_errors(convert_to_stored(job), tmp_path)
    assert max(errors.values()) > 0.5


def test_the_first_update_after_a_skipped_step_is_probed(tmp_path):
    job = resolve_checkpoint_job(tmp_path, "bf16", 1.0, overrides=["training.skip_steps=[1]"])
    with pytest.raises(GradientOverflowError, match=r"step 2: .* a different rounding changes"):
        run_reference(job)


def test_noise_in_a_few_query_and_key_matrices_stops_no_job(tmp_path):
    job = resolve_case(tmp_path, "qwen2", "large_logits", "int8", step_count=1)
    (errors,) = measure_errors(job, tmp_path)
    assert median(errors.values()) < 0.05


@pytest.mark.parametrize("strategy", ["data", "pipeline", "tensor", "random"])
def test_every_plan_measures_the_same_changes(tmp_path, strategy):
    job = resolve_checkpoint_job(tmp_path, "int8", 1.0)
    with pytest.raises(GradientOverflowError) as expected:
        run_reference(job)
    with pytest.raises(GradientOverflowError) as actual:
        run_engines(job, plan_job(job, build_cluster(3), strategy))
    assert str(actual.value) == str(expected.value)


@pytest.mark.parametrize(
    ("family", "precision"), [("llama", "int8"), ("gpt2", "bf16"), ("mixtral", "int8")]
)
def test_a_probe_changes_no_digest(tmp_path, monkeypatch, family, precision):
    job = resolve_checkpoint_job(tmp_path, precision, 0.05, family)
    probed_steps = []
    compute = ReferenceTrainer.compute_gradients

    def record_probe(trainer, step, scale):
        probed_steps.extend([step] * scale.is_probe)
        return compute(trainer, step, scale)

    monkeypatch.setattr(ReferenceTrainer, "compute_gradients", record_probe)
    expected = run_reference(job)
    assert probed_steps == [1]
    assert run_engines(job, plan_job(job, build_cluster(3), "tensor")) == expected
    monkeypatch.setattr("soapstone.optimizer.step.needs_probe", lambda *_: False)
    assert run_reference(job) == expected
