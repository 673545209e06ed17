"""No choice of the task policy, and no order of delivery, changes a bit."""

import time
from itertools import pairwise, product
from random import Random

import pytest
from msgspec.structs import replace

from soapstone.failpoints import set_failpoint
from soapstone.graph.operators import cross_entropy
from soapstone.models.build import build_graph
from soapstone.planner.planning import build_plan, plan_job
from soapstone.program import preemption, slicing
from soapstone.program.policy import node_policy
from soapstone.program.policy.router import Router
from soapstone.runtime import executor
from soapstone.runtime.integrity import recomputation
from soapstone.spec.plan import Phase, Split, Stage, Strategy
from tests.support.commands import wait_until
from tests.support.engines import build_cluster, run_engines, run_reference, use_one_cpu
from tests.support.jobs import SPARSE_FAMILIES, build_tiny_job
from tests.support.planning import build_deferring_plan
from tests.support.random_cases import draw_case


def draw_schedule(plan, random):
    """Return `plan` with so few slots and lanes that they are the limit."""
    slots = tuple(tuple(random.randint(1, 3) for _ in row) for row in plan.schedule.slots)
    schedule = replace(plan.schedule, slots=slots, lane_count=random.randint(1, 3))
    count = random.randint(0, 3)
    schedule = replace(schedule, sliced_count=count, backward_sliced_count=3 - count)
    return replace(plan, schedule=schedule)


def choose_random_replica(random, router):
    return random.choice(sorted(router._accepting)) if router._accepting else None


@pytest.mark.parametrize("seed", range(24))
def test_random_strategies_equal_the_reference_with_any_routes_and_deliveries(
    tmp_path, monkeypatch, seed
):
    random = Random(seed)
    monkeypatch.setattr(
        Router, "_choose_replica", lambda self, _: choose_random_replica(random, self)
    )
    monkeypatch.setattr(preemption, "MIN_PIECE_FLOPS", 0)
    job, plan = draw_case(tmp_path, seed, ("gpt2", "llama", "qwen2", *SPARSE_FAMILIES))
    with use_one_cpu():
        results = run_engines(job, draw_schedule(plan, random), delivery_seed=seed)
    assert results == run_reference(job)


def test_weight_gradients_in_pieces_equal_the_reference(tmp_path, monkeypatch):
    monkeypatch.setattr(preemption, "MIN_PIECE_FLOPS", 0)
    config = {"num_hidden_layers": 1, "tie_word_embeddings": True}
    job = build_tiny_job(
        tmp_path, packing="document", global_batch_size=12, config=config, last_step=2
    )
    expected, fractions = run_reference(job), set()

    def record_fractions(index, engine, step):
        fractions.update(timing.fraction for timing in engine._executor.timings)

    for seed in range(8):
        plan = draw_schedule(
            build_deferring_plan(job, build_cluster(4), "random", seed), Random(seed)
        )
        with use_one_cpu():
            results = run_engines(job, plan, before_step=record_fractions, delivery_seed=seed)
        assert results == expected, seed
    assert min(fractions) < 0.5


@pytest.mark.parametrize("topology", ["direct", "ring"])
def test_only_workers_without_tasks_probe_their_cpu(tmp_path, monkeypatch, topology):
    monkeypatch.setattr(
        Router, "_choose_replica", lambda self, _: 1 if 1 in self._accepting else None
    )
    job, cluster = build_tiny_job(tmp_path, last_step=3, global_batch_size=9), build_cluster(3)
    strategy = replace(plan_job(job, cluster, "data").strategy, gradient_exchange=topology)
    plan, shares = build_plan(job, cluster, strategy), {}

    def record_share(index, engine, step):
        shares[index] = engine.work.idle_cpu_share

    assert run_engines(job, plan, before_step=record_share) == run_reference(job)
    assert shares.pop(plan.strategy.stages[0].replicas[1][0]) is None
    assert min(shares.values()) > 0


def draw_pipeline(job, random, deferred_fraction):
    """Return stages of width 1 that are cut anywhere, on random and overlapping nodes."""
    operators = build_graph(job).operators
    cuts = [0, *sorted(random.sample(range(1, len(operators)), random.randint(1, 4))), None]
    splits = [Split(recompute=bool(item.output) and random.random() < 0.2) for item in operators]
    stages = [
        Stage(
            tuple(splits[start:stop]),
            tuple((node,) for node in random.sample(range(4), random.randint(1, 2))),
            resident_accumulators=random.random() < 0.7,
            defer_weight_gradients=random.random() < deferred_fraction,
        )
        for start, stop in pairwise(cuts)
    ]
    return Strategy(tuple(stages), job.max_sample_tokens * random.randint(1, 2))


