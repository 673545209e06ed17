"""Open bugs of requests, and of a controller's start."""

from contextlib import suppress

import pytest
from msgspec.structs import replace

from soapstone.client import Client, UpdateConflictError
from soapstone.controller.metadata.high_water_mark import HighWaterMark
from soapstone.protocol.api import Planning, Specification
from tests.controller.metadata.test_file_lists import build_sweep_job
from tests.controller.test_prefetch import RecordingStore
from tests.support.controllers import TOKEN
from tests.support.jobs import build_tiny_job
from tests.support.threaded_controller import ThreadedController


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a term begins with all lists loaded")
def test_a_restarted_controller_serves_before_it_has_read_the_lists_of_waiting_jobs(tmp_path):
    with ThreadedController(tmp_path) as controller:
        for corpus in "abc":
            controller.client.submit_job(build_sweep_job(0, corpus))
    store = RecordingStore(
        tmp_path / "metadata.sqlite", HighWaterMark(tmp_path / "revision", "controller")
    )
    with ThreadedController(tmp_path, store):
        assert len([key for key in store.read_keys if key.startswith("file-lists/")]) < 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="changed options name no read")
def test_changed_planning_options_of_an_earlier_read_undo_no_update(tmp_path):
    with ThreadedController(tmp_path) as controller:
        client, other = controller.client, Client(controller.address, TOKEN)
        job_id = client.submit_job(build_tiny_job(tmp_path))
        planning = replace(client.get_specification(job_id).planning, strategy="fsdp")
        other.modify_job(job_id, lambda old: replace(old, planning=Planning(search_seed=7)))
        with suppress(UpdateConflictError):
            client.update_job(job_id, Specification(client.get_job(job_id), planning))
        assert client.get_specification(job_id).planning.search_seed == 7
