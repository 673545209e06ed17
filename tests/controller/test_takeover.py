"""A takeover keeps its term however long the jobs take to decode, and serves nobody until then."""

import asyncio
import gc
import logging
import threading

import pytest

from soapstone.controller.commands import job_commands
from soapstone.controller.metadata.layout import Metadata
from soapstone.controller.metadata.sqlite_store import SqliteStore
from soapstone.controller.metadata.store import DeposedError, MetadataUnavailableError
from soapstone.controller.options import ControllerOptions
from soapstone.controller.term.active import ActiveController
from soapstone.controller.term.election import Controller
from soapstone.protocol.api import Specification, Submission
from tests.support.commands import wait_until
from tests.support.controllers import SECRET, TIMEOUTS, TOKEN
from tests.support.simulation.training import build_job


@pytest.fixture
def metadata(tmp_path):
    return Metadata(SqliteStore(tmp_path / "metadata.sqlite"))


@pytest.fixture
def controller(tmp_path, metadata):
    options = ControllerOptions(directory=tmp_path, secret=SECRET, token=TOKEN, timeouts=TIMEOUTS)
    return Controller("controller", options, metadata, None)


def test_pulse_continues_while_jobs_are_decoded(controller, metadata, monkeypatch):
    pulses = set()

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


def test_pulse_continues_while_every_record_write_is_blocked(controller, metadata, monkeypatch):
    may_write = threading.Event()
    pulses = set()

    def has_seen_three_pulses():
        pulses.add(metadata.read_leadership().pulse)
        return len(pulses) == 3

    async def submit_jobs():
        async with asyncio.timeout(60), asyncio.TaskGroup() as group:
            task = group.create_task(controller.run())
            while controller.active is None:
                await asyncio.sleep(0.01)
            for index in range(100):
                submission = Submission(Specification(build_job()), str(index))
                job_commands.submit_job(controller.active.coordinator, submission).writer.flush()
            try:
                await asyncio.to_thread(wait_until, has_seen_three_pulses, 30)
            finally:
                task.cancel()
                may_write.set()

    monkeypatch.setattr(Metadata, "write_record", lambda *_: may_write.wait(60))
    asyncio.run(submit_jobs())
    assert len(pulses) == 3


def test_losing_the_store_while_jobs_load_logs_no_traceback(controller, caplog, monkeypatch):
    is_standing_by = threading.Event()

    def fail_call(*_):
        raise MetadataUnavailableError("no quorum")

    async def take_over():
        task = asyncio.create_task(controller.run())
        await asyncio.to_thread(wait_until, lambda: "no quorum" in controller.standby_reason)
        task.cancel()
        is_standing_by.set()
        await asyncio.wait(asyncio.all_tasks() - {asyncio.current_task()})

    def lose_term(*_):
        raise DeposedError("no quorum")

    monkeypatch.setattr(Metadata, "write_pulse", lose_term)
    monkeypatch.setattr(Metadata, "load_jobs", lambda _: fail_call(is_standing_by.wait(60)))
    # A task logs when it is freed, which a captured warning that refers to it would prevent.
    caplog.set_level(logging.ERROR)
    asyncio.run(take_over())
    gc.collect()
    assert "no quorum" not in caplog.text
