"""A request that changes nothing still outranks the commands that a restore may have lost."""

import pytest

from soapstone.client import Client
from soapstone.controller.job.record_size import MAX_UNPINNED_NAME_COUNT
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
        assert (writer.confirmed.updated_at > previous.updated_at) == (command is update_job)
        has_requested_state = writer.confirmed.state_requested_at > previous.state_requested_at
        assert has_requested_state == (command is not update_job)


def test_the_record_has_the_last_unpinned_names(tmp_path):
    names = [f"pin{index}" for index in range(MAX_UNPINNED_NAME_COUNT + 1)]
    with ThreadedController(tmp_path) as controller:
        job_id = controller.client.submit_job(build_job())
        writer = controller.call_in_loop(lambda active: active.coordinator.jobs[job_id].writer)
        wait_until(lambda: writer.is_versioning)
        previous = writer.confirmed
        for name in names:
            controller.client.unpin_step(job_id, name)
        assert [name for _, name in writer.confirmed.unpinned_names] == names[1:]
        assert writer.confirmed.lineage != previous.lineage
