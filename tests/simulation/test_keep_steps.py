"""`checkpoint.keep_steps` outlive the periodic checkpoints, as full snapshots."""

import pytest
from msgspec.structs import replace

from soapstone.controller.replication.retention import check_listed_steps
from soapstone.spec.checkpoint_steps import is_checkpoint_step
from soapstone.spec.errors import InputError
from soapstone.spec.job import Checkpoint
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World


@pytest.mark.parametrize("snapshot_interval", [1, 4])
def test_listed_steps_stay_through_a_node_loss(snapshot_interval):
    world = World(seed=1, node_count=4, snapshot_interval=snapshot_interval)
    job = build_job(30, checkpoint=Checkpoint(keep_every=7, keep_latest=1, keep_steps=(1, 7, 10)))
    job_id = world.submit_job(job)
    world.wait_for_status(job_id, "running", 3)
    world.agents["node0"].kill()
    world.wait_for_status(job_id, "finished")
    world.queue.run_for(60)
    record = world.checker.records[job_id]
    assert sorted(item.step for item in record.list_checkpoints()) == [1, 7, 10, 28, 30]
    assert world.get_status(job_id).kept_copy_counts == {}
    assert [step for step in range(1, 12) if is_checkpoint_step(job, step)] == [1, 7, 10]
    with pytest.raises(InputError, match=r"lists 30 later steps, .* already stores 3"):
        check_listed_steps(replace(job, checkpoint=Checkpoint(keep_steps=range(31, 61))), record)
