"""Times failovers, polling clients and submissions on a cluster with years of ended jobs.

Run it as `python -m benchmarks.ended_jobs`.
"""

import argparse
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import psutil
from msgspec.structs import replace

from benchmarks.aged_cluster import NODE_NAMES, USERS, AgedCluster
from soapstone.client import Client
from soapstone.jobs.resolve import resolve_job
from soapstone.protocol.registry import Reservation
from soapstone.spec.job import Job, Resources
from tests.support.commands import wait_until
from tests.support.ended_jobs import write_corpus
from tests.support.jobs import compute_reference_digests

PAGE_PATHS = (
    "jobs?only_ended=true&order=end&limit=101",
    "events?only_problems=true&limit=5",
    "summary",
    "queue",
    "nodes",
)
PAGE_REFRESH_SECONDS = 3.0


def fill_queue(cluster: AgedCluster, clients: list[Client], waiting_count: int) -> str:
    """Start a small job, whose id is returned, and queue jobs that would need its node too."""
    operator = cluster.client
    operator.set_reservation("small", Reservation(users=("operator",), node_count=1))
    job_id = operator.submit_job(build_small_job(cluster))
    wait_until(lambda: operator.get_status(job_id).step)
    wide_job = replace(cluster.job, resources=Resources(len(NODE_NAMES)))

    def submit_job(index: int) -> str:
        return clients[index % len(clients)].submit_job(replace(wide_job, seed=index))

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(submit_job, range(waiting_count)))
    assert sum(entry.state == "queued" for entry in operator.list_queue()) == waiting_count
    return job_id


def build_small_job(cluster: AgedCluster) -> Job:
    """Return a one-node job that does not end, and whose steps do not depend on its length."""
    optimizer = replace(cluster.job.optimizer, schedule="constant")
    return replace(cluster.job, last_step=10**7, optimizer=optimizer, resources=Resources(1, 1))


def measure_polling(
    cluster: AgedCluster,
    job_id: str,
    title: str,
    paths: tuple[str, ...],
    interval_seconds: float,
    options: argparse.Namespace,
) -> None:
    """Print the small job's speed, the controller's load and the latencies of `paths`."""
    process = psutil.Process(cluster.processes[wait_until(cluster.find_active_controller)].pid)
    process.cpu_percent()
    first_row = cluster.client.get_status(job_id).latest
    latencies = cluster.poll_paths(paths, options.clients, interval_seconds, options.seconds)
    last_row = cluster.client.get_status(job_id).latest
    step_count = last_row.metrics.step - first_row.metrics.step
    print(
        f"{title}: {step_count / max(1e-3, last_row.committed_at - first_row.committed_at):.1f} "
        f"steps/s; controller at {process.cpu_percent():.0f}% of a core, "
        f"{process.memory_info().rss / 1e6:.0f} MB"
    )
    for path, values in sorted(latencies.items()):
        percentiles = statistics.quantiles(values, n=100, method="inclusive")
        print(
            f"    {path.replace(job_id, 'RUNNING')}: {len(values)} requests, median "
            f"{1e3 * percentiles[49]:.0f} ms, p99 {1e3 * percentiles[98]:.0f} ms, "
            f"worst {1e3 * max(values):.0f} ms"
        )


def measure_failover(cluster: AgedCluster, job_id: str) -> None:
    """Kill the active controller, print the time until service resumes, and restart it."""
    client = cluster.client
    name = wait_until(cluster.find_active_controller)
    generation = client.get_status(job_id).generation
    killed_at = time.monotonic()
    cluster.kill_member(name)
    client.list_queue()
    client.list_jobs()
    assert client.get_status(cluster.ended_ids[0]).state == "finished"
    answer_seconds = time.monotonic() - killed_at
    wait_until(lambda: client.get_status(job_id).latest.generation > generation)
    print(
        f"failover: listings after {answer_seconds:.1f} s, "
        f"a commit after {time.monotonic() - killed_at:.1f} s"
    )
    cluster.start_controller(name)


