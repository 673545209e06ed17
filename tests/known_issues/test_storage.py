"""Open bugs of stores and backups."""

import pytest
from msgspec.structs import replace

from soapstone.spec.job import Checkpoint, Resources
from tests.simulation.test_copy_placement import STATE_BYTES
from tests.simulation.test_full_disk_recovery import LimitedDisk
from tests.simulation.test_scenarios import get_latest_key, hold_job, start_job
from tests.simulation.world import World, build_node


@pytest.mark.parametrize(
    "state_count",
    [
        2,
        pytest.param(
            1.2,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the next step's space is reserved"
            ),
        ),
    ],
)
def test_a_paused_job_gets_a_second_rack_on_a_disk_that_fits_its_state(state_count):
    world, capacity_bytes = World(seed=1, node_count=0), int(state_count * STATE_BYTES)
    for index, rack in enumerate("aabb"):
        world.add_node(replace(build_node(f"node{index}", rack=rack), disk_bytes=capacity_bytes))
    job_id = start_job(
        world, 3, 1000, resources=Resources(min_nodes=4), checkpoint=Checkpoint(keep_latest=0)
    )
    hold_job(world, job_id)
    LimitedDisk(world.agents["node2"], job_id, capacity_bytes)
    world.agents.pop("node3").kill()
    world.queue.run_for(300)
    for name in ("node0", "node1"):
        world.agents.pop(name).kill()
    assert world.checker.count_copies(job_id, get_latest_key(world, job_id)) == 1
