"""Named strategies, limits, repairs and users' plans."""

import subprocess
import sys

import msgspec
import pytest
from msgspec.structs import replace

from soapstone.models.build import build_graph
from soapstone.planner.planning import adapt_plan, build_plan, check_fit, find_plan, plan_job
from soapstone.planner.workload import get_micro_batch_count, list_token_budgets
from soapstone.program.arena_layout import measure_worker_bytes
from soapstone.program.checker import check_schedule, check_strategy
from soapstone.program.lowering import lower_strategy
from soapstone.program.slots import TaskLayout, count_lanes
from soapstone.spec.errors import InputError
from soapstone.spec.job import Checkpoint
from soapstone.spec.plan import Plan
from tests.support.jobs import build_tiny_job
from tests.support.planning import GIB, describe_cluster, describe_job

NAMES = ("data", "fsdp", "pipeline", "tensor", "3d", "random", "search")


def check_plan(job, cluster, plan):
    """Check that `plan` runs, and that each worker's arena is within the prediction."""
    graph = build_graph(job)
    owners = plan.list_owners()
    check_strategy(job, graph, plan.strategy, len(plan.nodes))
    check_schedule(plan.strategy, plan.schedule)
    lowering = lower_strategy(job, graph, plan.strategy)
    lane_counts = count_lanes(plan.strategy.stages, plan.schedule.lane_count)
    assert len(owners) == len(graph.chunks)
    for index, node in enumerate(cluster.nodes):
        owned = [chunk for chunk in graph.chunks if owners[chunk.number] == index]
        templates = lowering.get_templates(index)
        task_bytes = TaskLayout([lowering], plan.schedule, lane_counts, index).size_bytes
        arena_bytes = measure_worker_bytes(
            graph, templates.values(), task_bytes, owned, plan.strategy.has_weight_deltas
        )
        assert arena_bytes < min(plan.predicted.peak_memory_bytes, node.memory_bytes)
    assert plan.predicted.peak_memory_bytes <= max(node.memory_bytes for node in cluster.nodes)


def remove_nodes(cluster, *indices):
    nodes = tuple(node for index, node in enumerate(cluster.nodes) if index not in indices)
    return replace(cluster, nodes=nodes)


def list_owner_names(plan):
    return [plan.nodes[owner] for owner in plan.list_owners()]


@pytest.mark.parametrize("name", NAMES)
@pytest.mark.parametrize(
    ("family", "packing", "node_count"),
    [("llama", "concatenate", 1), ("gpt2", "document", 3), ("qwen2", "concatenate", 7)],
)
def test_each_strategy_runs_on_odd_shapes(tmp_path, name, family, packing, node_count):
    job = build_tiny_job(tmp_path, family, packing=packing, validation_token_count=300)
    cluster = describe_cluster(node_count)
    plan = plan_job(job, cluster, name)
    check_plan(job, cluster, plan)
    assert msgspec.json.decode(msgspec.json.encode(plan), type=Plan) == plan
    if name in ("data", "fsdp", "pipeline", "tensor"):
        assert plan.node_count == node_count


@pytest.mark.parametrize(
    ("name", "shape"),
    [("data", (1, 5, 1)), ("fsdp", (1, 5, 1)), ("pipeline", (5, 1, 1)), ("tensor", (1, 1, 5))],
)
def test_baselines_have_their_shapes(name, shape):
    stages = plan_job(describe_job(), describe_cluster(5), name).strategy.stages
    assert {(len(stages), len(stage.replicas), stage.width) for stage in stages} == {shape}
    assert stages[0].resident_weights == stages[0].resident_accumulators == (name != "fsdp")


def test_owners_compute_with_their_chunks():
    simulated = find_plan(describe_job(), describe_cluster(4), "pipeline")
    owners = simulated.plan.list_owners()
    graph = simulated.problem.graph
    operators = iter(graph.operators)
    for stage in simulated.plan.strategy.stages:
        parameters = [
            p for _, op in zip(stage.splits, operators, strict=False) for p in op.parameters
        ]
        chunks = [chunk for p in parameters for chunk in graph.chunks_by_parameter[p]]
        assert {owners[chunk.number] for chunk in chunks} == set(stage.replicas[0])


@pytest.mark.parametrize("memory_bytes", [int(1.3 * GIB), 2 * GIB])
def test_a_model_larger_than_a_node_fits_on_several(memory_bytes):
    job = describe_job(1024, 12)
    cluster = describe_cluster(6, memory_bytes=memory_bytes)
    check_fit(job, cluster)
    check_plan(job, cluster, plan_job(job, cluster))
    with pytest.raises(InputError, match=r"node\d needs [\d.]+ GiB of memory and has [\d.]+ GiB"):
        check_fit(job, cluster, "data")


def test_a_rare_long_sample_is_within_the_budget_and_the_memory():
    job = describe_job(256, 4, sequence_length=16384, mean_sample_tokens=200, batch_size=64)
    cluster = describe_cluster(4, memory_bytes=int(1.2 * GIB))
    plan = plan_job(job, cluster)
    assert plan.strategy.micro_batch_tokens >= 16384
    check_plan(job, cluster, plan)


