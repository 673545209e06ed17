"""A new controller, as in each Slurm allocation, knows the commit times only of stored steps."""

import pytest

from soapstone.controller.nodes.check_ledger import CheckLedger
from tests.support.simulation.faulty_nodes import quarantine_node, start_job_on_faulty_node
from tests.support.simulation.world import World


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it rounds down to a kept step")
def test_a_new_controller_suspects_no_step_from_before_the_stored_clean_time():
    world = World(seed=1, node_count=3)
    job_id = start_job_on_faulty_node(world)
    latest = world.coordinator.jobs[job_id].record.latest
    world.coordinator.queue.update_registry(
        clean_times={"node0": latest.checkpoint.row.committed_at}
    )
    world.coordinator.membership.checks = CheckLedger()
    quarantine_node(world)
    assert world.coordinator.jobs[job_id].record.suspect_steps[0] == latest.step
