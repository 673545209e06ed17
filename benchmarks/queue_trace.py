"""Plays 160 jobs of 40 users on a real local cluster while nodes and the active controller fail.

It stops unless every job finishes with its reference's digest. Run it as
`python -m benchmarks.queue_trace`.
"""

import argparse
import statistics
import tempfile
from collections import Counter
from itertools import pairwise
from pathlib import Path

from tests.support.queue_trace import Trace, TraceOptions, replay_trace


def report_allocation(trace: Trace) -> None:
    """Print the use of the usable nodes, over the time in which some job was queued."""
    intervals = [(a, b.unix_time - a.unix_time) for a, b in pairwise(trace.samples)]
    intervals = [(sample, seconds) for sample, seconds in intervals if sample.backlog_users]
    capacity = sum(sample.usable_count * seconds for sample, seconds in intervals)
    held = sum(sample.held_count * seconds for sample, seconds in intervals)
    working = sum(sample.worker_counts.total() * seconds for sample, seconds in intervals)
    print(
        f"allocated while work waits: {held / capacity:.1%}; with workers: {working / capacity:.1%}"
    )


def report_fairness(trace: Trace) -> None:
    """Print the heavy users' shares, over the time in which all of them had a backlog."""
    users = {submission.user for submission in trace.heavy}
    node_seconds: Counter[str] = Counter()
    total_seconds = 0.0
    for sample, following in pairwise(trace.samples):
        if users <= sample.backlog_users:
            seconds = following.unix_time - sample.unix_time
            total_seconds += seconds
            node_seconds.update({user: sample.worker_counts[user] * seconds for user in users})
    mean = statistics.fmean(node_seconds.values())
    shares = ", ".join(f"{node_seconds[user] / mean - 1:+.1%}" for user in sorted(users))
    print(f"shares of backlogged users against equal, over {total_seconds:.0f} s: {shares}")


def report_waits(trace: Trace) -> None:
    """Print the time from the call of `submit_job` to the start of a light user's first step."""
    waits = []
    for submission in trace.light:
        row = trace.histories[submission.job_id][0]
        waits.append(row.committed_at - row.step_seconds - submission.submitted_at)
    steps = [row.step_seconds for rows in trace.histories.values() for row in rows]
    limit = 10 + statistics.median(steps)
    print(
        f"light users' wait: median {statistics.median(waits):.1f} s, maximum {max(waits):.1f} s; "
        f"{sum(wait <= limit for wait in waits)} of {len(waits)} within {limit:.2f} s"
    )
    slowest = trace.light[waits.index(max(waits))]
    print(f"the longest wait began at {slowest.submitted_at - trace.samples[0].unix_time:.0f} s")
    generations = [{row.generation for row in rows} for rows in trace.histories.values()]
    print(f"runs per job: {statistics.fmean(map(len, generations)):.2f}")


def main() -> None:
    """Play the trace, and print its figures."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--steps", type=int, default=100, help="mean steps of a heavy user's job")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    options = TraceOptions(
        node_count=arguments.nodes,
        heavy_user_count=4,
        light_user_count=36,
        heavy_job_count=120,
        light_job_count=40,
        heavy_step_count=arguments.steps,
        killed_node_count=2,
        seed=arguments.seed,
        timeout_seconds=3600,
    )
    with tempfile.TemporaryDirectory() as directory:
        trace = replay_trace(Path(directory), options)
    started_at = trace.samples[0].unix_time
    faults = ", ".join(f"{name} at {time - started_at:.0f} s" for time, name in trace.faults)
    print(
        f"{len(trace.histories)} jobs equal their references after "
        f"{trace.samples[-1].unix_time - started_at:.0f} s; killed {faults}"
    )
    report_allocation(trace)
    report_fairness(trace)
    report_waits(trace)


if __name__ == "__main__":
    main()
