"""Which directories a cluster adopts, if their nodes have its secret and another cluster id."""

import msgspec
import pytest

from soapstone.controller.node_identity import REGISTRY_SIGNATURE_BYTES
from soapstone.controller.restore.registry_mirror import RegistryCopy
from soapstone.protocol.messages import Heartbeat, Join
from soapstone.protocol.registry import Registry
from soapstone.protocol.versions import VERSIONS
from tests.simulation.test_scenarios import start_job
from tests.simulation.world import World, build_node


def build_join(name, cluster_id, registry=None, **fields):
    copy = msgspec.msgpack.encode(RegistryCopy(registry or Registry(cluster_id=cluster_id), {}))
    defaults = {
        "job_ids": ("job-1",),
        "has_cluster_file": True,
        "registry": copy + bytes(REGISTRY_SIGNATURE_BYTES),
    }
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
    world = World(seed=1, node_count=2)
    world.queue.run_for(1)
    join_node(world, build_join("new", "own", job_ids=(), has_cluster_file=False))
    return world


def test_a_cluster_with_a_committed_step_refuses_another_id(world):
    commit_step(world)
    refusal = world.coordinator.check_join(build_join("a", "other"))
    assert refusal.is_foreign and "the id other and the same secret" in refusal.reason
    assert world.coordinator.check_join(build_join("a", "own")) is None


def test_the_registry_of_a_foreign_directory_without_jobs_is_ignored(world):
    commit_step(world)
    assert join_node(world, build_join("a", "other", job_ids=())).registry is None
    assert world.coordinator.check_join(build_join("b", "other")).is_foreign


def test_a_new_cluster_does_not_take_the_id_of_one_with_another_secret():
    world = World(seed=1, node_count=0)
    join_node(world, build_join("a", "other", job_ids=(), has_other_secret=True))
    assert world.coordinator.check_join(build_join("b", "other", has_other_secret=True)).is_foreign


def test_a_late_node_is_accepted_after_a_loss_of_the_metadata(world):
    assert join_node(world, build_join("a", "lost")).registry is not None
    commit_step(world)
    assert world.coordinator.check_join(build_join("b", "lost")) is None
    assert world.coordinator.check_join(build_join("c", "other")).is_foreign


def test_a_node_that_only_the_metadata_has_forgotten_is_accepted(world):
    commit_step(world)
    world.coordinator.restoration.reports.reported_hosts["a"] = "a"
    join_node(world, build_join("a", "lost"))
    assert world.coordinator.check_join(build_join("b", "lost")) is None


def test_a_snapshot_from_before_a_loss_of_the_metadata_accepts_the_later_id(world):
    commit_step(world)
    registry = Registry(cluster_id="later", merged_cluster_ids=("own",))
    assert world.coordinator.check_join(build_join("a", "later", registry)) is None


def test_an_operator_adopts_a_cluster_by_deleting_one_cluster_file(world):
    commit_step(world)
    registry = Registry(cluster_id="other")
    join_node(world, build_join("a", "random", registry, has_cluster_file=False))
    assert world.coordinator.check_join(build_join("b", "other")) is None


def test_an_exclusion_does_not_hide_why_a_directory_is_not_used(world):
    membership = world.coordinator.membership
    membership.exclude("node0", "its store has not recorded the job's generation")
    membership.record_heartbeat("node0", Heartbeat(store_error="another cluster"))
    assert "another cluster" in membership.get_problem("node0")
