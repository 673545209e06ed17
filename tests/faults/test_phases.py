"""Each kind of process is killed or frozen at each phase, and training continues without it."""

import contextlib

import pytest

from soapstone.spec.job import Checkpoint
from tests.support.faults.scenario import ENDLESS_STEP_COUNT, FULL_STATE_INTERVAL, REDO_LOG_INTERVAL
from tests.support.jobs import build_tiny_job

PHASE_GROUPS = {
    "step": ("compute", "reduce", "update"),
    "commit": ("before_fsync", "after_fsync", "before_commit", "after_commit", "delete"),
    "recovery": ("raise_generation", "fence", "plan", "load", "copy"),
}
PHASES_WITHOUT_WORKERS = ("raise_generation", "fence", "plan")
STRATEGIES = {"step": "pipeline", "commit": "data", "recovery": "fsdp"}
# Each role meets both durable formats, and a kill of a node's process meets both.
FAULTS = [
    *(("kill", role, REDO_LOG_INTERVAL) for role in ("worker", "agent", "controller", "etcd")),
    *(("freeze", role, FULL_STATE_INTERVAL) for role in ("worker", "agent", "controller", "etcd")),
    *(("kill", role, FULL_STATE_INTERVAL) for role in ("worker", "agent")),
]


def find_target(scenario, role):
    if role == "controller":
        return scenario.cluster.find_active_controller()
    if role == "etcd":
        return scenario.cluster.find_etcd_leader()
    return scenario.find_computing_node()


def run_phase(scenario, action, role, phase):
    """Inject `action` into `role` during `phase`. A recovery phase needs an earlier fault."""
    cluster = scenario.cluster
    first_target = scenario.find_computing_node()
    if phase == "copy":  # A node that has just joined the plan holds nothing before a commit.
        scenario.wait_for_status(lambda status: status.latest.generation == status.generation)
    target = find_target(scenario, role)
    with contextlib.ExitStack() as fault:
        with cluster.set_breakpoint(phase) as wait_for_member:
            with contextlib.ExitStack() as first_fault:
                if phase in PHASE_GROUPS["recovery"]:
                    # A switch of plans may just have ended the worker that is to be killed.
                    scenario.wait_until(
                        lambda: first_target.list_workers() or not cluster.is_armed(phase)
                    )
                    first_role = "agent" if phase == "copy" else "worker"
                    first_fault.enter_context(
                        scenario.inject_fault("kill", first_role, first_target)
                    )
                held_member = wait_for_member()
            if role in ("worker", "agent") and held_member in cluster.nodes:
                target = held_member
            if role == "worker" and not target.list_workers():
                target = scenario.find_computing_node()
            fault.enter_context(scenario.inject_fault(action, role, target))
        scenario.wait_for_progress()
    scenario.wait_for_nodes()
    scenario.wait_for_progress()


@pytest.mark.parametrize("group", PHASE_GROUPS)
@pytest.mark.parametrize(("action", "role", "snapshot_interval"), FAULTS)
def test_fault_at_each_phase(create_scenario, tmp_path, action, role, group):
    checkpoint = Checkpoint(keep_every=4, keep_latest=3)
    scenario = create_scenario(
        job=build_tiny_job(tmp_path, "gpt2", last_step=ENDLESS_STEP_COUNT, checkpoint=checkpoint),
        strategy=STRATEGIES[group],
        controller_count=3 if role in ("controller", "etcd") else 1,
    )
    scenario.wait_for_progress()
    for phase in PHASE_GROUPS[group]:
        if role != "worker" or phase not in PHASES_WITHOUT_WORKERS:
            run_phase(scenario, action, role, phase)
    scenario.check_promises()
