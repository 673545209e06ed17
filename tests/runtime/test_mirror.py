"""Twins keep their owners' state from mean gradients."""

import random
from collections import Counter

import pytest
from msgspec.structs import replace

from soapstone.models.build import build_graph
from soapstone.planner.planning import plan_job
from soapstone.program import row_lookups
from soapstone.program.arena_layout import ArenaLayout, list_mirror_bytes
from soapstone.program.lowering import lower_strategy
from soapstone.spec.errors import CorruptionError
from tests.runtime.test_bit_flips import build_case, flip_once
from tests.runtime.test_random_strategies import draw_case
from tests.support.engines import build_cluster, run_engines, run_reference, use_one_cpu
from tests.support.jobs import build_tiny_job
from tests.support.large_gradients import SPIKE_CONFIG, build_padded_job

PAIR = {0: 1, 1: 0}


def draw_twins(plan, seed):
    """Any node can mirror any other, although only replicas gain from it."""
    owners = sorted(set(plan.list_owners()))
    random.Random(seed).shuffle(owners)
    return {a: b for a, b in zip(owners, owners[1:] + owners[:1], strict=True) if a != b}


@pytest.mark.parametrize("seed", range(20, 36))
def test_random_strategies_equal_the_reference(tmp_path, monkeypatch, seed):
    if seed % 2:
        monkeypatch.setattr(row_lookups, "MIN_TABLE_ELEMENTS", 0)
    job, plan = draw_case(tmp_path, seed)
    job = replace(job, skip_steps=(2,) if seed % 3 == 0 else ())
    with use_one_cpu():
        results = run_engines(job, plan, twins=draw_twins(plan, seed))
    assert results == run_reference(job)


def test_twins_relay_the_weights_that_they_compute(tmp_path):
    job = build_tiny_job(tmp_path, global_batch_size=6, last_step=2, precision="bf16")
    plan = plan_job(job, build_cluster(6), "data")
    strategy = replace(plan.strategy, gradient_exchange="host", hosts=(0, 0, 1, 1, 2, 2))
    twins = {index: (index + 3) % 6 for index in range(6)}
    assert run_engines(job, replace(plan, strategy=strategy), twins=twins) == run_reference(job)


def count_sent_bytes(job):
    """Return the bytes of all steps but the last, on two replicas that are twins."""
    totals = [Counter(), Counter()]
    results = run_engines(
        job,
        plan_job(job, build_cluster(2), "data"),
        before_step=lambda index, engine, step: totals[index].update(engine.work.sent_bytes),
        twins=PAIR,
    )
    assert results == run_reference(job)
    return totals[0] + totals[1]


@pytest.mark.parametrize("precision", ["fp32", "int8"])
def test_rows_that_no_token_selects_cost_no_bytes(tmp_path, monkeypatch, precision):
    monkeypatch.setattr(row_lookups, "MIN_TABLE_ELEMENTS", 0)
    config = {"vocab_size": 10_000, "num_hidden_layers": 1, "tie_word_embeddings": False}
    job = build_tiny_job(tmp_path, config=config, last_step=3, precision=precision)
    step_bytes = count_sent_bytes(job)["mean_gradients"] / 2
    assert step_bytes < 0.6 * 4 * build_graph(job).parameter_count


def test_two_replicas_send_no_weights(tmp_path):
    sent_bytes = count_sent_bytes(build_tiny_job(tmp_path, last_step=3))
    assert sent_bytes.keys() == {"gradients", "mean_gradients", "control"}


def test_flip_in_a_received_mean_gradient_is_detected(tmp_path):
    flip_once("mirror.received", bit=0)
    with pytest.raises(CorruptionError, match="the mean gradient of chunk"):
        run_engines(*build_case(tmp_path, node_count=2), twins=PAIR)


@pytest.mark.parametrize("field", ["weights", "first_moment", "second_moment"])
def test_flip_in_a_mirrored_state_is_detected(tmp_path, field):
    def flip_bit(index, engine, step):
        if (index, step) == (1, 2):
            getattr(next(iter(engine.mirror.states.values())), field).view("u1")[0] ^= 1

    with pytest.raises(CorruptionError, match=f"the {field.replace('_', ' ')} of chunk"):
        run_engines(*build_case(tmp_path, node_count=2), before_step=flip_bit, twins=PAIR)


@pytest.mark.parametrize("seed", range(4))
def test_mirror_bytes_equal_the_growth_of_the_arena(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(row_lookups, "MIN_TABLE_ELEMENTS", 0)
    job, plan = draw_case(tmp_path, seed)
    graph = build_graph(job)
    templates = lower_strategy(job, graph, plan.strategy).templates[0][:1]
    share = graph.chunks[::2]
    sizes = [ArenaLayout(graph, templates, 0, [], chunks).size_bytes for chunks in ([], share)]
    assert list_mirror_bytes(graph, templates, [share]) == [sizes[1] - sizes[0]]


def test_twins_discard_the_gradients_of_an_overflowed_step(tmp_path):
    config = SPIKE_CONFIG | {"num_hidden_layers": 1, "rms_norm_eps": 1e-34}
    job, _ = build_padded_job(tmp_path, config, 2, global_batch_size=4, last_step=3)
    expected = run_reference(job)
    assert expected[1][0].gradient_exponent > 0
    assert run_engines(job, plan_job(job, build_cluster(2), "data"), twins=PAIR) == expected
