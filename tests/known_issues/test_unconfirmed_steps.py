"""Ways in which restored metadata is still served too early."""

import asyncio

import pytest

from soapstone.controller.metadata.layout import Metadata
from tests.controller import test_unconfirmed_jobs
from tests.controller.metadata import test_rollback as rollback
from tests.support.commands import wait_until

restored = test_unconfirmed_jobs.restored


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the step is accepted too early")
def test_a_refused_rebuild_accepts_no_unconfirmed_step(restored):
    controller, job_id, _ = restored
    controller.client.set_draining(["node0", "node1"], True)
    wait_until(lambda: controller.call_in_loop(lambda a: a.coordinator.restoration.is_complete))
    rebuild_status = controller.send_request("POST", f"/jobs/{job_id}/rebuild")[0]
    assert (rebuild_status, controller.send_request("GET", f"/jobs/{job_id}")[0]) == (400, 503)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the copy looks like an upgrade")
def test_a_restored_directory_of_the_first_release_is_no_restart(tmp_path):
    with rollback.open_store(tmp_path, "old") as store:
        store.apply(rollback.Transaction(puts={"term": rollback.encode(rollback.Term(1, "old"))}))
    with rollback.open_store(tmp_path, "copy") as store:
        store.mark.is_upgraded = True  # A copy has a controller's name and no revision too.
        options = rollback.ControllerOptions(directory=tmp_path, secret="secret", token="token")
        asyncio.run(rollback.Controller("copy", options, Metadata(store), None)._win_election())
        assert rollback.read_rollback(store).cause is not rollback.RollbackCause.RESTART
