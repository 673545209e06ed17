"""The payload bytes that the workers of a step send to each other."""

from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from soapstone.data.job_reader import JobReader
from soapstone.data.schedule import SampleSchedule
from soapstone.kernels.deltas import pack_deltas
from soapstone.models.build import build_graph
from soapstone.planner.planning import plan_job
from soapstone.runtime import channels, weight_server
from soapstone.spec.job import Optimizer
from soapstone.spec.mode import Mode
from soapstone.spec.plan import Strategy
from tests.support.engines import build_cluster, run_engines, run_reference
from tests.support.jobs import build_tiny_job

WIDTH = 128
CONFIG = {
    "hidden_size": WIDTH,
    "intermediate_size": 256,
    "num_attention_heads": 2,
    "num_key_value_heads": 2,
    "num_hidden_layers": 1,
    "vocab_size": 512,
}


def build_job(directory, precision="fp32", is_tied=False):
    return build_tiny_job(
        directory,
        config=CONFIG | {"tie_word_embeddings": is_tied},
        feature_block=128,
        last_step=2,
        precision=precision,
        optimizer=Optimizer(learning_rate=1e-4),
    )


def count_sent_bytes(job, plan):
    """Return the bytes of the last step by message type."""
    engines = set()
    results = run_engines(job, plan, before_step=lambda _, engine, step: engines.add(engine))
    assert results == run_reference(job)
    return sum((Counter(engine.work.sent_bytes) for engine in engines), Counter())


def count_distinct_tokens(job):
    sample_ids = SampleSchedule(job).get_step(job.last_step)
    samples = JobReader(job, Mode.TRAINING).read_samples(sample_ids)
    return len(np.unique([sample.tokens[:-1] for sample in samples]))


def count_whole_elements(job):
    """Return the parameters besides the embedding, which is the first."""
    return sum(parameter.region.element_count for parameter in build_graph(job).parameters[1:])


def test_unpacked_weights_move_once_a_step_and_embedding_rows_at_most_once(tmp_path):
    job = build_job(tmp_path)
    plan = plan_job(job, build_cluster(2), "data")
    plan = replace(plan, strategy=replace(plan.strategy, pack_gradients=False))
    sent = count_sent_bytes(job, plan)
    assert sent["WeightData"] == 4 * count_whole_elements(job)
    assert 0 < sent["RowData"] <= 4 * WIDTH * count_distinct_tokens(job)


def test_a_tied_table_stays_with_the_head_and_only_used_rows_move(tmp_path):
    job = build_job(tmp_path, is_tied=True)
    plan = plan_job(job, build_cluster(2), "pipeline")
    sent = count_sent_bytes(job, plan)
    assert sent["RowData"] == 4 * WIDTH * count_distinct_tokens(job)
    assert sent["WeightData"] == 0
    assert 0 < sent["GradientData"] < 1.2 * sent["RowData"]


def test_weights_move_as_differences_and_int8_sends_under_60_percent_of_bfloat16(
    tmp_path, monkeypatch
):
    """Each of two stages owns the other's chunks. Between replicas, the bytes depend on routing."""
    plan = plan_job(build_job(tmp_path), build_cluster(2), "pipeline")
    owners = tuple((chunk_count, 1 - node) for chunk_count, node in plan.owners)
    plan = replace(plan, owners=owners, strategy=replace(plan.strategy, pack_gradients=True))
    monkeypatch.setattr(Strategy, "has_weight_deltas", True)
    sent = {}
    for precision, max_bits in [("fp32", 21), ("bf16", 5), ("int8", 5)]:
        job = build_job(tmp_path, precision)
        sent[precision] = count_sent_bytes(job, plan)
        assert 8 * sent[precision]["WeightData"] / count_whole_elements(job) < max_bits
    assert sent["int8"]["GradientData"] < 0.4 * sent["bf16"]["GradientData"]
    assert sent["int8"].total() < 0.6 * sent["bf16"].total()


@pytest.mark.parametrize("precision", ["fp32", "bf16"])
def test_relays_pass_on_differences_that_their_owner_packed_once(tmp_path, monkeypatch, precision):
    """Chunks cross two relays, and each node has only three buffers for its requests."""
    packed_sizes = []

    def record_packing(packed, previous, *arguments):
        packed_sizes.append(previous.size)
        return pack_deltas(packed, previous, *arguments)

    monkeypatch.setattr(weight_server, "pack_deltas", record_packing)
    monkeypatch.setattr("soapstone.program.arena_layout._MAX_DELTA_BUFFER_COUNT", 3)
    job = build_job(tmp_path, precision)
    plan = plan_job(job, build_cluster(8), "data")
    direct = replace(plan.strategy, gradient_exchange="direct", pack_gradients=True)
    direct_bytes = count_sent_bytes(job, replace(plan, strategy=direct))["WeightData"]
    matrices = [p for p in build_graph(job).parameters[1:] if p.columns]
    assert sum(packed_sizes) == sum(parameter.region.element_count for parameter in matrices)
    domains = {"hosts": (0, 0, 1, 1, 2, 2, 3, 3), "racks": (0,) * 4 + (1,) * 4}
    relayed = replace(direct, gradient_exchange="rack", **domains)
    assert count_sent_bytes(job, replace(plan, strategy=relayed))["WeightData"] == direct_bytes


@pytest.mark.parametrize("retains_gradients", [False, True])
def test_experts_with_few_tokens_send_factors(tmp_path, monkeypatch, retains_gradients):
    """An expert gets about 32 of a step's tokens."""
    config = CONFIG | {"hidden_size": 256, "num_experts": 16, "num_experts_per_tok": 2}
    job = build_tiny_job(
        tmp_path, "olmoe", config=config, feature_block=256, token_block=32, last_step=1
    )
    plan = plan_job(job, build_cluster(3), "data")
    options = {"pack_gradients": True, "retains_gradients": retains_gradients}
    plan = replace(plan, strategy=replace(plan.strategy, gradient_exchange="ring", **options))
    factored_bytes = count_sent_bytes(job, plan)["GradientData"]
    monkeypatch.setattr("soapstone.kernels.low_rank.find_factors", lambda matrix: None)
    assert factored_bytes < 0.7 * count_sent_bytes(job, plan)["GradientData"]


@pytest.mark.parametrize(
    ("strategy", "precision", "expected_fraction"),
    [("pipeline", "fp32", 0.865), ("pipeline", "int8", 0.74), ("tensor", "fp32", 1.0)],
)
def test_activations_are_packed_between_stages_and_not_between_ranks(
    tmp_path, monkeypatch, strategy, precision, expected_fraction
):
    job = replace(build_job(tmp_path, precision), last_step=1)
    plan = plan_job(job, build_cluster(2), strategy)
    sent_bytes = []
    for min_bytes in (1 << 30, 0):
        monkeypatch.setattr(channels, "MIN_PACKED_BYTES", min_bytes)
        sent_bytes.append(count_sent_bytes(job, plan)["ActivationData"])
    assert sent_bytes[1] / sent_bytes[0] == pytest.approx(expected_fraction, abs=0.02)
