"""Runs a lab's load all at once, adds a failover and the loss of a rack, and checks the result.

Run it as `python -m benchmarks.lab_load`. It exits with 1 if a requirement is missed. With
`--remote`, other machines run its modules `rack` and `users`. journal/lab-load.md has results.
"""

import argparse
import multiprocessing
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

import msgspec
import psutil
from msgspec.structs import replace

from benchmarks.lab_load import rack, users
from benchmarks.lab_load.controllers import Controllers
from benchmarks.lab_load.layout import TIMEOUT_SECONDS, USERS, WEIGHTED_USERS, Layout
from benchmarks.machine_group import Coordinator
from soapstone.jobs.resolve import resolve_job
from soapstone.spec.job import Job, Resources
from tests.support.jobs import compute_reference_digests

ENDLESS = ("steps=1000000", "optimizer.schedule=constant")
WIDE_FRACTION = 0.7
SWEEP_THREAD_COUNT = 4
LISTED_JOB_INTERVAL = 4  # Each such paused job has a tenth of the corpus.
MAX_BLOCKED_SECONDS = 1.0
MAX_COMMAND_SECONDS = {"status": 1.0, "submit": 10.0}
POLL_SECONDS = 1.0


class Lab:
    """The driver's state. `jobs` has the definition of each job that it has submitted, by id."""

    def __init__(self, stack: ExitStack, layout: Layout, options: argparse.Namespace) -> None:
        self.layout = layout
        self.options = options
        self.jobs: dict[str, Job] = {}
        self.running_ids: list[str] = []
        self.misses: list[str] = []
        self.outage = (0.0, 0.0)
        layout.write_data()
        members = [(users,), *((rack, str(index)) for index in range(layout.rack_count))]
        for module, *arguments in () if options.remote else members:
            command = [sys.executable, "-m", module.__name__, options.host, str(options.port)]
            stack.callback(subprocess.Popen(command + arguments).wait)
        self.members = Coordinator(options.port, len(members), TIMEOUT_SECONDS)
        stack.callback(self.members.close)
        self.members.pass_barrier(msgspec.to_builtins(layout))
        self.controllers = Controllers(stack, layout, options.host, options.port + 1)
        self.client = self.controllers.create_client()
        self.corpus_job = resolve_job(layout.corpus_job_path, ENDLESS)
        authority = self.controllers.tls_files.ca_file.read_text()
        self.members.pass_barrier([list(self.controllers.addresses.values()), authority])
        with self.time_phase("all nodes join"):
            self.wait_for(lambda: len(self.client.get_cluster().nodes) == layout.node_count)
            self.tokens = {user: self.client.add_user(user) for user in USERS}

    @contextmanager
    def time_phase(self, title: str) -> Iterator[None]:
        """Print the duration of the body, and the load of the busiest controller."""
        started_at = time.monotonic()
        children = self.controllers.processes.values()
        processes = [psutil.Process(child.pid) for child in children if child.is_alive()]
        for process in processes:
            process.cpu_percent()
        psutil.cpu_times_percent()
        try:
            yield
        except TimeoutError as error:
            self.misses.append(f"{title}: {error}")
        percent, byte_count = max((p.cpu_percent(), p.memory_info().rss) for p in processes)
        print(
            f"{time.strftime('%X')} {title}: {time.monotonic() - started_at:.1f} s; controller at "
            f"{percent:.0f}% of a core, {byte_count / 1e6:.0f} MB; "
            f"{psutil.cpu_times_percent().steal:.0f}% of the machine stolen",
            flush=True,
        )

    def wait_for(self, condition: Callable[[], object]) -> None:
        """Return once `condition` holds, or raise TimeoutError."""
        deadline = time.monotonic() + self.options.timeout
        while not condition():
            if time.monotonic() > deadline:
                raise TimeoutError(f"it did not end within {self.options.timeout:g} s")
            time.sleep(POLL_SECONDS)

    def submit_job(self, job: Job, user: str, **planning: str) -> str:
        """Submit `job` as `user`, and return its id."""
        job_id = self.controllers.create_client(self.tokens[user]).submit_job(job, **planning)
        self.jobs[job_id] = job
        return job_id

    def add_paused_jobs(self) -> None:
        """Submit one-node jobs, and pause each after its first commit."""
        small_job = resolve_job(self.layout.small_job_path, ENDLESS)
        listed_jobs = [
            resolve_job(self.layout.corpus_job_path, (*ENDLESS, f'data.paths=["shards/*{n}.bin"]'))
            for n in range(10)
        ]

        def add_job(index: int) -> None:
            is_listed = index % LISTED_JOB_INTERVAL == 0
            job = random.choice(listed_jobs) if is_listed else small_job
            job = self.build_small_job(job, f"paused{index}")
            job_id = self.submit_job(job, random.choice(WEIGHTED_USERS))
            self.wait_for(lambda: self.client.get_status(job_id).step)
            self.client.pause_job(job_id)

        executor = ThreadPoolExecutor(min(16, self.layout.node_count))
        with self.time_phase(f"{self.options.paused} jobs start and pause"), executor:
            list(executor.map(add_job, range(self.options.paused)))

    def build_small_job(self, job: Job, name: str) -> Job:
        """Return `job` for one node, with a step of `--batch-size` samples."""
        job = replace(job, name=name, resources=Resources(1, 1))
        return replace(job, global_batch_size=self.options.batch_size)

    def start_commands(self) -> None:
        """Let the users begin."""
        rates = (self.options.status_rate, self.options.submit_rate)
        workload = users.Workload(self.tokens, list(self.jobs), self.controllers.ended_ids, *rates)
        self.members.pass_barrier(msgspec.to_builtins(workload))

    def add_running_jobs(self) -> None:
        """Submit the wide job and the sweep, all on the whole corpus."""
        width = int(WIDE_FRACTION * self.layout.node_count)
        job = replace(self.corpus_job, global_batch_size=width, resources=Resources(width, width))
        with self.time_phase(f"a job on {width} nodes and a sweep are submitted"):
            self.running_ids.append(self.submit_job(job, USERS[0], strategy="data"))
            sweep = [
                self.build_small_job(replace(self.corpus_job, seed=index % 2), f"sweep{index}")
                for index in range(self.options.sweep)
            ]
            with ThreadPoolExecutor(SWEEP_THREAD_COUNT) as executor:
                self.running_ids += executor.map(lambda job: self.submit_job(job, USERS[1]), sweep)
        self.wait_for_commits("all of them commit")

    def get_steps(self) -> dict[str, int]:
        """Return the committed step of each running job."""
        steps = {status.job_id: status.step for status in self.client.list_jobs(1)}
        return {job_id: steps.get(job_id, 0) for job_id in self.running_ids}

    def wait_for_commits(self, title: str) -> None:
        """Time how long each running job takes for two more steps, and then let them run."""
        with self.time_phase(title):
            before = self.get_steps()
            self.wait_for(lambda: all(n > before[key] + 1 for key, n in self.get_steps().items()))
        before = self.get_steps()
        with self.time_phase("steady load"):
            time.sleep(self.options.seconds)
        wide_count, *counts = (step - before[key] for key, step in self.get_steps().items())
        print(f"    steps: {wide_count} of the wide job, {sum(counts)} of the sweep")

    def fail_over(self) -> None:
        """Kill the active controller, and restart it as a standby."""
        name = None
        while name is None:
            name = self.controllers.find_active_controller()
        killed_at = time.time()
        self.controllers.kill_controller(name)
        with self.time_phase("a standby answers after the failover"):
            self.client.get_status(self.running_ids[0])
        self.outage = (killed_at, time.time())
        self.controllers.start_controller(name)
        self.wait_for_commits("all jobs commit after the failover")

    def lose_rack(self) -> None:
        """Kill the nodes of one rack, and wait for commits and for two copies of every step."""
        self.members.pass_barrier()
        self.wait_for_commits("all jobs commit after the rack's loss")
        with self.time_phase("the remaining copies are repaired"):
            self.wait_for(lambda: not self.client.get_summary().underreplicated_count)

    def end_load(self) -> users.Results:
        """Stop the users' commands, and check the logs of the racks."""
        self.members.pass_barrier()
        reports = self.members.pass_barrier()
        (results,) = (report for report in reports if isinstance(report, dict))
        reports.remove(results)
        session_count, traceback_count = map(sum, zip(*reports, strict=True))
        if session_count > self.layout.node_count:  # The failover ends one for each node.
            self.misses.append(f"nodes lost {session_count} sessions")
        if traceback_count := traceback_count + self.controllers.read_logs().count("Traceback"):
            self.misses.append(f"the logs have {traceback_count} tracebacks")
        return msgspec.convert(results, users.Results)

    def check_commands(self, results: users.Results) -> None:
        """Print the latencies. No answer is possible while no controller is active."""
        self.misses += [f"a command failed: {error}" for error in results.errors[:3]]
        began_at, ended_at = self.outage
        for name, timings in results.timings.items():
            every = [seconds for _, seconds in timings]
            served = [s for at, s in timings if at + s < began_at or at > ended_at]
            print(
                f"{name}: {len(every)} calls, median {statistics.median(every):.2f} s, slowest 1% "
                f"{get_slowest_percent(every):.2f} s, worst {max(every):.2f} s; outside the "
                f"failover {get_slowest_percent(served):.2f} s and {max(served):.2f} s"
            )
            if get_slowest_percent(served) > MAX_COMMAND_SECONDS.get(name, TIMEOUT_SECONDS):
                self.misses.append(f"the slowest 1% of {name} exceed {MAX_COMMAND_SECONDS[name]} s")

    def check_cluster(self) -> None:
        """Check the nodes' sessions, the jobs' states and the controllers' event loops."""
        events = self.client.list_events(limit=None)
        print("events:", dict(Counter(event.kind for event in events)))
        lost = {name for event in events if event.kind == "node_lost" for name in event.nodes}
        if healthy := lost - set(self.layout.list_nodes(rack.LOST_RACK_INDEX)):
            self.misses.append(f"{len(healthy)} healthy nodes were lost")
        self.misses += [f"a job failed: {item.message}" for item in events if item.kind == "failed"]
        logs = self.controllers.read_logs()
        blocked_seconds = max(self.controllers.list_blocked_seconds(), default=0.0)
        print(f"terms: {logs.count('is active in term')}; longest block: {blocked_seconds:.2f} s")
        if blocked_seconds > MAX_BLOCKED_SECONDS:
            self.misses.append(f"an event loop blocked for {blocked_seconds:.2f} s")

    def read_digests(self, submitted_ids: list[str]) -> list[tuple[Job, list[list[str]]]]:
        """Return each distinct computation, with the digests of the jobs that ran it."""
        small_job = resolve_job(self.layout.small_job_path, ())
        groups: dict[tuple[int, ...], tuple[Job, list[list[str]]]] = {}
        for job_id, job in (dict.fromkeys(submitted_ids, small_job) | self.jobs).items():
            key = (id(job.data), job.seed, job.global_batch_size)
            digests = [row.digest for row in self.client.get_history(job_id)]
            groups.setdefault(key, (job, []))[1].append(digests)
        return list(groups.values())


