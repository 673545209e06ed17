"""Old and lost metadata return from the witnesses, or wait for them, on real processes."""

import json
import shutil

import pytest
from msgspec.structs import replace

from soapstone.client import Client, ClusterUnavailableError
from soapstone.spec.errors import InputError
from soapstone.spec.job import Resources
from soapstone.storage.replica_files import DATABASE_NAME, REPLICA_DIRECTORY_NAME, RESERVE_NAME
from tests.support.commands import read_tree, run_command, wait_until
from tests.support.faults import checker, disks
from tests.support.faults.cluster import TOKEN, Cluster
from tests.support.faults.patches import get_disk_fault_path
from tests.support.faults.scenario import ENDLESS_STEP_COUNT, RECOVERY_LIMIT_SECONDS
from tests.support.jobs import build_job_with_tokenizer, build_tiny_job


def run_operator_command(cluster, *arguments, status=0) -> str:
    environment = {"SOAPSTONE_ADDRESS": cluster.address, "SOAPSTONE_TOKEN": TOKEN}
    return run_command(*arguments, status=status, environment=environment).stdout


def wait_for_step(cluster, job_id, step):
    wait_until(lambda: cluster.client.get_status(job_id).step >= step, RECOVERY_LIMIT_SECONDS)


def assert_refused(cluster, expected_text):
    """Wait for the problem `expected_text`, and check that the controller serves nothing."""
    wait_until(
        lambda: expected_text in (cluster.client.get_metadata_health().log.problem or ""),
        RECOVERY_LIMIT_SECONDS,
    )
    with pytest.raises(ClusterUnavailableError, match=expected_text):
        Client(cluster.address, TOKEN, timeout_seconds=1).list_jobs()


def damage_metadata(controller, fault):
    if fault == "old":
        disks.restore_snapshot(controller)
    else:
        shutil.rmtree(controller.directory)


@pytest.mark.parametrize("fault", ["old", "lost"])
def test_metadata_returns_whole_from_all_witnesses_but_one(create_scenario, fault):
    scenario = create_scenario()
    cluster = scenario.cluster
    (controller,) = cluster.controllers
    cluster.wait_for_witnesses(cluster.nodes)
    revoked = Client(cluster.address, cluster.client.add_user("ada"))
    with scenario.kill_members("kill controller", [controller]):
        disks.save_snapshot(controller)
    scenario.wait_for_progress()
    cluster.client.replace_token("ada")
    with scenario.kill_members("empty disk", cluster.nodes[:1]):
        with scenario.kill_members(f"{fault} metadata", [controller, cluster.nodes[1]]):
            damage_metadata(controller, fault)
            shutil.rmtree(cluster.nodes[0].directory / REPLICA_DIRECTORY_NAME)
            controller.start()
            assert_refused(cluster, "2 of 4 witnesses have answered, and 3 are needed")
            connected = {s.node.name: s.is_connected for s in cluster.client.list_nodes()}
            assert connected == {"node0": False, "node1": False, "node2": True, "node3": True}
            assert "node1" in run_operator_command(cluster, "nodes")
            controller.kill()
        scenario.wait_for_progress()
    cluster.wait_for_witnesses(cluster.nodes)
    with pytest.raises(InputError, match="token is missing or wrong"):
        revoked.list_jobs()
    scenario.check_promises()


def test_a_controller_that_starts_empty_gives_way_to_the_nodes_that_follow(launcher, tmp_path):
    """The first node that returns is no witness, and the lost metadata has no job."""
    with Cluster(launcher, tmp_path / "cluster", 3) as cluster:
        client = cluster.client
        (controller,) = cluster.controllers
        first, *witnesses = cluster.nodes
        cluster.wait_for_witnesses(cluster.nodes)
        client.set_draining([first.name], True)
        cluster.wait_for_witnesses(witnesses)
        client.add_user("ada")
        for member in cluster.members:
            member.kill()
        shutil.rmtree(first.directory / REPLICA_DIRECTORY_NAME)
        damage_metadata(controller, "lost")
        controller.start()
        assert_refused(cluster, "no node has stored")
        first.start()
        assert_refused(cluster, "none has connected")
        for member in (first, controller):
            member.kill()
        controller.start()
        assert_refused(cluster, "none has connected")
        for node in witnesses:
            node.start()
        assert list(client.list_users()) == ["ada"]


