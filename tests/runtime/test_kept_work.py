"""After a loss, the survivors' finished work counts once, and the step has the reference's bits."""

import itertools
import random
import threading
from contextlib import closing

import pytest
from msgspec.structs import replace

from soapstone.failpoints import set_failpoint
from soapstone.planner.planning import build_plan, plan_job
from soapstone.planner.problem import Problem
from soapstone.planner.search.candidates import Explorer
from soapstone.planner.search.layer_pipelines import PipelineBuilder, PipelineShape
from soapstone.runtime.executor import Executor
from soapstone.runtime.monitor import SuspendedError
from soapstone.spec.errors import CorruptionError
from tests.support.bit_flips import flip_random_bit
from tests.support.engines import build_cluster, run_engines, run_reference, use_one_cpu
from tests.support.generations import TIMEOUT_SECONDS, Generations, build_pipeline
from tests.support.jobs import SPARSE_FAMILIES, build_tiny_job
from tests.support.random_cases import draw_case

CASE_COUNT = 24
GROUP_COUNT = 4
LOSS_COUNT = 4


def draw_resident_case(directory, seed):
    """Return a random job and plan, of which most stages can keep work."""
    generator = random.Random(seed)
    families = SPARSE_FAMILIES if seed % 4 == 1 else ("gpt2", "llama", "qwen2")
    precision = "int8" if seed % 3 == 2 else None
    job, plan = draw_case(directory, seed, tuple(families), precision=precision)
    stages = tuple(
        replace(stage, resident_weights=True, resident_accumulators=True)
        if generator.random() < 0.9
        else stage
        for stage in plan.strategy.stages
    )
    strategy = replace(plan.strategy, stages=stages, retains_gradients=generator.random() < 0.7)
    if generator.random() < 0.7:
        strategy = replace(strategy, gradient_exchange="direct")
    return job, replace(plan, strategy=strategy)


def count_messages(job, plan):
    counter = itertools.count()
    with closing(Generations(job)) as generations:
        generations.run_plan(plan, before_delivery=lambda: next(counter))
    return next(counter)


