"""Real workers keep their processes, and finish a step with the work that they have."""

import pytest

from tests.support.faults.scenario import ENDLESS_STEP_COUNT, REDO_LOG_INTERVAL
from tests.support.generations import build_pipeline


@pytest.mark.parametrize(("action", "role"), [("kill", "agent"), ("freeze", "worker")])
@pytest.mark.parametrize("snapshot_interval", [REDO_LOG_INTERVAL])
def test_a_loss_at_the_barrier_costs_only_the_lost_units(create_scenario, tmp_path, action, role):
    job, plan = build_pipeline(tmp_path, 1, 4, last_step=ENDLESS_STEP_COUNT)
    scenario = create_scenario(job=job, strategy="search", plan=plan)
    cluster = scenario.cluster
    status = scenario.pause_job()
    with cluster.set_breakpoint("reduce") as wait_for_member:
        scenario.client.resume_job(status.job_id)
        target = wait_for_member()
        survivors = [node for node in cluster.nodes if node is not target]
        workers = [node.list_workers() for node in survivors]
        with scenario.inject_fault(action, role, target):
            scenario.wait_for_progress()
            assert [node.list_workers() for node in survivors] == workers
    logs = "".join(node.log_path.read_text() for node in cluster.nodes)
    assert f"step {status.step + 1} builds on" in logs and "unproven" not in logs
    scenario.wait_for_nodes()
    scenario.check_promises()
