"""Where the simulated disks have a stored step."""

from tests.support.simulation.training import CHUNK_COUNT


def list_host_sets(world, job_id, stored):
    """Return the hosts whose disks have each chunk of `stored`."""
    key = stored.checkpoint.key
    holdings = [
        (agent.node.host, set(agent.store.disk.list_valid_chunks(job_id, key)))
        for agent in world.agents.values()
    ]
    return [
        frozenset(host for host, chunks in holdings if chunk in chunks)
        for chunk in range(CHUNK_COUNT)
    ]
