"""A backup to a path counts only once a host other than its writer has it."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from soapstone.controller.backups.followers import select_followers
from soapstone.controller.commands import job_commands
from soapstone.controller.commands.reservations import set_drained
from soapstone.controller.job.disk_space import DiskSpace
from soapstone.protocol.messages import Heartbeat, WriteBackup
from soapstone.protocol.registry import Quarantine
from soapstone.spec.errors import InputError
from soapstone.spec.job import Checkpoint
from tests.support.simulation.actions import drop_messages, retire_absent_nodes, wait_until_finished
from tests.support.simulation.jobs import start_job, update_checkpoint
from tests.support.simulation.stored_steps import list_backup_steps
from tests.support.simulation.world import World


def run_job(node_count, unmounted_names, backup_url="/backups"):
    """Return a world whose job has finished, with neither pending nor missing backups."""
    world = World(seed=1, node_count=node_count)
    world.local_backups = {name: {} for name in unmounted_names}
    job_id = start_job(world, checkpoint=Checkpoint(backup_url=backup_url, backup_every=10))
    wait_until_finished(world, job_id)
    status = world.get_status(job_id)
    assert (status.pending_backup_step, status.backup_error) == (None, None)
    assert status.missing_backup_count == 0
    return world


@pytest.mark.parametrize(
    ("node_count", "unmounted_count"), [(2, 1), (3, 1), (3, 2), (5, 2), (5, 3)]
)
def test_backups_reach_the_shared_file_system(node_count, unmounted_count):
    world = run_job(node_count, [f"node{index}" for index in range(unmounted_count)])
    assert list_backup_steps(world, "/backups") == [10, 20, 30]


def test_a_node_without_the_mount_is_not_selected_again():
    assert len(run_job(4, ["node0"]).local_backups["node0"]) == 1


def test_a_checking_node_without_the_mount_writes_nothing():
    assert run_job(3, ["node1"]).local_backups == {"node1": {}}


def test_a_path_that_is_local_to_each_host_gets_a_copy_on_each():
    world = run_job(3, ["node0", "node1", "node2"])
    assert [len(backups) for backups in world.local_backups.values()] == [3, 3, 3]


@pytest.mark.parametrize("unmounted_name", ["node0", "node1"])
def test_the_warning_names_both_hosts_if_either_may_lack_the_mount(unmounted_name, caplog):
    run_job(2, [unmounted_name])
    (message,) = (text for text in caplog.messages if "mount its file system" in text)
    assert "host0, host1 wrote it" in message


def test_a_url_is_written_once():
    world = run_job(2, ["node0", "node1"], "s3://write-only")
    assert sum(map(len, world.local_backups.values())) == 3


@pytest.mark.parametrize("is_drained", [False, True])
def test_backups_are_written_but_pending_while_no_other_host_is_connected(is_drained):
    world = World(seed=1, node_count=2)
    job_id = start_job(world, checkpoint=Checkpoint(keep_every=10))
    wait_until_finished(world, job_id)
    world.agents["node1"].kill()
    retire_absent_nodes(world)
    update_checkpoint(world, job_id, backup_url="/backups")
    world.queue.run_for(60)
    assert list_backup_steps(world, "/backups") == [10, 20, 30]
    with pytest.raises(InputError, match=r"once another host has found it.* node1"):
        job_commands.delete_job(world.coordinator, job_id)
    if is_drained:
        set_drained(world.coordinator, ["node1"], True)
    else:
        world.restart_node("node1")
    world.run_until(lambda: world.get_status(job_id).pending_backup_step is None)
    assert world.get_status(job_id).backup_error is None


def test_a_host_that_can_neither_find_nor_write_a_backup_delays_no_later_one():
    world = World(seed=1, node_count=2)
    job_id = start_job(world, checkpoint=Checkpoint(keep_every=10))
    wait_until_finished(world, job_id)
    world.local_backups = {"node1": {}}
    world.read_only_backup_nodes = {"node1"}
    update_checkpoint(world, job_id, backup_url="/backups")
    world.queue.run_for(600)
    assert list_backup_steps(world, "/backups") == [10, 20, 30]
    assert "can neither find nor write it" in world.get_status(job_id).backup_error
    world.local_backups = {}
    world.read_only_backup_nodes = set()
    world.queue.run_for(600)
    status = world.get_status(job_id)
    assert (status.pending_backup_step, status.backup_error) == (None, None)


@pytest.mark.parametrize("has_disk", [True, False])
@pytest.mark.parametrize("name", ["node0", "node1"])
def test_unconfirmed_backups_displace_no_later_one(name, has_disk, monkeypatch):
    if not has_disk:
        monkeypatch.setattr(DiskSpace, "can_keep_step", lambda *arguments: False)
    world = World(seed=1, node_count=2)
    world.local_backups = {name: {}}
    world.read_only_backup_nodes = {name}
    job_id = start_job(world, 3, 120, checkpoint=Checkpoint(backup_url="/backups", backup_every=10))
    world.run_until(lambda: world.get_status(job_id).step >= 109)
    assert list_backup_steps(world, "/backups") == list(range(10, 101, 10))
    world.local_backups = {}
    world.read_only_backup_nodes = set()
    world.queue.run_for(600)
    status = world.get_status(job_id)
    assert (status.pending_backup_step, status.missing_backup_count) == (None, 0)


def start_last_backup(node_count, unmounted_names):
    """Return a world and its finished job, for which a backup of step 30 has become due."""
    world = World(seed=1, node_count=node_count)
    world.local_backups = {name: {} for name in unmounted_names}
    job_id = start_job(world)
    wait_until_finished(world, job_id)
    update_checkpoint(world, job_id, backup_url="/backups")
    return world, job_id


def wait_for_backups(world, job_id):
    world.wait_for_status(job_id)
    world.run_until(lambda: world.get_status(job_id).pending_backup_step is None)


@pytest.mark.parametrize("node_count", [3, 4])
def test_unmounted_hosts_do_not_confirm_each_other_after_a_failover(node_count):
    world, job_id = start_last_backup(node_count, ["node0", "node1"])
    world.run_until(lambda: all(world.local_backups.values()))
    world.controllers[-1].kill()
    world.take_over()
    wait_for_backups(world, job_id)
    assert list_backup_steps(world, "/backups") == [30]


def test_a_rebooted_host_does_not_confirm_its_own_backup():
    world, job_id = start_last_backup(3, ["node0"])
    for name in ("node1", "node2"):
        drop_messages(world.agents[name], WriteBackup)
    world.run_until(lambda: world.local_backups["node0"])
    world.queue.run_for(1)
    agent = world.agents["node0"]
    agent.kill()
    world.add_node(replace(agent.node, host="rebooted"), agent.store.disk)
    world.queue.run_for(60)
    for name in ("node1", "node2"):
        world.restart_node(name)
    wait_for_backups(world, job_id)
    assert list_backup_steps(world, "/backups") == [30]


def reboot_writer(unmounted_names, new_name):
    """Return the world, once node0 has rebooted between its backup and another host's check."""
    world, job_id = start_last_backup(2, unmounted_names)
    drop_messages(world.agents["node1"], WriteBackup)
    world.run_until(lambda: world.local_backups.get("node0", world.backups))
    world.queue.run_for(1)
    agent = world.agents.pop("node0")
    agent.kill()
    if unmounted_names:
        world.local_backups[new_name] = world.local_backups["node0"]
        for url in world.local_backups[new_name]:
            world.backup_writers[new_name, url] = world.backup_writers["node0", url]
    world.add_node(replace(agent.node, name=new_name, host="rebooted"), agent.store.disk)
    world.queue.run_for(90)
    world.restart_node("node1")
    wait_for_backups(world, job_id)
    return world