def test_a_new_cluster_with_the_same_secret_leaves_the_earlier_one_whole(launcher, tmp_path):
    """New hosts and empty metadata are a new cluster. The earlier nodes keep all of theirs."""
    job = build_tiny_job(tmp_path, last_step=2)
    with Cluster(launcher, tmp_path / "cluster", 4) as cluster:
        client = cluster.client
        (controller,) = cluster.controllers
        old_nodes = cluster.nodes[:2]
        new_nodes = cluster.nodes[2:]

        def restart_with_empty_metadata(nodes):
            for member in cluster.members:
                member.kill()
            damage_metadata(controller, "lost")
            for member in (controller, *nodes):
                member.start()

        def train_job(nodes):
            cluster.wait_for_witnesses(nodes)
            job_id = client.submit_job(job)
            wait_until(lambda: client.get_status(job_id).is_final, RECOVERY_LIMIT_SECONDS)
            return job_id

        def read_old_files():
            names = ("jobs", REPLICA_DIRECTORY_NAME)
            return [read_tree(node.directory / name) for node in old_nodes for name in names]

        for node in cluster.nodes:
            node.kill()
            shutil.rmtree(node.directory, ignore_errors=True)
        restart_with_empty_metadata(old_nodes)
        old_job_id = train_job(old_nodes)
        history = client.get_history(old_job_id)
        restart_with_empty_metadata(new_nodes)
        train_job(new_nodes)
        for node in old_nodes:
            node.start()
        wait_until(
            lambda: sum("another cluster" in (n.problem or "") for n in client.list_nodes()) == 2
        )
        files = read_old_files()
        train_job(new_nodes)
        assert read_old_files() == files
        restart_with_empty_metadata(old_nodes)
        assert [status.job_id for status in client.list_jobs()] == [old_job_id]
        assert client.get_history(old_job_id) == history
        wait_until(lambda: client.get_status(old_job_id).copy_count == 2, RECOVERY_LIMIT_SECONDS)


def test_recover_seals_the_jobs_and_continues_them_under_new_ids(launcher, tmp_path):
    """Two witnesses lose their replicas, but no chunk."""
    job = build_tiny_job(tmp_path, last_step=ENDLESS_STEP_COUNT)
    with Cluster(launcher, tmp_path / "cluster", 4) as cluster:
        client = cluster.client
        (controller,) = cluster.controllers
        cluster.wait_for_witnesses(cluster.nodes)
        job_id = client.submit_job(job)
        wait_for_step(cluster, job_id, 3)
        assert "nothing to recover" in run_operator_command(cluster, "recover", "--accept-loss")
        shown_step = client.get_status(job_id).step
        wait_for_step(cluster, job_id, shown_step + 3)  # The stores confirm a step a little later.
        for member in (controller, *cluster.nodes[:2]):
            member.kill()
        damage_metadata(controller, "lost")
        for node in cluster.nodes[:2]:
            shutil.rmtree(node.directory / REPLICA_DIRECTORY_NAME)
            node.start()
        controller.start()
        problem = "node0 on host0 (its disk is new or corrupt), node1 on host1 (its disk"
        wait_until(lambda: problem in (client.get_metadata_health().log.problem or ""))
        assert_refused(cluster, "2 of 4 witnesses have answered")
        findings = json.loads(run_operator_command(cluster, "doctor", "--json", status=1))
        assert any(f["check"] == "witnesses" and problem in f["message"] for f in findings)
        assert job_id in run_operator_command(cluster, "recover")
        assert_refused(cluster, "soapstone recover")

        output = run_operator_command(cluster, "recover", "--accept-loss")
        wait_until(lambda: client.get_status(job_id).successor_job_id)
        sealed = client.get_status(job_id)
        assert f"{job_id} continues as {sealed.successor_job_id}" in output
        assert sealed.state == "cancelled" and sealed.step >= shown_step
        with pytest.raises(InputError, match="sealed"):
            client.resume_job(job_id)
        wait_for_step(cluster, sealed.successor_job_id, sealed.step + 2)
        row = client.get_history(sealed.successor_job_id, sealed.step)[0]
        reference = checker.Reference(job).get_steps(sealed.step + 1)
        assert row.digest == reference[sealed.step + 1].digest
        cluster.wait_for_witnesses(cluster.nodes)


