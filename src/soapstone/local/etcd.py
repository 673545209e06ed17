"""A local etcd cluster: its credentials, its command lines, and the replacement of a member."""

import subprocess
from collections.abc import Collection, Sequence
from contextlib import closing, suppress
from pathlib import Path

from soapstone.controller.metadata.store import MetadataUnavailableError
from soapstone.controller.options import ETCD_CHECK_SECONDS, ETCD_QUOTA_BYTES, EtcdOptions
from soapstone.local.tls_files import create_tls_files
from soapstone.spec.errors import InputError


def create_etcd_options(directory: Path, endpoints: tuple[str, ...]) -> EtcdOptions:
    """Write new TLS files to `directory`, so that other users cannot use the loopback ports.

    The members and their clients share one certificate.
    """
    files = create_tls_files(directory, "127.0.0.1")
    return EtcdOptions(endpoints=endpoints, **files._asdict())


def build_etcd_command(
    name: str, names: Sequence[str], options: EtcdOptions, is_replacement: bool = False
) -> tuple[str, ...]:
    """Return the command of member `name`. The members `names` serve `options.endpoints`.

    Data and peer sockets are in the working directory. Peers use Unix sockets, because etcd
    stores its peer URLs and free ports differ from one start to the next.
    """
    peers = ",".join(f"{member}={_get_peer_url(member)}" for member in names)
    client_url = options.endpoints[names.index(name)]
    tls_arguments = (
        f"--cert-file={options.certificate_file}",
        f"--key-file={options.key_file}",
        f"--trusted-ca-file={options.ca_file}",
        "--client-cert-auth",
    )
    return (
        "etcd",
        f"--name={name}",
        f"--data-dir={name}",
        f"--listen-peer-urls={_get_peer_url(name)}",
        f"--initial-advertise-peer-urls={_get_peer_url(name)}",
        f"--listen-client-urls={client_url}",
        f"--advertise-client-urls={client_url}",
        f"--initial-cluster={peers}",
        f"--initial-cluster-state={'existing' if is_replacement else 'new'}",
        f"--quota-backend-bytes={ETCD_QUOTA_BYTES}",
        build_check_argument("etcd"),
        *(tls_arguments if options.certificate_file else ()),
    )


def build_check_argument(executable: str, interval: str | None = None) -> str:
    """Return the argument with which `executable` compares the members' data every `interval`.

    etcd 3.6 has renamed the flag, and 3.7 refuses its old name.
    """
    result = subprocess.run([executable, "--help"], capture_output=True, stdin=subprocess.DEVNULL)
    prefix = "" if b"--corrupt-check-time" in result.stdout + result.stderr else "experimental-"
    return f"--{prefix}corrupt-check-time={interval or f'{ETCD_CHECK_SECONDS}s'}"


def list_wiped_members(directory: Path, names: Collection[str], has_jobs: bool) -> list[str]:
    """Return the members of an existing cluster that have no log in `directory`.

    Under its old identity, such a member would vote for a leader that lacks committed writes.
    Without `has_jobs` or a log entry after Raft's first term, which needs an election, a missing
    majority only means that the first start was interrupted.
    """
    from soapstone.local.etcd_log import read_log_position

    wiped = [name for name in names if not any((directory / name / "member/wal").glob("*.wal"))]
    if 2 * len(wiped) < len(names):
        return wiped
    had_leader = any(read_log_position(directory / name)[0] > 1 for name in names)
    if (has_jobs or had_leader) and len(wiped) < len(names):
        raise InputError(
            f"{directory}: {' and '.join(wiped)} have no data, so etcd has lost its majority and "
            "the remaining member may lack committed steps; restore one of the directories"
        )
    return []


def list_lagging_members(directory: Path, names: Collection[str]) -> list[str]:
    """Return the members that must not start before the others have elected a leader.

    A disk that was rolled back has lost writes that it acknowledged. Together with a member that
    never had them, it could elect a leader that discards them. So the first majority must need the
    vote of the member with the newest log.
    """
    from soapstone.local.etcd_log import read_log_position

    positions = {name: read_log_position(directory / name) for name in names}
    minority = sorted(names, key=positions.__getitem__)[: (len(names) - 1) // 2]
    return [name for name in minority if positions[name] < max(positions.values())]


def is_available(options: EtcdOptions) -> bool:
    """Return whether etcd commits a log entry."""
    from soapstone.controller.metadata.etcd_member import EtcdMember, MemberError

    for endpoint in options.endpoints:
        with closing(EtcdMember(endpoint, options)) as member, suppress(MemberError):
            member.read_ranges([], uses_log=True)
            return True
    return False


def try_replace_member(name: str, options: EtcdOptions) -> bool:
    """Remove the stopped member `name` and add it again. Return False if etcd is not ready."""
    from soapstone.controller.metadata.etcd_store import EtcdStore

    with closing(EtcdStore(options)) as store:
        try:
            store.replace_member(_get_peer_url(name))
        except MetadataUnavailableError:
            return False
    return True


def _get_peer_url(name: str) -> str:
    return f"unix://{name}.socket:0"
