"""A node that returns is used again, unless it disconnects far more often than the others."""

from tests.support.simulation.world import World


def list_excluded_nodes(world):
    membership = world.coordinator.membership
    return [name for name in membership.members if membership.get_problem(name)]


def reconnect_node(world, name):
    world.restart_node(name)
    world.queue.run_for(0.3)


def test_a_node_that_keeps_disconnecting_is_avoided():
    world = World(seed=1, node_count=6)
    world.queue.run_for(2)
    for expected_names in ([], [], ["node0"]):
        reconnect_node(world, "node0")
        assert list_excluded_nodes(world) == expected_names


def test_nodes_that_all_come_and_go_are_not_avoided():
    world = World(seed=1, node_count=6)
    world.queue.run_for(2)
    for name in list(world.agents) * 20:
        reconnect_node(world, name)
        assert list_excluded_nodes(world) == []


def test_a_node_stands_out_among_nodes_that_come_and_go():
    world = World(seed=1, node_count=6)
    world.queue.run_for(2)
    for name in [*world.agents, *["node0"] * 6]:
        reconnect_node(world, name)
    assert list_excluded_nodes(world) == ["node0"]