def get_slowest_percent(seconds: list[float]) -> float:
    """Return the 99th percentile of `seconds`."""
    return statistics.quantiles(seconds, n=100, method="inclusive")[98]


def count_wrong_jobs(groups: list[tuple[Job, list[list[str]]]]) -> int:
    """Return how many histories of `groups` differ from the reference."""
    jobs = [
        replace(job, last_step=max(1, *map(len, histories)))
        if job.optimizer.schedule == "constant"
        else job
        for job, histories in groups
    ]
    with ProcessPoolExecutor(4, multiprocessing.get_context("spawn")) as executor:
        references = executor.map(compute_reference_digests, jobs)
        return sum(
            digests != expected[: len(digests)]
            for expected, (_, histories) in zip(references, groups, strict=True)
            for digests in histories
        )


def run_benchmark(layout: Layout, options: argparse.Namespace) -> list[str]:
    """Print the figures, and return the missed requirements."""
    with ExitStack() as stack:
        lab = Lab(stack, layout, options)
        lab.add_paused_jobs()
        lab.start_commands()
        lab.add_running_jobs()
        lab.fail_over()
        lab.lose_rack()
        results = lab.end_load()
        lab.check_commands(results)
        groups = lab.read_digests(results.submitted_ids)
        lab.check_cluster()
    wrong_count = count_wrong_jobs(groups)
    step_counts = [len(digests) for _, histories in groups for digests in histories]
    print(f"{sum(step_counts):,} digests of {len(step_counts)} jobs; {wrong_count} jobs differ")
    return lab.misses + [f"{wrong_count} jobs have wrong digests"] * bool(wrong_count)


def main() -> None:
    """Run the benchmark in `--directory`, or in a temporary one."""
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--nodes", type=int, default=480)
    add("--racks", type=int, default=8)
    add("--files", type=int, default=100_000)
    add("--sweep", type=int, default=32)
    add("--paused", type=int, default=200)
    add("--ended", type=int, default=20_000)
    add("--batch-size", type=int, default=256, help="the samples of a one-node job's step")
    add("--status-rate", type=float, default=2.0, help="`status` commands a second")
    add("--submit-rate", type=float, default=0.5, help="`submit` commands a second")
    add("--seconds", type=float, default=30, help="the length of each phase of steady load")
    add("--timeout", type=float, default=600, help="the longest wait for the end of a phase")
    add("--host", default="127.0.0.1", help="the address of this machine")
    add("--port", type=int, default=7470, help="the first of four ports")
    add("--remote", action="store_true", help="wait for the racks and the users on other machines")
    add("--directory", help="an empty directory, which keeps the logs")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary:
        sizes = (options.nodes, options.racks, options.files, options.ended)
        misses = run_benchmark(Layout(options.directory or temporary, *sizes), options)
    sys.exit("\n".join(f"missed: {miss}" for miss in misses) or None)


if __name__ == "__main__":
    main()
