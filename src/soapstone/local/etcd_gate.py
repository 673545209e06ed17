"""Delays the start of a server's etcd member until it cannot help to elect an outdated leader.

A member with an old disk has lost writes that it acknowledged. So waiting members publish
their log positions on their client ports, and start in that order until a majority runs.
"""

import logging
import os
import socket
import ssl
import threading
import time
from collections.abc import Collection, Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import replace
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import urlsplit

import msgspec

from soapstone.atomic_files import write_atomically
from soapstone.client.http import send_request
from soapstone.controller.options import EtcdOptions
from soapstone.local.etcd import is_available
from soapstone.local.etcd_log import read_log_position
from soapstone.spec.errors import InputError

logger = logging.getLogger(__name__)

LogPosition = tuple[int, int]

USED_MARKER_NAME = "has-had-log"
POLL_SECONDS = 0.2
MAX_WAIT_SECONDS = 60.0
"""A majority starts without the other members after this time, because those may be dead."""


def wait_for_start(options: EtcdOptions, own_url: str, peer_port: int, directory: Path) -> None:
    """Return once the member at `own_url`, which has its data in `directory`, may start."""
    position = read_log_position(directory)
    marker_path = directory / USED_MARKER_NAME
    if position == (0, 0):  # A new member has acknowledged nothing.
        if marker_path.exists():
            raise InputError(
                f"{directory}/member has lost its log, so this etcd member must not vote under its "
                'old identity; see "Replacing a wiped or corrupt etcd member" in operations.md'
            )
        _mark_after_first_entry(directory)
        return
    if not marker_path.exists():
        write_atomically(marker_path, b"")
    logger.info("waiting for the other etcd members, at log term %d and index %d", *position)
    other_urls = [url for url in options.endpoints if url != own_url]
    positions = {own_url: position}
    deadline = time.monotonic() + MAX_WAIT_SECONDS
    with _publish_position(options, own_url, position):
        while time.monotonic() < deadline:
            positions |= {url: p for url in other_urls if (p := _fetch_position(options, url))}
            running_urls = tuple(url for url in other_urls if _is_listening(url, peer_port))
            if may_start(own_url, positions, running_urls, len(options.endpoints)):
                time.sleep(5 * POLL_SECONDS)  # The others must see that this member starts.
                return
            if is_available(replace(options, endpoints=running_urls)):
                return
            if 2 * len({*positions, *running_urls}) <= len(options.endpoints):
                deadline = time.monotonic() + MAX_WAIT_SECONDS
            time.sleep(POLL_SECONDS)
    logger.warning("starting etcd although an absent member may have a newer log")


def may_start(
    own_url: str,
    positions: Mapping[str, LogPosition],
    running_urls: Collection[str],
    member_count: int,
) -> bool:
    """Return whether `own_url` is the next member of the first majority.

    A running member may have been frozen and be far behind, so an absent one may have a newer log.
    """
    if 2 * len(running_urls) > member_count or len({*positions, *running_urls}) < member_count:
        return False
    waiting_urls = positions.keys() - set(running_urls)
    return own_url == max(waiting_urls, key=lambda url: (positions[url], url))


def _mark_after_first_entry(directory: Path) -> None:
    """Fork a process that writes the marker, unless this one ends before it has a log."""
    parent_id = os.getpid()
    if os.fork() != 0:
        return
    try:
        while os.getppid() == parent_id and read_log_position(directory) == (0, 0):
            time.sleep(POLL_SECONDS)
        if read_log_position(directory) != (0, 0):
            write_atomically(directory / USED_MARKER_NAME, b"")
    finally:
        os._exit(0)


@contextmanager
def _publish_position(options: EtcdOptions, url: str, position: LogPosition) -> Iterator[None]:
    class PositionHandler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(200)
            self.end_headers()
            self.wfile.write(msgspec.json.encode(position))

        def do_POST(self) -> None:
            self.send_response(503, "etcd is waiting for its other members")
            self.end_headers()

        def log_message(self, *_: object) -> None:
            pass

    address = urlsplit(url)
    context = _build_context(options, ssl.Purpose.CLIENT_AUTH)
    with ThreadingHTTPServer((str(address.hostname), address.port or 0), PositionHandler) as server:
        server.socket = context.wrap_socket(
            server.socket, server_side=True, do_handshake_on_connect=False
        )
        threading.Thread(target=server.serve_forever, args=[POLL_SECONDS], daemon=True).start()
        try:
            yield
        finally:
            server.shutdown()


def _fetch_position(options: EtcdOptions, url: str) -> LogPosition | None:
    context = _build_context(options, ssl.Purpose.SERVER_AUTH)
    with suppress(OSError, msgspec.DecodeError):
        _, body = send_request(urlsplit(url), "GET", "/position", context, options.timeout_seconds)
        return msgspec.json.decode(body, type=LogPosition)
    return None


def _is_listening(url: str, port: int) -> bool:
    with suppress(OSError), socket.create_connection((urlsplit(url).hostname, port), timeout=1):
        return True
    return False


def _build_context(options: EtcdOptions, purpose: ssl.Purpose) -> ssl.SSLContext:
    context = ssl.create_default_context(purpose, cafile=options.ca_file)
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_cert_chain(str(options.certificate_file), options.key_file)
    return context
