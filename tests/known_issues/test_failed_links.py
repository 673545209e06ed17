"""Limits of the avoidance of failed links, in the simulator."""

import itertools

import pytest
from msgspec.structs import replace

from soapstone.spec.job import Model, Resources
from tests.support.simulation.jobs import start_job
from tests.support.simulation.world import World, build_node

SETTLING_SECONDS = 120
OBSERVED_SECONDS = 600
LARGE_MEMORY_BYTES = 2**33


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it takes unlinked nodes again")
def test_a_job_that_fits_on_neither_side_of_a_failed_link_waits_without_attempts():
    world = World(seed=1, node_count=4)
    job_id = start_job(world, last_step=100_000, resources=Resources(min_nodes=4))
    world.network.blocked |= set(itertools.product(["node0", "node1"], ["node2", "node3"]))
    world.queue.run_for(SETTLING_SECONDS)
    generation = world.get_status(job_id).generation
    world.queue.run_for(OBSERVED_SECONDS)
    assert world.get_status(job_id).generation == generation


@pytest.mark.parametrize(
    "is_cut",
    [
        False,
        pytest.param(
            True, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="no relay")
        ),
    ],
)
def test_a_job_loads_its_step_through_a_node_that_reaches_both_sides(is_cut):
    """Only the nodes that join later fit the job, and only `relay` reaches them and the holders."""
    world = World(seed=1, node_count=0)
    for name in ("worker", "holder0", "holder1"):
        memory_bytes = LARGE_MEMORY_BYTES if name == "worker" else 2**30
        world.add_node(replace(build_node(name), memory_bytes=memory_bytes))
    model = Model({"min_plan_nodes": 1, "node_memory_bytes": LARGE_MEMORY_BYTES})
    job_id = start_job(world, last_step=100_000, model=model)
    world.agents["worker"].kill()
    world.queue.run_for(SETTLING_SECONDS)
    step = world.get_status(job_id).step
    if is_cut:
        world.network.blocked |= set(
            itertools.product(["holder0", "holder1"], ["large0", "large1"])
        )
    world.add_node(build_node("relay"))
    for name in ("large0", "large1"):
        world.add_node(replace(build_node(name), memory_bytes=LARGE_MEMORY_BYTES))
    world.queue.run_for(OBSERVED_SECONDS if is_cut else SETTLING_SECONDS)
    assert world.get_status(job_id).step > step
