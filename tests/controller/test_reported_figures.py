"""Listings, the summary and the metrics show present figures, and omit no lost job."""

import msgspec

from soapstone.controller.archive import archiver
from soapstone.controller.commands import job_commands
from soapstone.controller.commands.recomputation_commands import verify_job
from soapstone.controller.dashboard.metrics import format_metrics
from soapstone.controller.reports import listing
from soapstone.controller.reports.listing_cache import ListingCache
from soapstone.protocol.api import VerifyRequest
from tests.support.simulation.archive import archive_jobs
from tests.support.simulation.recomputation import wait_for_recomputed_step
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World


def test_the_summary_lists_every_job_without_a_copy(monkeypatch):
    monkeypatch.setattr(archiver, "RESIDENT_JOB_COUNT", 0)
    monkeypatch.setattr(listing, "MAX_SUMMARIZED_JOBS", 2)
    world = World(seed=1, node_count=4)
    job_ids = archive_jobs(world, job_count=8)
    for name in ("node0", "node1", "node2"):
        world.agents[name].kill()
    world.queue.run_for(20)
    lost_ids = {job_id for job_id in job_ids if world.get_status(job_id).copy_count == 0}
    summary = world.controllers[-1].listing.build_summary()
    assert len(lost_ids) > 2 and lost_ids <= {job.job_id for job in summary.jobs_at_risk}


def test_a_repaired_archived_job_is_listed_with_two_copies(monkeypatch):
    monkeypatch.setattr(archiver, "RESIDENT_JOB_COUNT", 0)
    world = World(seed=1, node_count=2)
    (job_id,) = archive_jobs(world, job_count=1)
    coordinator = world.coordinator
    cache = ListingCache(coordinator, world.controllers[-1].listing)

    entry = coordinator.archive.index.entries[job_id]

    def list_copy_count():
        coordinator.table.listing_version += 1
        return msgspec.json.decode(cache.encode_listing("all", lambda: [entry]))[0]["copy_count"]

    job_ids = coordinator.membership.members["node1"].job_ids
    job_ids.remove(job_id)
    assert list_copy_count() == 1
    job_ids.add(job_id)  # A repair onto the same node gives an equal entry.
    assert list_copy_count() == 2


def test_a_job_that_does_not_train_has_no_speed():
    world = World(seed=1, node_count=3)
    job_id = world.submit_job(build_job(1000))
    world.wait_for_status(job_id, "running", min_step=20)
    world.run_command(verify_job, job_id, VerifyRequest())
    wait_for_recomputed_step(world, job_id, 3)
    status = world.get_status(job_id)
    assert (status.state, status.tokens_per_second, status.remaining_seconds) == (
        "running",
        None,
        None,
    )
    world.run_command(job_commands.pause_job, job_id)
    status = world.wait_for_status(job_id, "paused")
    text = format_metrics(world.controllers[-1].listing.build_summary(), [status], []).decode()
    (line,) = (item for item in text.splitlines() if item.startswith("soapstone_job_tokens_per"))
    assert line.endswith(" 0.0")
