"""The pins that the controller makes take none from those of users."""

import pytest

from soapstone.controller.commands import job_commands
from soapstone.protocol.api import PinRequest, Specification, Submission
from soapstone.protocol.record import Origin
from soapstone.spec.errors import InputError
from soapstone.spec.job import Checkpoint
from tests.support.simulation.shared_cluster import submit_job
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World


def test_kept_steps_origins_and_requested_pins_have_separate_limits():
    def submit_child(key, step):
        specification = Specification(build_job(111, start_step=step))
        submission = Submission(specification, key, origin=Origin(job_id, step))
        job_commands.submit_job(world.coordinator, submission)

    world = World(seed=1, node_count=2)
    checkpoint = Checkpoint(keep_every=1, keep_latest=64, keep_steps=tuple(range(1, 33)))
    job_id = submit_job(world, "operator", last_step=110, checkpoint=checkpoint)
    for index in range(4):  # With these steps, over 100 different ones are stored.
        world.wait_for_status(job_id, min_step=33 + index)
        job_commands.pin_step(world.coordinator.jobs[job_id], f"pin{index}", PinRequest(33 + index))
    world.wait_for_status(job_id, "finished")
    machine = world.coordinator.jobs[job_id]
    steps = [stored.step for stored in machine.record.list_checkpoints()]
    for index in range(100):
        submit_child(str(index), steps[index])
        job_commands.pin_step(machine, f"pin{index}", PinRequest())
    job_commands.pin_step(machine, "pin0", PinRequest())
    with pytest.raises(InputError, match=r"maximum of 100 pins$"):
        job_commands.pin_step(machine, "pin100", PinRequest())
    with pytest.raises(InputError, match="maximum of 100 pins for resumed jobs"):
        submit_child("new step", steps[100])
    submit_child("shared step", steps[0])
    assert len(machine.record.pins) == 64 + 32 + 100 + 100
