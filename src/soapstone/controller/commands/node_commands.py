"""The operator's commands that return a quarantined node, and that remove nodes."""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from soapstone.controller.coordination.coordinator import Coordinator
from soapstone.protocol.node_names import expand_server_names
from soapstone.spec.errors import InputError


def expand_node_names(coordinator: Coordinator, names: Iterable[str]) -> list[str]:
    """Return the nodes that `names` mean. A server's name means all of its nodes."""
    hosts = {name: node.host for name, node in coordinator.membership.known.items()}
    return expand_server_names(names, hosts)


def lift_quarantine(coordinator: Coordinator, name: str) -> None:
    """Let node `name` compute again. The steps that it has made suspect stay so."""
    registry = coordinator.queue.registry
    quarantines = dict(registry.quarantines)
    if (quarantine := quarantines.pop(name, None)) is not None:
        lifted = registry.lifted_quarantines | {name: replace(quarantine, reason="")}
        coordinator.queue.update_registry(quarantines=quarantines, lifted_quarantines=lifted)
    elif name not in coordinator.membership.known:
        raise InputError(f"there is no node named {name!r}")


def remove_nodes(coordinator: Coordinator, names: Sequence[str]) -> None:
    """Forget the profiles of all of `names`, or raise InputError.

    The names stay drained until a node joins with one of them and a new directory.
    """
    membership = coordinator.membership
    names = expand_node_names(coordinator, names)
    for name in names:
        if name not in membership.drained_by_operator:
            if name not in membership.known:
                raise InputError(f"there is no node named {name!r}")
            raise InputError(f"node {name} is in service; run `soapstone drain {name} --wait`")
        if name in membership.members:
            raise InputError(f"node {name} is connected; stop it first")
        if name in membership.known and (blocker := coordinator.find_drain_blocker(name)):
            raise InputError(f"node {name} is still needed: {blocker.reason}")
    membership.forget_nodes(names)
