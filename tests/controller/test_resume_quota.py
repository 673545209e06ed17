"""A job that has ended passes the quotas again before it trains."""

import pytest
from msgspec.structs import replace

from soapstone.client import Client
from soapstone.protocol.registry import Limits
from soapstone.spec.errors import InputError
from soapstone.spec.job import Resources
from tests.support.controllers import ControllerProcess
from tests.support.jobs import build_tiny_job

pytestmark = pytest.mark.process


def test_cancel_update_and_resume_do_not_bypass_a_quota(tmp_path):
    job = build_tiny_job(tmp_path / "data")
    with ControllerProcess(tmp_path, data_roots=(str(tmp_path / "data"),)) as controller:
        token = controller.client.add_user("ada", Limits(node_quota=1))
        client = Client(controller.address, token, 120)
        job_id = client.submit_job(job)
        client.cancel_job(job_id)
        wide_job = replace(job, resources=Resources(min_nodes=2))
        client.update_job(job_id, replace(client.get_specification(job_id), job=wide_job))
        with pytest.raises(InputError, match="node quota of user ada is 1"):
            client.resume_job(job_id)
        assert client.get_status(job_id).state == "cancelled"
        controller.client.set_limits("ada", Limits(node_quota=2))
        assert not client.resume_job(job_id).is_final
