"""Limits of sealed jobs and backups. The journal has the attempts."""

import pytest

from soapstone.controller.metadata.history import read_rows
from tests.support.simulation.accepted_loss import accept_loss
from tests.support.simulation.jobs import hold_job, start_job
from tests.support.simulation.migrated_backups import (
    prepare_job,
    upgrade_job,
    wait_for_missing_steps,
)
from tests.support.simulation.world import World


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a store keeps only its last row")
def test_the_history_of_a_sealed_job_has_the_rows_of_its_adopted_steps():
    world = World(seed=1, node_count=3)
    job_id = start_job(world)
    snapshot = dict(world.store.entries)
    world.wait_for_status(job_id, min_step=12)
    hold_job(world, job_id)
    accept_loss(world, snapshot)
    rows = read_rows(world.store, job_id, 0, 100)
    assert [row.metrics.step for row in rows] == list(range(1, world.get_status(job_id).step + 1))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may be the only mounted host")
def test_backups_of_the_first_release_that_two_other_hosts_lack_are_reported():
    world, job_id = prepare_job(3, backup_every=10)
    urls = [f"/backups/{job_id}/step-{step}" for step in (20, 30)]
    world.local_backups = {"node0": {url: world.backups.pop(url) for url in urls}}
    world.local_backups |= {"node1": {}, "node2": {}}
    upgrade_job(world, job_id, 10)
    assert wait_for_missing_steps(world, job_id) == (10, 20)
