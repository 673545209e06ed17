"""Real etcd clusters on loopback, and certificates for them."""

import contextlib
import signal
import socket
import subprocess
from pathlib import Path

from soapstone.controller.metadata.etcd_store import EtcdStore
from soapstone.controller.metadata.store import MetadataUnavailableError
from soapstone.controller.options import EtcdOptions
from soapstone.local.etcd import build_etcd_command, create_etcd_options
from tests.support.commands import wait_until


def write_certificate(directory: Path) -> tuple[Path, Path]:
    """Write a self-signed certificate for 127.0.0.1 and its key, and return their paths."""
    certificate, key = directory / "certificate.pem", directory / "key.pem"
    options = "-x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -subj /O=test"
    subprocess.run(
        [
            *("openssl", "req", *options.split(), "-addext", "subjectAltName=IP:127.0.0.1"),
            *("-out", certificate, "-keyout", key),
        ],
        check=True,
        capture_output=True,
    )
    return certificate, key


def call_until_available(function, *arguments):
    """Return the result of the first call that etcd answers."""

    def call_function():
        with contextlib.suppress(MetadataUnavailableError):
            return [function(*arguments)]

    return wait_until(call_function, timeout_seconds=120)[0]


class EtcdCluster:
    """A context manager. With `has_tls`, clients need the certificate in `options`."""

    def __init__(self, directory: Path, member_count=3, has_tls=False, arguments=()):
        self.processes = []
        self._directory, self._member_count = directory, member_count
        self._has_tls, self._arguments = has_tls, arguments

    def __enter__(self):
        with contextlib.ExitStack() as self._cleanup:
            self._start_members()
            with contextlib.closing(EtcdStore(self.options)) as store:
                call_until_available(store.read_value, "version")
            self._cleanup = self._cleanup.pop_all()
        return self

    def __exit__(self, *_):
        self._cleanup.close()

    def _start_members(self):
        scheme = "https" if self._has_tls else "http"
        names = [f"etcd{index}" for index in range(self._member_count)]
        endpoints = tuple(f"{scheme}://127.0.0.1:{self._reserve_port()}" for _ in names)
        self.options = (
            create_etcd_options(self._directory, endpoints)
            if self._has_tls
            else EtcdOptions(endpoints=endpoints)
        )
        for name in names:
            command = [*build_etcd_command(name, names, self.options), *self._arguments]
            with (self._directory / f"{name}.log").open("wb") as log:
                process = subprocess.Popen(command, cwd=self._directory, stdout=log, stderr=log)
            self._cleanup.callback(process.wait)
            self._cleanup.callback(process.send_signal, signal.SIGKILL)
            self.processes.append(process)

    def _reserve_port(self):
        reservation = self._cleanup.enter_context(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        return reservation.getsockname()[1]
