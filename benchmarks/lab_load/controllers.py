"""Three controllers on three etcd members, which log each time that their event loop blocks."""

import asyncio
import logging
import multiprocessing
import re
import sys
import threading
import time
import traceback
from contextlib import ExitStack, closing, suppress
from pathlib import Path

from benchmarks.aged_cluster import CONTROLLER_NAMES, run_member
from benchmarks.lab_load.layout import TIMEOUT_SECONDS, Layout
from soapstone.client import Client
from soapstone.controller.metadata.etcd_store import EtcdStore
from soapstone.controller.options import ControllerOptions
from soapstone.controller.server import run_controller
from soapstone.local.tls_files import create_tls_files
from soapstone.spec.errors import SoapstoneError
from tests.support.commands import wait_until
from tests.support.controllers import SECRET, TOKEN
from tests.support.etcd import EtcdCluster

logger = logging.getLogger(__name__)

PROBE_SECONDS = 0.02
MIN_LOGGED_SECONDS = 0.2


class _MonitoredLoopPolicy(asyncio.DefaultEventLoopPolicy):
    def new_event_loop(self) -> asyncio.AbstractEventLoop:
        loop = super().new_event_loop()
        threading.Thread(target=_monitor_loop, args=(loop,), daemon=True).start()
        return loop


def _monitor_loop(loop: asyncio.AbstractEventLoop) -> None:
    """Log each late callback with the loop's stack. A wait for the GIL counts as a delay."""
    while True:
        due_at = time.monotonic() + PROBE_SECONDS
        time.sleep(PROBE_SECONDS)
        has_run = threading.Event()
        loop.call_soon_threadsafe(has_run.set)
        stack = []
        while not has_run.wait(MIN_LOGGED_SECONDS):
            frame = sys._current_frames()[threading.main_thread().ident or 0]
            stack.append(" ".join(item.name for item in traceback.extract_stack(frame, 10)))
        if (seconds := time.monotonic() - due_at) > MIN_LOGGED_SECONDS:
            logger.info("the loop blocked for %.2f s in %s", seconds, stack)


def run_monitored_controller(options: ControllerOptions) -> None:
    """Like `run_controller`, with a monitor of its event loop."""
    asyncio.set_event_loop_policy(_MonitoredLoopPolicy())
    run_controller(options)


class Controllers:
    """The control plane of `layout` on `host`, with TLS and the default timeouts."""

    def __init__(self, stack: ExitStack, layout: Layout, host: str, first_port: int) -> None:
        self._layout = layout
        self._directory = Path(layout.directory)
        self._host = host
        self._ports = {name: first_port + index for index, name in enumerate(CONTROLLER_NAMES)}
        self.addresses = {name: f"https://{host}:{port}" for name, port in self._ports.items()}
        self.processes: dict[str, multiprocessing.process.BaseProcess] = {}
        (self._directory / "tls").mkdir()
        self.tls_files = create_tls_files(self._directory / "tls", host)
        self._etcd = stack.enter_context(EtcdCluster(self._directory, has_tls=True))
        stack.callback(lambda: [self.kill_controller(name) for name in self.processes])
        self.start_controller(CONTROLLER_NAMES[0])  # It writes the metadata version.
        wait_until(self.find_active_controller)
        self.kill_controller(CONTROLLER_NAMES[0])
        with closing(EtcdStore(self._etcd.options)) as store:
            self.ended_ids = layout.write_ended_jobs(store, [])
        for name in CONTROLLER_NAMES:
            self.start_controller(name)
        wait_until(self.find_active_controller)  # It has archived the ended jobs.

    def create_client(self, token: str = TOKEN) -> Client:
        """Return a client of all controllers."""
        address = ",".join(self.addresses.values())
        return Client(address, token, TIMEOUT_SECONDS, self.tls_files.ca_file)

    def start_controller(self, name: str) -> None:
        """Start the controller `name`."""
        options = ControllerOptions(
            has_stored_replicas=False,
            directory=self._directory / name,
            secret=SECRET,
            token=TOKEN,
            host=self._host,
            port=self._ports[name],
            etcd=self._etcd.options,
            certificate_file=self.tls_files.certificate_file,
            key_file=self.tls_files.key_file,
            expected_node_count=self._layout.node_count,
            data_roots=(str(self._layout.data_root),),
        )
        arguments = (self._directory / f"{name}.log", run_monitored_controller, options)
        process = multiprocessing.get_context("spawn").Process(target=run_member, args=arguments)
        process.start()
        self.processes[name] = process

    def kill_controller(self, name: str) -> None:
        """Kill the controller `name` with SIGKILL."""
        self.processes[name].kill()
        self.processes[name].join()

    def find_active_controller(self) -> str | None:
        """Return the name of the controller that answers requests, if there is one."""
        for name, address in self.addresses.items():
            with suppress(SoapstoneError):
                Client(address, TOKEN, 0.3, self.tls_files.ca_file).list_drains()
                return name
        return None

    def read_logs(self) -> str:
        """Return the logs of all controllers."""
        return "".join((self._directory / f"{name}.log").read_text() for name in self.processes)

    def list_blocked_seconds(self) -> list[float]:
        """Return the duration of each logged block of an event loop."""
        return list(map(float, re.findall(r"the loop blocked for ([\d.]+) s", self.read_logs())))