def test_a_renamed_host_does_not_confirm_its_own_backup():
    assert list_backup_steps(reboot_writer(["node0"], "renamed"), "/backups") == [30]


def test_a_reboot_causes_no_warning_of_a_shared_backup(caplog):
    reboot_writer([], "node0")
    assert "mount its file system" not in caplog.text


@pytest.mark.parametrize("has_writer_nodes", [False, True])
def test_a_failover_causes_no_warning_of_a_shared_backup(has_writer_nodes, caplog):
    world, job_id = start_last_backup(2, [])
    world.run_until(lambda: world.backups)
    assert world.get_status(job_id).pending_backup_step == 30
    world.controllers[-1].kill()
    if not has_writer_nodes:
        world.backup_writers.clear()
    world.take_over()
    wait_for_backups(world, job_id)
    assert "mount its file system" not in caplog.text


@pytest.mark.parametrize("mounted_names", [["node2"], ["node2", "node3"]])
def test_local_backups_do_not_count_while_the_mounted_hosts_are_disconnected(mounted_names):
    world = World(seed=1, node_count=2 + len(mounted_names))
    world.local_backups = {"node0": {}, "node1": {}}
    world.queue.run_for(10)
    for name in mounted_names:
        world.agents[name].kill()
    job_id = start_job(world, 3, 300, checkpoint=Checkpoint(backup_url="/backups", backup_every=30))
    world.run_until(lambda: world.get_status(job_id).state == "finished", 300)
    world.queue.run_for(60)
    assert [len(backups) for backups in world.local_backups.values()] == [10, 10]
    assert "node2 (disconnected)" in (world.get_status(job_id).backup_error or "")
    for name in mounted_names:
        world.restart_node(name)
    wait_for_backups(world, job_id)
    steps = list_backup_steps(world, "/backups")
    missing_steps = world.get_status(job_id).missing_backup_steps
    assert 300 in steps and sorted([*steps, *missing_steps]) == list(range(30, 301, 30))


