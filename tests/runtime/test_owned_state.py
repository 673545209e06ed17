"""The chunks of a closed engine serve the engine of another plan."""

import gc
import weakref

import pytest
from msgspec.structs import replace

from soapstone.failpoints import clear_failpoints, set_failpoint
from soapstone.planner.planning import plan_job
from soapstone.spec.errors import CorruptionError
from tests.support.engines import build_cluster, run_engines, run_reference
from tests.support.jobs import build_tiny_job
from tests.support.stores import wait_until


def interrupt_second_step(job, plan):
    """Return each node's state, and weak references to the arenas, after a failure in step 2."""
    states = {}
    arenas = []

    def record_state(index, engine, step):
        states[index] = engine.state
        arenas.append(weakref.ref(engine.arena.memory))

    def fail_after_passes(step, **_):
        if step == 2:
            wait_until(lambda: [state.step for state in states.values()] == [1] * len(plan.nodes))
            raise InterruptedError

    set_failpoint("engine.after_passes", fail_after_passes)
    with pytest.raises(InterruptedError):
        run_engines(job, plan, before_step=record_state)
    clear_failpoints()
    return [states[index] for index in range(len(plan.nodes))], arenas


def build_plans(job, *names):
    """Return the plans `names`, all with the owners of the first."""
    plans = [plan_job(job, build_cluster(3), name) for name in names]
    return [replace(plan, owners=plans[0].owners) for plan in plans]


@pytest.mark.parametrize("precision", ["fp32", "bf16"])
@pytest.mark.parametrize(
    "names", [("data", "data"), ("data", "tensor"), ("pipeline", "data"), ("fsdp", "pipeline")]
)
def test_another_plan_continues_an_interrupted_step(tmp_path, names, precision):
    job = build_tiny_job(tmp_path, "qwen2", last_step=3, precision=precision)
    first, second = build_plans(job, *names)
    states, arenas = interrupt_second_step(job, first)

    def are_arenas_freed():
        gc.collect()
        return not any(reference() is not None for reference in arenas)

    wait_until(are_arenas_freed)
    assert run_engines(job, second, states=states) == run_reference(job)[1:]


def test_a_change_between_two_engines_is_detected(tmp_path):
    job = build_tiny_job(tmp_path, last_step=2)
    (plan,) = build_plans(job, "data")
    states, _ = interrupt_second_step(job, plan)
    next(iter(states[0].chunks.values())).first_moment[0] += 1
    with pytest.raises(CorruptionError, match="the first moment of chunk"):
        run_engines(job, plan, states=states)


def test_a_plan_with_other_owners_is_refused(tmp_path):
    job = build_tiny_job(tmp_path, last_step=2)
    (plan,) = build_plans(job, "data")
    states, _ = interrupt_second_step(job, plan)
    with pytest.raises(ValueError, match="the plan gives node 0 other chunks"):
        run_engines(job, plan, states=states[::-1])
