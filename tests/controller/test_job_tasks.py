"""An exception in a background task of one job fails that job, and does not end the term."""

import asyncio
from types import SimpleNamespace

from soapstone.controller.commands import job_commands
from soapstone.controller.events.log import EventLog
from soapstone.controller.metadata.layout import Metadata
from soapstone.controller.metadata.sqlite_store import SqliteStore
from soapstone.controller.options import ControllerOptions
from soapstone.controller.term.election import Controller
from soapstone.operations.etcd_checks import assess_metadata
from soapstone.protocol import api
from tests.support.controllers import SECRET, TIMEOUTS, TOKEN
from tests.support.simulation.training import build_job
from tests.support.threaded_controller import ThreadedController


async def raise_error(request):
    raise RecursionError("injected")


def test_an_exception_while_planning_fails_only_its_job(tmp_path):
    options = ControllerOptions(
        directory=tmp_path, secret=SECRET, token=TOKEN, timeouts=TIMEOUTS, has_stored_replicas=False
    )
    metadata = Metadata(SqliteStore(tmp_path / "metadata.sqlite"))
    controller = Controller("controller", options, metadata, SimpleNamespace(plan=raise_error))

    async def plan_first_job():
        async with asyncio.timeout(60), asyncio.TaskGroup() as group:
            task = group.create_task(controller.run())
            while (active := controller.active) is None:
                await asyncio.sleep(0.01)
            submissions = [api.Submission(api.Specification(build_job()), key) for key in "ab"]
            failing, other = [job_commands.submit_job(active.coordinator, s) for s in submissions]
            active.request_plan(
                SimpleNamespace(
                    job_id=failing.record.job_id, is_forecast=False, is_background=False
                )
            )
            await active.wait_until(lambda: not failing.is_active)
            await active.confirm_changes(failing.writer)
            await active.verify_term()
            task.cancel()
        return failing, other

    failing, other = asyncio.run(plan_first_job())
    assert (failing.record.state, other.is_active) == ("failed", True)
    assert failing.record.reason.endswith("RecursionError('injected')")


def test_a_loop_of_the_term_starts_again_after_an_exception(tmp_path, monkeypatch):
    load_blocks = EventLog._load_blocks

    async def raise_once(log):
        monkeypatch.setattr(EventLog, "_load_blocks", load_blocks)
        await raise_error(log)

    monkeypatch.setattr(EventLog, "_load_blocks", raise_once)
    with ThreadedController(tmp_path) as controller:
        assert [event.kind for event in controller.client.list_events()] == ["controller_started"]
        (finding,) = assess_metadata(controller.client.get_metadata_health())
        assert "store_events_forever: RecursionError('injected')" in finding.message
