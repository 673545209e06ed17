"""Submits a job to a running cluster, follows it, and prints one JSON line of measurements.

The token is read from SOAPSTONE_TOKEN. Progress goes to standard error. The exit status is 1 if a
digest differs from the reference's or the job fails. At `--seconds`, SIGINT or SIGTERM the job is
cancelled, and the steps so far are reported.

`step_seconds` leaves out the first step of each generation, which does not overlap a commit.
For each restart, `overhead_seconds` is the time from its detection to the next commit, minus one
median step. `commit_gap_excess_seconds` is the time between the commits around it, minus one
median step, which also counts the detection and the aborted step.
"""

import argparse
import json
import math
import signal
import statistics
import sys
import threading
import time
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path

import msgspec

from soapstone.cli.connection import create_client
from soapstone.cli.options import build_planning
from soapstone.client import ClusterUnavailableError
from soapstone.jobs.resolve import resolve_job

POLL_SECONDS = 0.1


@dataclass
class Restart:
    """The time between two commits in which the job's generation changed."""

    detected_at: float
    step: int
    phases: dict[str, float] = field(default_factory=dict)
    moved_bytes: int = 0


class Observer:
    """Polls a job, and records its plans, its restarts and the latency of each request."""

    def __init__(self, client, job_id):
        self.client = client
        self.job_id = job_id
        self.status = client.get_status(job_id)
        self.restarts = [Restart(time.time(), self.status.step)]
        self.latencies = {"running": [], "restarting": []}
        self.plans = {}
        self.timelines = {}
        self.profiles = {}
        self.failed_request_count = 0

    def poll_status(self):
        previous = self.status
        requested_at = time.monotonic()
        try:
            status = self.status = self.client.get_status(self.job_id)
            latency = time.monotonic() - requested_at
            if status.nodes and status.generation not in self.plans:
                plan = self.plans[status.generation] = self.client.get_plan(self.job_id)
                print(f"predicted step: {plan.predicted.step_seconds:.1f} s", file=sys.stderr)
            if status.step != previous.step and (traced := self.client.get_timeline(self.job_id)):
                self.timelines[traced.step] = traced
        except ClusterUnavailableError:
            self.failed_request_count += 1
            return
        if profile := getattr(status, "profile", None):  # Earlier releases have none.
            self.profiles[profile.step] = profile
        self.latencies["running" if status.state == "running" else "restarting"].append(latency)
        has_restarted = status.generation != previous.generation and not status.is_final
        if has_restarted and status.step != self.restarts[-1].step:
            self.restarts.append(Restart(time.time(), status.step))
        phase = status.reason or status.state
        restart = self.restarts[-1]
        restart.moved_bytes += status.moved_bytes - previous.moved_bytes
        if status.step == restart.step:
            restart.phases.setdefault(phase, round(time.time() - restart.detected_at, 2))
        if (status.step, phase) != (previous.step, previous.reason or previous.state):
            seconds = time.time() - self.restarts[0].detected_at
            print(f"{seconds:7.1f} s  step {status.step}  {phase}", file=sys.stderr, flush=True)


def summarize_values(values, scale=1.0):
    """Return the median, the 99th percentile by nearest rank, and the maximum."""
    if not values:
        return None
    ordered = sorted(scale * value for value in values)
    return {
        "count": len(ordered),
        "median": round(statistics.median(ordered), 3),
        "p99": round(ordered[math.ceil(0.99 * len(ordered)) - 1], 3),
        "worst": round(ordered[-1], 3),
    }


def list_steady_rows(rows):
    """Return the rows that follow one of their own generation, or all rows if there are none."""
    pairs = pairwise(rows)
    return [row for previous, row in pairs if row.generation == previous.generation] or rows


def compare_digests(rows, reference_path):
    """Compare the steps that the reference has too."""
    lines = map(json.loads, reference_path.read_text().splitlines())
    expected = {line["step"]: line["digest"] for line in lines}
    compared = [row for row in rows if row.metrics.step in expected]
    different = [row.metrics.step for row in compared if row.digest != expected[row.metrics.step]]
    return {"compared_count": len(compared), "different_steps": different}


def describe_restart(restart, rows, step_seconds):
    by_step = {row.metrics.step: row for row in rows}
    before = by_step.get(restart.step)
    after = by_step.get(restart.step + 1)
    figures = {"detected_at": round(restart.detected_at, 2), "phases": restart.phases}
    figures["moved_bytes"] = restart.moved_bytes
    if after is not None:
        overhead_seconds = after.committed_at - restart.detected_at - step_seconds
        figures |= {
            "step": after.metrics.step,
            "committed_at": round(after.committed_at, 2),
            "node_count": after.node_count,
            "overhead_seconds": round(overhead_seconds, 2),
        }
    if after is not None and before is not None:
        gap_seconds = after.committed_at - before.committed_at
        figures["commit_gap_excess_seconds"] = round(gap_seconds - step_seconds, 2)
    return figures


