"""The addresses, ports and paths of a cluster that `init` prepares."""

import ipaddress
import re
from dataclasses import dataclass
from pathlib import Path

from soapstone.spec.errors import InputError

# Units and environment files then need no quoting, and have no specifier or variable to expand.
PLAIN_TEXT = re.compile(r"[A-Za-z0-9_./:@+-]+")
DNS_NAME = re.compile(r"[A-Za-z0-9]([A-Za-z0-9.-]*[A-Za-z0-9])?")


@dataclass(frozen=True, kw_only=True)
class Site:
    """Each of `controllers`, an IP address, runs a controller and an etcd member.

    The paths are those on the servers. All ports are from `port` upward.
    """

    controllers: tuple[str, ...]
    data_roots: tuple[str, ...]
    dns_names: tuple[str, ...] = ()
    port: int = 7480
    user: str = "soapstone"
    executable: Path = Path("/opt/soapstone/bin/soapstone")
    etcd_executable: Path = Path("/usr/bin/etcd")
    config_directory: Path = Path("/etc/soapstone")
    state_directory: Path = Path("/var/lib/soapstone")

    def __post_init__(self) -> None:
        for address in self.controllers:
            _check_address(address)
        count = len(self.controllers)
        if count not in (1, 3, 5) or len(set(self.controllers)) < count:
            addresses = ", ".join(self.controllers)
            raise InputError(f"--controller {addresses}: expected 1, 3 or 5 different addresses")
        for name in self.dns_names:
            if not DNS_NAME.fullmatch(name):
                raise InputError(f"--dns-name {name!r}: expected a host name")
        paths = [
            ("--executable", self.executable),
            ("--etcd-executable", self.etcd_executable),
            ("--config-directory", self.config_directory),
            ("--state-directory", self.state_directory),
            *(("--data-root", root) for root in self.data_roots),
        ]
        for option, value in [*paths, ("--user", self.user)]:
            if not PLAIN_TEXT.fullmatch(str(value)):
                raise InputError(f"{option} {str(value)!r}: expected letters, digits and _./:@+-")
        for option, value in paths:
            if not str(value).startswith("/") and "://" not in str(value):
                raise InputError(f"{option} {value}: expected an absolute path")

    @property
    def channel_port(self) -> int:
        """The port at which nodes join a controller."""
        return self.port + 1

    @property
    def etcd_port(self) -> int:
        """The port of etcd's clients."""
        return self.port + 3

    @property
    def etcd_peer_port(self) -> int:
        """The port that etcd's members use among themselves."""
        return self.port + 4

    @property
    def store_port(self) -> int:
        """The port of a server's first store. It comes last, because each socket takes one more."""
        return self.port + 5

    def list_urls(self, port: int) -> str:
        """Return the URLs of `port` on all controller hosts, separated by commas."""
        return ",".join(format_url(address, port) for address in self.controllers)


def format_url(address: str, port: int) -> str:
    """Return the HTTPS URL of `port` at the IP address `address`."""
    return f"https://{address}:{port}"


def _check_address(address: str) -> None:
    try:
        is_valid = not ipaddress.IPv4Address(address).is_unspecified
    except ValueError:
        is_valid = False
    if not is_valid:
        raise InputError(f"--controller {address!r}: expected the IPv4 address of a server")
