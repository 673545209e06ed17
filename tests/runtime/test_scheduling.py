"""Routing, token slices, merged weight gradients and workspaces change no bit."""

from collections import Counter
from itertools import pairwise
from random import Random
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from soapstone.models.build import build_graph
from soapstone.planner.planning import build_plan, plan_job
from soapstone.program.instructions import Pool
from soapstone.program.lowering import lower_strategy
from soapstone.program.task_memory import TaskMemory, list_roles
from soapstone.runtime.integrity.recomputation import RecomputationCheck
from soapstone.runtime.interpreter import Interpreter
from soapstone.spec.plan import Phase, Schedule, Split, Stage, Strategy
from tests.runtime.test_random_strategies import draw_case
from tests.support.engines import build_cluster, run_engines, run_reference, use_one_cpu
from tests.support.jobs import build_tiny_job
from tests.support.shuffled_mesh import ShuffledNetwork


@pytest.fixture
def started_tasks(monkeypatch):
    """Record the binding of each task, and recompute a part of every pass."""
    bindings = []
    run_task = Interpreter._run_task

    def record_task(interpreter, binding):
        bindings.append(binding)
        return run_task(interpreter, binding)

    monkeypatch.setattr(Interpreter, "_run_task", record_task)
    monkeypatch.setattr(RecomputationCheck, "_draw_attempt_count", lambda _: 1)
    return bindings


def build_pipeline(job, replica_count, slot_count, **options):
    """Return three stages with the same number of operators, each on its own nodes."""
    operator_count = len(build_graph(job).operators)
    stages = tuple(
        Stage(
            (Split(),) * (operator_count * (index + 1) // 3 - operator_count * index // 3),
            tuple((index * replica_count + replica,) for replica in range(replica_count)),
            defer_weight_gradients=True,
        )
        for index in range(3)
    )
    strategy = Strategy(stages, job.max_sample_tokens)
    schedule = Schedule(job.global_batch_size, ((slot_count,) * replica_count,) * 3, **options)
    return replace(build_plan(job, build_cluster(3 * replica_count), strategy), schedule=schedule)


def check_bits(job, plan, **options):
    with use_one_cpu():
        create_factories = ShuffledNetwork(0).create_factories
        results = run_engines(job, plan, create_factories=create_factories, **options)
    assert results == run_reference(job)


@pytest.mark.parametrize(
    ("family", "precision", "packing"),
    [
        ("llama", "int8", "concatenate"),
        ("gemma3_text", "fp32", "document"),
        ("olmo2", "bf16", "concatenate"),
        ("gpt_neox", "int8", "document"),
        ("qwen3_moe", "fp32", "concatenate"),
        ("olmoe", "int8", "document"),
    ],
)
def test_token_slices_equal_the_reference(tmp_path, started_tasks, family, precision, packing):
    job = build_tiny_job(tmp_path, family, precision=precision, packing=packing, last_step=2)
    check_bits(job, build_pipeline(job, 1, 3, forward_slice_counts=(5, 2)))
    sliced = [b.program.task for b in started_tasks if b.program.task.phase == Phase.FORWARD]
    assert {task.stage for task in sliced if task.part} == {0, 1}


@pytest.mark.parametrize(
    ("family", "precision", "packing"),
    [("qwen3_moe", "fp32", "document"), ("mixtral", "int8", "concatenate")],
)
def test_merged_weight_gradients_equal_the_reference(
    tmp_path, started_tasks, family, precision, packing
):
    job = build_tiny_job(
        tmp_path, family, precision=precision, packing=packing, last_step=2, global_batch_size=7
    )
    stage = Stage(
        (Split(),) * len(build_graph(job).operators), ((0,),), defer_weight_gradients=True
    )
    plan = build_plan(job, build_cluster(1), Strategy((stage,), job.max_sample_tokens))
    check_bits(job, replace(plan, schedule=Schedule(7, ((3,),), weight_gradient_batch_size=3)))
    assert max(len(binding.merged) for binding in started_tasks) == 2


def test_a_slow_replica_gets_no_work_until_it_recovers(tmp_path, started_tasks):
    job = build_tiny_job(tmp_path, last_step=4, global_batch_size=12, validation_token_count=300)

    def set_speed(node, engine, step):
        dispatcher = engine._executor._dispatcher
        seconds_per_work = 1e-9 if node == 3 and step < 3 else 1e-12
        dispatcher.speed = Mock(seconds_per_work=seconds_per_work)

    check_bits(job, build_pipeline(job, 2, 2), before_step=set_speed)
    counts = Counter(
        binding.batch
        for binding in started_tasks
        if binding.slot.program.role.nodes == (3,) and binding.program.task.phase == Phase.FORWARD
    )
    assert counts[2] == 0
    assert counts[3] + counts[4] > 0


def test_a_wide_replica_runs_a_second_task_during_a_transfer(tmp_path, started_tasks):
    job = build_tiny_job(tmp_path, last_step=2, global_batch_size=8)
    cluster = build_cluster(2)
    strategy = plan_job(job, cluster, "tensor").strategy
    stage = replace(strategy.stages[0], resident_weights=True, resident_accumulators=True)
    plan = build_plan(job, cluster, Strategy((stage,), job.max_sample_tokens))
    check_bits(job, replace(plan, schedule=Schedule(8, ((3,),), workspace_count=2)))
    leader_tasks = [binding for binding in started_tasks if binding.slot.program.role.rank == 0]
    assert len({binding.offsets[Pool.SCRATCH] for binding in leader_tasks}) == 2


def test_slots_and_workspaces_are_disjoint_and_within_the_task_memory(tmp_path):
    for seed in Random(0).sample(range(1000), 20):
        job, plan = draw_case(tmp_path, seed)
        lowering = lower_strategy(job, build_graph(job), plan.strategy)
        for roles in list_roles(plan.strategy.stages, len(plan.nodes)):
            memory = TaskMemory(lowering, plan.schedule, roles)
            blocks = [(memory.size_bytes, 0)]
            scratch_bytes = Counter()
            for stage, replica, _, nodes in roles:
                sizes = memory.templates[stage].pool_bytes
                scratch_bytes |= {nodes: sizes[Pool.SCRATCH]}
                for slot in range(plan.schedule.slot_counts[stage][replica]):
                    offsets = memory.get_slot_offsets(stage, slot)
                    blocks += [(offset, sizes[pool]) for pool, offset in offsets.items()]
            for nodes, offsets in memory.workspace_offsets.items():
                blocks += [(offset, scratch_bytes[nodes]) for offset in offsets]
            assert all(sum(block) <= following[0] for block, following in pairwise(sorted(blocks)))
