"""Users who run `status` and `submit` at random times, and keep the web page open.

Run `python -m benchmarks.lab_load.users HOST PORT`, as for a rack.
"""

import argparse
import itertools
import os
import random
import subprocess
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import msgspec
import requests

from benchmarks.ended_jobs import PAGE_PATHS, PAGE_REFRESH_SECONDS
from benchmarks.lab_load.layout import TIMEOUT_SECONDS, WEIGHTED_USERS, Layout
from benchmarks.machine_group import Member
from tests.support.commands import COMMAND

OPEN_PAGE_COUNT = 10
MAX_CONCURRENT_COMMANDS = 64


class Workload(msgspec.Struct):
    """The users' `tokens`, the jobs that they ask about, and their commands a second."""

    tokens: dict[str, str]
    unfinished_ids: list[str]
    ended_ids: list[str]
    status_rate: float
    submit_rate: float


class Results(msgspec.Struct):
    """`timings` has the Unix time and the duration of each call, by command."""

    timings: dict[str, list[tuple[float, float]]]
    submitted_ids: list[str]
    errors: list[str]


class Users:
    """Runs a `Workload` until `stop_commands`. A slow answer does not delay the next command."""

    def __init__(self, layout: Layout, address: str, ca_path: Path, workload: Workload) -> None:
        self._layout = layout
        self._address = address
        self._ca_path = ca_path
        self._workload = workload
        self._results = Results(defaultdict(list), [], [])
        self._is_stopped = threading.Event()
        self._executor = ThreadPoolExecutor(MAX_CONCURRENT_COMMANDS)
        self._calls: list[Future[None]] = []
        for rate, call in (
            (workload.status_rate, self._run_status),
            (workload.submit_rate, self._run_submit),
        ):
            threading.Thread(target=self._repeat_call, args=(rate, call), daemon=True).start()
        for _ in range(OPEN_PAGE_COUNT):
            threading.Thread(target=self._keep_page_open, daemon=True).start()

    def stop_commands(self) -> Results:
        """Wait for the running commands."""
        self._is_stopped.set()
        self._results.errors = [repr(error) for call in self._calls if (error := call.exception())]
        return self._results

    def _repeat_call(self, rate: float, call: Callable[[], None]) -> None:
        while not self._is_stopped.wait(random.expovariate(rate)):
            self._calls.append(self._executor.submit(call))

    def _run_status(self) -> None:
        job_ids = (self._workload.unfinished_ids, self._workload.ended_ids)
        self._run_command("status", *random.choice([[], *([random.choice(n)] for n in job_ids)]))

    def _run_submit(self) -> None:
        arguments = (str(self._layout.small_job_path), "--set", "resources.max_nodes=1")
        self._results.submitted_ids.append(self._run_command("submit", *arguments))

    def _draw_token(self) -> str:
        return self._workload.tokens[random.choice(WEIGHTED_USERS)]

    def _keep_page_open(self) -> None:
        """Like a browser, reuse the connection. Another controller follows an error."""
        addresses = itertools.cycle(self._address.split(","))
        address = next(addresses)
        session = requests.Session()
        session.trust_env, session.verify = False, str(self._ca_path)
        session.headers["Authorization"] = f"Bearer {self._draw_token()}"
        while not self._is_stopped.wait(PAGE_REFRESH_SECONDS):
            started_at = time.time()
            try:
                for path in PAGE_PATHS:
                    session.get(f"{address}/api/v1/{path}").raise_for_status()
                self._results.timings["page"].append((started_at, time.time() - started_at))
            except requests.RequestException:
                address = next(addresses)

    def _run_command(self, name: str, *arguments: str) -> str:
        environment = os.environ | {
            "SOAPSTONE_ADDRESS": self._address,
            "SOAPSTONE_TOKEN": self._draw_token(),
            "SOAPSTONE_CA_FILE": str(self._ca_path),
        }
        started_at = time.time()
        command = [*COMMAND, name, *arguments]
        result = subprocess.run(command, env=environment, capture_output=True, text=True)
        self._results.timings[name].append((started_at, time.time() - started_at))
        assert result.returncode == 0, (name, arguments, result.stderr[-500:])
        return result.stdout.strip()


def main() -> None:
    """Join the driver, and pass the same barriers as a rack."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("host")
    parser.add_argument("port", type=int)
    options = parser.parse_args()
    driver = Member(options.host, options.port, TIMEOUT_SECONDS)
    layout = msgspec.convert(driver.pass_barrier(), Layout)
    layout.write_data()
    addresses, authority = driver.pass_barrier()
    ca_path = Path(layout.directory, "users.crt")
    ca_path.write_text(authority)
    workload = msgspec.convert(driver.pass_barrier(), Workload)
    users = Users(layout, ",".join(addresses), ca_path, workload)
    driver.pass_barrier()  # The rack's loss.
    driver.pass_barrier()  # The end of the load.
    driver.pass_barrier(msgspec.to_builtins(users.stop_commands()))


if __name__ == "__main__":
    main()
