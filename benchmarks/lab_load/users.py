"""Users who run `status` and `submit` at random times, and keep the web page open."""

import os
import random
import statistics
import subprocess
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

from benchmarks.ended_jobs import PAGE_REFRESH_SECONDS
from benchmarks.lab_load.controllers import Controllers
from benchmarks.lab_load.layout import USERS, WEIGHTED_USERS, Layout
from tests.support.commands import COMMAND

OPEN_PAGE_COUNT = 10
MAX_CONCURRENT_COMMANDS = 64


class Users:
    """The accounts, and their commands. A slow answer does not delay the next command.

    `timings` has the start and the duration of each command, by name. `submitted_ids` are the jobs
    of the `submit` commands.
    """

    def __init__(self, controllers: Controllers, layout: Layout) -> None:
        operator = controllers.create_client()
        self._tokens = {user: operator.add_user(user) for user in USERS}
        self.clients = {user: controllers.create_client(self._tokens[user]) for user in USERS}
        self.timings: dict[str, list[tuple[float, float]]] = defaultdict(list)
        self.submitted_ids: list[str] = []
        self._controllers = controllers
        self._layout = layout
        self._is_stopped = threading.Event()
        self._executor = ThreadPoolExecutor(MAX_CONCURRENT_COMMANDS)
        self._calls: list[Future[None]] = []

    def start_commands(self, job_ids: list[str], status_rate: float, submit_rate: float) -> None:
        """Begin the commands, at these rates a second. `job_ids` may grow."""
        for rate, call in (
            (status_rate, lambda: self._run_status(job_ids)),
            (submit_rate, self._run_submit),
            (OPEN_PAGE_COUNT / PAGE_REFRESH_SECONDS, self._refresh_page),
        ):
            threading.Thread(target=self._repeat_call, args=(rate, call), daemon=True).start()

    def stop_commands(self) -> list[BaseException]:
        """Wait for the running commands, and return the errors of all."""
        self._is_stopped.set()
        return [error for call in self._calls if (error := call.exception())]

    def _repeat_call(self, rate: float, call: Callable[[], None]) -> None:
        while not self._is_stopped.wait(random.expovariate(rate)):
            self._calls.append(self._executor.submit(call))

    def _run_status(self, job_ids: list[str]) -> None:
        choices = ((), (random.choice(job_ids),), (random.choice(self._controllers.ended_ids),))
        self._run_command("status", *random.choice(choices))

    def _run_submit(self) -> None:
        settings = ("--set", "resources.max_nodes=1")
        self.submitted_ids.append(
            self._run_command("submit", str(self._layout.small_job_path), *settings)
        )

    def _refresh_page(self) -> None:
        client = self.clients[random.choice(WEIGHTED_USERS)]
        started_at = time.monotonic()
        client.list_jobs(101, "end")
        client.list_events(only_problems=True, limit=5)
        client.get_summary()
        client.list_queue()
        client.list_nodes()
        self.timings["page"].append((started_at, time.monotonic() - started_at))

    def _run_command(self, name: str, *arguments: str) -> str:
        environment = os.environ | {
            "SOAPSTONE_ADDRESS": ",".join(self._controllers.addresses.values()),
            "SOAPSTONE_TOKEN": self._tokens[random.choice(WEIGHTED_USERS)],
            "SOAPSTONE_CA_FILE": str(self._controllers.tls_files.ca_file),
        }
        started_at = time.monotonic()
        command = [*COMMAND, name, *arguments]
        result = subprocess.run(command, env=environment, capture_output=True, text=True)
        self.timings[name].append((started_at, time.monotonic() - started_at))
        assert result.returncode == 0, (name, arguments, result.stderr[-500:])
        return result.stdout.strip()


def get_slowest_percent(seconds: list[float]) -> float:
    """Return the 99th percentile of `seconds`."""
    return statistics.quantiles(seconds, n=100, method="inclusive")[98]