@pytest.mark.parametrize("seed", range(24))
@pytest.mark.parametrize("phase", [Phase.FORWARD, Phase.INPUT_GRADIENT], ids=["forward", "both"])
def test_sliced_micro_batches_equal_the_reference(tmp_path, monkeypatch, phase, seed):
    random = Random(seed)
    monkeypatch.setattr(slicing, "MIN_SLICE_ROWS", random.choice([5, 11, 16]))
    monkeypatch.setattr(slicing, "_MIN_EXPERT_ROW_FRACTION", 1e-3)
    monkeypatch.setattr("soapstone.program.slots.MAX_GRADIENT_FRAME_COUNT", 1 + seed % 2)
    dense_families = ["gpt2", "llama", "mistral", "qwen2", "qwen3"]
    family = random.choice(dense_families if seed < 15 else SPARSE_FAMILIES)
    job = build_tiny_job(
        tmp_path,
        family,
        packing=random.choice(["concatenate", "document"]),
        precision=("fp32", "bf16", "int8")[seed % 3],
        last_step=2,
        validation_token_count=100,
    )
    strategy = draw_pipeline(job, random, 0.5 if phase == Phase.FORWARD else 1.0)
    plan = draw_schedule(build_plan(job, build_cluster(4), strategy), random)
    count = random.randint(1, plan.schedule.micro_batch_count)
    schedule = replace(plan.schedule, sliced_count=2, backward_sliced_count=count)
    fractions = set()

    def record_fractions(index, engine, step):
        fractions.update(t.fraction for t in engine._executor.timings if t.task.phase == phase)

    with use_one_cpu():
        results = run_engines(
            job, replace(plan, schedule=schedule), before_step=record_fractions, delivery_seed=seed
        )
    assert results == run_reference(job)
    assert min(fractions) < 1


@pytest.mark.parametrize("seed", range(12))
def test_slices_before_a_wide_last_stage_equal_the_reference(tmp_path, monkeypatch, seed):
    random = Random(seed)
    has_tiles = seed % 4 == 3
    monkeypatch.setattr(slicing, "MIN_SLICE_ROWS", random.choice([5, 11, 16]))
    monkeypatch.setattr(slicing, "_MIN_EXPERT_ROW_FRACTION", 1e-3)
    monkeypatch.setattr(cross_entropy, "_MIN_TILE_TOKENS", 16 if has_tiles else 1024)
    job = build_tiny_job(
        tmp_path,
        random.choice(["gpt2", "llama", *SPARSE_FAMILIES]),
        packing="concatenate" if has_tiles else random.choice(["concatenate", "document"]),
        precision=("fp32", "bf16", "int8")[seed % 3],
        last_step=2,
        validation_token_count=100,
    )
    operator_count = len(build_graph(job).operators)
    head_start = operator_count - random.randint(1 + has_tiles, 4)
    cut = random.randrange(1, head_start)
    head_splits = (Split(),) * (operator_count - head_start - 1) + (Split(1, (2,), (0, 1)),)
    stages = (
        Stage((Split(),) * cut, ((0,),), defer_weight_gradients=True),
        Stage((Split(),) * (head_start - cut), ((1,), (2,)), defer_weight_gradients=True),
        Stage(head_splits, ((3, 4), (5, 2)), defer_weight_gradients=True),
    )
    strategy = Strategy(stages, job.max_sample_tokens * (1 + has_tiles))
    plan = draw_schedule(build_plan(job, build_cluster(6), strategy), random)
    schedule = replace(plan.schedule, sliced_count=2, backward_sliced_count=2)
    piece_counts = {}

    def record_piece_counts(index, engine, step):
        tasks = [timing.task for timing in engine._executor.timings]
        for task in (task for task in tasks if task.phase != Phase.WEIGHT_GRADIENT):
            piece_counts[index, task] = tasks.count(task)

    with use_one_cpu():
        results = run_engines(
            job,
            replace(plan, schedule=schedule),
            before_step=record_piece_counts,
            delivery_seed=seed,
        )
    assert results == run_reference(job)
    sliced = {(task.stage, task.phase) for (_, task), count in piece_counts.items() if count > 1}
    assert sliced == set(product((0, 1), (Phase.FORWARD, Phase.INPUT_GRADIENT)))


def build_two_stages(job):
    splits = (Split(),) * len(build_graph(job).operators)
    parts = (splits[:5], splits[5:])
    stages = (Stage(part, ((n,),), defer_weight_gradients=True) for n, part in enumerate(parts))
    return build_plan(job, build_cluster(2), Strategy(tuple(stages), job.max_sample_tokens))


def test_a_stage_quantizes_its_weights_while_it_waits_for_its_first_input(tmp_path):
    job = build_tiny_job(tmp_path, "qwen3_moe", precision="int8", last_step=2)
    prepared_weights = {}

    def record_prepared_weights(index, engine, step):
        prepared_weights[index] = engine._parameters.prepared

    def is_second_stage_prepared():
        prepared = prepared_weights.get(1)
        return prepared and prepared.arrays and not any(map(prepared.is_outdated, prepared.arrays))

    def delay_first_stage(node, **_):
        if node == 0:
            wait_until(is_second_stage_prepared, 30)

    set_failpoint("engine.before_passes", delay_first_stage)
    results = run_engines(job, build_two_stages(job), before_step=record_prepared_weights)
    assert results == run_reference(job)


