"""Open bugs of stores and backups."""

import pytest
from msgspec.structs import replace

from soapstone.spec.job import Checkpoint
from tests.simulation import test_backup_visibility as visibility
from tests.simulation.test_scenarios import start_job
from tests.simulation.world import World


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may be the only mounted host")
def test_an_audit_reports_backups_that_are_all_on_a_host_without_the_mount():
    assert visibility.audit_local_backups("node0", [20, 30]) == (10, 20, 30)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it may be a writer without the mount"
)
@pytest.mark.parametrize("node_count", [4, 7])
def test_an_audit_counts_the_backups_of_the_only_mounted_host(node_count):
    names = [f"node{index}" for index in range(node_count - 1)]
    assert visibility.audit_skipped_backup(World(seed=1, node_count=node_count), names) == (5,)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the copies name no writer")
def test_local_copies_of_an_earlier_release_do_not_confirm_each_other():
    world, job_id = visibility.start_last_backup(3, ["node0", "node1"])
    world.run_until(lambda: all(world.local_backups.values()))
    world.controllers[-1].kill()
    world.backup_writers.clear()
    world.take_over()
    visibility.wait_for_backups(world, job_id)
    assert visibility.list_backup_steps(world, "/backups") == [30]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one of the two digests is unknown")
@pytest.mark.parametrize("fault", ["unreadable_manifest", "lost_row"])
def test_a_step_stays_missing_if_its_differing_digest_cannot_be_compared(fault):
    world, url = World(seed=1, node_count=3), "s3://backups"
    job_id = start_job(world, checkpoint=Checkpoint(backup_url=url, backup_every=5))
    visibility.finish_job(world, job_id)
    world.backups[f"{url}/{job_id}/step-20"] = "digest of a lost history"
    backups = world.coordinator.jobs[job_id].backups
    handle_answer, handle_history = backups.handle_copy_finished, backups.digests.handle_history
    if fault == "lost_row":
        backups.digests.handle_history = lambda request, _: handle_history(request, [])
    else:
        backups.handle_copy_finished = lambda item: handle_answer(replace(item, step_digests=()))
    visibility.update_checkpoint(world, job_id, backup_url=None, backup_every=None)
    visibility.update_checkpoint(world, job_id, backup_url=url, backup_every=5)
    world.queue.run_for(10)
    assert 20 in world.get_status(job_id).missing_backup_steps


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one host clears no listed step")
def test_a_later_audit_counts_the_backups_of_the_only_mounted_host():
    world = World(seed=1, node_count=2)
    visibility.audit_skipped_backup(world, ["node1"], ["node0"])
    (job_id,) = world.coordinator.jobs
    world.agents["node0"].kill()
    world.restart_node("node0")
    world.controllers[-1].kill()
    world.take_over()
    world.queue.run_for(300)
    assert world.get_status(job_id).missing_backup_steps == (5,)
