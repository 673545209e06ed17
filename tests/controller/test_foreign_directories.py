"""A cluster uses no directory with another cluster id, even if its node has the same secret."""

import pytest

from soapstone.protocol.messages import Heartbeat, Join
from soapstone.protocol.versions import VERSIONS
from tests.support.simulation.jobs import start_job
from tests.support.simulation.world import World, build_node
from tests.support.witnessed_cluster import WAITING_JOB, WitnessedCluster


def build_join(name, cluster_id, **fields):
    defaults = {"job_ids": ("job-1",), "has_cluster_file": True}
    return Join(
        versions=VERSIONS,
        node=build_node(name),
        disk_id=name,
        store_address=(name, 1),
        cluster_id=cluster_id,
        **defaults | fields,
    )


def join_node(world, join):
    """Accept `join`, and end its session."""
    assert world.coordinator.check_join(join) is None
    accepted = world.coordinator.handle_join(join)
    world.coordinator.handle_disconnect(join.node.name)
    return accepted


def commit_step(world):
    world.wait_for_status(start_job(world), min_step=1)


@pytest.fixture
def world():
    """A cluster that has taken the id "own" from a node with an empty disk."""
    world = World(seed=1, node_count=0)
    join_node(world, build_join("new", "own", job_ids=(), has_cluster_file=False))
    for name in ("node0", "node1"):
        world.add_node(build_node(name))
    world.queue.run_for(1)
    return world


def test_a_cluster_with_a_committed_step_refuses_another_id(world):
    commit_step(world)
    refusal = world.coordinator.check_join(build_join("a", "other"))
    assert refusal.is_foreign and "the id other and the same secret" in refusal.reason
    assert world.coordinator.check_join(build_join("a", "own")) is None


def test_a_foreign_directory_without_jobs_joins_as_a_new_one(world):
    commit_step(world)
    assert not join_node(world, build_join("a", "other", job_ids=())).has_cluster_file
    assert world.coordinator.check_join(build_join("b", "other")).is_foreign


def test_a_new_cluster_does_not_take_the_id_of_one_with_another_secret():
    world = World(seed=1, node_count=0)
    join_node(world, build_join("a", "other", job_ids=(), has_other_secret=True))
    assert world.coordinator.check_join(build_join("b", "other", has_other_secret=True)).is_foreign


def test_a_late_node_and_one_that_the_snapshot_lacks_are_accepted_after_a_restore(tmp_path):
    with WitnessedCluster(tmp_path) as cluster:
        cluster.save_snapshot()
        for name in ("node3", "node4"):
            cluster.wipe_node(name)
        cluster.connect_nodes(["node3"])
        cluster.wait_for_witnesses(["node0", "node1", "node2", "node3"])
        cluster.client.submit_job(WAITING_JOB)
        cluster_id = cluster.nodes["node0"].cluster_id
        for is_lost in (True, False):
            cluster.stop_controller()
            if is_lost:
                cluster.database_path.unlink()
            restart = cluster.start_controller if is_lost else cluster.restore_snapshot
            restart(["node4", "node0", "node1", "node2"])  # The first has an empty disk.
            assert len(cluster.client.list_jobs()) == 1
            coordinator = cluster.controller.controller.active.coordinator
            assert coordinator.check_join(build_join("node3", cluster_id)) is None
            assert coordinator.check_join(build_join("other", "other")).is_foreign


def test_a_directory_without_its_cluster_file_joins_and_keeps_its_unknown_jobs(world):
    commit_step(world)
    join_node(world, build_join("a", "random", has_cluster_file=False))
    assert world.coordinator.table.unknown_job_ids == {"job-1"}
    assert world.coordinator.check_join(build_join("b", "random")).is_foreign


def test_the_ids_that_an_earlier_release_has_merged_are_accepted(world):
    world.coordinator.queue.update_registry(merged_cluster_ids=("merged",))
    assert world.coordinator.check_join(build_join("a", "merged")) is None


def test_only_migrated_metadata_accepts_the_jobs_of_an_earlier_release(world):
    join = build_join("a", "own", has_legacy_jobs=True)
    assert "earlier release" in world.coordinator.check_join(join).reason
    world.coordinator.queue.update_registry(is_migrated=True)
    assert world.coordinator.check_join(join) is None


def test_an_exclusion_does_not_hide_why_a_directory_is_not_used(world):
    membership = world.coordinator.membership
    membership.exclude("node0", "its store has not recorded the job's generation")
    membership.record_heartbeat("node0", Heartbeat(store_error="another cluster"))
    assert "another cluster" in membership.get_problem("node0")
