"""A local etcd cluster: its command lines, and the replacement of a member that lost its data."""

from collections.abc import Collection, Mapping
from contextlib import closing
from pathlib import Path

from soapstone.control.options import EtcdOptions
from soapstone.control.store import MetadataUnavailableError
from soapstone.spec.errors import InputError


def build_etcd_command(
    name: str, client_urls: Mapping[str, str], is_replacement: bool = False
) -> tuple[str, ...]:
    """Return the command of member `name`, given the client URL of every member by name.

    Data and peer sockets are in the working directory. Peers use Unix sockets, because etcd
    stores its peer URLs and free ports differ from one start to the next.
    """
    peers = ",".join(f"{member}={_get_peer_url(member)}" for member in client_urls)
    return (
        "etcd",
        f"--name={name}",
        f"--data-dir={name}",
        f"--listen-peer-urls={_get_peer_url(name)}",
        f"--initial-advertise-peer-urls={_get_peer_url(name)}",
        f"--listen-client-urls={client_urls[name]}",
        f"--advertise-client-urls={client_urls[name]}",
        f"--initial-cluster={peers}",
        f"--initial-cluster-state={'existing' if is_replacement else 'new'}",
    )


def list_wiped_members(directory: Path, names: Collection[str], has_jobs: bool) -> list[str]:
    """Return the members of an existing cluster that have no log in `directory`.

    Under its old identity, such a member would vote for a leader that lacks committed writes.
    Without `has_jobs`, a missing majority only means that the first start was interrupted.
    """
    wiped = [name for name in names if not (directory / name / "member/wal").exists()]
    if 2 * len(wiped) < len(names):
        return wiped
    if has_jobs and len(wiped) < len(names):
        raise InputError(
            f"{directory}: {' and '.join(wiped)} have no data, so etcd has lost its majority and "
            "the remaining member may lack committed steps; restore one of the directories"
        )
    return []


def try_replace_member(name: str, options: EtcdOptions) -> bool:
    """Remove the stopped member `name` and add it anew. Return False if etcd is not ready."""
    from soapstone.control.etcd_store import EtcdStore

    with closing(EtcdStore(options)) as store:
        try:
            store.replace_member(_get_peer_url(name))
        except MetadataUnavailableError:
            return False
    return True


def _get_peer_url(name: str) -> str:
    return f"unix://{name}.socket:0"
