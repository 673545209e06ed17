"""Run `recover --accept-loss` on a simulated cluster."""

from tests.support.simulation.actions import kill_nodes
from tests.support.simulation.outcome import wait_for_service
from tests.support.simulation.witness import ReplicaFile


def accept_loss(world, snapshot, wiped_names=()):
    """Continue from `snapshot` without any replica, and return the successors."""
    kill_nodes(world, world.agents)
    world.restore_metadata(snapshot)
    for name, agent in list(world.agents.items()):
        agent.store.disk.replica_file = ReplicaFile(f"replica{next(world.sequence)}")
        world.restart_node(name, is_wiped=name in wiped_names)
    world.queue.run_for(2)
    world.controllers[-1].log.override()
    coordinator = wait_for_service(world).coordinator
    world.run_until(lambda: coordinator.succession.list_successors() is not None)
    return coordinator.succession.list_successors()
