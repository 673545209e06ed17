"""The planner's processes."""

import asyncio
import errno
import subprocess
import sys
from types import SimpleNamespace

import psutil
import pytest
from msgspec.structs import replace

from soapstone.controller.environment import PlanFailure, PlanRequest
from soapstone.controller.planning.planner_process import answer_request
from soapstone.controller.planning.planners import COMMAND, PlannerPool, Planners
from soapstone.models.build import build_graph
from soapstone.protocol.api import Planning, Specification
from soapstone.protocol.encoding import (
    compress_value,
    decompress_broadcast,
)
from soapstone.protocol.ranges import iterate_chunks
from soapstone.protocol.record import Sizing
from soapstone.protocol.speed import Speed
from soapstone.spec.cluster import Cluster
from soapstone.spec.plan import Plan
from soapstone.transport.frames import encode_frame
from tests.support.jobs import build_tiny_job
from tests.support.simulation.world import build_node

pytestmark = pytest.mark.process


@pytest.fixture
def job(tmp_path):
    return build_tiny_job(tmp_path)


def build_request(job, names, planning, previous=None):
    return PlanRequest(
        job_id="job",
        specification=compress_value(Specification(job, planning)),
        cluster=Cluster(tuple(map(build_node, names))),
        previous=previous,
        is_background=False,
    )


def test_a_given_plan_is_used_and_repaired_once_it_has_lost_a_node(job):
    async def request_plans():
        pool = PlannerPool(COMMAND, 1)
        first = await pool.plan(build_request(job, "abc", Planning("data")))
        given = Planning(plan=decompress_broadcast(first.plan, Plan))
        requests = [("xyz", given), ("xy", given), ("ab", given, first.plan)]
        results = [await pool.plan(build_request(job, *arguments)) for arguments in requests]
        await pool.close()
        return first, *results

    first, adapted, refused, repaired = asyncio.run(request_plans())
    owned = sorted(chunk for ranges in first.owned_chunks for chunk in iterate_chunks(ranges))
    assert owned == list(range(len(build_graph(job).chunks)))
    assert sum(first.owned_bytes) == first.state_bytes and min(first.owned_bytes) > 0
    assert (adapted.nodes, adapted.owned_chunks) == (("x", "y", "z"), first.owned_chunks)
    assert refused.is_input_error
    assert set(repaired.nodes) <= {"a", "b"}


def test_a_process_that_ends_gives_a_failure(job):
    pool = PlannerPool((sys.executable, "-c", "pass"), 1)
    result = asyncio.run(pool.plan(build_request(job, "ab", Planning())))
    assert isinstance(result, PlanFailure)
    assert not result.is_input_error


def test_processes_that_ended_while_idle_fail_no_request(job):
    async def request_plan():
        pool = PlannerPool(COMMAND, 3)
        for _ in range(3):
            await pool.start_process()
        for process in pool._idle:
            process.kill()
            await process.wait()
        result = await pool.plan(build_request(job, "ab", Planning("data")))
        await pool.close()
        return result

    assert asyncio.run(request_plan()).nodes == ("a", "b")


def test_concurrent_requests_each_start_a_process(job):
    async def request_plans():
        pool = PlannerPool(COMMAND, 2)
        request = build_request(job, "ab", Planning("data"))
        results = await asyncio.gather(pool.plan(request), pool.plan(request))
        await pool.close()
        return results

    assert [result.nodes for result in asyncio.run(request_plans())] == [("a", "b")] * 2


@pytest.mark.parametrize(("crash_count", "is_answered"), [(2, True), (3, False)])
def test_sizing_is_repeated_after_a_planner_crash(monkeypatch, crash_count, is_answered):
    crash = PlanFailure("the planner ended with status -9", is_input_error=False)
    refusal = PlanFailure("the model does not fit", is_input_error=True)
    results = iter([crash] * crash_count + [refusal])

    async def answer_request(pool, request):
        return next(results)

    monkeypatch.setattr(PlannerPool, "plan", answer_request)
    assert asyncio.run(Planners().size_job(None)) == (refusal if is_answered else crash)


def test_a_cancelled_request_kills_its_process(job):
    async def cancel_request():
        pool = PlannerPool((sys.executable, "-c", "import time; time.sleep(1000)"), 1)
        before = set(psutil.Process().children())
        await pool.start_process()
        (process,) = set(psutil.Process().children()) - before
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(pool.plan(build_request(job, "ab", Planning())), 0.1)
        return process

    assert not asyncio.run(cancel_request()).is_running()


