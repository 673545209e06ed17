"""A takeover keeps its term however long the jobs take to decode, and serves nobody until then."""

import asyncio

from soapstone.control.active import ActiveController
from soapstone.control.controller import Controller
from soapstone.control.metadata import Metadata
from soapstone.control.options import ControllerOptions
from soapstone.control.sqlite_store import SqliteStore
from tests.support.commands import wait_until
from tests.support.controllers import SECRET, TIMEOUTS, TOKEN


def test_pulse_continues_while_jobs_are_decoded(tmp_path, monkeypatch):
    metadata = Metadata(SqliteStore(tmp_path / "metadata.sqlite"))
    options = ControllerOptions(directory=tmp_path, secret=SECRET, token=TOKEN, timeouts=TIMEOUTS)
    controller, pulses = Controller("controller", options, metadata, None), set()

    def has_seen_three_pulses():
        assert controller.active is None
        pulses.add(metadata.read_leadership().pulse)
        return len(pulses) == 3

    async def take_over():
        async with asyncio.timeout(60), asyncio.TaskGroup() as group:
            task = group.create_task(controller.run())
            while controller.active is None:
                await asyncio.sleep(0.01)
            task.cancel()

    monkeypatch.setattr(
        ActiveController, "add_jobs", lambda *_: wait_until(has_seen_three_pulses, 30)
    )
    asyncio.run(take_over())
    assert len(pulses) == 3
