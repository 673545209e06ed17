"""Ended jobs leave the controller's memory, and keep every promise."""

from math import inf

import pytest
from msgspec.structs import replace

from soapstone.controller.archive import archiver, takeover
from soapstone.controller.commands import accounts, job_commands, reservations
from soapstone.controller.metadata import archive
from soapstone.controller.reports import queue_reports
from soapstone.protocol import messages, specification_blobs
from soapstone.protocol.record import Origin, Sizing
from soapstone.protocol.registry import Account, Limits
from soapstone.spec.errors import InputError
from soapstone.spec.job import InputFile, TokenFile
from tests.support.simulation.actions import retire_absent_nodes
from tests.support.simulation.archive import (
    ArchiveSchedule,
    archive_jobs,
    compact_jobs,
    wait_for_archive,
)
from tests.support.simulation.shared_cluster import submit_job
from tests.support.simulation.stored_steps import corrupt_chunk, list_holders, list_stored_steps
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World


@pytest.fixture(autouse=True)
def archive_every_ended_job(monkeypatch):
    monkeypatch.setattr(archiver, "RESIDENT_JOB_COUNT", 0)
    monkeypatch.setattr(archiver, "MIN_IDLE_SECONDS", 1.0)
    monkeypatch.setattr(archive, "INDEX_PAGE_SIZE", 2)


@pytest.fixture
def world():
    return World(seed=1, node_count=5)


def load_job(world, job_id):
    world.run_until(lambda: world.coordinator.archive.load_job(job_id))
    world.queue.run_for(0.5)


def fail_over(world):
    world.controllers[-1].kill()
    world.take_over()


def count_copies(world, job_ids):
    return {
        world.checker.count_copies(job_id, stored.checkpoint.key)
        for job_id in job_ids
        for stored in world.checker.records[job_id].list_checkpoints()
    }


def list_page(world, after="", limit=100):
    listing = world.controllers[-1].listing
    world.run_until(lambda: listing.select_page(after, limit, bool(after)) is not None)
    return [listing.build_status(job) for job in listing.select_page(after, limit, bool(after))]


def compact_archive(world):
    world.call_metadata(compact_jobs)


def test_a_takeover_and_node_restarts_write_nothing_about_archived_jobs(world):
    job_ids = archive_jobs(world)
    written_keys = set()

    def record_keys(puts):
        world.checker.check_transaction(puts)
        written_keys.update(puts)

    world.store.on_change = record_keys
    fail_over(world)
    assert not world.coordinator.jobs
    assert not world.coordinator.archive.index.entries
    world.queue.run_for(20)
    for name in list(world.agents):
        world.restart_node(name)
    world.queue.run_for(20)
    assert not [key for key in written_keys if key.startswith(("jobs/", "archive/"))]
    statuses = [(item.job_id, item.state, item.copy_count) for item in list_page(world)]
    assert statuses == [(job_id, "finished", 2) for job_id in job_ids]
    summary = world.controllers[-1].listing.build_summary()
    assert (summary.job_counts, summary.is_counted) == ({"finished": 3}, True)


def test_a_store_that_restarts_during_a_compaction_gets_the_retained_steps(world, monkeypatch):
    (job_id,) = archive_jobs(world, 1)
    name = list_holders(world, job_id)[0]
    agent_type = type(world.agents[name])
    retained_ids = set()
    send = agent_type.send
    receive = agent_type.receive

    def send_message(agent, message):
        if isinstance(message, messages.Inventories):
            inventories = tuple(replace(item, is_compacting=True) for item in message.inventories)
            message = replace(message, inventories=inventories)
        send(agent, message)

    def receive_message(agent, session, message):
        if isinstance(message, messages.Retain) and agent.node.name == name:
            retained_ids.add(message.job_id)
        receive(agent, session, message)

    monkeypatch.setattr(agent_type, "send", send_message)
    monkeypatch.setattr(agent_type, "receive", receive_message)
    world.restart_node(name)
    world.queue.run_for(20)
    assert retained_ids == {job_id}
    wait_for_archive(world)


