"""A job grows and shrinks at a commit, and keeps its workers."""

from soapstone.spec.job import Resources
from tests.support.simulation.jobs import finish_job, start_job
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World, build_node


def record_plan_requests(world):
    requests = []
    controller = world.controllers[-1]
    request_plan = controller.request_plan
    controller.request_plan = lambda request: (requests.append(request), request_plan(request))
    return requests


def test_one_new_node_of_many_joins_the_running_stages_without_a_search():
    world = World(seed=1, node_count=24)
    job_id = start_job(world, last_step=900)
    requests = record_plan_requests(world)
    world.add_node(build_node("new"))
    world.run_until(lambda: "new" in world.coordinator.membership.members)
    status = world.wait_for_status(job_id, min_step=world.get_status(job_id).step + 3)
    assert (status.latest.node_count, status.recovery_count) == (25, 0)
    assert requests[0].keeps_stages


def test_a_job_that_yields_a_node_keeps_its_stages():
    world = World(seed=1, node_count=6)
    job_id = start_job(world, last_step=40)
    requests = record_plan_requests(world)
    urgent = build_job(3, seed=2, resources=Resources(max_nodes=1, priority=1))
    finish_job(world, world.submit_job(urgent, "urgent"))
    assert next(request for request in requests if request.job_id == job_id).keeps_stages
    assert finish_job(world, job_id).recovery_count == 0
