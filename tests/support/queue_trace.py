"""Plays a trace of many users' jobs on `soapstone local` while nodes and a controller fail."""

import itertools
import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from msgspec.structs import replace

from soapstone.client import Client
from soapstone.client.http import find_channel_address
from soapstone.jobs.resolve import resolve_job
from soapstone.spec.job import Job, Resources
from tests.support.commands import (
    BackgroundCommand,
    kill_member,
    read_json,
    wait_until,
    write_job_file,
)
from tests.support.jobs import compute_reference_digests

POLL_SECONDS = 0.25
CLIENT_TIMEOUT_SECONDS = 300
HEAVY_RESOURCES = [Resources(1, 1), Resources(1, 1), Resources(1, 2), Resources(2, 2), Resources()]


@dataclass(frozen=True, kw_only=True)
class TraceOptions:
    """Heavy users submit at once. Light users' jobs and the faults follow the trace's progress."""

    node_count: int
    heavy_user_count: int
    light_user_count: int
    heavy_job_count: int
    light_job_count: int
    heavy_step_count: int
    light_step_count: int = 5
    killed_node_count: int = 1
    seed: int = 0
    timeout_seconds: float = 800


@dataclass
class Submission:
    """One job. `submitted_at` is when the client began to submit it, in Unix seconds."""

    user: str
    job: Job
    job_id: str | None = None
    submitted_at: float | None = None


@dataclass
class Sample:
    """What the API showed at `unix_time`. Nodes are counted by user."""

    unix_time: float
    usable_count: int
    worker_counts: Counter
    held_count: int
    backlog_users: set


@dataclass
class Trace:
    """`faults` are (Unix time, description). `histories` are the rows of each job, by id."""

    options: TraceOptions
    heavy: list = field(default_factory=list)
    light: list = field(default_factory=list)
    samples: list = field(default_factory=list)
    faults: list = field(default_factory=list)
    histories: dict = field(default_factory=dict)


def replay_trace(directory: Path, options: TraceOptions) -> Trace:
    """Run the trace to its end, and check every promise of the queue but those about time."""
    trace = _draw_trace(resolve_job(write_job_file(directory / "data"), ()), options)
    cluster_path = directory / "cluster"
    arguments = (
        *("local", "--directory", cluster_path, "--data-root", directory / "data"),
        *("--nodes", options.node_count, "--cores-per-node", 1, "--controllers", 3),
    )
    with BackgroundCommand(directory / "local.log", *arguments) as local:
        local.wait_until((cluster_path / "cluster.json").exists)
        _TraceReplayer(trace, read_json(cluster_path / "cluster.json")).replay()
        local.process.terminate()
        local.process.wait()
    for submission in trace.heavy + trace.light:
        digests = [row.digest for row in trace.histories[submission.job_id]]
        assert digests == compute_reference_digests(submission.job), submission.job_id
    return trace


def _draw_trace(template, options):
    generator = random.Random(options.seed)
    trace = Trace(options)
    seeds = itertools.count(1)
    for index in range(options.heavy_job_count):
        step_count = round(options.heavy_step_count * generator.lognormvariate(-0.125, 0.5))
        resources = generator.choice(HEAVY_RESOURCES)
        job = replace(template, seed=next(seeds), last_step=step_count, resources=resources)
        trace.heavy.append(Submission(f"heavy{index % options.heavy_user_count}", job))
    for index in range(options.light_job_count):
        job = replace(template, seed=next(seeds), last_step=options.light_step_count)
        trace.light.append(Submission(f"light{index % options.light_user_count}", job))
    return trace


class _TraceReplayer:
    def __init__(self, trace, description):
        self._trace = trace
        self._description = description
        self._operator = Client(
            description["address"], description["token"], CLIENT_TIMEOUT_SECONDS
        )
        users = sorted({submission.user for submission in trace.heavy + trace.light})
        self._clients = {
            user: Client(
                description["address"], self._operator.add_user(user), CLIENT_TIMEOUT_SECONDS
            )
            for user in users
        }
        self._seen_steps = {}

    def replay(self):
        trace = self._trace
        options = self._trace.options
        light = list(trace.light)
        nodes = self._description["nodes"]
        faults = [(self._kill_node, node) for node in nodes[: options.killed_node_count]]
        faults.insert(1, (self._kill_active_controller, None))
        fault_count = len(faults)
        deadline = time.monotonic() + options.timeout_seconds
        total_steps = sum(submission.job.last_step for submission in trace.heavy)
        with ThreadPoolExecutor(8) as pool:
            futures = [pool.submit(lambda: list(map(self._submit, trace.heavy)))]
            while True:
                is_submitted = not light and all(future.done() for future in futures)
                statuses = self._observe_cluster()
                if is_submitted and not faults and all(item.is_final for item in statuses):
                    break
                assert time.monotonic() < deadline, [s for s in statuses if not s.is_final]
                progress = sum(s.step for s in statuses if s.user.startswith("heavy")) / total_steps
                while light and progress >= 0.85 - 0.8 * len(light) / len(trace.light):
                    futures.append(pool.submit(self._submit, light.pop(0)))
                # A second loss before the repair of the first could destroy both copies.
                is_repaired = all(s.step == 0 or (s.copy_count or 0) >= 2 for s in statuses)
                if faults and progress >= 0.9 - 0.7 * len(faults) / fault_count and is_repaired:
                    inject_fault, member = faults.pop(0)
                    inject_fault(member)
                time.sleep(POLL_SECONDS)
        for future in futures:
            future.result()
        self._check_results(statuses)

    def _submit(self, submission):
        submission.submitted_at = time.time()
        submission.job_id = self._clients[submission.user].submit_job(submission.job)

    def _observe_cluster(self):
        accepted_ids = {s.job_id for s in self._trace.heavy + self._trace.light if s.job_id}
        statuses = self._operator.list_jobs()
        assert accepted_ids <= {status.job_id for status in statuses}, "an accepted job was lost"
        names = [name for status in statuses for name in status.nodes]
        assert len(names) == len(set(names)), f"a node serves two jobs: {names}"
        worker_counts = Counter()
        for status in statuses:
            assert status.step >= self._seen_steps.get(status.job_id, 0), status
            self._seen_steps[status.job_id] = status.step
            worker_counts[status.user] += len(status.nodes)
        sample = Sample(
            time.time(),
            len(self._operator.get_cluster().nodes),
            worker_counts,
            sum(usage.node_count for usage in self._operator.list_usage()),
            {status.user for status in statuses if status.state == "queued"},
        )
        self._trace.samples.append(sample)
        return statuses

    def _kill_node(self, node):
        self._trace.faults.append((time.time(), node["name"]))
        kill_member(node)
        wait_until(
            lambda: node["name"] not in [item.name for item in self._operator.get_cluster().nodes]
        )

    def _kill_active_controller(self, _):
        addresses = self._description["address"].split(",")
        members = list(zip(addresses, self._description["controllers"], strict=True))
        active = wait_until(lambda: [m for url, m in members if find_channel_address([url])])[0]
        self._trace.faults.append((time.time(), active["name"]))
        kill_member(active)

    def _check_results(self, statuses):
        submissions = self._trace.heavy + self._trace.light
        assert {s.job_id: (s.user, s.state) for s in statuses} == {
            submission.job_id: (submission.user, "finished") for submission in submissions
        }
        for status in statuses:
            self._trace.histories[status.job_id] = self._operator.get_history(status.job_id)
