"""A limit of `update_job`: it cannot see from which read a program has computed a value."""

import pytest
from msgspec.structs import replace

from soapstone.client import Client, UpdateConflictError
from tests.support.controllers import TOKEN
from tests.support.jobs import build_tiny_job
from tests.support.threaded_controller import ThreadedController


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="a deliberate change is the same call"
)
def test_a_value_from_an_old_read_is_refused_in_a_fresh_specification(tmp_path):
    def set_name(specification, name):
        return replace(specification, job=replace(specification.job, name=name))

    with ThreadedController(tmp_path) as controller:
        client = controller.client
        job_id = client.submit_job(build_tiny_job(tmp_path))
        old_name = client.get_job(job_id).name
        Client(controller.address, TOKEN).modify_job(job_id, lambda old: set_name(old, "other"))
        with pytest.raises(UpdateConflictError):
            client.update_job(job_id, set_name(client.get_specification(job_id), f"{old_name}+"))
