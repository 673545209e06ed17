"""Padding that starts a sample keeps a true gradient, and one that must overflow is refused."""

import numpy as np
import pytest
from msgspec.structs import replace
from safetensors.numpy import load_file, save_file

from soapstone.jobs.resolve import resolve_job
from soapstone.planner.planning import plan_job
from soapstone.spec.errors import GradientOverflowError, InputError
from tests.support import transformers_peer as peer
from tests.support.commands import write_job_file
from tests.support.engines import build_cluster, run_engines, run_reference
from tests.support.gradient_errors import measure_errors, resolve_case
from tests.support.gradient_scale import check_first_gradient
from tests.support.large_gradients import (
    NON_FINITE_CONFIG,
    PAD_TOKEN_ID,
    build_padded_job,
    write_padded_tokens,
)


def test_olmo2_keeps_the_gradient_of_padding_behind_a_zero_projection(tmp_path):
    path = write_job_file(tmp_path, "olmo2", config={"pad_token_id": PAD_TOKEN_ID})
    write_padded_tokens(tmp_path / "tokens.bin", range(240))
    model = peer.create_peer_model(tmp_path / "base", resolve_job(path).model.config)
    model.save_pretrained(tmp_path / "base")
    tensors = load_file(tmp_path / "base/model.safetensors")
    tensors["model.embed_tokens.weight"][PAD_TOKEN_ID] = 0.02
    tensors["model.layers.1.self_attn.o_proj.weight"] *= np.float32(0)
    save_file(tensors, tmp_path / "base/model.safetensors")
    check_first_gradient(resolve_job(path, ["model.config=", "model.init_from=base"]), tmp_path)


@pytest.mark.parametrize("epsilon", [1e-6, 1e-24])
def test_a_deep_olmo2_with_a_zero_padding_row_keeps_its_digests(tmp_path, epsilon):
    config = NON_FINITE_CONFIG | {"num_hidden_layers": 40, "rms_norm_eps": epsilon}
    job, _ = build_padded_job(tmp_path, config, 1, "olmo2", last_step=1, global_batch_size=3)
    assert run_reference(replace(job, gradient_version=2)) == run_reference(job)


def write_deep_job(directory, layer_count, sample_indices, family="qwen2"):
    config = {"pad_token_id": PAD_TOKEN_ID, "num_hidden_layers": layer_count}
    config |= {} if family == "qwen2" else {"attention_bias": True}
    path = write_job_file(directory, family, config=config | {"initializer_range": 0.1}, steps=1)
    write_padded_tokens(directory / "tokens.bin", sample_indices)
    return path


@pytest.mark.parametrize(
    ("family", "layer_count"), [("qwen2", 15), ("olmo2", 19), ("gemma3_text", 8)]
)
def test_a_first_step_that_must_overflow_is_refused_at_submission(tmp_path, family, layer_count):
    path = write_deep_job(tmp_path, layer_count, range(240), family)
    with pytest.raises(InputError, match="a sample of step 1 starts with pad_token_id = 100"):
        resolve_job(path)
    job = resolve_job(path, ["training.skip_steps=[1]"])
    with pytest.raises(GradientOverflowError):
        run_reference(replace(job, skip_steps=()))


@pytest.mark.parametrize(("layer_count", "sample_indices"), [(12, range(240)), (15, [])])
def test_a_shallower_model_or_one_without_such_a_sample_trains(
    tmp_path, layer_count, sample_indices
):
    run_reference(resolve_job(write_deep_job(tmp_path, layer_count, sample_indices)))


def test_leading_padding_leaves_the_gradient_of_int8_experts_with_zero_biases(tmp_path):
    job = resolve_case(tmp_path, "qwen3_moe", "padding", "int8", 4, step_count=1)
    config = job.model.config | {"attention_bias": True}
    job = replace(job, model=replace(job.model, config=config))
    (errors,) = measure_errors(job, tmp_path)
    assert max(error for name, error in errors.items() if "experts" in name) < 0.2
    assert run_engines(job, plan_job(job, build_cluster(3), "random")) == run_reference(job)
