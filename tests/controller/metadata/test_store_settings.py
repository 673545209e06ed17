"""The settings that suit SQLite to its file system, and the etcd client to client certificates."""

from contextlib import closing
from types import SimpleNamespace

import psutil
import pytest

from soapstone.controller.metadata.etcd_store import EtcdStore
from soapstone.controller.metadata.sqlite_store import SqliteStore
from soapstone.controller.metadata.store import Transaction
from tests.support.etcd import EtcdCluster


def test_sqlite_maps_no_shared_memory_on_a_network_file_system(tmp_path, monkeypatch):
    mounts = [SimpleNamespace(mountpoint=path, fstype="ext4") for path in (tmp_path.resolve(), "/")]
    monkeypatch.setattr(psutil, "disk_partitions", lambda all: mounts)
    for index, file_system in enumerate(["xfs", "nfs4", "lustre", "xfs"]):
        mounts[0].fstype = file_system
        with closing(SqliteStore(tmp_path / "db")) as store:
            store.apply(Transaction(puts={f"key{index}": b"value"}))
            assert len(store.read_prefixes(["key"])) == index + 1
            assert (tmp_path / "db-shm").exists() == (file_system == "xfs")


@pytest.mark.process
def test_requests_with_a_client_certificate_cause_no_etcd_warning(tmp_path):
    with (
        EtcdCluster(tmp_path, member_count=1, has_tls=True) as cluster,
        closing(EtcdStore(cluster.options)) as store,
    ):
        store.apply(Transaction(puts={"key": b"value"}))
        assert store.read_value("key") == b"value"
    assert "ignoring common name" not in (tmp_path / "etcd0.log").read_text()
