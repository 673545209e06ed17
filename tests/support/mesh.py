"""Meshes on loopback."""

from functools import partial

from soapstone.transport.address import get_listener_address, open_listener
from soapstone.transport.mesh import Mesh


def create_mesh_factories(count):
    """Return for each of `count` listening nodes a function from a MeshHandler to its Mesh."""
    listeners = [open_listener("127.0.0.1") for _ in range(count)]
    addresses = [get_listener_address(listener) for listener in listeners]
    return [
        partial(Mesh, listener, addresses, index, "secret", "test")
        for index, listener in enumerate(listeners)
    ]