def test_the_expected_instruction_count_includes_slices(tmp_path, monkeypatch):
    monkeypatch.setattr(slicing, "MIN_SLICE_ROWS", 8)
    job = build_tiny_job(tmp_path, last_step=1)
    plan = build_two_stages(job)
    plan = replace(plan, schedule=replace(plan.schedule, sliced_count=2, backward_sliced_count=1))
    counts = []

    def record_counts(index, engine, step):
        apply_update = engine.apply_update

        def record_and_update(metrics):
            actual_count = engine._executor.interpreter.instruction_count
            counts.append((actual_count, engine._expected_instruction_count))
            apply_update(metrics)

        engine.apply_update = record_and_update

    run_engines(job, plan, before_step=record_counts)
    assert len(counts) == 2 and all(
        actual == pytest.approx(expected) for actual, expected in counts
    )


@pytest.mark.parametrize("operator_count", [1, 2, 3])
@pytest.mark.parametrize(("precision", "is_deferred"), [("fp32", False), ("int8", True)])
def test_a_short_last_stage_with_a_tiled_loss_equals_the_reference(
    tmp_path, monkeypatch, precision, is_deferred, operator_count
):
    monkeypatch.setattr(slicing, "MIN_SLICE_ROWS", 16)
    monkeypatch.setattr(cross_entropy, "_MIN_TILE_TOKENS", 16)
    job = build_tiny_job(tmp_path, precision=precision, last_step=2)
    splits = (Split(),) * len(build_graph(job).operators)
    stages = Stage(splits[:-operator_count], ((0,),)), Stage(splits[-operator_count:], ((1,),))
    stages = tuple(replace(stage, defer_weight_gradients=is_deferred) for stage in stages)
    plan = build_plan(job, build_cluster(2), Strategy(stages, 2 * job.max_sample_tokens))
    plan = replace(plan, schedule=replace(plan.schedule, sliced_count=2, backward_sliced_count=2))
    with use_one_cpu():
        assert run_engines(job, plan) == run_reference(job)


@pytest.mark.parametrize(
    ("precision", "name"), [("fp32", "data"), ("int8", "pipeline"), ("bf16", "tensor")]
)
def test_joint_weight_gradients_of_experts_equal_the_reference(
    tmp_path, monkeypatch, precision, name
):
    monkeypatch.setattr(preemption, "MIN_PIECE_FLOPS", 0)
    monkeypatch.setattr(recomputation.RecomputationCheck, "_draw_attempt_count", lambda _: 1)
    bind_joint_slice, joint_calls = recomputation._bind_joint_slice, []

    def record_joint_slice(call, part):
        joint_calls.append(call)
        return bind_joint_slice(call, part)

    monkeypatch.setattr(recomputation, "_bind_joint_slice", record_joint_slice)
    job = build_tiny_job(
        tmp_path,
        "qwen3_moe",
        packing="document",
        precision=precision,
        global_batch_size=12,
        last_step=2,
    )
    plan = build_deferring_plan(job, build_cluster(2), name)
    slots = tuple((4,) * len(row) for row in plan.schedule.slots)
    plan = replace(plan, schedule=replace(plan.schedule, slots=slots))
    with use_one_cpu():
        assert run_engines(job, plan, delivery_seed=0) == run_reference(job)
    assert joint_calls


@pytest.mark.parametrize("seed", [69, 141])
def test_a_lagging_rank_runs_the_pieces_of_a_slot_in_order(tmp_path, monkeypatch, seed):
    """The leader uses each lane in turn, and the other ranks prefer the latest piece."""
    end_piece = node_policy._Group._end_piece
    wait_for_lane = executor.Executor._wait_for_lane

    def end_piece_and_rotate_lanes(self, *arguments):
        result = end_piece(self, *arguments)
        self._free_lanes.insert(0, self._free_lanes.pop())
        return result

    def wait_for_lane_late(self):
        if self._slots._layout.node == 2:
            time.sleep(0.005)
        return wait_for_lane(self)

    monkeypatch.setattr(node_policy._Group, "_end_piece", end_piece_and_rotate_lanes)
    monkeypatch.setattr(executor.Executor, "_wait_for_lane", wait_for_lane_late)
    monkeypatch.setattr(executor.Executor, "_is_resumable", lambda self, lane: False)
    monkeypatch.setattr(executor, "_get_priority", lambda lane: -lane.queue[0][1])
    job, plan = draw_case(tmp_path, seed)
    plan = replace(plan, schedule=replace(plan.schedule, lane_count=3))
    with use_one_cpu():
        results = run_engines(job, plan, delivery_seed=seed)
    assert results == run_reference(job)
