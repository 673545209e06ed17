"""The host of every node that has joined, in a controller's directory, which no restore changes."""

import logging
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

import msgspec

from soapstone.atomic_files import write_atomically

logger = logging.getLogger(__name__)


class HostFile:
    """`hosts` is the content of the JSON file `path`, by node name."""

    def __init__(self, path: Path) -> None:
        self.hosts: dict[str, str] = {}
        self._path = path
        with suppress(OSError, ValueError, msgspec.DecodeError):
            self.hosts = msgspec.json.decode(path.read_bytes(), type=dict[str, str])

    def add_hosts(self, hosts: Mapping[str, str]) -> None:
        """Add `hosts`. A failing disk must not stop a controller on etcd."""
        if hosts.items() <= self.hosts.items():
            return
        self.hosts = self.hosts | dict(hosts)
        try:
            write_atomically(self._path, msgspec.json.encode(self.hosts))
        except OSError as error:
            logger.warning("cannot write %s: %s", self._path, error)