def test_witnesses_move_until_every_host_is_replaced(launcher, tmp_path):
    """The metadata then returns from hosts that joined after it was written."""
    with Cluster(launcher, tmp_path / "cluster", 6) as cluster:
        client = cluster.client
        (controller,) = cluster.controllers
        old_nodes = cluster.nodes[:3]
        new_nodes = cluster.nodes[3:]
        wait_until(lambda: len(client.list_nodes()) == 6)
        cluster.wait_for_witnesses(count=5)
        run_operator_command(cluster, "drain", "--wait", *(node.name for node in new_nodes))
        cluster.wait_for_witnesses(old_nodes)
        job_id = client.submit_job(build_tiny_job(tmp_path, last_step=3))
        wait_until(lambda: client.get_status(job_id).is_final, RECOVERY_LIMIT_SECONDS)
        history = client.get_history(job_id)
        client.set_draining([node.name for node in new_nodes], False)
        for node in old_nodes:
            run_operator_command(cluster, "drain", "--wait", node.name)
            node.kill()
        cluster.wait_for_witnesses(new_nodes)
        controller.kill()
        damage_metadata(controller, "lost")
        controller.start()
        assert client.get_history(job_id) == history
        wait_until(lambda: client.get_status(job_id).copy_count == 2, RECOVERY_LIMIT_SECONDS)


def test_a_removed_node_stays_forgotten_and_returns_drained(launcher, tmp_path):
    job = build_tiny_job(tmp_path, resources=Resources(min_nodes=4))
    with Cluster(launcher, tmp_path / "cluster", 4) as cluster:
        client = cluster.client
        (controller,) = cluster.controllers
        *others, node = cluster.nodes
        cluster.wait_for_witnesses(cluster.nodes)
        with pytest.raises(InputError, match="is in service"):
            client.remove_nodes([node.name])
        run_operator_command(cluster, "drain", "--wait", node.name)
        with pytest.raises(InputError, match="is connected"):
            client.remove_nodes([node.name])
        node.kill()
        wait_until(lambda: sum(status.is_connected for status in client.list_nodes()) == 3)
        wait_until(lambda: client.list_drain_blockers() == {node.name: None})
        run_operator_command(cluster, "remove-node", node.name)
        controller.kill()
        controller.start()
        wait_until(lambda: sum(status.is_connected for status in client.list_nodes()) == 3)
        assert list(client.list_drains()) == [node.name]
        assert [status.node.name for status in client.list_nodes()] == [n.name for n in others]
        wait_until(lambda: client.list_drains()[node.name])  # The controller has started.
        with pytest.raises(InputError, match="min_nodes"):
            client.submit_job(job)
        node.start()
        wait_until(lambda: any(s.is_connected and s.is_draining for s in client.list_nodes()))


def test_a_corrupt_replica_is_replaced_and_then_restores_the_metadata(launcher, tmp_path):
    with Cluster(launcher, tmp_path / "cluster", 2) as cluster:
        (controller,) = cluster.controllers
        corrupt, other = cluster.nodes
        cluster.wait_for_witnesses(cluster.nodes)
        cluster.client.add_user("first-account")
        corrupt.kill()
        for path in corrupt.directory.glob(f"{REPLICA_DIRECTORY_NAME}/{DATABASE_NAME}*"):
            path.write_bytes(path.read_bytes().replace(b"first-account", b"other-account"))
        corrupt.start()
        wait_until((corrupt.directory / f"{REPLICA_DIRECTORY_NAME}.damaged").exists)
        cluster.client.add_user("second-account")
        cluster.wait_for_witnesses(cluster.nodes)
        cluster.client.add_user("third-account")
        for member in (controller, other):
            member.kill()
        damage_metadata(controller, "lost")
        shutil.rmtree(other.directory)
        for member in (controller, other):
            member.start()
        expected = ["first-account", "second-account", "third-account"]
        assert sorted(cluster.client.list_users()) == expected


def test_commands_work_while_every_disk_is_full(launcher, tmp_path):
    """The reserves take the growth of the replicas, so `delete` can free the space."""
    job = build_job_with_tokenizer(tmp_path, tmp_path.name.encode())
    with Cluster(launcher, tmp_path / "cluster", 2) as cluster:
        client = cluster.client
        cluster.wait_for_witnesses(cluster.nodes)
        job_id = client.submit_job(replace(job, last_step=2))
        wait_until(lambda: client.get_status(job_id).is_final, RECOVERY_LIMIT_SECONDS)
        paths = [node.directory / REPLICA_DIRECTORY_NAME / RESERVE_NAME for node in cluster.nodes]
        wait_until(lambda: all(path.exists() and path.stat().st_size for path in paths))
        reserve_bytes = paths[0].stat().st_size
        for node in cluster.nodes:
            get_disk_fault_path(node.directory, "full").touch()
        user_count = 0
        while any(path.stat().st_size == reserve_bytes for path in paths):
            client.add_user(f"user{user_count}")
            user_count += 1
        client.delete_job(job_id)
        wait_until(lambda: not any(cluster.directory.glob("node*/jobs/*")))
        for node in cluster.nodes:
            get_disk_fault_path(node.directory, "full").unlink()
        wait_until(lambda: all(path.stat().st_size == reserve_bytes for path in paths))
