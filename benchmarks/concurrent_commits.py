"""Measures the commits of many concurrent jobs, on a real controller and three etcd members.

Each job has one emulated node of `controller_scale`. A commit's latency is the time from a
worker's `StepStored` to its `StepCommitted`. Run it as `python -m benchmarks.concurrent_commits`.
"""

import argparse
import asyncio
import multiprocessing
import statistics
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import psutil
from msgspec.structs import replace

from benchmarks import controller_scale
from benchmarks.controller_scale import SECRET, EmulatedAgent, EmulatedCluster
from soapstone.client import Client
from soapstone.client.http import find_channel_address
from soapstone.controller.options import ControllerOptions
from soapstone.jobs.resolve import resolve_job
from soapstone.protocol import messages
from soapstone.spec.job import Resources
from tests.support.commands import wait_until, write_job_file
from tests.support.etcd import EtcdCluster

WARMUP_SECONDS = 3.0


class TimedAgent(EmulatedAgent):
    """Appends the latency of each commit to `latencies`."""

    def __init__(self, cluster, index):
        super().__init__(cluster, index)
        self.latencies = []
        self._stored_at = 0.0

    def _store_step(self, start, step):
        self._stored_at = time.monotonic()
        super()._store_step(start, step)

    def _handle_message(self, message):
        if isinstance(message, messages.StepCommitted):
            self.latencies.append(time.monotonic() - self._stored_at)
        super()._handle_message(message)


async def measure_commits(directory, address, process, options):
    """Print one line of figures for each of the step times."""
    cluster = EmulatedCluster(directory, step_seconds=1.0)
    agents = [TimedAgent(cluster, index) for index in range(options.jobs)]
    tasks = [asyncio.create_task(agent.run(address)) for agent in agents]
    await asyncio.to_thread(wait_until, lambda: all(agent.latencies for agent in agents))
    for cluster.step_seconds in options.step_seconds:
        await asyncio.sleep(WARMUP_SECONDS)
        for agent in agents:
            agent.latencies.clear()
        process.cpu_percent()
        await asyncio.sleep(options.seconds)
        latencies = [seconds for agent in agents for seconds in agent.latencies]
        percentiles = statistics.quantiles(latencies, n=100, method="inclusive")
        print(
            f"steps of {cluster.step_seconds} s: {len(latencies) / options.seconds:.0f} commits/s, "
            f"median {1e3 * percentiles[49]:.0f} ms, p99 {1e3 * percentiles[98]:.0f} ms; "
            f"controller at {process.cpu_percent():.0f}% of a core"
        )
    for task in tasks:
        task.cancel()


def run_benchmark(directory, options):
    with ExitStack() as stack:
        etcd = None if options.sqlite else stack.enter_context(EtcdCluster(directory)).options
        controller_options = ControllerOptions(
            has_stored_replicas=False,  # Jobs are submitted before any node joins.
            directory=directory,
            secret=SECRET,
            token=SECRET,
            etcd=etcd,
            expected_node_count=options.jobs,
        )
        process = multiprocessing.get_context("spawn").Process(
            target=controller_scale.run_logging_controller, args=[controller_options]
        )
        process.start()
        stack.callback(process.join)
        stack.callback(process.terminate)
        wait_until((directory / "address").exists)
        client = Client((directory / "address").read_text(), SECRET)
        job = resolve_job(write_job_file(directory / "data"), ())
        job = replace(job, last_step=10**6, resources=Resources(1, 1))
        for seed in range(options.jobs):
            client.submit_job(replace(job, seed=seed))
        address = find_channel_address([(directory / "address").read_text()])
        asyncio.run(measure_commits(directory, address, psutil.Process(process.pid), options))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=40)
    parser.add_argument("--step-seconds", type=float, nargs="+", default=[1.0, 0.0])
    parser.add_argument("--seconds", type=float, default=15.0, help="the length of a measurement")
    parser.add_argument("--sqlite", action="store_true", help="instead of etcd")
    with tempfile.TemporaryDirectory() as directory:
        run_benchmark(Path(directory), parser.parse_args())


if __name__ == "__main__":
    main()
