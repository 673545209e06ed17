"""A controller on a copy of another's directory, or of its whole machine."""

import asyncio
import shutil

import pytest

from soapstone.controller.metadata.etcd_store import EtcdStore
from soapstone.controller.metadata.layout import DeposedError, Metadata
from soapstone.controller.options import ControllerOptions
from soapstone.controller.term.election import Controller
from soapstone.controller.timeouts import Timeouts
from tests.support.commands import wait_until
from tests.support.controllers import SECRET, TOKEN, ControllerProcess

pytestmark = pytest.mark.process

TIMEOUTS = Timeouts(heartbeat_seconds=0.05, silence_seconds=600)


def count_terms(etcd_options, pulse_count=20):
    """Return the number of terms after `pulse_count` further pulses."""
    metadata = Metadata(EtcdStore(etcd_options))
    pulses = set()
    wait_until(lambda: pulses.add(metadata.read_leadership().pulse) or len(pulses) > pulse_count)
    return metadata.read_term().number


def test_a_copy_of_the_directory_stands_by_and_a_restart_does_not(tmp_path, etcd_options):
    options = {"etcd": etcd_options, "timeouts": TIMEOUTS}
    with ControllerProcess(tmp_path / "original", **options) as original:
        wait_until(original.find_channel_address)
        shutil.copytree(tmp_path / "original", tmp_path / "copy")
        with ControllerProcess(tmp_path / "copy", **options):
            assert count_terms(etcd_options) == 1
    with ControllerProcess(tmp_path / "original", **options) as restarted:
        assert restarted.client.list_jobs() == []


def test_a_clone_with_the_same_name_takes_over_at_most_once(tmp_path, etcd_options):
    options = ControllerOptions(
        directory=tmp_path, secret=SECRET, token=TOKEN, etcd=etcd_options, timeouts=TIMEOUTS
    )

    async def run_clones():
        async with asyncio.TaskGroup() as group:
            clones = [
                Controller("name", options, Metadata(EtcdStore(etcd_options)), None)
                for _ in range(2)
            ]
            tasks = [group.create_task(clone.run()) for clone in clones]
            term_count = await asyncio.to_thread(count_terms, etcd_options)
            for task in tasks:
                task.cancel()
        return term_count

    assert asyncio.run(run_clones()) <= 2


def test_a_clone_that_is_deposed_while_loading_stands_by(tmp_path, etcd_options, monkeypatch):
    options = ControllerOptions(
        directory=tmp_path, secret=SECRET, token=TOKEN, etcd=etcd_options, timeouts=TIMEOUTS
    )
    metadata, clone = (Metadata(EtcdStore(etcd_options)) for _ in range(2))
    controller = Controller("name", options, metadata, None)

    def take_over(_):
        wait_until(lambda: clone.begin_term(clone.read_leadership(), "name"))
        raise DeposedError("the clone has taken over")

    async def serve_term():
        await controller._serve_term(await controller._win_election())

    monkeypatch.setattr(Metadata, "read_nodes", take_over)
    with pytest.raises(DeposedError):
        asyncio.run(serve_term())
    assert not controller._is_vacant(clone.read_term())
