"""Sparse models under every kind of plan, and under the integrity checks."""

import random
from collections import Counter
from itertools import pairwise

import numpy as np
import pytest
from msgspec.structs import replace

from soapstone.failpoints import set_failpoint
from soapstone.graph.encoding import BFLOAT16
from soapstone.graph.operators.experts import Experts
from soapstone.models.build import build_graph
from soapstone.planner.planning import plan_job
from soapstone.program.arena_layout import StateLayout, get_recomputation_bytes
from soapstone.program.lowering import lower_strategy
from soapstone.runtime.integrity import recomputation, slices
from soapstone.spec.errors import CorruptionError, MiscomputationError
from soapstone.spec.plan import Phase
from tests.support.bit_flips import flip_random_bit
from tests.support.engines import build_cluster, run_engines, run_reference, use_one_cpu
from tests.support.jobs import SPARSE_FAMILIES, build_tiny_job, read_published_config
from tests.support.random_cases import draw_case
from tests.support.sharding import use_threads

CASE_COUNT = 24
GROUP_COUNT = 4


@pytest.mark.parametrize("group", range(GROUP_COUNT))
def test_random_strategies_equal_the_reference(tmp_path, group):
    for seed in range(group, CASE_COUNT, GROUP_COUNT):
        job, plan = draw_case(tmp_path, seed, SPARSE_FAMILIES)
        with use_threads(4) if group == 0 else use_one_cpu():
            results = run_engines(job, plan)
        assert results == run_reference(job), f"seed {seed}"


