"""The names of the nodes that one `node` command starts on a server."""

from collections import defaultdict
from collections.abc import Iterable, Mapping


def format_node_name(server_name: str, index: int) -> str:
    """Return the name of node `index` of a server that has several."""
    return f"{server_name}-{index}"


def expand_server_names(names: Iterable[str], hosts: Mapping[str, str]) -> list[str]:
    """Return `names`, with each server's name replaced by its nodes. `hosts` is by node name.

    Nodes named `gpu-0` and `gpu-1` are one server only if they share a host. A node with exactly
    the given name is always included, as it may be that server's node of an earlier installation.
    """
    servers = defaultdict(list)
    for name in sorted(hosts):
        server_name, _, index = name.rpartition("-")
        if index.isdecimal():
            servers[server_name].append(name)
    expanded = []
    for name in names:
        nodes = [name] * (name in hosts) + servers[name]
        expanded += nodes if len({hosts[node] for node in nodes}) == 1 else [name]
    return list(dict.fromkeys(expanded))
