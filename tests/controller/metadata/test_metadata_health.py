"""`doctor` judges etcd's members by a comparison that began after it did."""

import contextlib

import pytest

from soapstone.controller.metadata.etcd_store import EtcdStore
from soapstone.controller.metadata.store import Transaction
from soapstone.operations import etcd_checks
from soapstone.operations.doctor import examine_cluster
from soapstone.protocol.api import MetadataHealth
from tests.support.commands import wait_until
from tests.support.controllers import ControllerProcess
from tests.support.etcd import EtcdCluster, call_until_available, flip_database_byte


@pytest.mark.process
def test_corruption_after_the_last_periodic_comparison_is_reported(tmp_path):
    def examine_metadata():
        findings = examine_cluster(controller.client, controller.address, None, None)
        (finding,) = (item for item in findings if item.check == "metadata")
        return finding

    with (
        EtcdCluster(tmp_path) as cluster,
        ControllerProcess(tmp_path / "controller", etcd=cluster.options) as controller,
        contextlib.closing(EtcdStore(cluster.options)) as store,
    ):
        controller.client.list_jobs()
        call_until_available(store.apply, Transaction(puts={"unread": b"unread-value"}))
        wait_until(lambda: b"unread-value" in (tmp_path / "etcd1/member/snap/db").read_bytes())
        assert examine_metadata().level == "ok"
        with cluster.stop_members(1):
            assert flip_database_byte(tmp_path / "etcd1", b"unread-value") > 0
        finding = examine_metadata()
        assert finding.level == "error" and cluster.options.endpoints[1] in finding.message


@pytest.mark.parametrize(
    ("age_seconds", "reporting", "level", "text"),
    [
        (900.0, ["standby:1"], "error", "standby:1"),
        (None, [], "warning", "not been compared"),
        (900.0, [], "ok", "900 s ago"),
    ],
)
def test_comparison_that_does_not_end_in_time(monkeypatch, age_seconds, reporting, level, text):
    monkeypatch.setattr(etcd_checks, "CONTROLLER_COMPARISON_SECONDS", 0.0)
    health = MetadataHealth(comparison_age_seconds=age_seconds)
    _, (finding,) = etcd_checks.check_metadata(lambda: health, reporting)
    assert finding.level == level and text in finding.message
