"""A request that changes nothing still outranks the commands that a restore may have lost."""

import pytest

from soapstone.client import Client
from tests.simulation.training import build_job
from tests.support.commands import wait_until
from tests.support.threaded_controller import ThreadedController


def update_job(client, job_id):
    client.update_job(job_id, client.get_specification(job_id))


@pytest.mark.parametrize(
    "command", [Client.pause_job, Client.resume_job, Client.cancel_job, update_job]
)
def test_a_repeated_command_adds_a_version(tmp_path, command):
    with ThreadedController(tmp_path) as controller:
        job_id = controller.client.submit_job(build_job())
        writer = controller.call_in_loop(lambda active: active.coordinator.jobs[job_id].writer)
        command(controller.client, job_id)
        wait_until(lambda: writer.is_versioning)
        previous = writer.confirmed
        command(controller.client, job_id)
        assert writer.confirmed.get_settings_version() > previous.get_settings_version()
        is_retained = writer.confirmed.retained_at > previous.retained_at
        assert is_retained == (command is not Client.cancel_job)