def measure_submissions(cluster: AgedCluster, clients: list[Client], file_count: int) -> None:
    """Let all `clients` submit a corpus of `file_count` files at once, while one polls a status."""
    job_path = write_corpus(cluster.directory / f"data/corpus{file_count}", file_count)
    job = replace(resolve_job(job_path, ()), resources=Resources(len(NODE_NAMES)))
    latencies = []
    with ThreadPoolExecutor(len(clients)) as executor:
        started_at = time.monotonic()
        futures = [
            executor.submit(client.submit_job, replace(job, seed=seed))
            for seed, client in enumerate(clients)
        ]
        while not all(future.done() for future in futures):
            requested_at = time.monotonic()
            cluster.client.get_status(cluster.ended_ids[-1])
            latencies.append(time.monotonic() - requested_at)
            time.sleep(0.05)
    job_ids = [future.result() for future in futures if future.exception() is None]
    print(
        f"{len(job_ids)} of {len(clients)} submissions of {file_count:,} files accepted in "
        f"{time.monotonic() - started_at:.1f} s; a status meanwhile: median "
        f"{1e3 * statistics.median(latencies):.0f} ms, worst {1e3 * max(latencies):.0f} ms"
    )
    for job_id in job_ids:
        cluster.client.cancel_job(job_id)


def measure_repair(cluster: AgedCluster) -> None:
    """Kill a node, and print the time until every job has two copies again."""
    killed_at = time.monotonic()
    cluster.kill_member(NODE_NAMES[-1])
    counts = [wait_until(lambda: cluster.client.get_summary().underreplicated_count)]
    while counts[-1]:
        time.sleep(1)
        counts.append(cluster.client.get_summary().underreplicated_count)
    print(f"node loss: {max(counts):,} jobs repaired in {time.monotonic() - killed_at:.0f} s")


def run_benchmark(directory: Path, options: argparse.Namespace) -> None:
    """Print the figures of each round, and then check the small job against the reference."""
    with ExitStack() as stack:
        cluster = AgedCluster(stack, directory, options.ended)
        print(f"first start, without an archive: {time.monotonic() - cluster.started_at:.1f} s")
        clients = [cluster.create_client(cluster.client.add_user(user)) for user in USERS]
        job_id = fill_queue(cluster, clients, options.waiting)
        command_paths = ("jobs", "queue", f"jobs/{job_id}", "jobs/ENDED")
        for _ in range(options.rounds):
            measure_polling(cluster, job_id, "no client", (), 1.0, options)
            measure_polling(cluster, job_id, "pages", PAGE_PATHS, PAGE_REFRESH_SECONDS, options)
            measure_polling(cluster, job_id, "commands", command_paths, 1.0, options)
            measure_failover(cluster, job_id)
            measure_polling(cluster, job_id, "commands after failover", command_paths, 1.0, options)
        if options.submissions:
            measure_submissions(cluster, clients, 10_000)
            measure_submissions(cluster, clients[:1], 100_000)
        if options.node_loss:
            measure_repair(cluster)
        rows = cluster.client.get_history(job_id)
        logs = [path.read_text() for path in directory.glob("controller*.log")]
        assert not any("Traceback" in log for log in logs)
        print(f"terms: {sum(log.count('is active in term') for log in logs)}")
    checked_job = replace(build_small_job(cluster), last_step=len(rows))
    assert [row.digest for row in rows] == compute_reference_digests(checked_job)
    print(f"the small job's {len(rows):,} steps equal the reference's")


def main() -> None:
    """Run the benchmark in a temporary directory."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ended", type=int, default=50_000)
    parser.add_argument("--waiting", type=int, default=1000)
    parser.add_argument("--clients", type=int, default=40)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=20, help="the length of one measurement")
    parser.add_argument("--submissions", action="store_true", help="also submit large corpora")
    parser.add_argument("--node-loss", action="store_true", help="also time a repair")
    with tempfile.TemporaryDirectory() as directory:
        run_benchmark(Path(directory), parser.parse_args())


if __name__ == "__main__":
    main()
