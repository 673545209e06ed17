"""The cluster and the host that a node belongs to."""

import itertools
import socket

import pytest
from msgspec.structs import replace

from soapstone.controller.replication.placement import count_hosts
from soapstone.node import host
from soapstone.protocol.messages import Join
from soapstone.protocol.versions import VERSIONS
from soapstone.storage.cluster_identity import ClusterIdentityFile
from tests.support.simulation.world import World, build_node


def build_join(name, host_name=None, **fields):
    node = build_node(name, host_name)
    return Join(versions=VERSIONS, node=node, disk_id=name, store_address=(name, 1), **fields)


@pytest.mark.parametrize(
    ("stored_id", "cluster_id", "secret", "job_ids", "is_accepted"),
    [
        pytest.param("first", "second", "new", ("job-1",), False, id="another-cluster"),
        pytest.param("first", None, "new", ("job-1",), False, id="another-empty-cluster"),
        pytest.param("first", "second", "new", (), True, id="no-jobs"),
        pytest.param("first", "first", "new", ("job-1",), True, id="rotated-secret"),
        pytest.param("first", None, "old", ("job-1",), True, id="lost-metadata"),
        pytest.param("first", "second", "old", ("job-1",), False, id="same-secret"),
        pytest.param(None, "second", "new", ("job-1",), True, id="no-cluster-file"),
    ],
)
def test_only_another_clusters_directory_is_refused(
    tmp_path, stored_id, cluster_id, secret, job_ids, is_accepted
):
    if stored_id is not None:
        ClusterIdentityFile(tmp_path, "old").record_join(stored_id)
    file = ClusterIdentityFile(tmp_path, secret)
    join = build_join(
        "a",
        job_ids=job_ids,
        cluster_id=file.identity.cluster_id,
        has_cluster_file=file.is_stored,
        has_other_secret=file.has_other_secret,
    )
    coordinator = World(seed=1, node_count=0).coordinator
    if cluster_id is not None:
        coordinator.handle_join(build_join("b", cluster_id=cluster_id))
    refusal = coordinator.check_join(join)
    assert (refusal is None) == is_accepted
    assert is_accepted or (refusal.is_foreign and "another cluster" in refusal.reason)


def test_empty_metadata_takes_the_cluster_id_of_its_first_node():
    coordinator = World(seed=1, node_count=0).coordinator
    for name in ("first", "second"):
        coordinator.handle_join(build_join(name, cluster_id=name))
    assert coordinator.queue.registry.cluster_id == "first"
    foreign = build_join("c", cluster_id="second", has_other_secret=True, job_ids=("job-1",))
    assert coordinator.check_join(replace(foreign, has_cluster_file=True)).is_foreign


@pytest.mark.parametrize(
    ("processes", "expected_count"),
    [
        pytest.param([("a", "1", True), ("b", "1", True)], 1, id="containers"),
        pytest.param([("a", "1", True), ("b", "1", True), ("c", "1", False)], 1, id="mixed"),
        pytest.param([("a", "1", True), ("a", "2", True)], 2, id="containers-on-two-machines"),
        pytest.param([("a", "1", False), ("a", "2", False)], 2, id="clones-of-an-image"),
        pytest.param([("a", "1", False), ("b", "1", False)], 2, id="clones-of-a-snapshot"),
    ],
)
def test_hosts_are_machines_in_any_order_of_joins(tmp_path, monkeypatch, processes, expected_count):
    """Each process has a host name and a boot id, and may be in a container."""
    path = tmp_path / "boot_id"
    monkeypatch.setattr("soapstone.protocol.boot_id._BOOT_ID_PATH", path)
    monkeypatch.setattr(host, "_UTS_NAMESPACE_PATH", tmp_path)
    joins = []
    for index, (host_name, boot_id, is_container) in enumerate(processes):
        path.write_text(boot_id)
        initial_inode = tmp_path.stat().st_ino + is_container
        monkeypatch.setattr(host, "_INITIAL_UTS_NAMESPACE_INODE", initial_inode)
        monkeypatch.setattr(socket, "gethostname", lambda name=host_name: name)
        found = host.identify_host()
        fields = {"boot_id": found.boot_id, "is_container": found.is_container}
        joins.append(build_join(f"node{index}", found.name, **fields))
    for ordered in itertools.permutations(joins):
        membership = World(seed=1, node_count=0).coordinator.membership
        for join in [*ordered, build_join("named")]:
            membership.add_member(join)
        assert count_hosts(membership.list_usable()) == expected_count + 1