def test_variable_lengths_get_slack_but_never_empty_micro_batches():
    job = describe_job(sequence_length=1024, mean_sample_tokens=300, batch_size=256)
    assert 1.2 * 75 < get_micro_batch_count(job, 1024) < 1.5 * 75
    assert get_micro_batch_count(replace(job, global_batch_size=2), 1024) == 2
    assert list_token_budgets(describe_job(batch_size=6)) == [256, 512, 768, 1536]


@pytest.mark.parametrize(("field", "kind"), [("memory_bytes", "memory"), ("disk_bytes", "disk")])
def test_a_job_that_cannot_fit_is_refused_with_both_figures(field, kind):
    cluster = describe_cluster(2, **{field: GIB})
    with pytest.raises(
        InputError, match=rf"at least [\d.]+ GiB of {kind}, and 2 nodes have 2.0 GiB"
    ):
        plan_job(describe_job(1024, 12), cluster)


def test_kept_checkpoints_count_against_the_disk():
    job = describe_job()
    cluster = describe_cluster(2, disk_bytes=GIB)
    check_fit(job, cluster)
    with pytest.raises(InputError, match="of disk"):
        check_fit(replace(job, checkpoint=Checkpoint(keep_every=10, keep_latest=5)), cluster)


@pytest.mark.parametrize("interval", [None, 100])
def test_keep_latest_needs_no_disk_for_steps_that_are_never_kept(interval):
    job = describe_job(checkpoint=Checkpoint(keep_every=interval, keep_latest=64))
    cluster = describe_cluster(2, disk_bytes=GIB)
    check_plan(job, cluster, plan_job(job, cluster, "fsdp"))
    with pytest.raises(InputError, match="disk"):
        plan_job(replace(job, irregular_kept_count=64), cluster, "fsdp")


def test_a_small_disk_owns_only_what_it_holds():
    cluster = describe_cluster(3, disk_bytes=[GIB, 50 << 20, GIB])
    disk_bytes = find_plan(describe_job(), cluster, "data").assembly.disk_bytes
    assert 0 < disk_bytes[1] <= 50 << 20


@pytest.mark.parametrize("name", NAMES)
def test_a_repair_moves_little_more_than_the_lost_chunks(name):
    job = describe_job(batch_size=56)
    cluster = describe_cluster(8)
    previous = plan_job(job, cluster, name)
    survivors = remove_nodes(cluster, 2)
    plan = plan_job(job, survivors, previous=previous)
    check_plan(job, survivors, plan)
    pairs = list(zip(list_owner_names(previous), list_owner_names(plan), strict=True))
    kept_count = sum(old == new for old, new in pairs)
    assert kept_count >= 0.7 * sum(old != "node2" for old, _ in pairs)
    assert plan.predicted.step_seconds < 1.25 * previous.predicted.step_seconds * 8 / 7


def test_a_repair_uses_new_nodes():
    job = describe_job(batch_size=48)
    previous = plan_job(job, describe_cluster(2))
    plan = plan_job(job, describe_cluster(6), previous=previous)
    assert plan.node_count == len(set(plan.list_owners())) == 6
    assert plan.predicted.step_seconds < 0.45 * previous.predicted.step_seconds


def test_a_repair_without_a_change_keeps_the_owners():
    job = describe_job()
    cluster = describe_cluster(4)
    previous = plan_job(job, cluster)
    assert plan_job(job, cluster, previous=previous).owners == previous.owners


def test_a_plan_file_is_mapped_to_other_nodes():
    job = describe_job()
    plan = plan_job(job, describe_cluster(3), "pipeline")
    cluster = describe_cluster(4, name=["a", "node0", "b", "c"], gflops_per_core=50.0)
    adapted = adapt_plan(job, cluster, plan)
    assert adapted.nodes == ("node0", "a", "b")
    assert (adapted.schedule.slots, adapted.owners) == (plan.schedule.slots, plan.owners)
    assert adapted.predicted.step_seconds > 1.8 * plan.predicted.step_seconds


def test_an_invalid_plan_file_is_refused():
    job = describe_job()
    cluster = describe_cluster(3)
    plan = plan_job(job, cluster, "pipeline")
    for arguments, message in [
        ((job, describe_cluster(2), plan), "needs 3 nodes"),
        ((describe_job(layer_count=5), cluster, plan), "splits for"),
        ((job, cluster, replace(plan, owners=((1, 0),))), "owners"),
        ((job, describe_cluster(3, memory_bytes=GIB // 3), plan), "of memory"),
    ]:
        with pytest.raises(InputError, match=message):
            adapt_plan(*arguments)
    with pytest.raises(InputError, match="replicas"):
        build_plan(job, describe_cluster(2), plan.strategy)


def test_planning_does_not_load_numba():
    code = (
        "import sys; from soapstone.planner.planning import plan_job;"
        "from tests.support.planning import describe_cluster, describe_job;"
        "plan_job(describe_job(128, 1), describe_cluster(2)); assert 'numba' not in sys.modules"
    )
    subprocess.run([sys.executable, "-c", code], check=True)


@pytest.mark.parametrize("write_mb_s", [2.0, 4.8])
def test_a_disk_that_bounds_the_step_does_not_leave_a_node_idle(write_mb_s):
    plan = plan_job(describe_job(batch_size=8), describe_cluster(2, disk_write_mb_s=write_mb_s))
    assert plan.node_count == 2
