"""Cluster files expand to nodes with hosts and racks."""

import pytest

from soapstone.spec.cluster_file import read_cluster
from soapstone.spec.errors import InputError

GROUP = """\
[[nodes]]
count = 6
cores = 64
memory = "256GB"
gflops_per_core = 62.5
network_gbit_s = 25
disk_write_mb_s = 1500
disk = "3.8TB"
nodes_per_rack = 4
nodes_per_host = 2
"""


def read_text(directory, text):
    (directory / "cluster.toml").write_text(text)
    return read_cluster(directory / "cluster.toml")


def test_groups_have_their_own_hosts_and_racks(tmp_path):
    text = GROUP + GROUP.replace("count = 6", "count = 1") + "[network]\nround_trip_ms = 2"
    cluster = read_text(tmp_path, text)
    assert [node.name for node in cluster.nodes] == [f"node{index}" for index in range(7)]
    assert [node.host[4:] for node in cluster.nodes] == list("0022446")
    assert [node.rack[4:] for node in cluster.nodes] == list("0000446")
    assert (cluster.nodes[6].disk_bytes, cluster.round_trip_ms) == (3_800_000_000_000, 2)


@pytest.mark.parametrize(
    ("text", "expected"),
    [("256GB", 256 * 10**9), ("256 GiB", 256 * 2**30), (" 0.5 tib", 2**39), ("100 B", 100)],
)
def test_sizes(tmp_path, text, expected):
    assert read_text(tmp_path, GROUP.replace("256GB", text)).nodes[0].memory_bytes == expected


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ('"256GB"', "256", "nodes[0].memory = 256: expected a size with a unit"),
        ("256GB", "256G", 'nodes[0].memory = "256G": expected a size with a unit'),
        ("256GB", "0GB", "expected a value above zero"),
        ("cores", "core", "nearest valid key is nodes[0].cores"),
        ("[[nodes]]", "[nodes]", "expected one or more [[nodes]] tables"),
        ("nodes_per_rack = 4", "nodes_per_rack = 5", "multiple of nodes_per_host = 2"),
    ],
)
def test_mistakes(tmp_path, old, new, expected):
    with pytest.raises(InputError) as raised:
        read_text(tmp_path, GROUP.replace(old, new))
    assert expected in str(raised.value)
