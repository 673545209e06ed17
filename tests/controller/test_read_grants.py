"""Nodes get the valid grants, and a revocation waits for each connected node."""

from types import SimpleNamespace

from msgspec.structs import replace

from soapstone.controller.services.read_grants import ReadGrants
from soapstone.protocol.messages import GrantsSet
from soapstone.protocol.registry import Account, Registry


def test_a_revocation_is_applied_once_every_connected_node_has_answered():
    received = {}
    members = {"a": None, "b": None}
    coordinator = SimpleNamespace(
        queue=SimpleNamespace(registry=Registry(accounts={"ada": Account("0" * 64)})),
        membership=SimpleNamespace(members=members),
        environment=SimpleNamespace(send=lambda names, m: received.update(dict.fromkeys(names, m))),
    )
    grants = ReadGrants(coordinator, "secret", "token")
    grant_id = grants.get_grant_id("ada")
    old_version = grants.publish_grants()
    assert grant_id in received["b"].grant_ids

    coordinator.queue.registry = replace(coordinator.queue.registry, accounts={})
    version = grants.publish_grants()
    assert received["a"].grant_ids == (grants.get_grant_id("operator"),)
    grants.handle_answer("a", GrantsSet(version=version))
    grants.handle_answer("b", GrantsSet(version=old_version))
    assert not grants.is_applied(version)
    del members["b"]
    assert grants.is_applied(version)