def test_archived_and_resident_jobs_are_ordered_by_their_ends(world):
    old_id = submit_job(world, "operator", "old", 10_000)
    world.run_command(job_commands.cancel_job, old_id)
    job_ids = archive_jobs(world)
    load_job(world, old_id)
    world.step_errors[1] = "input"
    world.run_command(job_commands.resume_job, old_id)
    world.wait_for_status(old_id, "failed")
    for _ in range(2):  # The failed job is first resident, and then archived.
        listing = world.controllers[-1].listing
        *earlier, last = map(listing.build_status, listing.select_by_end(inf, None, 9, True))
        assert (sorted(job.job_id for job in earlier), last.job_id) == (sorted(job_ids), old_id)
        assert earlier[0].ended_at < earlier[1].ended_at < earlier[2].ended_at < last.ended_at
        page = listing.select_by_end(earlier[2].ended_at, "finished", 1, True)
        assert list(map(listing.build_status, page)) == [earlier[1]]
        assert len(listing.select_by_end(inf, "failed", 9, True)) == 1
        assert listing.build_summary().recent_failure_count == 1
        wait_for_archive(world)
        fail_over(world)
        world.run_until(lambda: world.coordinator.archive.is_surveyed)


def test_pages_have_every_job_once_while_the_index_is_read(world):
    job_ids = archive_jobs(world, 7)
    running_id = submit_job(world, "operator", "running")
    world.wait_for_status(running_id, "running")
    fail_over(world)
    world.coordinator.archive.load_job(job_ids[1])
    pages = [[status.job_id for status in list_page(world, limit=3)]]
    while pages[-1]:
        after = world.controllers[-1].listing.find_sort_key(pages[-1][0])
        pages.append([status.job_id for status in list_page(world, after, 3)])
    assert pages == [[*job_ids[4:], running_id], job_ids[1:4], job_ids[:1], []]


@pytest.mark.parametrize("has_failover", [False, True])
@pytest.mark.parametrize("fault", ["lost", "wiped", "failing"])
def test_kept_steps_survive_the_loss_of_one_disk_after_another(world, fault, has_failover):
    job_ids = archive_jobs(world)
    for name in ("node0", "node1", "node2"):
        if has_failover:
            fail_over(world)
        if fault == "failing":
            world.agents[name].store.disk.is_failing = True
            world.queue.run_for(30)
        if fault == "wiped":
            world.restart_node(name, is_wiped=True)
        else:
            world.agents.pop(name).kill()
        world.queue.run_for(0 if fault == "failing" else 30)
        assert count_copies(world, job_ids) == {2}
        wait_for_archive(world)


@pytest.mark.parametrize("is_reported", [False, True])
def test_a_corrupt_copy_is_repaired_even_if_no_controller_heard_of_it(world, is_reported):
    (job_id,) = archive_jobs(world, 1)
    name = list_holders(world, job_id)[0]
    corrupt_chunk(world, job_id, name)
    if not is_reported:
        fail_over(world)
    world.agents[name].store.scrub()
    world.run_until(lambda: count_copies(world, [job_id]) == {2})


def test_a_disk_that_returns_with_as_many_but_other_chunks_is_repaired(world):
    (job_id,) = archive_jobs(world, 1)
    disks = {name: agent.store.disk for name, agent in world.agents.items()}
    name = list_holders(world, job_id)[0]
    segment_id, values = max(disks[name].segments[job_id].items())
    other_chunk, other_value = next(
        item
        for disk in disks.values()
        for other_id, other_values in disk.segments[job_id].items()
        for item in other_values.items()
        if other_id.key == segment_id.key and item[0] not in values
    )
    world.agents[name].kill()
    del values[min(values)]
    values[other_chunk] = other_value
    world.restart_node(name)
    assert 1 in count_copies(world, [job_id])
    world.run_until(lambda: count_copies(world, [job_id]) == {2})


