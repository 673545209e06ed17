"""Jobs that are submitted before any node has joined are checked once the nodes are there."""

import pytest
from msgspec.structs import replace

from soapstone.client import Client
from soapstone.controller.planning.sizing import size_job
from soapstone.controller.timeouts import Timeouts
from soapstone.protocol.api import Specification
from soapstone.protocol.messages import Heartbeat
from soapstone.protocol.registry import Limits
from soapstone.spec.job import Checkpoint, Model, Resources
from tests.support.commands import wait_until
from tests.support.controllers import ControllerProcess
from tests.support.engines import build_cluster
from tests.support.jobs import build_tiny_job
from tests.support.stub_nodes import run_stub_nodes

pytestmark = pytest.mark.process


def test_early_jobs_are_checked_for_fit_and_quotas(tmp_path):
    job = build_tiny_job(tmp_path / "data")
    huge = Model(job.model.config | {"hidden_size": 6 * 4096, "intermediate_size": 2**16})
    heartbeats = dict.fromkeys(build_cluster(3).nodes, Heartbeat())
    options = {
        "data_roots": (str(tmp_path / "data"),),
        "expected_node_count": 3,
        "timeouts": Timeouts(silence_seconds=600, stall_seconds=600),
    }
    with ControllerProcess(tmp_path, **options) as controller:
        operator = controller.client
        token = operator.add_user("ada", Limits(storage_quota_bytes=1000))
        waiting = operator.submit_job(replace(job, resources=Resources(min_nodes=4)))
        unfit = operator.submit_job(replace(job, model=huge))
        over_quota = Client(controller.address, token, 120).submit_job(job)
        with run_stub_nodes(wait_until(controller.find_channel_address), heartbeats):
            wait_until(lambda: all(operator.get_status(i).is_final for i in (unfit, over_quota)))
            wait_until(lambda: operator.get_status(waiting).state == "paused")
            statuses = [operator.get_status(job_id) for job_id in (waiting, unfit, over_quota)]
    assert [(status.state, status.is_input_error) for status in statuses] == [
        ("paused", False),
        ("failed", True),
        ("failed", True),
    ]
    assert "3 nodes can compute, but the job needs 4" in statuses[0].reason
    assert "does not fit" in statuses[1].reason
    assert "of the quota of 1000 B" in statuses[2].reason


def test_a_sizing_includes_the_longest_redo_log(tmp_path):
    def size_interval(interval):
        job = build_tiny_job(tmp_path, checkpoint=Checkpoint(snapshot_every=interval))
        return size_job(Specification(job), build_cluster(2))

    assert size_interval(1).log_bytes == 0
    # A mean of 1.5 gradients of 4 bytes a parameter, beside a state of 12.
    assert 12 * size_interval(4).log_bytes == 6 * size_interval(4).state_bytes