@pytest.mark.parametrize("group", range(2))
def test_random_strategies_equal_the_reference_in_int8(tmp_path, group):
    for seed in range(group, CASE_COUNT // 2, 2):
        job, plan = draw_case(tmp_path, seed, SPARSE_FAMILIES, precision="int8")
        with use_threads(4) if group == 0 else use_one_cpu():
            results = run_engines(job, plan)
        assert results == run_reference(job), f"seed {seed}"


def test_random_strategies_equal_the_reference_in_bfloat16(tmp_path):
    for seed in range(8):
        job, plan = draw_case(tmp_path, seed, SPARSE_FAMILIES, precision="bf16")
        assert run_engines(job, plan) == run_reference(job), f"seed {seed}"


def test_a_node_keeps_rounded_experts_in_the_encoding_that_needs_less_memory(tmp_path):
    job = build_tiny_job(tmp_path, "olmoe", precision="bf16")
    graph = build_graph(job)
    plan = plan_job(job, build_cluster(1), "data")
    templates = lower_strategy(job, graph, plan.strategy).templates[0]
    shard = next(shard for shard in templates[0].resident_weights if shard.parameter.is_rounded)
    whole = graph.chunks_by_parameter[shard.parameter][0]._replace(region=shard.region)
    part = whole._replace(region=shard.region._replace(row_stop=shard.region.row_stop // 3))
    assert shard.parameter.encoding is BFLOAT16
    layout = StateLayout([whole], templates)
    assert shard in layout.shards
    weights, next_array, *_ = layout.chunks[whole.number]
    assert next_array - weights >= 4 * shard.region.element_count
    assert shard not in StateLayout([part], templates).shards


def test_rounded_shards_that_hold_their_owners_weights_do_not_overlap(tmp_path):
    job = build_tiny_job(tmp_path, "olmoe", precision="bf16")
    graph = build_graph(job)
    plan = plan_job(job, build_cluster(1), "data")
    templates = lower_strategy(job, graph, plan.strategy).templates[0]
    offsets = StateLayout(graph.chunks, templates).shards
    shards = sorted(offsets, key=offsets.get)
    assert any(shard.parameter.is_rounded for shard in shards[:-1])
    for shard, following in pairwise(shards):
        assert offsets[shard] + 4 * shard.region.element_count <= offsets[following]


def list_features(job, plan):
    operators = iter(build_graph(job).operators)
    for stage in plan.strategy.stages:
        for split, operator in zip(stage.splits, operators, strict=False):
            kind = type(operator).__name__
            is_spread = len(set(split.ranks)) > 1
            yield kind, "recompute", split.recompute
            yield kind, "tokens", is_spread and split.token_degree > 1
            if isinstance(operator, Experts) and is_spread and split.feature_degrees:
                degree = split.feature_degrees[0]
                yield kind, "between experts", 1 < degree < operator.expert_count
                yield kind, "inside an expert", degree > operator.expert_count
                yield kind, "recomputed parts", degree > 1 and split.recompute
                yield kind, "deferred parts", degree > 1 and stage.defer_weight_gradients


def test_the_cases_cut_and_recompute_every_sparse_operator(tmp_path):
    counts = Counter()
    for seed in range(CASE_COUNT):
        counts.update(set(list_features(*draw_case(tmp_path, seed, SPARSE_FAMILIES))))
    kinds = ("Experts", "ExpertGates", "SelectionCounts")
    expected = [(kind, feature, True) for kind in kinds for feature in ("recompute", "tokens")]
    cuts = ("between experts", "inside an expert", "recomputed parts", "deferred parts")
    expected += [("Experts", cut, True) for cut in cuts] + [("BalancingLoss", "tokens", True)]
    assert [feature for feature in expected if counts[feature] < 2] == []


@pytest.fixture
def recompute_every_pass(monkeypatch):
    generator = random.Random(0)
    seconds = [ratio * slices.SLICE_SECONDS for ratio in (0.5, 0.5, 2, 5)]
    monkeypatch.setattr(recomputation, "TIME_FRACTION", 1e9)
    monkeypatch.setattr(recomputation, "MAX_ATTEMPT_COUNT", 2)
    monkeypatch.setattr(slices.PassSlice, "estimate_seconds", lambda *_: generator.choice(seconds))


@pytest.mark.parametrize(("seed", "precision"), [(0, None), (1, None), (2, None), (3, "int8")])
@pytest.mark.parametrize("gradient_version", [1, 3])
def test_recomputed_slices_change_no_result(
    tmp_path, recompute_every_pass, seed, precision, gradient_version
):
    job, plan = draw_case(tmp_path, seed, SPARSE_FAMILIES, precision=precision)
    job = replace(job, gradient_version=gradient_version)
    with use_threads(2):
        assert run_engines(job, plan) == run_reference(job)


@pytest.fixture(params=["fp32", "int8"])
def case(tmp_path, request):
    config = {"num_hidden_layers": 1}
    job = build_tiny_job(tmp_path, "mixtral", config=config, precision=request.param)
    return job, plan_job(job, build_cluster(2), "tensor")


@pytest.mark.parametrize(
    ("suffix", "faulty_kind"),
    [
        *(("experts", kind) for kind in ("matmul", "rowwise", "accumulate")),
        *((name, "rowwise") for name in ("gates", "counts", "balancing_loss")),
    ],
)
def test_a_wrong_slice_is_detected(case, recompute_every_pass, suffix, faulty_kind):
    generator = random.Random(0)

    def corrupt_result(operator, kind, is_repetition, arrays, accumulators, **_):
        if operator.endswith(suffix) and kind == faulty_kind and is_repetition:
            flip_random_bit(accumulators or arrays, generator, bit=0)

    set_failpoint("pass.computed", corrupt_result)
    with pytest.raises(MiscomputationError, match=rf"pass of operator \S*{suffix}"):
        run_engines(*case)


@pytest.mark.parametrize("name", ["Qwen3-30B-A3B", "Mixtral-8x7B-v0.1"])
def test_every_pass_of_real_experts_has_a_slice_that_fits(tmp_path, monkeypatch, name):
    config = read_published_config(name) | {"num_hidden_layers": 1}
    options = {"config": config, "token_block": 2048, "feature_block": 512}
    graph = build_graph(build_tiny_job(tmp_path, config["model_type"], **options))
    operator = next(op for op in graph.operators if isinstance(op, Experts))
    shard = operator.extend_shard(operator.get_whole_shard(16384))
    generator = random.Random(0)
    monkeypatch.setattr(generator, "random", lambda: 0.0)
    for work in operator.list_passes(shard):
        whole = slices.PassSlice(operator, shard, work)
        part = slices.choose_slice(whole, 64, get_recomputation_bytes(graph), generator)
        assert part.work.writes or part.shard.tokens == shard.tokens


@pytest.mark.parametrize("read_index", range(4))
def test_a_flip_in_the_gates_or_the_saved_slots_is_detected(case, read_index):
    flips = iter([True])

    def flip_bit(arrays, phase):
        is_activation_gradient = phase == Phase.INPUT_GRADIENT and len(arrays) == 4
        if is_activation_gradient and arrays[0].shape[1] == 2 and next(flips, False):
            arrays[read_index].view(np.uint8)[0, arrays[read_index].itemsize - 1] ^= 1 << 5

    set_failpoint("pass.starting", flip_bit)
    with pytest.raises(CorruptionError, match=r"an activation .* changed in memory"):
        run_engines(*case)


def test_a_flip_in_an_expert_accumulator_is_detected(case):
    flips = iter([True])

    def flip_bit(operator, accumulators, is_repetition, **_):
        if operator.endswith("experts") and accumulators and not is_repetition:
            accumulators[0][0, 0] ^= next(flips, False)

    set_failpoint("pass.computed", flip_bit)
    with pytest.raises(CorruptionError, match=r"experts\b"):
        run_engines(*case)