def test_jobs_that_cannot_be_repaired_are_reported_and_stay_archived():
    world = World(seed=1, node_count=2)
    job_ids = archive_jobs(world)
    totals = world.coordinator.archive.totals
    world.agents.pop("node0").kill()
    world.queue.run_for(30)
    summary = world.controllers[-1].listing.build_summary()
    assert (summary.underreplicated_count, world.coordinator.archive.totals) == (3, totals)
    status = world.get_status(job_ids[0])
    assert (status.copy_count, status.kept_copy_counts) == (1, {2: 1, 4: 1})
    world.add_node(replace(world.agents["node1"].node, name="new", host="new"))
    retire_absent_nodes(world)
    world.run_until(lambda: count_copies(world, job_ids) == {2})


def test_the_surplus_copies_of_a_node_that_returns_are_deleted(world):
    job_ids = archive_jobs(world)
    world.agents["node0"].kill()
    world.queue.run_for(30)
    wait_for_archive(world)
    world.restart_node("node0")
    segments = world.agents["node0"].store.disk.segments
    assert any(segments[job_id] for job_id in job_ids)
    world.run_until(lambda: not any(segments[job_id] for job_id in job_ids), 300)


def test_a_drain_waits_for_archived_jobs(world):
    job_ids = archive_jobs(world)
    fail_over(world)
    names = ["node0", "node1", "node2"]
    reservations.set_drained(world.coordinator, names, True)
    world.run_until(
        lambda: all(queue_reports.is_drained(world.coordinator, name) for name in names)
    )
    for name in names:
        world.agents.pop(name).kill()
    assert count_copies(world, job_ids) == {2}


def test_archived_jobs_count_towards_the_quota_from_a_takeover_until_their_deletion(world):
    job_ids = archive_jobs(world, 2, "ada")
    fail_over(world)
    accounts.add_account(world.coordinator, "bob", Account("1" * 64))
    assert [(u.user, u.stored_bytes) for u in queue_reports.list_usage(world.coordinator)] == [
        ("ada", 12_000),
        ("bob", 0),
    ]
    account = Account("0" * 64, Limits(storage_quota_bytes=11_000))
    world.coordinator.queue.update_registry(accounts={"ada": account})
    with pytest.raises(InputError, match=r"the other jobs of user ada take 11\.7 KiB"):
        submit_job(world, "ada", sizing=Sizing(1, None, 1000, 1.0))
    job_id = submit_job(world, "ada", last_step=3)
    world.queue.run_for(20)
    assert "stores more than the quota" in world.get_status(job_id).reason
    load_job(world, job_ids[0])
    job_commands.delete_job(world.coordinator, job_ids[0]).flush()
    world.wait_for_status(job_id, "finished")


def test_an_archived_deletion_reaches_a_late_node_and_blocks_the_key(world):
    (job_id,) = archive_jobs(world, 1)
    absent_name = list_holders(world, job_id)[0]
    world.agents[absent_name].kill()
    load_job(world, job_id)
    job_commands.delete_job(world.coordinator, job_id).flush()
    wait_for_archive(world)
    fail_over(world)
    assert (world.coordinator.deleted, list_page(world)) == ({}, [])
    world.restart_node(absent_name)
    world.run_until(lambda: not list_stored_steps(world, job_id))
    load_job(world, job_id)
    with pytest.raises(InputError, match="was deleted"):
        submit_job(world, "operator", "0")