def describe_generation(plan, rows, cores):
    """Compare the steps `rows` of one generation with the prediction of its plan."""
    steady = list_steady_rows(rows)
    seconds = summarize_values([row.step_seconds for row in steady])
    rate = statistics.median(row.metrics.target_tokens / row.step_seconds for row in steady)
    stages = plan.strategy.stages
    return {
        "generation": rows[0].generation,
        "worker_count": len(plan.nodes),
        "computing_node_count": plan.node_count,
        "stage_count": len(stages),
        "replicas_by_width": sorted({(len(stage.replicas), stage.width) for stage in stages}),
        "micro_batch_tokens": plan.strategy.micro_batch_tokens,
        "search_seconds": round(plan.search_seconds, 1),
        "predicted_step_seconds": round(plan.predicted.step_seconds, 3),
        "step_seconds": seconds,
        "prediction_error": round(plan.predicted.step_seconds / seconds["median"] - 1, 3),
        "tokens_per_second": round(rate, 1),
        "tokens_per_second_per_core": round(rate / sum(cores[name] for name in plan.nodes), 3),
        "predicted_peak_memory_bytes": plan.predicted.peak_memory_bytes,
    }


def build_report(observer, rows, reference_path):
    """Return the run's figures. Top-level ones are of the generation with the most steps."""
    status = observer.status
    cores = {item.node.name: item.node.cores for item in observer.client.list_nodes()}
    generations = [
        describe_generation(plan, own_rows, cores)
        for generation, plan in observer.plans.items()
        if (own_rows := [row for row in rows if row.generation == generation])
    ]
    main = max(generations, key=lambda item: item["step_seconds"]["count"], default={})
    step_seconds = main["step_seconds"]["median"] if main else 0.0
    start, *restarts = (describe_restart(item, rows, step_seconds) for item in observer.restarts)
    report = {"job_id": status.job_id, "state": status.state, "reason": status.reason} | main
    if len(rows) > 1:
        token_count = sum(row.metrics.target_tokens for row in rows[1:])
        seconds = rows[-1].committed_at - rows[0].committed_at
        report["goodput_tokens_per_second"] = round(token_count / seconds, 1)
    return report | {
        "step_count": len(rows),
        "all_step_seconds": [round(row.step_seconds, 1) for row in rows],
        "digests": compare_digests(rows, reference_path) if reference_path else None,
        "peak_memory_bytes": status.peak_memory_bytes,
        "status_ms": {key: summarize_values(v, 1000) for key, v in observer.latencies.items()},
        "failed_request_count": observer.failed_request_count,
        "start": start,
        "restarts": restarts,
        "generations": generations,
    }


def write_details(directory, observer, rows):
    directory.mkdir(parents=True, exist_ok=True)
    values = {f"plan{generation}": plan for generation, plan in observer.plans.items()}
    values |= {f"timeline{step}": traced for step, traced in observer.timelines.items()}
    values |= {
        "profiles": observer.profiles,
        "history": rows,
        "cluster": observer.client.get_cluster(),
    }
    for name, value in values.items():
        (directory / f"{name}.json").write_bytes(msgspec.json.encode(value))


def follow_job(client, job_id, should_cancel):
    """Return the observer of a job that has ended, or was cancelled at `should_cancel(status)`."""
    observer = Observer(client, job_id)
    while not observer.status.is_final:
        if should_cancel(observer.status):
            client.cancel_job(job_id)
        time.sleep(POLL_SECONDS)
        observer.poll_status()
    return observer


def wait_for_nodes(client, node_count, timeout_seconds=math.inf):
    deadline = time.monotonic() + timeout_seconds
    while (joined_count := len(client.get_cluster().nodes)) < node_count:
        if time.monotonic() > deadline:
            raise SystemExit(f"{joined_count} of {node_count} nodes joined in {timeout_seconds} s")
        print(f"{joined_count} of {node_count} nodes have joined", file=sys.stderr, flush=True)
        time.sleep(2)


def parse_arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("job", type=Path)
    parser.add_argument("--address", required=True)
    parser.add_argument("--ca-file", type=Path)
    parser.add_argument("--reference", type=Path, help="the reference's steps.jsonl")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--nodes", type=int, default=0, help="first wait for this many nodes")
    parser.add_argument("--strategy")
    parser.add_argument("--plan", type=Path)
    parser.add_argument("--seconds", type=float, default=math.inf, help="cancel after this long")
    parser.add_argument("--output", type=Path, help="for plans, timelines, history and cluster")
    parser.add_argument("--delete", action="store_true", help="delete the job's state at the end")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    is_stopped = threading.Event()
    client = create_client(arguments.address, arguments.ca_file)
    planning = build_planning(arguments.strategy, 0, arguments.plan)
    job = resolve_job(arguments.job, arguments.set)
    wait_for_nodes(client, arguments.nodes)
    submitted_at = time.monotonic()
    job_id = client.submit_job(job, strategy=planning.strategy, plan=planning.plan)
    print(f"submitted {job_id} in {time.monotonic() - submitted_at:.1f} s", file=sys.stderr)
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda *_: is_stopped.set())
    deadline = time.monotonic() + arguments.seconds
    observer = follow_job(
        client, job_id, lambda _: is_stopped.is_set() or time.monotonic() > deadline
    )
    rows = client.get_history(job_id)
    report = build_report(observer, rows, arguments.reference)
    print(json.dumps(report), flush=True)
    if arguments.output:
        write_details(arguments.output, observer, rows)
    if arguments.delete:
        client.delete_job(job_id)
    has_wrong_digest = bool(report["digests"] and report["digests"]["different_steps"])
    sys.exit(has_wrong_digest or report["state"] == "failed")


if __name__ == "__main__":
    main()
