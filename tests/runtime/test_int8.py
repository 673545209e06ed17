"""Every plan gives an int8 job the reference's bits."""

import random

import pytest
from msgspec.structs import replace

from soapstone.kernels import workspace
from soapstone.kernels.int8 import quantize
from soapstone.models.build import build_graph
from soapstone.planner.planning import plan_job
from soapstone.program.arena_layout import ArenaLayout, StateLayout
from soapstone.program.lowering import lower_strategy
from soapstone.runtime.integrity import recomputation, slices
from soapstone.spec.precision import Precision
from tests.support.engines import build_cluster, run_engines, run_reference, use_one_cpu
from tests.support.jobs import (
    FAMILY_CONFIGS,
    build_tiny_job,
)
from tests.support.large_gradients import LARGE_CONFIG, SPIKE_CONFIG, build_padded_job
from tests.support.random_cases import draw_case
from tests.support.sharding import use_threads

STRATEGIES = ("data", "fsdp", "pipeline", "tensor", "3d", "random")
ROTATED_CONFIG = {
    "hidden_size": 200,
    "intermediate_size": 330,
    "num_attention_heads": 2,
    "num_key_value_heads": 1,
    "num_hidden_layers": 1,
    "vocab_size": 300,
}


def check_plan(job, node_count, strategy, seed=0):
    with use_one_cpu():
        results = run_engines(job, plan_job(job, build_cluster(node_count), strategy, seed))
    assert results == run_reference(job)
    return results


@pytest.mark.parametrize("seed", range(32))
def test_random_strategies_equal_the_reference(tmp_path, monkeypatch, seed):
    job, plan = draw_case(tmp_path, seed, precision=Precision.INT8)
    expected = run_reference(job)
    monkeypatch.delattr(workspace, "allocate_huge_pages")  # The planned workspace must suffice.
    with use_threads(4) if seed % 4 == 0 else use_one_cpu():
        assert run_engines(job, plan) == expected


@pytest.mark.parametrize("seed", range(12))
def test_compensated_attention_equals_the_reference(tmp_path, seed):
    job, plan = draw_case(tmp_path, seed, precision=Precision.INT8)
    job = replace(job, gradient_version=3)
    assert run_engines(job, plan) == run_reference(job)


@pytest.mark.parametrize(
    ("index", "family"),
    list(enumerate(FAMILY_CONFIGS)),
)
def test_each_family_equals_the_reference(tmp_path, index, family):
    options = {"last_step": 2, "global_batch_size": 4, "z_loss": 0.01, "token_count": 1000}
    job = build_tiny_job(
        tmp_path, family, precision=Precision.INT8, document_attention=index % 2 == 0, **options
    )
    check_plan(job, 4, STRATEGIES[index % len(STRATEGIES)], index)


@pytest.mark.parametrize("strategy", ["tensor", "random"])
def test_slices_of_rotated_blocks_have_the_bits_of_their_pass(tmp_path, monkeypatch, strategy):
    generator = random.Random(0)
    seconds = [ratio * slices.SLICE_SECONDS for ratio in (0.5, 0.5, 2, 5)]
    monkeypatch.setattr(recomputation, "TIME_FRACTION", 1e9)
    monkeypatch.setattr(recomputation, "MAX_ATTEMPT_COUNT", 3)
    monkeypatch.setattr(slices.PassSlice, "estimate_seconds", lambda *_: generator.choice(seconds))
    job = build_tiny_job(
        tmp_path,
        config=ROTATED_CONFIG,
        precision=Precision.INT8,
        sequence_length=150,
        token_block=70,
        feature_block=128,
        global_batch_size=3,
        last_step=2,
    )
    check_plan(job, 2, strategy)


def test_a_scaled_gradient_does_not_depend_on_the_plan(tmp_path):
    job = build_tiny_job(tmp_path, config=LARGE_CONFIG, precision=Precision.INT8, last_step=2)
    assert check_plan(job, 3, "tensor")[0][0].gradient_exponent > 0


def test_a_refined_spike_and_a_skipped_step_do_not_depend_on_the_plan(tmp_path):
    job, _ = build_padded_job(tmp_path, SPIKE_CONFIG, 2, precision=Precision.INT8, skip_steps=(3,))
    job = replace(job, optimizer=replace(job.optimizer, max_gradient_norm=0.0))
    assert check_plan(job, 3, "fsdp")[1][0].gradient_exponent > 0


def test_resident_weights_are_quantized_once_a_step(tmp_path, monkeypatch):
    job = build_tiny_job(tmp_path, precision=Precision.INT8, last_step=2)
    plan = plan_job(job, build_cluster(2), "pipeline")
    plan = replace(plan, strategy=replace(plan.strategy, micro_batch_tokens=64))
    targets = []
    quantize_operand = quantize.quantize

    def record_target(target, *arguments):
        targets.append(target.memory.ctypes.data)
        quantize_operand(target, *arguments)

    monkeypatch.setattr(quantize, "quantize", record_target)  # Products keep their own reference.
    run_engines(job, plan)
    assert len(set(targets)) == 3 * 6 + 2
    assert len(targets) == job.last_step * len(set(targets))


def test_a_resident_layer_parameter_takes_at_most_seven_bytes(tmp_path):
    def measure_model(layer_count):
        config = {"hidden_size": 2048, "intermediate_size": 5632, "num_hidden_layers": layer_count}
        config |= {"num_attention_heads": 32, "num_key_value_heads": 4}
        job = build_tiny_job(tmp_path, config=config, feature_block=512, precision=Precision.INT8)
        graph = build_graph(job)
        strategy = plan_job(job, build_cluster(1), "data").strategy
        templates = lower_strategy(job, graph, strategy).templates[0]
        layout = ArenaLayout(graph, templates, 0, StateLayout([], templates), has_deltas=False)
        return layout.size_bytes + layout.accumulator_bytes, graph.parameter_count

    (first_bytes, first_count), (second_bytes, second_count) = map(measure_model, (1, 2))
    assert 6.5 < (second_bytes - first_bytes) / (second_count - first_count) <= 7
