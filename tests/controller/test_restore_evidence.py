"""Each restore needs all witnesses but one, whichever controller is the first to notice it."""

import shutil

import pytest

from tests.support.witnessed_cluster import WitnessedCluster

NAMES = [f"node{index}" for index in range(5)]
STATE_FILE = "position"


@pytest.fixture
def cluster(tmp_path):
    """A cluster with three accounts. The snapshot `older` has one of them, and `newer` two."""
    with WitnessedCluster(tmp_path, node_count=len(NAMES)) as cluster:
        for name in ("older", "newer", "last"):
            cluster.client.add_user(name)
            cluster.save_snapshot()
            shutil.copyfile(tmp_path / "snapshot.sqlite", tmp_path / name)
        cluster.wait_for_witnesses(NAMES)
        yield cluster


def restore_snapshot(cluster, name):
    """Restore without two witnesses, and return once the controller waits for them."""
    directory = cluster.database_path.parent
    shutil.copyfile(directory / name, directory / "snapshot.sqlite")
    cluster.restore_snapshot(NAMES[:3])
    cluster.wait_for_problem("3 of 5")


def check_accounts(cluster):
    assert set(cluster.client.list_users()) == {"older", "newer", "last"}


def test_a_newer_snapshot_after_an_older_one_is_a_restore(cluster):
    for name in ("older", "newer"):
        restore_snapshot(cluster, name)
        cluster.connect_nodes(NAMES[3:4])
        check_accounts(cluster)


def test_a_controller_without_evidence_continues_the_wait(cluster):
    cluster.disconnect_nodes(NAMES[3:])
    cluster.client.add_user("removed")
    cluster.client.remove_user("removed")
    restore_snapshot(cluster, "last")
    cluster.stop_controller()
    (cluster.database_path.parent / STATE_FILE).unlink()
    cluster.start_controller(NAMES[3:])
    cluster.wait_for_problem("2 of 5")
    cluster.connect_nodes(NAMES[:2])
    check_accounts(cluster)


def test_a_late_controller_does_not_begin_a_finished_restore_again(cluster):
    path = cluster.database_path.parent / STATE_FILE
    cluster.stop_controller()
    late_state = path.read_bytes()
    restore_snapshot(cluster, "older")
    cluster.connect_nodes(NAMES[3:])
    check_accounts(cluster)
    cluster.stop_controller()
    path.write_bytes(late_state)
    cluster.start_controller(NAMES[:2])
    check_accounts(cluster)
