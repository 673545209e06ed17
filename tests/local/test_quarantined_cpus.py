"""Another `--nodes` gives no node the CPUs on which a quarantined one has miscomputed."""

import os

import pytest

from soapstone.atomic_files import write_json
from soapstone.local.machine import MachineShares
from soapstone.local.quarantined_cpus import avoid_quarantined_cpus, record_cpus
from soapstone.node.options import NodeOptions
from soapstone.protocol.messages import WorkerFailed


def start_nodes(state_path, node_count, quarantined_names):
    """Return the CPUs of each computing node of a cluster on 8 CPUs."""
    shares = MachineShares(node_count, 8 // node_count, 1 << 30, 1 << 30)
    nodes = [
        shares.build_node(
            index, NodeOptions(directory="", controllers=(), secret="", name=f"node{index}")
        )
        for index in range(node_count)
    ]
    nodes = avoid_quarantined_cpus(state_path, nodes)
    record_cpus(state_path, nodes, quarantined_names)
    return {n.options.name: n.cpu_ids for n in nodes if n.options.name not in quarantined_names}


@pytest.fixture
def state_path(tmp_path, monkeypatch):
    """The state of 4 nodes, of which node1 has miscomputed on CPUs 2 and 3."""
    monkeypatch.setattr(os, "sched_getaffinity", lambda pid: set(range(8)))
    start_nodes(tmp_path, 4, ())
    report = WorkerFailed(job_id="job", generation=1, kind="miscomputation", reason="")
    (tmp_path / "node1").mkdir()
    write_json(tmp_path / "node1/miscomputation.json", report)
    return tmp_path


def test_no_other_node_gets_the_cpus_of_a_quarantined_one(state_path):
    for node_count in (1, 2, 8, 4):
        cpus_by_name = start_nodes(state_path, node_count, ["node1"])
        assert all(ids and {2, 3}.isdisjoint(ids) for ids in cpus_by_name.values())
    assert cpus_by_name == {"node0": (0, 1), "node2": (4, 5), "node3": (6, 7)}


def test_the_cpus_return_after_the_quarantine(state_path):
    start_nodes(state_path, 4, ())
    assert start_nodes(state_path, 2, ()) == {"node0": (0, 1, 2, 3), "node1": (4, 5, 6, 7)}
