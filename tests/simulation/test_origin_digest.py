"""A resumed job loads only the weights that it was submitted with."""

import pytest
from msgspec.structs import replace

from soapstone.protocol.record import Origin
from soapstone.spec.errors import InputError
from tests.support.simulation.actions import wait_until_finished
from tests.support.simulation.faulty_nodes import build_child, train_parent
from tests.support.simulation.training import compute_reference_digest
from tests.support.simulation.world import World


def test_a_submission_may_copy_the_origin_digest_of_its_parent_but_name_no_other():
    world = World(seed=1, node_count=3)
    first_id = train_parent(world, wrong_steps=())
    job = build_child(20, origin_digest=compute_reference_digest(1, 20))
    second_id = world.submit_job(job, "second", Origin(first_id, 20))
    wait_until_finished(world, second_id)
    job = build_child(23, origin_digest=job.origin_digest)
    origin = Origin(second_id, 23)
    with pytest.raises(InputError, match="has other weights"):
        world.submit_job(replace(job, origin_digest="other"), "third", origin)
    assert world.wait_for_status(world.submit_job(job, "third", origin), "finished").step == 26


@pytest.mark.parametrize("is_trained_again", [False, True])
def test_a_job_without_an_origin_digest_starts_only_from_an_earlier_step(is_trained_again):
    world = World(seed=1, node_count=3)
    parent_id = train_parent(world, wrong_steps=())
    job_id = world.submit_job(build_child(20), "child", Origin(parent_id, 20))

    def forget_digest(machine):
        """An earlier release recorded none. A restore may have made the parent repeat the step."""
        submitted_at = 0.0 if is_trained_again else machine.record.submitted_at
        machine.writer.update(origin_digest=None, submitted_at=submitted_at)

    world.run_command(forget_digest, job_id)
    status = world.wait_for_status(job_id, "failed" if is_trained_again else "finished")
    assert status.step == (20 if is_trained_again else 23)
    assert ("trained again" in (status.reason or "")) == is_trained_again
