"""Starts a controller process: its directory, metadata store, sockets and planner."""

import asyncio
import gc
import logging
import os
import resource
import signal
import socket
import ssl
import sys
import threading
import uuid
from collections.abc import Iterator
from contextlib import AsyncExitStack, closing, contextmanager, suppress
from pathlib import Path

from aiohttp import web

from soapstone.atomic_files import create_directory, try_lock, write_atomically
from soapstone.controller.http.application import build_application
from soapstone.controller.metadata.layout import Metadata
from soapstone.controller.metadata.sqlite_store import SqliteStore
from soapstone.controller.metadata.store import MetadataStore
from soapstone.controller.options import ControllerOptions
from soapstone.controller.planning.planners import Planners
from soapstone.controller.term.election import Controller
from soapstone.protocol.identity import hash_bytes
from soapstone.protocol.messages import CHANNEL_LABEL, ToController
from soapstone.protocol.witness import FromWitness
from soapstone.spec.errors import InputError
from soapstone.transport.address import (
    ACCEPT_BATCH_SIZE,
    get_listener_address,
    is_loopback,
    open_listener,
    restore_backlog,
)
from soapstone.transport.channel import serve_channels
from soapstone.transport.tls import build_server_context

logger = logging.getLogger(__name__)

# At Python's 700, a decision's temporary objects survive long enough to cause full collections.
GC_ALLOCATION_THRESHOLD = 20_000
# The heartbeats of 480 nodes take the GIL thousands of times a second, and while a thread computes,
# each time waits this long. The default is 5 ms.
GIL_SWITCH_SECONDS = 0.0001


def run_controller(options: ControllerOptions) -> None:
    """Run a controller until SIGTERM or SIGINT."""
    _, max_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_files, max_files))
    gc.freeze()  # A full collection blocks the event loop, and would traverse every module.
    gc.set_threshold(GC_ALLOCATION_THRESHOLD)
    sys.setswitchinterval(GIL_SWITCH_SECONDS)
    asyncio.run(_serve_until_signal(options))


async def serve_controller(options: ControllerOptions) -> None:
    """Run a controller until the task is cancelled."""
    _check_options(options)
    tls_context = _build_tls_context(options)
    async with AsyncExitStack() as stack:
        name = stack.enter_context(_claim_directory(options.directory, options.host))
        http_listener = stack.enter_context(_listen(options.host, options.port))
        channel_listener = stack.enter_context(_listen(options.host, options.channel_port))
        store = stack.enter_context(_open_store(options))
        planners = Planners()
        stack.push_async_callback(planners.close)
        await planners.start()
        controller = Controller(name, options, Metadata(store), planners)
        channel_server = await serve_channels(
            channel_listener,
            options.secret,
            CHANNEL_LABEL,
            ToController | FromWitness,
            controller.serve_node,
        )
        stack.callback(channel_server.close)
        application = build_application(controller, get_listener_address(channel_listener)[1])
        runner = web.AppRunner(application, access_log=None, shutdown_timeout=1.0)
        await runner.setup()
        stack.push_async_callback(runner.cleanup)
        site = web.SockSite(
            runner, http_listener, ssl_context=tls_context, backlog=ACCEPT_BATCH_SIZE
        )
        await site.start()
        restore_backlog(http_listener)
        try:
            write_atomically(options.directory / "address", site.name.encode())
        except OSError as error:  # A failing disk must not stop a controller on etcd.
            logger.warning("cannot write %s: %s", options.directory / "address", error)
        await controller.run()


async def _serve_until_signal(options: ControllerOptions) -> None:
    task = asyncio.create_task(serve_controller(options))
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
    with suppress(asyncio.CancelledError):
        await task


@contextmanager
def _open_store(options: ControllerOptions) -> Iterator[MetadataStore]:
    if options.etcd is None:
        with closing(SqliteStore(options.directory / "metadata.sqlite")) as sqlite_store:
            yield sqlite_store
        return
    # Its HTTP client takes 0.1 s to import, which would delay every embedded cluster.
    from soapstone.controller.metadata.etcd_disks import DiskMonitor
    from soapstone.controller.metadata.etcd_scrub import scrub_until_stopped
    from soapstone.controller.metadata.etcd_store import EtcdStore

    is_stopped = threading.Event()
    with closing(EtcdStore(options.etcd)) as store:
        threading.Thread(target=scrub_until_stopped, args=(store, is_stopped), daemon=True).start()
        monitor = DiskMonitor(store)
        threading.Thread(target=monitor.run_until_stopped, args=[is_stopped], daemon=True).start()
        try:
            yield store
        finally:
            is_stopped.set()


def _check_options(options: ControllerOptions) -> None:
    if not options.secret or not options.token:
        raise InputError("a controller needs a secret and a token that are not empty")
    if (options.certificate_file is None) != (options.key_file is None):
        raise InputError("certificate_file and key_file must be given together")
    if is_loopback(options.host):
        return
    if options.etcd is None and not options.is_embedded:
        raise InputError(
            f"a controller on host {options.host} serves other machines and needs etcd"
        )
    if options.certificate_file is None:
        raise InputError(f"a controller on host {options.host} needs a TLS certificate and key")


def _build_tls_context(options: ControllerOptions) -> ssl.SSLContext | None:
    if options.certificate_file is None:
        return None
    try:
        return build_server_context(options.certificate_file, options.key_file)
    except OSError as error:
        files = f"{options.certificate_file} and {options.key_file}"
        raise InputError(f"cannot load the TLS certificate and key {files}: {error}") from error


def _listen(host: str, port: int) -> socket.socket:
    try:
        return open_listener(host, port)
    except OSError as error:
        raise InputError(f"cannot listen on {host}:{port}: {error}") from error


@contextmanager
def _claim_directory(directory: Path, host: str) -> Iterator[str]:
    """Lock `directory` for this process, and yield the name of the controller that binds `host`.

    A restart keeps the name. A copy of the directory has another one, because no tool can copy a
    file's change time.
    """
    create_directory(directory, 0o700)
    with (directory / "name").open("a+") as file:
        if not try_lock(file.fileno(), directory):
            raise InputError(f"another controller is using the directory {directory}")
        file.seek(0)
        name = file.read()
        if not name:
            name = f"{socket.gethostname()}-{uuid.uuid4().hex[:8]}"
            file.write(name)
            file.flush()
        status = os.fstat(file.fileno())
        identity = f"{socket.gethostname()} {host} {status.st_ino} {status.st_ctime_ns}"
        yield f"{name}-{hash_bytes(identity.encode())[:8]}"
