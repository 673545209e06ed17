"""A commit goes to the stores that it concerns, and not to all that the job has ever used."""

from collections import Counter
from functools import partial

from msgspec.structs import replace

from soapstone.controller.commands import job_commands
from soapstone.protocol import api, messages
from soapstone.spec.job import Checkpoint, Resources
from tests.support.simulation.jobs import start_job
from tests.support.simulation.stored_steps import list_stored_steps
from tests.support.simulation.world import World


def test_a_shrunk_job_tells_its_former_nodes_only_when_they_may_delete():
    world = World(seed=1, node_count=12)
    job_id = start_job(world, 21, 1000, checkpoint=Checkpoint(keep_every=20, keep_latest=1))
    machine = world.coordinator.jobs[job_id]
    job = replace(machine.job, resources=Resources(max_nodes=2))
    job_commands.update_job(machine, api.Specification(job))
    world.wait_for_status(job_id, "running", 26)
    counts = Counter()

    def receive_message(name, receive, session, message):
        counts[name] += isinstance(message, messages.Retain)
        receive(session, message)

    for name, agent in world.agents.items():
        agent.receive = partial(receive_message, name, agent.receive)
    world.wait_for_status(job_id, "running", 46)
    assert min(counts[name] for name in machine.run.holdings) >= 19
    assert max(counts[name] for name in world.agents.keys() - machine.run.nodes) <= 4
    assert list_stored_steps(world, job_id)[0] == 40
