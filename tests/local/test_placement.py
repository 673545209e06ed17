"""The CPUs that nodes get on machines with several sockets, caches and SMT siblings."""

import pytest

from soapstone.local import machine
from soapstone.node.options import NodeOptions
from soapstone.node.topology import add_siblings
from soapstone.spec.errors import InputError
from tests.support import topologies
from tests.support.topologies import TWO_EPYCS, TWO_XEONS, Topology, install_topology


@pytest.fixture
def place_nodes(monkeypatch, tmp_path):
    monkeypatch.setattr(machine, "read_total_bytes", lambda: 256 << 30)

    def place_nodes(topology, node_count, core_count=None, available_ids=None):
        install_topology(monkeypatch, tmp_path / "cpu", topology, available_ids)
        shares = machine.divide_machine(None, node_count, core_count)
        options = NodeOptions(directory="", controllers=(), secret="", host="server")
        return [shares.build_node(index, options) for index in range(shares.node_count)]

    return place_nodes


@pytest.mark.parametrize(
    ("topology", "expected"),
    [(TWO_EPYCS, [range(32), range(32, 64)]), (TWO_XEONS, [range(0, 64, 2), range(1, 64, 2)])],
)
def test_two_nodes_get_a_socket_each_and_compute_on_one_sibling(place_nodes, topology, expected):
    for node, cores in zip(place_nodes(topology, 2), expected, strict=True):
        assert node.options.cores == tuple(cores)
        assert set(node.cpu_ids) == add_siblings(cores) == {*cores, *(i + 64 for i in cores)}
        assert node.options.host == "server"


def test_neighbouring_threads_of_one_node_share_a_socket(place_nodes):
    (node,) = place_nodes(TWO_XEONS, 1)
    assert node.options.cores == (*range(0, 64, 2), *range(1, 64, 2))


def test_more_threads_than_cores_use_the_siblings_of_their_own_node(place_nodes):
    first, second = place_nodes(TWO_EPYCS, 2, core_count=64)
    assert set(first.options.cores) == {*range(32), *range(64, 96)}
    assert set(second.options.cores) == {*range(32, 64), *range(96, 128)}


def test_nodes_avoid_the_boundaries_of_caches_and_domains(place_nodes):
    nodes = place_nodes(TWO_EPYCS, 4, available_ids=[*range(4, 13), *range(27, 37)])
    assert [node.options.cores[0] for node in nodes] == [4, 8, 27, 32]
    assert {len(node.options.cores) for node in nodes} == {4}


@pytest.mark.parametrize(
    ("topology", "train_count", "node_count"),
    [
        (TWO_EPYCS, 4, 2),
        (topologies.TWO_EPYCS_IN_FOUR_DOMAINS_EACH, 4, 2),
        (Topology(16, 2, 2, 2, 2), 2, 2),
        (Topology(16, threads_per_core=2), 1, 1),
        (topologies.ONE_SOCKET_FOR_EACH_VIRTUAL_CPU, 1, 1),
    ],
)
def test_no_default_node_spans_sockets(monkeypatch, tmp_path, topology, train_count, node_count):
    monkeypatch.setattr(machine, "read_total_bytes", lambda: 256 << 30)
    install_topology(monkeypatch, tmp_path / "cpu", topology)
    shares = machine.divide_machine(None, None, required_count=1)
    assert (shares.node_count, shares.core_count) == (
        train_count,
        topology.core_count // train_count,
    )
    assert machine.choose_host_node_count(tmp_path / "new") == node_count


@pytest.mark.parametrize(
    ("names", "expected"),
    [(["."], 1), (["node0", "node1", "node2"], 3), (["node3"], 4), (["node0"], 2)],
)
def test_a_directory_keeps_the_nodes_that_it_stores(monkeypatch, tmp_path, names, expected):
    install_topology(monkeypatch, tmp_path / "cpu", TWO_EPYCS)
    for name in names:
        (tmp_path / "state" / name).mkdir(parents=True)
        (tmp_path / "state" / name / "identity.json").touch()
    assert machine.choose_host_node_count(tmp_path / "state") == expected


@pytest.mark.parametrize(
    ("stored_paths", "accepted_counts"),
    [
        ((), [1, 2, 3, 4]),
        ((".",), [1]),
        (("node0", "node1", "node2"), [3, 4]),
        ((".", "node0", "node1"), [1, 2, 3, 4]),  # An earlier release has allowed the change.
    ],
)
def test_no_count_hides_a_stored_node(tmp_path, stored_paths, accepted_counts):
    for path in stored_paths:
        (tmp_path / path).mkdir(exist_ok=True)
        (tmp_path / path / "identity.json").touch()
    for count in range(1, 5):
        if count in accepted_counts:
            assert machine.choose_host_node_count(tmp_path, count) == count
        else:
            with pytest.raises(InputError, match=f"--count {count} would leave out stores"):
                machine.choose_host_node_count(tmp_path, count)