@pytest.mark.parametrize("url", ["/backups", "s3://backups"])
def test_a_step_stays_missing_if_its_backup_has_another_digest(url, monkeypatch):
    monkeypatch.setattr("soapstone.controller.records.digests.MAX_HISTORY_ROWS", 7)
    world = World(seed=1, node_count=3)
    job_id = start_job(world, checkpoint=Checkpoint(backup_url=url, backup_every=5))
    wait_until_finished(world, job_id)
    world.backups[f"{url}/{job_id}/step-20"] = "digest of a lost history"
    update_checkpoint(world, job_id, backup_url=None, backup_every=None)
    update_checkpoint(world, job_id, backup_url=url, backup_every=5)
    world.queue.run_for(10)
    status = world.get_status(job_id)
    assert (status.pending_backup_step, status.missing_backup_steps) == (None, (20,))


def test_a_node_may_disconnect_while_its_digests_wait_for_the_history(caplog):
    world = World(seed=1, node_count=3)
    url = "s3://backups"
    job_id = start_job(world, checkpoint=Checkpoint(backup_url=url, backup_every=5))
    wait_until_finished(world, job_id)
    controller = world.controllers[-1]
    requests = []
    request_history = controller.request_history
    controller.request_history = requests.append
    update_checkpoint(world, job_id, backup_url=None, backup_every=None)
    update_checkpoint(world, job_id, backup_url=url, backup_every=5)
    world.run_until(lambda: requests)
    world.agents["node0"].kill()
    world.queue.run_for(10)
    for request in requests:
        request_history(request)
    wait_for_backups(world, job_id)
    assert world.get_status(job_id).missing_backup_count == 0
    assert "cannot handle this job" not in caplog.text


def test_a_host_without_the_mount_does_not_confirm_its_own_missing_backups():
    world = World(seed=1, node_count=3)
    world.local_backups = {"node0": {}}
    world.read_only_backup_nodes = {"node1", "node2"}
    job_id = start_job(world, 3, 300, checkpoint=Checkpoint(backup_url="/backups", backup_every=20))
    world.run_until(lambda: world.get_status(job_id).state == "finished", 300)
    assert world.get_status(job_id).missing_backup_count
    world.read_only_backup_nodes = set()
    world.queue.run_for(600)
    status = world.get_status(job_id)
    steps = [*list_backup_steps(world, "/backups"), *status.missing_backup_steps]
    assert (status.pending_backup_step, sorted(steps)) == (None, list(range(20, 301, 20)))


def test_local_copies_of_an_earlier_release_do_not_confirm_each_other():
    world, job_id = start_last_backup(3, ["node0", "node1"])
    world.run_until(lambda: all(world.local_backups.values()))
    world.controllers[-1].kill()
    world.backup_writers.clear()
    world.take_over()
    wait_for_backups(world, job_id)
    assert list_backup_steps(world, "/backups") == [30]


@pytest.mark.parametrize(
    ("old_url", "new_url"), [("s3://hung", "s3://hung/"), ("s3://b/", "s3://b")]
)
def test_a_trailing_slash_interrupts_or_repeats_no_backup(old_url, new_url):
    world = World(seed=1, node_count=3)
    controller = world.controllers[-1]
    controller.send = Mock(wraps=controller.send)

    def count_writes():
        return sum(isinstance(call.args[1], WriteBackup) for call in controller.send.call_args_list)

    job_id = start_job(world, checkpoint=Checkpoint(backup_url=old_url))
    world.wait_for_status(job_id, "finished")
    world.run_until(count_writes)
    world.queue.run_for(0 if "hung" in old_url else 5)
    expected_count = count_writes()
    update_checkpoint(world, job_id, backup_url=new_url)
    world.queue.run_for(1 if "hung" in old_url else 30)
    assert count_writes() == expected_count


def test_followers_are_trusted_holders_or_idle_nodes_on_different_hosts():
    world = World(seed=1, node_count=8, nodes_per_host=2)
    start_job(world, last_step=1000)
    world.queue.run_for(2)
    membership = world.coordinator.membership
    membership.members["node7"].heartbeat = Heartbeat(memory_bytes=2**29)
    membership.quarantines = {"node2": Quarantine("a core is wrong", 0.0)}
    followers = select_followers(membership, "node1", {f"node{index}" for index in range(6)})
    assert [follower.name for follower in followers] == [
        "node7",
        "node0",
        "node3",
        "node4",
        "node5",
    ]
    assert followers[0].free_memory_bytes == 2**29