def run_with_losses(job, plan, seed):
    """Return the `Generations` of a run in which nodes are cut off after random messages."""
    generator = random.Random(seed)
    step_message_count = count_messages(job, plan) // job.last_step + 1
    generations = Generations(job)

    def inject_loss():
        if next(counter) == loss_index:
            generations.cut_off(generator.choice(plan.nodes), is_lost=generator.random() < 0.8)
            generator.choice([generations.suspend, generations.continue_step])()

    with closing(generations):
        for index in itertools.count():
            counter = itertools.count()
            loss_index = generator.randrange(3 * step_message_count // 2)
            owners = [
                (count, generator.randrange(len(plan.nodes)) if generator.random() < 0.3 else node)
                for count, node in plan.owners
            ]
            plan = replace(plan, owners=tuple(owners))
            generations.run_plan(plan, seed + index, inject_loss if index < LOSS_COUNT else bool)
            if len(generations.history) == job.last_step:
                return generations


@pytest.mark.parametrize("group", range(GROUP_COUNT))
def test_random_losses_in_random_plans_change_no_bit(tmp_path, group, caplog):
    for seed in range(group, CASE_COUNT, GROUP_COUNT):
        job, plan = draw_resident_case(tmp_path, seed)
        with use_one_cpu():
            generations = run_with_losses(job, plan, seed)
        assert generations.history == run_reference(job), f"seed {seed}"
        assert "unproven" not in caplog.text, f"seed {seed}"


@pytest.mark.parametrize("seed", [2, 5])
def test_losses_in_steps_that_saturate_change_no_bit(tmp_path, monkeypatch, seed):
    """These seeds give int8. Kept work must bring the counts of its saturated terms."""
    monkeypatch.setattr("soapstone.graph.grid._MAX_TERM_LIMIT", 1 << 8)
    job, plan = draw_resident_case(tmp_path, seed)
    job = replace(job, gradient_version=3, skip_steps=(1,) * (seed % 2))
    with use_one_cpu():
        generations = run_with_losses(job, plan, seed)
    assert generations.history == run_reference(job)


@pytest.mark.parametrize("seed", range(3))
def test_losses_in_a_sliced_pipeline_with_a_wide_head_change_no_bit(
    tmp_path, monkeypatch, caplog, seed
):
    monkeypatch.setattr("soapstone.program.slicing.MIN_SLICE_ROWS", 11)
    monkeypatch.setattr("soapstone.program.slicing._MIN_EXPERT_ROW_FRACTION", 1e-3)
    precision = ("fp32", "bf16", "int8")[seed % 3]
    job = build_tiny_job(tmp_path, "olmoe", precision=precision, last_step=2)
    cluster = build_cluster(8)
    problem = Problem(job, cluster)
    shape = PipelineShape(job.max_sample_tokens, 1, 2, "direct")
    layout = PipelineBuilder(Explorer(problem, "search")).build_layout(shape)
    strategy = replace(layout.build_strategy(problem.hardware), retains_gradients=True)
    plan = build_plan(job, cluster, strategy)
    assert plan.schedule.backward_sliced_count and plan.strategy.stages[-1].width == 2
    with use_one_cpu():
        generations = run_with_losses(job, plan, seed)
    assert generations.history == run_reference(job)
    assert "unproven" not in caplog.text


def resize_to_nodes(job, plan, indices, losses_per_second=0.0):
    all_nodes = build_cluster(max(indices) + 1).nodes
    nodes = tuple(all_nodes[index] for index in indices)
    cluster = replace(build_cluster(1), nodes=nodes, losses_per_second=losses_per_second)
    return plan_job(job, cluster, previous=plan, keeps_stages=True)


def run_until_loss(generations, plan, name, failpoint="engine.after_passes", step=2, is_lost=True):
    """Cut off node `name` once all nodes are at `failpoint`. Return each node's finished units."""
    units = {}

    def inject_loss():
        for node in plan.nodes:
            ledger = generations.engines[node].sums.ledger
            units[node] = set(ledger.finished_units if ledger and ledger.step == step else ())
        generations.cut_off(name, is_lost)
        generations.suspend()

    barrier = threading.Barrier(len(plan.nodes), inject_loss, TIMEOUT_SECONDS)

    def wait_for_loss(node, **values):
        if values["step"] == step:
            barrier.wait()
            if plan.nodes[node] == name:  # A lost node does not reach its checks.
                raise SuspendedError

    set_failpoint(failpoint, wait_for_loss)
    generations.run_plan(plan)
    set_failpoint(failpoint, lambda **_: None)
    return units


@pytest.mark.parametrize("failpoint", ["engine.after_passes", "engine.after_update"])
@pytest.mark.parametrize(("stage_count", "lost_index"), [(1, 0), (2, 1), (2, 5)])
def test_survivors_compute_only_the_lost_units(tmp_path, stage_count, lost_index, failpoint):
    job, plan = build_pipeline(tmp_path, stage_count, 4)
    with closing(Generations(job)) as generations:
        units = run_until_loss(generations, plan, f"n{lost_index}", failpoint)
        survivors = [index for index in range(len(plan.nodes)) if index != lost_index]
        generations.run_plan(resize_to_nodes(job, plan, survivors))
    assert generations.history == run_reference(job)
    assert generations.kept_counts == [0, 8 * stage_count - len(units[f"n{lost_index}"])]
    assert generations.kept_counts[1] > 0


@pytest.mark.parametrize("stage_count", [1, 2])
def test_only_a_pipeline_computes_on_in_its_old_mesh(tmp_path, stage_count):
    job, plan = build_pipeline(tmp_path, stage_count, 4)
    with closing(Generations(job)) as generations:
        run_until_loss(generations, plan, "n3")
        assert generations.engines["n0"].can_continue(plan, 0, 1) == (stage_count > 1)


def test_a_change_to_one_stage_keeps_no_unit_of_the_pipeline(tmp_path):
    job, plan = build_pipeline(tmp_path, 2, 3)
    loss_rate = 2 / plan.predicted.step_seconds
    single_stage = resize_to_nodes(job, plan, range(5), loss_rate)
    assert len(single_stage.strategy.stages) == 1
    with closing(Generations(job)) as generations:
        run_until_loss(generations, plan, "n5")
        generations.run_plan(single_stage)
    assert generations.history == run_reference(job)
    assert generations.kept_counts == [0, 0]


def test_sent_sums_are_lost_unless_the_plan_retains_them(tmp_path):
    job, plan = build_pipeline(tmp_path, 1, 4, retains_gradients=False)
    with closing(Generations(job)) as generations:
        run_until_loss(generations, plan, "n3")
        generations.run_plan(resize_to_nodes(job, plan, range(3)))
    assert generations.history == run_reference(job)
    assert generations.kept_counts == [0, 0]


def test_work_that_others_have_repeated_counts_once(tmp_path):
    job, plan = build_pipeline(tmp_path, 1, 4)
    with closing(Generations(job)) as generations:
        first_units = run_until_loss(generations, plan, "n0", is_lost=False)
        smaller_plan = resize_to_nodes(job, plan, [1, 2, 3])
        second_units = run_until_loss(generations, smaller_plan, "n1", is_lost=False)
        assert first_units["n0"] and first_units["n0"] <= set().union(*second_units.values())
        generations.run_plan(resize_to_nodes(job, smaller_plan, range(4)))
    assert generations.history == run_reference(job)
    assert generations.kept_counts[1] > 0


def check_step_is_repeated(job, plan, failpoint, caplog):
    """Lose node 0 before its checks, after `failpoint` has changed its memory in the first step."""
    with closing(Generations(job)) as generations:
        run_until_loss(generations, plan, "n0", step=1)
        set_failpoint(failpoint, lambda **_: None)
        generations.run_plan(resize_to_nodes(job, plan, range(1, len(plan.nodes))))
    assert "step 1 is repeated" in caplog.text
    assert generations.history == run_reference(job)


def test_work_on_wrong_weights_from_a_lost_owner_is_not_kept(tmp_path, caplog):
    def change_weights(node, memory, **_):
        for array in memory["weights"] if node == 0 else ():
            array *= 1.5

    set_failpoint("engine.started", change_weights)
    check_step_is_repeated(*build_pipeline(tmp_path, 1, 4), "engine.started", caplog)


def test_work_on_wrong_activations_from_a_lost_node_is_not_kept(tmp_path, caplog):
    job, plan = build_pipeline(tmp_path, 2, 4)
    plan = replace(plan, owners=tuple((count, node or 1) for count, node in plan.owners))
    threads = {0: None}

    def change_copies(arrays, **_):
        for array in arrays if threading.current_thread() is threads[0] else ():
            array *= 1.5

    set_failpoint(
        "engine.started", lambda node, **_: threads.update({node: threading.current_thread()})
    )
    set_failpoint("weights.resident", change_copies)
    check_step_is_repeated(job, plan, "weights.resident", caplog)


@pytest.mark.parametrize("error_type", [CorruptionError, InterruptedError])
def test_sums_with_a_unit_whose_activations_are_unverified_are_not_kept(tmp_path, error_type):
    """The second unit has a flipped activation, or is interrupted before its check."""
    engines = []
    is_flipped = threading.Event()

    def disturb_second_unit(arrays, **_):
        ledger = engines[0].sums.ledger
        if arrays and ledger and ledger.finished_units and not is_flipped.is_set():
            is_flipped.set()
            flip_random_bit(arrays, random.Random(0), 0)
        if error_type is InterruptedError and is_flipped.is_set() and ledger.partial_units:
            raise InterruptedError

    set_failpoint("pass.starting", disturb_second_unit)
    case = build_pipeline(tmp_path, 1, 1)
    with pytest.raises(error_type):
        run_engines(*case, before_step=lambda _, engine, step: engines.append(engine))
    assert len(engines[0].sums.ledger.finished_units) == 1
    assert not engines[0].kept_work.close_ledger(1)


def test_a_flip_in_kept_sums_is_detected(tmp_path):
    job, plan = build_pipeline(tmp_path, 1, 4)
    with closing(Generations(job)) as generations:
        units = run_until_loss(generations, plan, "n0")
        name = max(plan.nodes[1:], key=lambda name: len(units[name]))
        flip_random_bit(list(generations.engines[name].sums.matrices.values()), random.Random(0))
        with pytest.raises(CorruptionError, match="does not match its checksum"):
            generations.run_plan(resize_to_nodes(job, plan, range(1, 4)))


@pytest.mark.parametrize("strategy_name", ["fsdp", "tensor"])
def test_no_piece_follows_an_abandoned_one_with_transfers(tmp_path, monkeypatch, strategy_name):
    job, _ = build_pipeline(tmp_path, 1, 2)
    strategy = plan_job(job, build_cluster(2), strategy_name).strategy
    strategy = replace(strategy, micro_batch_tokens=job.max_sample_tokens)
    plan = build_plan(job, build_cluster(2), strategy)
    slots = tuple((2,) * len(stage.replicas) for stage in strategy.stages)
    plan = replace(plan, schedule=replace(plan.schedule, slots=slots))
    executors = []

    def interrupt_piece(executor, lane, run):
        executors.append(executor)
        generations.continue_step()
        raise SuspendedError

    monkeypatch.setattr(Executor, "_continue_piece", interrupt_piece)
    with closing(Generations(job)) as generations:
        generations.run_plan(plan)
    assert executors and len(executors) == len(set(executors))
