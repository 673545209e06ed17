"""The checks that every registered family passes, whatever its operators."""

import json
import random

import numpy as np
import pytest
import torch
import transformers
from transformers.core_model_loading import revert_weight_conversion

from soapstone.jobs.compare import list_changes
from soapstone.jobs.resolve import resolve_job
from soapstone.models.registry import FAMILIES, parse_architecture
from soapstone.models.stored_tensors import list_stored_tensors, split_stored_tensors
from soapstone.optimizer.scale import StepScale
from soapstone.planner.planning import plan_job
from soapstone.reference import ReferenceTrainer
from soapstone.runtime.integrity import recomputation, slices
from soapstone.spec.errors import InputError
from tests.support.commands import write_job_file
from tests.support.engines import build_cluster, run_engines, run_reference, use_one_cpu
from tests.support.finite_differences import check_gradients
from tests.support.jobs import (
    FAMILY_CONFIGS,
    PUBLISHED_CONFIG_DIRECTORY,
    TINY_CONFIGS,
    build_tiny_job,
)
from tests.support.large_gradients import PAD_TOKEN_ID, build_padded_job
from tests.support.sharding import use_threads

PUBLISHED_CONFIGS = sorted(PUBLISHED_CONFIG_DIRECTORY.glob("*.json"))
# tests/runtime runs the others under many more plans.
OTHER_FAMILIES = [family for family in FAMILIES if family not in TINY_CONFIGS]
PLANS = [(name, 0) for name in ("data", "fsdp", "pipeline", "tensor", "3d", "search")]
PLANS += [("random", seed) for seed in range(4)]


def build_small_job(directory, family, **options):
    config = {"num_hidden_layers": 1} | options.pop("config", {})
    options = {"last_step": 2, "global_batch_size": 4, "z_loss": 0.01} | options
    return build_tiny_job(directory, family, config=config, token_count=1000, **options)


@pytest.mark.parametrize("family", FAMILIES)
def test_each_gradient_equals_a_finite_difference_of_the_loss(tmp_path, family):
    config = {"initializer_range": 0.15, "pad_token_id": None}
    if experts := parse_architecture(FAMILY_CONFIGS[family]).experts:
        config["num_experts_per_tok"] = experts.expert_count  # The loss jumps with a selection.
    check_gradients(build_tiny_job(tmp_path, family, config=config, global_batch_size=2))


@pytest.mark.parametrize("path", PUBLISHED_CONFIGS, ids=lambda path: path.stem)
def test_a_published_config_has_the_tensors_of_transformers(path):
    with torch.device("meta"):
        config = transformers.AutoConfig.from_pretrained(path)
        model = transformers.AutoModelForCausalLM.from_config(config)
    saved = revert_weight_conversion(model, dict(model.named_parameters()))
    tensors = list_stored_tensors(parse_architecture(json.loads(path.read_text())))
    actual = {tensor.name: tensor.shape for tensor in split_stored_tensors(tensors)}
    assert actual == {name: parameter.shape for name, parameter in saved.items()}


def test_a_parameter_without_a_module_is_not_left_out_of_an_export(monkeypatch):
    monkeypatch.setattr(FAMILIES["olmo2"], "layout", FAMILIES["llama"].layout)
    with pytest.raises(ValueError, match=r"no module for layers\.0\.attention\.output_norm"):
        list_stored_tensors(parse_architecture(FAMILY_CONFIGS["olmo2"]))


@pytest.mark.parametrize("family", OTHER_FAMILIES)
def test_every_kind_of_plan_gives_the_reference_digests(tmp_path, family):
    jobs = [
        build_small_job(tmp_path / "fp32", family, validation_token_count=70),
        build_small_job(tmp_path / "bf16", family, precision="bf16", packing="document"),
    ]
    expected = [run_reference(job) for job in jobs]
    for index, (strategy, seed) in enumerate(PLANS):
        job = jobs[index % 2]
        with use_one_cpu():
            results = run_engines(job, plan_job(job, build_cluster(4), strategy, seed))
        assert results == expected[index % 2], (strategy, seed)


@pytest.mark.parametrize("family", OTHER_FAMILIES)
def test_bfloat16_follows_float32(tmp_path, family):
    exact, rounded = (
        [
            metrics.loss
            for metrics, _ in run_reference(build_tiny_job(tmp_path, family, precision=precision))
        ]
        for precision in ("fp32", "bf16")
    )
    assert rounded != exact
    assert rounded == pytest.approx(exact, rel=2e-3)


@pytest.mark.parametrize("strategy", ["pipeline", "tensor"])
@pytest.mark.parametrize("family", ["olmo2", "gpt_neox", "gemma3_text"])
def test_recomputed_slices_of_every_pass_have_its_bits(tmp_path, monkeypatch, family, strategy):
    generator = random.Random(0)
    seconds = [ratio * slices.SLICE_SECONDS for ratio in (0.5, 0.5, 2, 5)]
    monkeypatch.setattr(recomputation, "TIME_FRACTION", 1e9)
    monkeypatch.setattr(recomputation, "MAX_ATTEMPT_COUNT", 3)
    monkeypatch.setattr(slices.PassSlice, "estimate_seconds", lambda *_: generator.choice(seconds))
    job = build_small_job(tmp_path, family)
    with use_threads(2):
        results = run_engines(job, plan_job(job, build_cluster(2), strategy))
    assert results == run_reference(job)


@pytest.mark.parametrize("family", OTHER_FAMILIES)
def test_a_scaled_gradient_does_not_depend_on_the_plan(tmp_path, family):
    job = build_small_job(tmp_path, family, config={"initializer_range": 1e5})
    expected = run_reference(job)
    assert expected[0][0].gradient_exponent > 0
    assert run_engines(job, plan_job(job, build_cluster(3), "tensor")) == expected


@pytest.mark.parametrize("family", ["qwen3", "smollm3", "olmo2", "gemma3_text", "olmoe"])
def test_leading_padding_has_a_finite_gradient_at_any_depth(tmp_path, family):
    """Transformers gives NaN here."""
    config = {"num_hidden_layers": 24, "pad_token_id": PAD_TOKEN_ID, "rms_norm_eps": 1e-12}
    trainer = ReferenceTrainer(build_padded_job(tmp_path, config, 1, family)[0], 1)
    assert not trainer.compute_gradients(1, StepScale()).has_overflow
    assert all(np.any(gradient) for gradient in trainer.gradients)


def test_z_loss_is_a_checked_key_of_the_job_file(tmp_path):
    path = write_job_file(tmp_path)
    changes = list_changes(resolve_job(path), resolve_job(path, ["training.z_loss=1e-4"]))
    assert changes == [("training.z_loss", 0.0, 1e-4)]
    for value in ("-1e-4", "nan", "2"):
        with pytest.raises(InputError, match=r"training\.z_loss"):
            resolve_job(path, [f"training.z_loss={value}"])
