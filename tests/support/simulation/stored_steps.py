"""Inspect and corrupt the steps and backups that a simulated cluster stores."""

from tests.support.simulation.disk import CORRUPT
from tests.support.simulation.training import CHUNK_COUNT

STATE_BYTES = 1000


def get_latest_key(world, job_id):
    return world.checker.records[job_id].latest.checkpoint.key


def list_holders(world, job_id, chunk=0):
    key = get_latest_key(world, job_id)
    agents = world.agents.items()
    return [
        name for name, item in agents if chunk in item.store.disk.list_valid_chunks(job_id, key)
    ]


def list_stored_steps(world, job_id):
    disks = [agent.store.disk for agent in world.agents.values()]
    return sorted({segment.key.step for disk in disks for segment in disk.segments[job_id]})


def corrupt_chunk(world, job_id, name, chunk=0):
    for values in world.agents[name].store.disk.segments[job_id].values():
        if chunk in values:
            values[chunk] = CORRUPT


def list_backup_steps(world, backup_url):
    urls = [url for url in world.backups if url.startswith(backup_url)]
    return sorted(int(url.rpartition("-")[2]) for url in urls)


def count_racks(world, job_id):
    """Return the least number of racks that hold a chunk of a stored step."""
    return min(
        len(
            {
                agent.node.rack
                for agent in world.agents.values()
                if agent.is_alive
                and chunk in agent.store.disk.list_valid_chunks(job_id, stored.checkpoint.key)
            }
        )
        for stored in world.checker.records[job_id].list_checkpoints()
        for chunk in range(CHUNK_COUNT)
    )
