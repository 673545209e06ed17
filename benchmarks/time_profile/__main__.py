"""Run one job on separate machines, and print the tables of journal/where-time-goes.md.

Start one coordinator, which runs etcd and the controller, and one member on each machine that
computes. Give all the same options, and the same SOAPSTONE_SECRET and SOAPSTONE_TOKEN.

    python -m benchmarks.time_profile --config examples/qwen3_30b_a3b/config.json \\
        --precision int8 --sequence-length 2048 --global-batch 256 --steps 6 \\
        --kill-step 4 --kill m7 --kill m250 --coordinator HOST:PORT --directory DIR --output DIR \\
        --machine-count 480    # or, on the other machines: --member NAME

The members send their traces to the coordinator's `--output`, from which
`python -m benchmarks.time_profile.report DIR` prints the tables again. It also reads the members'
own `--output` directories, if they are copied to DIR during a run or after a failed one.
"""

import argparse
import base64
import json
import shlex
import signal
import sys
import time
from pathlib import Path

import msgspec

from benchmarks import measure_job
from benchmarks.cluster_efficiency import (
    add_run_arguments,
    create_directory,
    run_controller,
    split_address,
    write_shared_job,
)
from benchmarks.machine_group import Coordinator
from benchmarks.time_profile.member import run_member
from benchmarks.time_profile.report import format_report
from benchmarks.time_profile.trace import COMPRESSED_SUFFIX, SUMMARY_NAME, Summary
from soapstone.atomic_files import write_json
from soapstone.cli.options import build_planning
from soapstone.client import Client
from soapstone.jobs.resolve import resolve_job

KILL_FRACTION = 0.5


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_run_arguments(parser)
    add = parser.add_argument
    add("--kill", action="append", default=[], metavar="NAME", help="a member whose node is killed")
    add("--kill-step", type=int, default=4, help="they are killed when half of it is computed")
    add("--reference", type=Path, metavar="FILE", help="steps.jsonl of the reference or of a run")
    add("--coordinator", metavar="HOST:PORT", required=True, help="also uses the next three ports")
    add("--directory", type=Path, required=True, help="for the job, its tokens and its state")
    add("--output", type=Path, metavar="DIR", required=True, help="for traces, plans and history")
    add("--node-arguments", type=shlex.split, default=[])
    role = parser.add_mutually_exclusive_group(required=True)
    role.add_argument("--machine-count", type=int, help="the members that this coordinator awaits")
    role.add_argument("--member", metavar="NAME", help="run a node; NAME must be unique")
    options = parser.parse_args()
    options.last_step = options.last_step or options.steps - 1
    if options.kill and not 1 < options.kill_step <= options.last_step:
        parser.error(f"--kill-step {options.kill_step} is not in 2..{options.last_step}")
    return options


def write_summary(summary: Summary, observer: measure_job.Observer, directory: Path) -> None:
    """Add the observations so far to `summary`, and write them to `directory`."""
    summary.rows = observer.client.get_history(observer.job_id)
    summary.plans = observer.plans
    summary.predicted_seconds = {p.step: p.predicted_seconds for p in observer.profiles.values()}
    if not summary.rows:  # Nodes measure their links after they have joined.
        summary.cluster = observer.client.get_cluster()
    lines = (json.dumps({"step": row.metrics.step, "digest": row.digest}) for row in summary.rows)
    (directory / "steps.jsonl").write_text("\n".join(lines))
    summary.status_seconds = [item for items in observer.latencies.values() for item in items]
    write_json(directory / SUMMARY_NAME, msgspec.to_builtins(summary))
    measure_job.write_details(directory, observer, summary.rows)


def run_job(
    client: Client, group: Coordinator, options: argparse.Namespace, job_path: Path
) -> Summary:
    """Train until `--last-step`, and have the members `--kill` kill their nodes on the way."""
    job = resolve_job(job_path, options.set)
    planning = build_planning(options.strategy, 0, options.plan)
    submitted_at = time.time()
    job_id = client.submit_job(job, strategy=planning.strategy, plan=planning.plan)
    summary = Summary(
        precision=job.precision,
        submitted_at=submitted_at,
        accepted_at=time.time(),
        cluster=client.get_cluster(),
    )
    observer = measure_job.Observer(client, job_id)
    deadline = time.monotonic() + options.timeout_seconds
    killed_names = options.kill
    while not (status := observer.status).is_final:
        progress = status.step + status.step_fraction
        if status.step >= options.last_step or time.monotonic() > deadline:
            client.cancel_job(job_id)
        elif killed_names and progress >= options.kill_step - 1 + KILL_FRACTION:
            group.pass_barrier(killed_names)
            killed_names = []
        time.sleep(measure_job.POLL_SECONDS)
        observer.poll_status()
        summary.peak_memory_bytes[status.generation] = status.peak_memory_bytes
        if (observer.status.step, observer.status.state) != (status.step, status.state):
            write_summary(summary, observer, options.output)
    write_summary(summary, observer, options.output)
    return summary


def run_coordinator(options: argparse.Namespace, directory: Path, job_path: Path) -> bool:
    """Return whether the job reached `--last-step` with the digests of `--reference`."""
    port = split_address(options.coordinator)[1]
    group = Coordinator(port, options.machine_count, options.timeout_seconds)
    with run_controller(options, directory, group, options.machine_count) as client:
        measure_job.wait_for_nodes(client, options.machine_count, options.timeout_seconds)
        rows = run_job(client, group, options, job_path).rows
    for name, trace in group.pass_barrier():
        (options.output / f"{name}{COMPRESSED_SUFFIX}").write_bytes(base64.b64decode(trace))
    print(format_report(options.output))
    digests = options.reference and measure_job.compare_digests(rows, options.reference)
    print(f"\nDigests: {digests or 'NOT COMPARED'}")
    return len(rows) >= options.last_step and not (digests and digests["different_steps"])


def main() -> None:
    options = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    options.output.mkdir(parents=True, exist_ok=True)
    with create_directory(options.directory, options.member or "coordinator") as directory:
        job_path = write_shared_job(options, directory.parent / "job")
        if options.member:
            run_member(options, directory)
        else:
            sys.exit(not run_coordinator(options, directory, job_path))


if __name__ == "__main__":
    main()
