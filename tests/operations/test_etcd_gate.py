"""An etcd member with an old disk, on the units of `init`."""

import shutil

import pytest

from soapstone.local.etcd_gate import USED_MARKER_NAME, may_start
from tests.support.commands import wait_until

POSITIONS = {"old": (2, 10), "stale": (2, 20), "current": (3, 15)}


@pytest.mark.parametrize(
    ("absent_urls", "running_urls", "expected"),
    [
        ([], [], ["current"]),
        (["current"], [], []),
        ([], ["current"], ["stale"]),
        (["stale"], ["current"], []),
        (["current"], ["old"], []),
        ([], ["current", "stale"], []),
    ],
)
def test_the_first_majority_starts_in_the_order_of_its_logs(absent_urls, running_urls, expected):
    positions = {url: value for url, value in POSITIONS.items() if url not in absent_urls}
    assert [url for url in positions if may_start(url, positions, running_urls, 3)] == expected


@pytest.mark.process
def test_an_old_disk_and_a_stale_member_wait_for_the_current_one(servers, tmp_path):
    stale, old, current = servers.addresses
    old_directory = tmp_path / old / "state/etcd"
    for address in servers.addresses:
        servers.install_files(address)
        servers.start_service(address, "etcd")
    servers.run_etcdctl("put", "key", "first")
    servers.run_etcdctl("endpoint", "status")
    servers.stop_service(old, "etcd")
    shutil.copytree(old_directory, tmp_path / "disk-image")
    servers.stop_service(stale, "etcd")
    servers.start_service(old, "etcd")
    servers.run_etcdctl("put", "key", "second")
    for address in (old, current):
        servers.stop_service(address, "etcd")
    shutil.rmtree(old_directory)
    (tmp_path / "disk-image").rename(old_directory)
    for address in (stale, old, current):
        log_path = tmp_path / address / "etcd.log"
        log_path.unlink()
        servers.start_service(address, "etcd")
        wait_until(lambda path=log_path: "waiting for the other etcd members" in path.read_text())
    assert servers.run_etcdctl("get", "key").split() == ["key", "second"]
    assert len(servers.run_etcdctl("endpoint", "status").splitlines()) == 3


@pytest.mark.process
def test_a_member_whose_log_is_gone_does_not_start(servers, tmp_path):
    address = servers.addresses[0]
    directory = tmp_path / address / "state/etcd"
    servers.install_files(address)
    servers.start_service(address, "etcd")
    wait_until((directory / USED_MARKER_NAME).exists)
    servers.stop_service(address, "etcd")
    shutil.rmtree(directory / "member/wal")
    servers.start_service(address, "etcd")
    assert servers.processes[address, "etcd"].wait(120) == 2
    assert "has lost its log" in (tmp_path / address / "etcd.log").read_text()
