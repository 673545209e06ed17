"""Real twins keep the promises when they die while they update, store or load."""

import pytest
from msgspec.structs import replace

from soapstone.planner.planning import plan_job
from soapstone.spec.job import Checkpoint
from tests.faults.scenario import ENDLESS_STEP_COUNT, in_both_formats
from tests.faults.test_phases import run_phase
from tests.support.engines import build_cluster
from tests.support.jobs import build_tiny_job

pytestmark = pytest.mark.process


def has_only_twins(scenario):
    """Return whether a traced step of the job sent mean gradients, and no commit."""
    traced = scenario.client.get_timeline(scenario.get_status().job_id)
    counts = traced.sent_bytes if traced else [{}]
    return all(count.get("mean_gradients") and not count["commit"] for count in counts)


@in_both_formats
def test_twins_survive_kills(create_scenario, tmp_path):
    checkpoint = Checkpoint(keep_every=7, keep_latest=3)
    job = build_tiny_job(tmp_path, last_step=ENDLESS_STEP_COUNT, checkpoint=checkpoint)
    plan = replace(plan_job(job, build_cluster(4), "data"), twin_groups=((0, 1, 2, 3),))
    scenario = create_scenario(job=job, strategy="data", plan=plan)
    scenario.wait_until(lambda: has_only_twins(scenario))
    for role, phase in [("worker", "update"), ("agent", "before_fsync"), ("agent", "load")]:
        run_phase(scenario, "kill", role, phase)
    scenario.wait_until(lambda: has_only_twins(scenario))
    scenario.check_promises()
