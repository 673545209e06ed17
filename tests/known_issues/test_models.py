"""Open bugs of models, their arithmetic and their exports."""

import json

import numpy as np
import pytest
from msgspec.structs import replace

from soapstone.graph.encoding import BFLOAT16, decode_values
from soapstone.jobs.resolve import resolve_job
from soapstone.optimizer.adamw import build_update
from soapstone.spec.metrics import StepMetrics
from tests.support.attention import Case
from tests.support.checkpoints import write_constant_model
from tests.support.commands import write_job_file
from tests.support.engines import run_reference
from tests.support.gradient_errors import convert_to_stored, measure_errors, resolve_case
from tests.support.gradient_scale import check_first_gradient, resolve_job_with_tiny_row
from tests.support.jobs import build_tiny_job
from tests.support.large_gradients import PAD_TOKEN_ID
from tests.support.loss_spikes import commit_losses
from tests.support.sharding import encode

pytestmark = pytest.mark.filterwarnings("ignore::soapstone.spec.errors.InputWarning")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="OLMo 2 in Transformers 4.57 has no YaRN"
)
def test_olmo2_with_yarn_has_a_rope_table_that_transformers_4_accepts(tmp_path):
    table = {"rope_type": "yarn", "factor": 2.0}
    job = build_tiny_job(tmp_path, "olmo2", config={"rope_scaling": table})
    config = json.loads((write_constant_model(job, tmp_path / "model") / "config.json").read_text())
    assert config["rope_scaling"].get("type") in ("linear", "dynamic")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="kernels flush denormals to zero")
def test_a_padding_row_with_denormals_has_the_gradient_of_pytorch(tmp_path):
    config = {"pad_token_id": PAD_TOKEN_ID, "num_hidden_layers": 30, "initializer_range": 0.1}
    check_first_gradient(resolve_job_with_tiny_row(tmp_path, 1e-38, config)[0], tmp_path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="kernels flush denormals to zero")
def test_a_tiny_epsilon_is_applied(tmp_path):
    job = resolve_job(write_job_file(tmp_path), ["optimizer.epsilon=1e-20"])
    assert build_update(job, StepMetrics(1, 1.0, 1.0, 1e-3, 1)).vector.epsilon == 1e-20


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a stored job keeps its digests")
def test_a_job_of_an_earlier_release_has_an_accurate_int8_gradient(tmp_path):
    job = resolve_case(tmp_path, "qwen3", "padding", "int8", layer_count=2, step_count=3)
    *_, errors = measure_errors(convert_to_stored(job), tmp_path)
    assert max(errors.values()) < 0.2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no step has been kept yet")
def test_an_early_spike_can_be_rolled_back():
    spike = commit_losses([2.0] * 49 + [9.0] * 3, step_seconds=10.0).loss_spike
    assert "rolls it back" in spike.describe()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the terms of the gradient cancel")
def test_similar_tokens_give_accurate_query_and_key_gradients_in_int8(tmp_path):
    job = resolve_case(tmp_path, "qwen2", "large_logits", "int8", step_count=1)
    (errors,) = measure_errors(job, tmp_path)
    assert max(errors.values()) < 0.5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the first value is a center")
def test_similar_values_after_a_zero_value_give_accurate_query_gradients_in_int8():
    case = Case((512,), 1, 2, 32, window=20, magnitude=1.0)
    inputs = case.generate_inputs()
    inputs[2] = inputs[2][:1] + inputs[2][::-1] / 64
    inputs[2][0] = 0
    inputs = [decode_values(encode(array, BFLOAT16)) for array in inputs]
    actual, exact = (item.run(inputs=inputs)[1][40:] for item in (case.compensate(), case))
    assert np.linalg.norm(actual - exact) < 0.02 * np.linalg.norm(exact)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one matrix repeats a whole step")
def test_int8_computes_each_step_after_the_first_once(tmp_path, caplog):
    options = {"precision": "int8", "last_step": 10, "gradient_version": 3}
    job = build_tiny_job(tmp_path, config={"num_hidden_layers": 16}, **options)
    with caplog.at_level("INFO", "soapstone.optimizer.step"):
        run_reference(replace(job, optimizer=replace(job.optimizer, warmup_steps=0)))
    assert {item.args[0] for item in caplog.records if "is repeated" in item.msg} <= {1}
