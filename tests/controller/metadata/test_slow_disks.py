"""A slow disk loses etcd's leadership, and lengthens the timeouts while writes wait for it."""

import itertools
import time
from contextlib import closing
from functools import partial

import pytest

from soapstone.controller.http import application
from soapstone.controller.metadata.etcd_disks import FSYNCS_PER_REQUEST, DiskMonitor
from soapstone.controller.metadata.etcd_store import EtcdStore
from soapstone.controller.options import EtcdOptions
from tests.support.commands import wait_until
from tests.support.etcd import run_etcd_cluster
from tests.support.threaded_controller import ThreadedController


def report_fsync_seconds(member, seconds, read_metrics):
    counts = itertools.count()

    def read_changed_metrics():
        count = next(counts)
        return read_metrics() | {
            "disk_wal_fsync_duration_seconds_sum": count * seconds,
            "disk_wal_fsync_duration_seconds_count": count,
        }

    member.read_metrics = read_changed_metrics


@pytest.mark.parametrize(
    ("fsync_seconds", "target_index", "awaited_seconds"),
    [
        ((0.01, 0.001, 0.001), None, 0),
        ((0.001, 0.8, 0.001), None, 0),
        ((0.001, 0.8, 0.8), None, 0.8),
        ((0.8, 0.4, 0.4), None, 0.8),
        ((0.8, 0.4, 0.001), 2, 0.8),
    ],
)
def test_only_a_leader_with_a_much_slower_disk_is_replaced(
    fsync_seconds, target_index, awaited_seconds
):
    def answer_request(index, path, request):
        transfers.extend([(index, request["targetID"])] if "transfer" in path else [])
        return {"header": {"member_id": index}}

    transfers = []
    store = EtcdStore(EtcdOptions(endpoints=tuple(f"http://127.0.0.1:{n}" for n in (1, 2, 3))))
    for index, member in enumerate(store.members):
        member.post_request = partial(answer_request, index)
        report_fsync_seconds(member, fsync_seconds[index], {"server_is_leader": index == 0}.copy)
    monitor = DiskMonitor(store)
    for _ in range(5):
        monitor.check_disks()
    assert transfers == ([] if target_index is None else [(0, target_index)])
    assert store.delay_seconds == pytest.approx(FSYNCS_PER_REQUEST * awaited_seconds)
    assert len(store.slow_members) == sum(seconds > 0.1 for seconds in fsync_seconds)


@pytest.mark.process
def test_etcd_reports_its_fsyncs_and_moves_its_leadership(tmp_path, monkeypatch):
    monkeypatch.setattr("soapstone.controller.metadata.etcd_disks.MIN_TRANSFER_INTERVAL_SECONDS", 0)
    with run_etcd_cluster(tmp_path) as cluster, closing(EtcdStore(cluster.options)) as store:

        def find_leader():
            return next((m for m in store.members if m.read_metrics()["server_is_leader"]), None)

        leader = wait_until(find_leader)
        assert leader.read_metrics()["disk_wal_fsync_duration_seconds_count"] > 0
        assert leader.read_metrics()["disk_wal_fsync_duration_seconds_sum"] > 0
        for member in store.members:
            report_fsync_seconds(member, 0.8 if member is leader else 0.001, member.read_metrics)
        monitor = DiskMonitor(store)
        wait_until(lambda: monitor.check_disks() or find_leader() not in (None, leader))


def test_a_request_may_take_as_long_as_the_slow_store_needs(tmp_path, monkeypatch):
    with ThreadedController(tmp_path) as controller:
        store = controller.store
        read_value = store.read_value
        monkeypatch.setattr(application, "RESPONSE_TIMEOUT_SECONDS", 0.05)
        monkeypatch.setattr(store, "read_value", lambda key: time.sleep(0.2) or read_value(key))
        store.delay_seconds = 10
        assert controller.send_request("GET", "/jobs")[0] == 503
        assert controller.client.list_jobs() == []