def test_a_frozen_process_is_killed_and_replaced(job):
    async def request_plans():
        pool = PlannerPool(COMMAND, 1, stall_seconds=3.0)
        before = set(psutil.Process().children())
        await pool.start_process()
        (process,) = set(psutil.Process().children()) - before
        process.suspend()
        results = [await pool.plan(build_request(job, "ab", Planning("data"))) for _ in range(2)]
        await pool.close()
        return process, *results

    process, failure, outline = asyncio.run(request_plans())
    assert failure == PlanFailure("the planner was killed: it used no CPU time for 3 s", False)
    assert not process.is_running()
    assert outline.nodes == ("a", "b")


def test_a_process_in_an_endless_loop_is_killed_at_the_time_limit(job):
    pool = PlannerPool((sys.executable, "-c", "while True: pass"), 1, 2.0, time_limit_seconds=3.0)
    result = asyncio.run(pool.plan(build_request(job, "ab", Planning())))
    assert result == PlanFailure("the planner was killed: it gave no answer in 3 s", False)


@pytest.mark.parametrize("sent_bytes", [2, 100, None])
def test_a_planner_whose_controller_has_ended_exits_without_a_traceback(job, sent_bytes):
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    with subprocess.Popen(COMMAND, **pipes) as process:
        process.stdout.close()
        process.stdin.write(encode_frame(build_request(job, "ab", Planning("data")))[:sent_bytes])
        process.stdin.close()
        assert process.stderr.read() == b""


def test_slow_first_plans_leave_a_planner_to_a_repair(monkeypatch):
    async def answer_only_repairs(pool, request):
        async with pool._slots:
            if request.previous is None:
                await asyncio.Event().wait()
            return request.previous

    async def request_repair():
        planners = Planners()
        first = SimpleNamespace(is_forecast=False, is_background=False, previous=None, user="a")
        tasks = [asyncio.create_task(planners.plan(first)) for _ in range(10)]
        await asyncio.wait(tasks, timeout=0.01)
        repair = SimpleNamespace(is_forecast=False, is_background=False, previous=b"plan")
        return await asyncio.wait_for(planners.plan(repair), 5)

    monkeypatch.setattr(PlannerPool, "plan", answer_only_repairs)
    assert asyncio.run(request_repair()) == b"plan"


def test_one_users_searches_delay_no_sizing_and_no_other_users_search(monkeypatch):
    started_users = []

    async def answer_unless_slow(pool, request):
        async with pool._slots:
            started_users.append(request.user)
            if request.user == "busy":
                await asyncio.Event().wait()
            return Sizing(1, None, 0, 0.0)

    async def send_requests():
        planners = Planners()
        busy, other = (
            SimpleNamespace(is_forecast=False, is_background=False, previous=None, user=user)
            for user in ("busy", "other")
        )
        tasks = [asyncio.create_task(planners.plan(busy)) for _ in range(20)]
        await asyncio.sleep(0)
        await asyncio.wait_for(planners.size_job(other), 60)
        await asyncio.wait_for(planners.plan(other), 60)
        tasks[0].cancel()
        while len(started_users) < 7:
            await asyncio.sleep(0)

    monkeypatch.setattr(PlannerPool, "plan", answer_unless_slow)
    asyncio.run(send_requests())
    assert started_users[:7] == ["busy"] * 4 + ["other"] * 2 + ["busy"]


def test_a_repair_outlasts_failed_starts_and_killed_planners(job, monkeypatch):
    create_process = asyncio.create_subprocess_exec
    faults = ["kill"] * 4 + ["ENOMEM"]

    async def create_faulty_process(*arguments, **options):
        if (fault := faults.pop() if faults else None) == "ENOMEM":
            raise OSError(errno.ENOMEM, "Cannot allocate memory")
        command = ("sh", "-c", "head -c 1 >/dev/null; kill -9 $$") if fault else arguments
        return await create_process(*command, **options)

    async def request_repair():
        planners = Planners()
        result = await planners.plan(build_request(job, "ab", Planning("data"), first.plan))
        await planners.close()
        return result

    first = answer_request(build_request(job, "abc", Planning("data")))
    monkeypatch.setattr(asyncio, "create_subprocess_exec", create_faulty_process)
    assert set(asyncio.run(request_repair()).nodes) <= {"a", "b"} and not faults


def test_an_eviction_is_compared_with_the_running_plan_at_the_measured_speeds(job):
    running = answer_request(build_request(job, "abc", Planning("data")))
    request = build_request(job, "abc", Planning(), running.plan)
    request = replace(request, running=running.plan, speeds={"a": Speed(cpu=0.01)})
    without_slow, without_fast = (
        answer_request(replace(request, omitted_nodes=(name,))) for name in "ab"
    )
    assert (without_slow.nodes, without_fast.nodes) == (("b", "c"), ("a", "c"))
    assert without_slow.running_step_seconds == without_fast.running_step_seconds
    assert 10 * without_slow.step_seconds < without_fast.step_seconds
