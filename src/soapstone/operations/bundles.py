"""Writes a site's directory: its secrets, and the files to copy to each kind of server."""

import secrets
import shlex
from collections.abc import Mapping
from pathlib import Path

from soapstone.atomic_files import write_atomically
from soapstone.operations import units
from soapstone.operations.site import Site
from soapstone.spec.errors import InputError
from soapstone.transport.certificates import (
    KeyPair,
    create_authority,
    extend_authority,
    issue_certificate,
)

SECRET_BYTES = 32
PUBLIC_SUFFIXES = (".crt", ".service")
PERMANENT_FILES = ("ca.crt", "ca.key", "secret", "token")


def write_bundles(site: Site, directory: Path) -> None:
    """Write every file of `site` under `directory`, with new host certificates.

    The authority, the secret and the token of an earlier call are kept.
    """
    permanent = _load_permanent_files(directory)
    authority = KeyPair(permanent["ca.crt"], permanent["ca.key"])
    try:
        authority = extend_authority(authority, site.controllers, site.dns_names)
        hosts = [issue_certificate(authority, item, site.dns_names) for item in site.controllers]
    except (ValueError, TypeError) as error:
        raise InputError(f"{directory}: cannot use ca.crt and ca.key: {error}") from None
    _write_files(directory, {"ca.crt": authority.certificate})
    shared = {"ca.crt": authority.certificate, "secret": permanent["secret"]}
    for address, (certificate, key) in zip(site.controllers, hosts, strict=True):
        credentials = {"token": permanent["token"], "host.crt": certificate, "host.key": key}
        bundle = directory / f"controller-{address}"
        _write_files(bundle, shared | credentials)
        _write_files(bundle, units.build_etcd_files(site, address))
        _write_files(bundle, units.build_controller_files(site, address))
    _write_files(directory / "node", {**shared, **units.build_node_files(site)})
    _write_files(directory, {"operator.sh": _build_operator_script(site, directory.absolute())})


def _load_permanent_files(directory: Path) -> dict[str, bytes]:
    missing = [name for name in PERMANENT_FILES if not (directory / name).exists()]
    if not missing:
        return {name: (directory / name).read_bytes() for name in PERMANENT_FILES}
    if directory.exists() and (directory.is_file() or any(directory.iterdir())):
        raise InputError(
            f"--output {directory}: expected an empty directory or one that `init` wrote, "
            f"but {', '.join(missing)} not found"
        )
    tokens = (f"{secrets.token_hex(SECRET_BYTES)}\n".encode() for _ in range(2))
    files = dict(zip(PERMANENT_FILES, (*create_authority(), *tokens), strict=True))
    _write_files(directory, files)
    return files


def _build_operator_script(site: Site, directory: Path) -> str:
    host_directory = directory / f"controller-{site.controllers[0]}"
    variables = {
        "SOAPSTONE_ADDRESS": site.list_urls(site.port),
        "SOAPSTONE_CA_FILE": directory / "ca.crt",
        "ETCDCTL_ENDPOINTS": site.list_urls(site.etcd_port),
        "ETCDCTL_CACERT": directory / "ca.crt",
        "ETCDCTL_CERT": host_directory / "host.crt",
        "ETCDCTL_KEY": host_directory / "host.key",
    }
    lines = [f"export {name}={shlex.quote(str(value))}\n" for name, value in variables.items()]
    token_path = shlex.quote(str(directory / "token"))
    return "".join(lines) + f'export SOAPSTONE_TOKEN="$(cat {token_path})"\n'


def _write_files(directory: Path, files: Mapping[str, bytes | str]) -> None:
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    for name, content in files.items():
        mode = 0o644 if name.endswith(PUBLIC_SUFFIXES) else 0o600
        data = content.encode() if isinstance(content, str) else content
        write_atomically(directory / name, data, mode)
