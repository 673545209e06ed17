"""The nodes' copies of the accounts, after a rollback of the registry."""

import pytest
from msgspec.structs import replace

from soapstone.controller import commands
from soapstone.controller.node_identity import REGISTRY_SIGNATURE_BYTES
from soapstone.controller.queue import accounts
from soapstone.controller.restore.evidence import RollbackCause
from soapstone.controller.restore.registry_mirror import RegistryMirror
from soapstone.protocol.identity import hash_token
from soapstone.protocol.registry import Account, Limits, Registry
from tests.simulation.test_restore import finish_job, restore_metadata
from tests.simulation.test_scenarios import start_job
from tests.simulation.world import World

TOKEN = "operator token"


class MirroredCluster:
    """A coordinator that starts from `registry`. `copy` is what it last sent to a node."""

    def __init__(self, registry, start_seconds):
        world = World(seed=1, node_count=1)
        world.queue.run_for(start_seconds)
        self.copy = None
        self.coordinator = world.coordinator
        self.coordinator.queue.registry = registry
        self.coordinator.environment.send = lambda _, sent: setattr(self, "copy", sent.registry)
        self._mirror = RegistryMirror(self.coordinator, TOKEN)

    def run_command(self, command, *arguments):
        command(self.coordinator, *arguments)
        self._mirror.publish_registry(self.coordinator.queue.registry)

    def join_node(self, copy):
        join = replace(self.coordinator.membership.members["node0"].join, registry=copy)
        self.run_command(lambda _: self._mirror.handle_join(join))

    def find_users(self, *tokens):
        return [accounts.find_user(self.coordinator.queue.registry, TOKEN, t) for t in tokens]


@pytest.fixture
def backup():
    """Accounts of metadata version 1, which have no versions."""
    return Registry(accounts={name: Account(hash_token(name)) for name in ("ada", "bob", "eve")})


@pytest.fixture
def original(backup):
    cluster = MirroredCluster(backup, start_seconds=1)
    cluster.run_command(accounts.remove_account, "eve")
    cluster.run_command(accounts.set_token_hash, "ada", hash_token("ada 2"))
    cluster.run_command(accounts.remove_account, "bob")
    cluster.run_command(
        accounts.add_account, "bob", Account(hash_token("bob 2"), Limits(node_quota=1))
    )
    return cluster


def test_forgotten_changes_are_merged_with_those_since_the_rollback(backup, original):
    restored = MirroredCluster(backup, start_seconds=2)
    restored.run_command(accounts.add_account, "new", Account(hash_token("new")))
    restored.join_node(original.copy)
    assert restored.find_users("ada", "bob", "eve") == [None, None, None]
    assert restored.find_users("ada 2", "bob 2", "new") == ["ada", "bob", "new"]
    registry = restored.coordinator.queue.registry
    assert (
        registry.get_owner("bob") == original.coordinator.queue.registry.get_owner("bob") != "bob"
    )
    assert (registry.get_owner("ada"), registry.get_limits("bob").node_quota) == ("ada", 1)


def test_an_old_copy_revives_no_account_and_is_replaced(original):
    old_copy = original.copy
    original.run_command(accounts.remove_account, "bob")
    expected = original.copy
    original.copy = None
    original.join_node(old_copy)
    assert (original.find_users("bob 2"), original.copy) == ([None], expected)


@pytest.mark.parametrize("is_resubmitted", [False, True])
def test_a_forgotten_deletion_is_repeated_for_that_job_only(is_resubmitted):
    world = World(seed=1)
    job_id = start_job(world)
    backup = {} if is_resubmitted else dict(world.store.entries)
    finish_job(world, job_id)
    commands.delete_job(world.coordinator, job_id).flush()
    world.queue.run_for(1)
    original = MirroredCluster(world.coordinator.queue.registry, start_seconds=1)
    original.join_node(None)
    join = replace(world.coordinator.membership.members["node0"].join, registry=original.copy)
    restore_metadata(world, backup)
    if is_resubmitted:
        world.checker.check_status = lambda status: None  # The id is now another job's.
        start_job(world)
    RegistryMirror(world.coordinator, TOKEN).handle_join(join)
    world.queue.run_for(2)
    assert world.checker.records[job_id].is_deleted != is_resubmitted


def test_a_wait_for_nodes_acknowledges_no_pending_command():
    world = World(seed=1, node_count=2)
    world.queue.run_for(1)
    mirror = RegistryMirror(world.coordinator, TOKEN)
    world.coordinator.restoration.await_nodes(RollbackCause.ROLLBACK)
    sequence = world.coordinator.queue.registry.sequence
    assert mirror.is_stored(sequence)
    assert not mirror.is_stored(sequence, needs_two_hosts=True)


def test_a_copy_with_an_invalid_signature_is_ignored(backup, original):
    restored = MirroredCluster(backup, start_seconds=2)
    restored.join_node(original.copy.replace(b"bob", b"rob"))
    assert restored.coordinator.queue.registry.accounts == backup.accounts


def test_a_command_is_not_acknowledged_while_an_adoption_delays_its_copies(original):
    world = World(seed=1, node_count=3, stores_registry=True)
    world.queue.run_for(5)
    mirror, coordinator = world.controllers[-1].mirror, world.coordinator
    accounts.add_account(coordinator, "new", Account(hash_token("new")))
    written = coordinator.queue.registry
    copy = mirror._append_signature(original.copy[:-REGISTRY_SIGNATURE_BYTES])
    mirror.handle_join(replace(coordinator.membership.members["node0"].join, registry=copy))
    mirror.publish_registry(written)
    assert not mirror.is_stored(written.sequence, needs_two_hosts=True)
    world.run_until(lambda: mirror.is_stored(written.sequence, needs_two_hosts=True))
