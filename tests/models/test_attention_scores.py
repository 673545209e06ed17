"""Large attention scores run in float32, or stop a job that would train on rounding errors."""

import shutil

import pytest
from msgspec.structs import replace

from soapstone.jobs.resolve import resolve_job
from soapstone.planner.planning import plan_job
from soapstone.spec.errors import GradientOverflowError, InputError, InputWarning
from tests.support.checkpoints import write_constant_model
from tests.support.commands import write_job_file
from tests.support.engines import build_cluster, run_engines, run_reference
from tests.support.gradient_errors import convert_to_stored, resolve_case
from tests.support.jobs import FAMILY_CONFIGS, build_tiny_job


@pytest.mark.parametrize("family", FAMILY_CONFIGS)
@pytest.mark.parametrize(("value", "has_large_scores"), [(0.01, False), (10.0, True)])
def test_the_weights_select_the_float32_layers(tmp_path, family, value, has_large_scores):
    write_constant_model(build_tiny_job(tmp_path, family), tmp_path / "initial", value)
    path = write_job_file(tmp_path, family, training={"precision": "int8"})
    job = resolve_job(path, ["model.config=", "model.init_from=initial"], reads_tokenizer=False)
    layer_count = job.model.config.get("num_hidden_layers") or job.model.config["n_layer"]
    assert job.float32_attention_layers == tuple(range(layer_count * has_large_scores))
    assert job.has_float32_head == has_large_scores


def test_a_stored_job_keeps_its_layers_and_a_resumed_one_gets_them(tmp_path):
    job = resolve_case(tmp_path, "gpt_neox", "large_scores", "bf16", layer_count=3)
    assert job.float32_attention_layers == (2,)
    stored = convert_to_stored(job)
    path = tmp_path / "job.toml"
    assert resolve_job(path, previous=stored) == stored
    assert resolve_job(path, origin=(stored, 2)).float32_attention_layers == (2,)


def test_a_resume_into_int8_does_not_need_the_initial_weights(tmp_path):
    job = resolve_case(tmp_path, "gpt_neox", "large_logits", "fp32", layer_count=3)
    shutil.rmtree(tmp_path / "initial")
    arguments = tmp_path / "job.toml", ["training.precision=int8"]
    resumed = resolve_job(*arguments, origin=(job, 2))
    assert (resumed.float32_attention_layers, resumed.has_float32_head) == ((2,), True)
    with pytest.warns(InputWarning, match="did not record which operators need float32"):
        resolve_job(*arguments, origin=(convert_to_stored(job), 2))


@pytest.mark.parametrize("precision", ["bf16", "int8"])
def test_scores_that_no_estimate_has_found_stop_the_job(tmp_path, precision):
    job = resolve_case(tmp_path, "gpt_neox", "large_scores", precision, layer_count=2)
    job = replace(job, float32_attention_layers=())
    message = r"step 1: the attention scores of layers\.1\.attention\.core .* 1536 pairs .*=fp32"
    with pytest.raises(GradientOverflowError, match=message):
        run_reference(job)
    with pytest.raises(GradientOverflowError, match=message):
        run_engines(job, plan_job(job, build_cluster(3), "tensor"))


@pytest.mark.parametrize("precision", ["bf16", "int8"])
def test_random_weights_with_a_one_hot_softmax_need_float32(tmp_path, precision):
    path = write_job_file(tmp_path, config={"initializer_range": 10.0})
    resolve_job(path)
    with pytest.raises(InputError, match="initializer_range = 10 gives attention scores"):
        resolve_job(path, [f"training.precision={precision}"])
