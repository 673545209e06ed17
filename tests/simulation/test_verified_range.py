"""A verification passes only if it has compared every step that was asked for."""

import pytest

from soapstone.controller.commands.recomputation_commands import verify_job
from soapstone.protocol.api import VerifyRequest
from soapstone.spec.errors import InputError
from tests.support.simulation.actions import wait_until_finished
from tests.support.simulation.recomputation import run_verification
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World


def remove_history_rows(world, steps):
    """Leave the gap that a restore of the metadata can leave."""
    controller = world.controllers[-1]
    read_history = controller.metadata.read_history
    controller.metadata.read_history = lambda *arguments: [
        row for row in read_history(*arguments) if row.metrics.step not in steps
    ]


@pytest.mark.parametrize("is_wrong", [False, True])
def test_steps_without_digests_are_confirmed_by_the_next_step_that_has_one(is_wrong):
    world = World(seed=1, node_count=3)
    world.miscompute = lambda name, step: int(is_wrong and step == 7)
    job_id = world.submit_job(build_job(20))
    world.checker.miscomputed_job_ids.add(job_id)
    wait_until_finished(world, job_id)
    world.miscompute = lambda name, step: 0
    remove_history_rows(world, range(5, 15))
    status = run_verification(world, job_id, 6, 10)
    if is_wrong:
        assert (status.state, status.wrong_step) == ("failed", 5)
    else:
        assert (status.recomputation.matched_step, status.recomputation.error) == (15, None)


def test_a_wider_request_does_not_join_a_narrower_verification():
    world = World(seed=1, node_count=3)
    job_id = world.submit_job(build_job(20))
    wait_until_finished(world, job_id)
    world.run_command(verify_job, job_id, VerifyRequest(None, 10))
    world.run_command(verify_job, job_id, VerifyRequest(2, 8))
    with pytest.raises(InputError, match="is verifying steps 1 to 10"):
        world.run_command(verify_job, job_id, VerifyRequest())
