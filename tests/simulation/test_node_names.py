"""The operator's commands on servers with several nodes, and on names that are used again."""

import pytest

from soapstone.controller.commands.node_commands import remove_nodes
from soapstone.controller.commands.reservations import set_drained
from soapstone.protocol.node_names import expand_server_names
from soapstone.spec.errors import InputError
from tests.support.simulation.world import World, build_node


@pytest.mark.parametrize(
    ("hosts", "expected"),
    [
        ({"gpu-0": "a", "gpu-1": "a", "gpu-2-0": "b", "gpu-x": "a"}, ["gpu-0", "gpu-1"]),
        ({"gpu": "a", "gpu-0": "a", "gpu-1": "a"}, ["gpu", "gpu-0", "gpu-1"]),
        ({"gpu-0": "a", "gpu-1": "b"}, ["gpu"]),
        ({"gpu": "a", "gpu-1": "b"}, ["gpu"]),
        ({}, ["gpu"]),
    ],
)
def test_a_server_name_selects_only_nodes_of_one_host(hosts, expected):
    assert expand_server_names(["gpu", "gpu"], hosts) == expected


def retire_nodes(world, server_name, names):
    world.run_until(lambda: world.coordinator.membership.members.keys() >= set(names))
    set_drained(world.coordinator, [server_name], True)
    assert world.coordinator.queue.registry.drained_nodes == names
    world.run_until(lambda: not any(map(world.coordinator.find_drain_blocker, names)))
    for name in names:
        world.agents[name].kill()
    world.queue.run_for(30)
    remove_nodes(world.coordinator, [server_name])
    assert world.coordinator.membership.known.keys().isdisjoint(names)


@pytest.mark.parametrize("is_wiped", [False, True])
def test_only_a_new_directory_returns_a_removed_name_to_service(is_wiped):
    world = World(seed=1, node_count=3)
    names = ("server-0", "server-1")
    for name in names:
        world.add_node(build_node(name, host="server"))
    world.queue.run_for(5)
    with pytest.raises(InputError, match="no node named 'serve'"):
        set_drained(world.coordinator, ["serve"], True)
    retire_nodes(world, "server", names)
    for name in names:
        world.restart_node(name, is_wiped=is_wiped)
    world.run_until(lambda: len(world.coordinator.membership.members) == 5)
    assert len(world.coordinator.get_cluster().nodes) == (5 if is_wiped else 3)


def test_a_drained_node_that_was_not_removed_stays_drained_with_a_new_disk():
    world = World(seed=1, node_count=3)
    world.queue.run_for(5)
    set_drained(world.coordinator, ["node2"], True)
    world.restart_node("node2", is_wiped=True)
    world.queue.run_for(30)
    assert world.coordinator.membership.members["node2"].is_drained