@pytest.mark.parametrize("is_child_deleted", [False, True])
def test_an_archived_child_without_a_step_keeps_its_archived_parents_pin(world, is_child_deleted):
    (parent_id,) = archive_jobs(world, 1)
    load_job(world, parent_id)
    job = build_job(8, start_step=2, start_position=8)
    child_id = world.submit_job(job, "child", Origin(parent_id, 2))
    world.run_command(job_commands.cancel_job, child_id)
    world.run_command(job_commands.unpin_step, parent_id, "kept-2")
    wait_for_archive(world)
    fail_over(world)
    load_job(world, parent_id)
    wait_for_archive(world)
    assert list_stored_steps(world, parent_id) == [2, 4, 5]
    load_job(world, child_id)
    if is_child_deleted:
        job_commands.delete_job(world.coordinator, child_id).flush()
    else:
        world.run_command(job_commands.resume_job, child_id)
        world.wait_for_status(child_id, "finished")
        world.checker.check_history(child_id)
        assert list_stored_steps(world, parent_id) == [2, 4, 5]
        load_job(world, child_id)
        job_commands.delete_job(world.coordinator, child_id).flush()
    world.run_until(lambda: list_stored_steps(world, parent_id) == [4, 5])


@pytest.mark.parametrize("lost_prefix", [archive.TOTALS_KEY, archive.INDEX_PREFIX])
def test_a_job_outlives_a_corrupt_index_entry_or_total(world, lost_prefix):
    job_ids = archive_jobs(world, 2)
    world.store.corrupt_values(next(k for k in world.store.entries if k.startswith(lost_prefix)))
    fail_over(world)
    world.queue.run_for(20)
    assert [status.job_id for status in list_page(world)] == job_ids
    assert world.controllers[-1].listing.build_summary().job_counts == {"finished": 2}


def test_metadata_without_an_archive_gets_one_before_the_first_advance(world, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(archiver, "RESIDENT_JOB_COUNT", 100)
        job_ids = [submit_job(world, "operator", str(index), 3) for index in range(4)]
        for job_id in job_ids:
            world.wait_for_status(job_id, "finished")
        job_commands.delete_job(world.coordinator, job_ids.pop()).flush()
        world.queue.run_for(1)
    monkeypatch.setattr(takeover, "MAX_SURPLUS_JOBS", 0)
    world.agents.pop(list_holders(world, job_ids[0])[0]).kill()
    fail_over(world)
    assert (world.coordinator.jobs, world.coordinator.deleted) == ({}, {})
    assert {status.job_id for status in list_page(world)} == set(job_ids)
    world.run_until(lambda: count_copies(world, job_ids) == {2})


def test_archived_jobs_share_a_file_list_until_the_last_is_deleted(world, monkeypatch):
    monkeypatch.setattr(specification_blobs, "MIN_SEGMENT_BYTES", 1 << 30)  # As in version 2.
    files = [InputFile(f"/data/{index}.bin", 200, f"{hash((index,)):x}") for index in range(2000)]
    data = replace(build_job().data, files=tuple(TokenFile(f, "uint16", 0, 100) for f in files))
    job_ids = archive_jobs(world, 4, data=data)

    def count_bytes():
        entries = world.store.entries.items()
        return sum(len(value) for key, value in entries if not key.startswith("log/"))

    uncompacted_bytes = count_bytes()
    compact_archive(world)
    assert count_bytes() < 0.35 * uncompacted_bytes
    for job_id in job_ids:
        world.checker.check_history(job_id)
        load_job(world, job_id)
        assert world.coordinator.jobs[job_id].job.data == data
        job_commands.delete_job(world.coordinator, job_id).flush()
        wait_for_archive(world)
        compact_archive(world)
    prefixes = ("file-lists/", "archive/file-list/", "blobs/", "history/")
    assert not [key for key in world.store.entries if key.startswith(prefixes)]


@pytest.mark.parametrize("first_seed", range(0, 200, 50))
def test_random_schedules_keep_the_promises_for_archived_jobs(first_seed):
    for seed in range(first_seed, first_seed + 50):
        try:
            ArchiveSchedule(seed, 1 + 3 * (seed % 2)).run()
        except Exception as error:
            error.add_note(f"seed {seed} repeats this failure")
            raise
