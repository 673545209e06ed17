"""Real etcd clusters on loopback, and certificates for them."""

import contextlib
import re
import shutil
import signal
import socket
import subprocess
from pathlib import Path

import pytest

from soapstone.controller.metadata.checksummed_store import select_key
from soapstone.controller.metadata.etcd_member import EtcdMember, MemberError
from soapstone.controller.metadata.etcd_store import EtcdStore
from soapstone.controller.metadata.store import MetadataUnavailableError, Transaction
from soapstone.controller.options import EtcdOptions
from soapstone.local.etcd import build_etcd_command, create_etcd_options
from tests.support.commands import wait_until

RECORD_KEY = "keys/record-key"


def write_certificate(directory: Path) -> tuple[Path, Path]:
    """Write a self-signed certificate for 127.0.0.1 and its key, and return their paths."""
    certificate = directory / "certificate.pem"
    key = directory / "key.pem"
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


def flip_database_byte(member_directory: Path, pattern: bytes, offset=0, mask=1) -> int:
    """XOR `mask` into byte `offset` of `pattern` in the database of one etcd member.

    `pattern` is part of a key or value, such as a job's name. Old revisions and free pages contain
    it too, so every occurrence is changed, and their count is returned. The member may be running,
    because it maps the file; it then holds the last 100 ms of changes in memory. `offset` may be
    outside `pattern`, in etcd's own fields around it.
    """
    return flip_file_byte(member_directory / "member/snap/db", pattern, offset, mask)


def flip_file_byte(path: Path, pattern: bytes, offset=0, mask=1) -> int:
    """XOR `mask` into byte `offset` of each `pattern` in the file `path`. Return their count."""
    with path.open("r+b", buffering=0) as file:
        content = file.read()
        starts = [match.start() for match in re.finditer(re.escape(pattern), content)]
        for start in starts:
            file.seek(start + offset)
            file.write(bytes([content[start + offset] ^ mask]))
    return len(starts)


class EtcdCluster:
    """A context manager. With `has_tls`, clients need the certificate in `options`."""

    def __init__(self, directory: Path, member_count=3, has_tls=False, arguments=()):
        self.names = [f"etcd{index}" for index in range(member_count)]
        self.processes = [None] * member_count
        self._directory = directory
        self._member_count = member_count
        self._has_tls = has_tls
        self._arguments = arguments

    def __enter__(self):
        with contextlib.ExitStack() as self._cleanup:
            self._start_members()
            with contextlib.closing(EtcdStore(self.options)) as store:
                call_until_available(store.read_value, "version")
            self._cleanup = self._cleanup.pop_all()
        return self

    def __exit__(self, *_):
        self._cleanup.close()

    def start_member(self, index):
        """Start the member `index` on its directory and port, without waiting for it."""
        name = self.names[index]
        command = [*build_etcd_command(name, self.names, self.options), *self._arguments]
        with (self._directory / f"{name}.log").open("ab") as log:
            process = subprocess.Popen(command, cwd=self._directory, stdout=log, stderr=log)
        self._cleanup.callback(process.wait)
        self._cleanup.callback(process.send_signal, signal.SIGKILL)
        self.processes[index] = process

    @contextlib.contextmanager
    def stop_members(self, *indices):
        """Stop the members `indices` cleanly for the body, and return once they answer again."""
        for index in indices:
            self._wait_for_member(index)
        for index in indices:
            self.processes[index].terminate()
            self.processes[index].wait()
        yield
        for index in indices:
            self.start_member(index)
        for index in indices:
            self._wait_for_member(index)

    def _wait_for_member(self, index):
        """Return once the member has applied every committed write."""

        def read_key():
            with contextlib.suppress(MemberError):
                return member.read_ranges([select_key("absent")])

        with contextlib.closing(EtcdMember(self.options.endpoints[index], self.options)) as member:
            wait_until(read_key, timeout_seconds=120)

    def _start_members(self):
        scheme = "https" if self._has_tls else "http"
        endpoints = tuple(f"{scheme}://127.0.0.1:{self._reserve_port()}" for _ in self.names)
        self.options = (
            create_etcd_options(self._directory, endpoints)
            if self._has_tls
            else EtcdOptions(endpoints=endpoints)
        )
        for index in range(self._member_count):
            self.start_member(index)

    def _reserve_port(self):
        reservation = self._cleanup.enter_context(socket.socket())
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        return reservation.getsockname()[1]


@pytest.fixture(scope="module")
def shared_etcd(tmp_path_factory):
    directory = tmp_path_factory.mktemp("etcd")
    with EtcdCluster(directory) as cluster:
        yield cluster
    for path in directory.glob("etcd*/member"):  # Each preallocates 128 MB.
        shutil.rmtree(path)


@contextlib.contextmanager
def run_etcd_cluster(directory, arguments=()):
    with EtcdCluster(directory, arguments=arguments) as cluster:
        yield cluster
    for name in cluster.names:  # Each preallocates 128 MB.
        shutil.rmtree(directory / name)


def corrupt_member(cluster, directory, index, pattern):
    call_until_available(
        EtcdStore(cluster.options).apply, Transaction(puts={RECORD_KEY: b"record-0"})
    )
    with cluster.stop_members(index):
        assert flip_database_byte(directory / cluster.names[index], pattern) > 0
