import time
from functools import partial
from random import Random

import pytest
from msgspec.structs import replace

from soapstone.controller.stragglers.speeds import scale_cluster
from soapstone.planner.planning import find_plan, plan_job
from soapstone.planner.replan.rebalance import rebalance_plan
from soapstone.program.policies.schedule_assignment import ScheduleAssignment
from soapstone.protocol.speed import Speed
from soapstone.runtime import work_meter
from soapstone.runtime.executor import TaskTiming
from soapstone.runtime.monitor import Monitor
from soapstone.spec.plan import Schedule
from tests.support.engines import build_cluster, run_engines, run_reference, use_one_cpu
from tests.support.jobs import build_tiny_job


def propose_schedule(engine, number, schedule):
    engine.propose_assignment(number, partial(ScheduleAssignment, schedule, False)).result()


def route_to_replica(schedule, replica):
    """Return the single-stage `schedule` with every micro-batch on `replica`, one at a time."""
    order = sorted(schedule.order, key=lambda task: (task.micro_batch, task.phase))
    return Schedule(((replica,) * schedule.micro_batch_count,), tuple(order))


def test_nodes_change_schedule_together_once_the_last_one_has_it(tmp_path):
    job = build_tiny_job(tmp_path, last_step=7, global_batch_size=9)
    plan = plan_job(job, build_cluster(3), "data")
    is_busy = {}

    def offer_schedules(index, engine, step):
        is_busy[step - 1, index] = engine.work.gflop_per_core > 0
        if step == 1 + index:
            propose_schedule(engine, 1, route_to_replica(plan.schedule, 0))
        if step == (5 if index else 4):
            propose_schedule(engine, 2, route_to_replica(plan.schedule, 2))

    assert run_engines(job, plan, before_step=offer_schedules) == run_reference(job)
    (first,), _, (last,) = plan.strategy.stages[0].replicas
    busy_nodes = [[index for index in range(3) if is_busy[step, index]] for step in range(1, 7)]
    assert busy_nodes == [[0, 1, 2]] * 3 + [[first]] * 2 + [[last]]


def test_rebalanced_random_strategies_equal_the_reference(tmp_path):
    job = build_tiny_job(
        tmp_path,
        "qwen2",
        packing="document",
        global_batch_size=12,
        validation_token_count=60,
        config={"num_hidden_layers": 1},
        sequence_length=16,
        last_step=3,
        validate_every=2,
    )
    cluster, expected, change_count = build_cluster(5), run_reference(job), 0
    for seed in range(12):
        plan, random = plan_job(job, cluster, "random", seed), Random(seed)
        schedules = [plan.schedule]
        for _ in range(job.last_step):
            speeds = {node.name: Speed(random.choice([0.1, 0.5, 1])) for node in cluster.nodes}
            result = rebalance_plan(job, scale_cluster(cluster, speeds), plan, schedules[-1])
            change_count += result.schedule != schedules[-1]
            schedules.append(result.schedule)

        def offer_schedule(index, engine, step, schedules=schedules):
            propose_schedule(engine, step, schedules[step])

        with use_one_cpu():
            assert run_engines(job, plan, before_step=offer_schedule) == expected, seed
    assert change_count >= 8


def test_a_schedule_that_exceeds_the_arena_is_refused(tmp_path):
    job = build_tiny_job(tmp_path, global_batch_size=9)
    plan = plan_job(job, build_cluster(3), "data")
    predicted = replace(plan.predicted, peak_memory_bytes=0)
    idle_plan = replace(plan, schedule=route_to_replica(plan.schedule, 0), predicted=predicted)
    with pytest.raises(ValueError, match=r"task_bytes=\d+ exceeds the limit of 0"):
        run_engines(
            job, idle_plan, before_step=lambda _, e, __: propose_schedule(e, 1, plan.schedule)
        )


def test_only_workers_without_tasks_probe_their_cpu(tmp_path):
    job = build_tiny_job(tmp_path, last_step=3, global_batch_size=9)
    plan, shares = plan_job(job, build_cluster(3), "data"), {}

    def record_share(index, engine, step):
        shares[index] = engine.work.idle_cpu_share
        propose_schedule(engine, step, route_to_replica(plan.schedule, 0))

    run_engines(job, plan, before_step=record_share)
    assert shares.pop(plan.strategy.stages[0].replicas[0][0]) is None
    assert min(shares.values()) > 0


def test_a_running_step_reports_only_its_own_tasks(tmp_path, monkeypatch):
    monkeypatch.setattr(work_meter, "MIN_PARTIAL_SECONDS", 0.0)
    job = build_tiny_job(tmp_path)
    program = find_plan(job, build_cluster(1), "data").assembly.program
    meter = work_meter.WorkMeter(job, program.lowering.get_templates(0), 1, Monitor())
    start_time = time.monotonic()
    meter.start_step(start_time, is_idle=False)
    earlier, own = (
        TaskTiming(program.schedule.order[0], start, start + 2, 0.5, 1.0, 1.0)
        for start in (start_time - 9, time.monotonic())
    )
    partial, _ = meter.measure_partial_step([earlier, own])
    whole = meter.measure_step(1, [own], start_time, own.stop_time)
    assert partial.busy_seconds == pytest.approx(1.5)
    assert partial.gflop_per_core == whole.gflop_per_core > 0
    assert meter.measure_partial_step([own]) == (None, 0.0)
