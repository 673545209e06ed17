"""The command lines of a local etcd cluster."""

from collections.abc import Mapping


def build_etcd_command(name: str, client_urls: Mapping[str, str]) -> tuple[str, ...]:
    """Return the command of member `name`, given the client URL of every member by name.

    Data and peer sockets are in the working directory. Peers use Unix sockets, because etcd
    stores its peer URLs and free ports differ from one start to the next.
    """
    peer_urls = {member: f"unix://{member}.socket:0" for member in client_urls}
    return (
        "etcd",
        f"--name={name}",
        f"--data-dir={name}",
        f"--listen-peer-urls={peer_urls[name]}",
        f"--initial-advertise-peer-urls={peer_urls[name]}",
        f"--listen-client-urls={client_urls[name]}",
        f"--advertise-client-urls={client_urls[name]}",
        f"--initial-cluster={','.join(map('='.join, peer_urls.items()))}",
    )
