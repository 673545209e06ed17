"""A listing of many jobs reuses the statuses of idle ones, and never shows an outdated record."""

from unittest.mock import Mock

from soapstone.controller.commands import job_commands
from soapstone.controller.job import status
from soapstone.controller.reports import listing
from tests.support.simulation.jobs import start_job
from tests.support.simulation.world import World


def test_an_idle_status_is_reused_until_its_record_or_its_copies_change(monkeypatch):
    monkeypatch.setattr(listing, "MAX_UNCACHED_JOBS", 0)
    monkeypatch.setattr(listing, "STATUS_REUSE_SECONDS", 10**6)
    world = World(seed=1)
    job_id = start_job(world)
    machine = world.coordinator.jobs[job_id]
    job_listing = world.controllers[-1].listing
    for change in (
        lambda: world.run_command(job_commands.pause_job, job_id),
        world.agents["node1"].kill,
        lambda: world.run_command(job_commands.cancel_job, job_id),
    ):
        change()
        for _ in range(100):
            world.queue.run_for(0.1)
            listed, current = job_listing.get_listed_status(machine), world.get_status(job_id)
            assert (listed.state, listed.step, listed.copy_count) == (
                current.state,
                current.step,
                current.copy_count,
            )
    monkeypatch.setattr(status, "build_job_status", Mock(side_effect=AssertionError))
    assert job_listing.get_listed_status(machine).state == "cancelled"
