"""Disks that are full, failing, stuck, corrupt, old or empty, and power losses."""

import shutil

import pytest

from tests.support.faults import disks
from tests.support.faults.scenario import in_both_formats

pytestmark = in_both_formats


def flip_chunk_byte(copy):
    disks.flip_byte(copy.path, copy.entry.offset + copy.entry.byte_count // 2)


def wait_until_computing(scenario, node):
    """Wait until the job has grown back onto `node`."""
    scenario.wait_for_status(lambda status: status.state == "running" and node.name in status.nodes)
    scenario.wait_for_progress()


@pytest.mark.parametrize("kind", ["full", "failing", "stuck"])
def test_job_continues_without_a_broken_disk(create_scenario, kind):
    scenario = create_scenario()
    node = scenario.find_computing_node()
    with scenario.break_disks(kind, [node]):
        scenario.wait_for_progress()
        status = scenario.pause_job()
        assert node.name not in {copy.node_name for copy in scenario.find_copies(status)}
        scenario.client.resume_job(status.job_id)
    scenario.check_promises()


@pytest.mark.parametrize(("kind", "text"), [("full", "No space"), ("failing", "Input/output")])
def test_job_pauses_while_only_one_disk_works(create_scenario, kind, text):
    scenario = create_scenario(node_count=3)
    with scenario.break_disks(kind, scenario.cluster.nodes[1:]):
        status = scenario.wait_for_status(lambda s: s.state == "paused" and text in s.reason)
        assert "node1" in status.reason
        assert "node2" in status.reason
    scenario.check_promises()


@pytest.mark.parametrize("part", ["chunk", "index"])
def test_flipped_byte_in_one_copy_is_repaired(create_scenario, part):
    scenario = create_scenario()
    status = scenario.pause_job()
    copy = scenario.find_copies(status)[0]
    if part == "chunk":
        flip_chunk_byte(copy)
    else:
        with scenario.kill_members("corruption", [scenario.cluster.get_member(copy.node_name)]):
            disks.flip_byte(copy.path, copy.path.stat().st_size - 40)
    scenario.wait_for_two_copies(status)
    scenario.client.resume_job(status.job_id)
    scenario.check_promises()


def test_flipped_byte_in_both_copies_pauses_until_a_rebuild(create_scenario):
    scenario = create_scenario()
    status = scenario.pause_job()
    copies = scenario.find_copies(status)
    nodes = [scenario.cluster.get_member(copy.node_name) for copy in copies]
    with scenario.recorder.record_fault("corruption", "both copies", is_outage=True):
        with scenario.kill_members("kill node", nodes):
            for copy in copies:
                flip_chunk_byte(copy)
        scenario.client.resume_job(status.job_id)
        paused = scenario.wait_for_status(lambda s: (s.reason or "").count("corrupt") == 2)
        assert (paused.state, paused.step) == ("paused", status.step)
        assert paused.reason.startswith(f"chunks 0 of step {status.step} ")
        assert all(node.name in paused.reason for node in nodes)
    scenario.client.rebuild_job(status.job_id)
    scenario.check_promises()


@pytest.mark.parametrize("content", ["old", "empty"])
def test_node_returns_with_another_disk(create_scenario, content):
    scenario = create_scenario()
    node = scenario.find_computing_node()
    with scenario.kill_members("kill node", [node]):
        disks.save_snapshot(node)
    wait_until_computing(scenario, node)
    status = scenario.pause_job()
    with scenario.kill_members(f"{content} disk", [node]):
        disks.restore_snapshot(node) if content == "old" else shutil.rmtree(node.directory)
    scenario.wait_for_two_copies(status)
    scenario.client.resume_job(status.job_id)
    wait_until_computing(scenario, node)
    scenario.check_promises()


def test_old_disk_does_not_stand_in_for_the_only_current_copy(create_scenario):
    scenario = create_scenario()
    with scenario.kill_members("kill node", scenario.cluster.nodes):
        for node in scenario.cluster.nodes:
            disks.save_snapshot(node)
    scenario.wait_for_progress()
    held = scenario.pause_job()
    first, second = (scenario.cluster.get_member(c.node_name) for c in scenario.find_copies(held))
    with scenario.kill_members("kill node", [first, second], is_outage=True):
        disks.restore_snapshot(first)
        first.start()
        scenario.client.resume_job(held.job_id)
        status = scenario.wait_for_status(lambda s: f"{first.name} (copy lost" in (s.reason or ""))
        assert f"{second.name} (disconnected)" in status.reason
        scenario.wait_until(lambda: scenario.recorder.status.reason == status.reason)
        first.kill()
    scenario.check_promises()


def test_old_disk_does_not_stand_in_for_the_only_current_witness(create_scenario):
    scenario = create_scenario(node_count=2)
    first, second = scenario.cluster.nodes
    with scenario.kill_members("kill node", [first]):
        disks.save_snapshot(first)
    scenario.wait_for_progress()
    with scenario.kill_members("kill node", [first, second], is_outage=True):
        disks.restore_snapshot(first)
        first.start()
        expected = "missing: node1 on host1 (not connected)"
        status = scenario.wait_for_status(lambda s: expected in (s.reason or ""))
        assert status.state == "paused"
        first.kill()
    scenario.check_promises()


@pytest.mark.parametrize("phase", ["before_fsync", "after_fsync", "after_commit", "delete"])
def test_power_loss_of_all_machines(create_scenario, phase):
    scenario = create_scenario()
    with scenario.cluster.set_breakpoint(phase) as wait_for_member:
        wait_for_member()
        with scenario.cut_power(scenario.cluster.members):
            pass
    scenario.check_promises()
