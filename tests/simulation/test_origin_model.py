"""A job that resumes from another by id may change the RoPE settings, and no other model key."""

import pytest

from soapstone.models.config_keys import NEUTRAL_VALUES
from soapstone.protocol.record import Origin
from soapstone.spec.errors import InputError
from soapstone.spec.job import Model
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World


def test_a_resume_by_id_changes_only_the_rope_settings(monkeypatch):
    monkeypatch.setitem(NEUTRAL_VALUES, "min_plan_nodes", 1)  # The simulated planner reads it.
    base_config = {"model_type": "mistral", "min_plan_nodes": 1}
    config = base_config | {"sliding_window": None}
    world = World(seed=1, node_count=2)
    parent_id = world.submit_job(build_job(4, model=Model(config)), "parent")
    world.wait_for_status(parent_id, "finished")

    def submit_child(child_config):
        job = build_job(8, model=Model(child_config), start_step=4, start_position=16)
        return world.submit_job(job, "child", Origin(parent_id, 4))

    with pytest.raises(InputError, match=r"model\.config\.sliding_window \(was null, now unset\)"):
        submit_child(base_config)
    job_id = submit_child(config | {"rope_theta": 1e6, "max_position_embeddings": 8192})
    world.wait_for_status(job_id, "finished")
