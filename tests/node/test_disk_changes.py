"""A running node's disk gains space or loses its directory, and its container hides the machine."""

import shutil
from contextlib import closing
from pathlib import Path

import pytest
from msgspec.structs import replace

from soapstone.node.capacity import DiskCapacity
from soapstone.node.host import identify_host
from soapstone.node.options import NodeOptions
from soapstone.protocol import messages
from soapstone.spec.errors import InputError
from soapstone.storage.store import ChunkStore
from tests.support.commands import wait_until
from tests.support.scripted_controller import ScriptedController
from tests.support.simulation.world import World

# The disk is full for as long as the file exists.
PRELUDE = """
import os, shutil
usage = shutil.disk_usage("/")._replace(total=2000)
shutil.disk_usage = lambda _: usage._replace(free=10 if os.path.exists({path!r}) else 1000)
"""


def test_capacity_rises_when_a_full_disk_is_freed(tmp_path):
    filler_path = tmp_path / "filler"
    filler_path.touch()
    with closing(ScriptedController(tmp_path)) as controller:
        controller.start_nodes("a", prelude=PRELUDE.format(path=str(filler_path)), store_only=True)
        session = controller.accept_session()
        assert session.join.node.disk_bytes == 10
        filler_path.unlink()
        heartbeat = session.receive(messages.Heartbeat, lambda item: item.disk_bytes > 10)
    assert (heartbeat.disk_bytes, heartbeat.total_disk_bytes) == (1000, 2000)
    membership = World(seed=1, node_count=0).coordinator.membership
    membership.add_member(session.join)
    membership.record_heartbeat("a", heartbeat)
    assert membership.known["a"].disk_bytes == 1000


@pytest.mark.parametrize(
    ("free_bytes", "total_bytes", "expected_bytes"),
    [(10, 2000, 500), (500, 2000, 250), (10, 400, 5)],
)
def test_a_start_on_a_nearly_full_disk_keeps_the_capacity(
    tmp_path, free_bytes, total_bytes, expected_bytes
):
    options = NodeOptions(
        directory="", controllers=(), secret="", disk_bytes=500, disk_fraction=0.5
    )
    with closing(ChunkStore(tmp_path, "a", 60, pytest.fail)) as store:
        store.disk.free_bytes = 1000
        store.disk.total_bytes = 2000
        DiskCapacity(store, options)
        wait_until((tmp_path / "capacity.json").exists)
        store.disk.free_bytes = free_bytes
        store.disk.total_bytes = total_bytes
        options = replace(options, disk_bytes=free_bytes // 2)
        assert DiskCapacity(store, options).measure_bytes() == expected_bytes


def test_a_node_with_a_recreated_directory_joins_as_a_new_disk(tmp_path):
    with closing(ScriptedController(tmp_path)) as controller:
        controller.start_nodes("a", store_only=True)
        join = controller.accept_session().join
        (tmp_path / "a").rename(tmp_path / "removed")
        shutil.rmtree(tmp_path / "removed")
        disk_id = controller.accept_session().join.disk_id
    assert disk_id != join.disk_id and disk_id in (tmp_path / "a/identity.json").read_text()


def test_a_boot_id_that_is_mounted_from_another_file_system_names_no_host(tmp_path, monkeypatch):
    (tmp_path / "boot_id").symlink_to("/proc/sys/kernel/random/boot_id")
    monkeypatch.setattr("soapstone.protocol.boot_id._BOOT_ID_PATH", tmp_path / "boot_id")
    with pytest.raises(InputError, match="--host"):
        identify_host()


def test_gvisor_names_no_host(monkeypatch):
    version = "Linux version 4.4.0 #1 SMP Sun Jan 10 15:06:54 PST 2016"
    monkeypatch.setattr(Path, "read_text", lambda path: version)
    with pytest.raises(InputError, match="--host"):
        identify_host()
