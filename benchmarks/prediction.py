"""Compares predicted step times and memory with runs on a cluster that runs nothing else.

    soapstone local --directory cluster --nodes 4 &   # Or any other cluster. Set SOAPSTONE_TOKEN.
    python -m benchmarks.prediction run records.jsonl --address ADDRESS --tokens tokens.bin
    python -m benchmarks.prediction report records.jsonl
    python -m benchmarks.prediction verify records.jsonl

`run` appends one record for each case: a random model, batch and strategy. `report` predicts the
recorded plans again with the present simulator: from the nodes' profiles at join, from the
speeds that earlier jobs had measured, and from those after the case's second step. Steps 3 to 5 are
the measurement, and their distance from step 2 shows the noise. `verify` compares digests with the
reference.
"""

import argparse
import os
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from statistics import mean, median

import msgspec

from benchmarks.prediction_cases import STEP_COUNT, draw_case, write_tokens
from soapstone.cli.connection import create_client
from soapstone.client import Client
from soapstone.planner.planning import simulate_plan
from soapstone.protocol.api import MeasuredStep
from soapstone.protocol.checkpoint import HistoryRow
from soapstone.reference import ReferenceTrainer
from soapstone.spec.cluster import Cluster
from soapstone.spec.job import Job

POLL_SECONDS = 0.2
TIMEOUT_STEPS = 40


class Record(msgspec.Struct):
    """One run. Its cluster is `profile` at join, and `traced.cluster` after the earlier jobs."""

    seed: int
    strategy: str
    job: Job
    profile: Cluster
    traced: MeasuredStep
    rows: list[HistoryRow]
    peak_memory_bytes: int
    job_id: str
    after_two_steps: Cluster | None = None

    @property
    def step_seconds(self) -> float:
        """Two steps calibrate, and the last commit overlaps no computation."""
        return mean(row.step_seconds for row in self.rows[2:-1])


def run_case(client: Client, seed: int, options: argparse.Namespace) -> Record | None:
    """Run case number `seed` as a given plan. Return None if it fails or restarts."""
    profile = client.get_cluster()
    with tempfile.TemporaryDirectory() as directory:
        strategy, job, plan = draw_case(
            seed, Path(directory), options.tokens, profile, options.step_seconds, *options.set
        )
    job_id = client.submit_job(job, plan=plan)
    deadline = time.monotonic() + TIMEOUT_STEPS * options.step_seconds
    first = None
    while not (status := client.get_status(job_id)).is_final:
        if status.step == 2 and first is None:
            first = client.get_timeline(job_id)
        if time.monotonic() > deadline:
            client.cancel_job(job_id)
        time.sleep(POLL_SECONDS)
    rows = client.get_history(job_id)
    traced = client.get_timeline(job_id)
    client.delete_job(job_id)
    if len(rows) < job.last_step or rows[0].generation != rows[-1].generation or traced is None:
        print(f"case {seed} ({strategy}) is {status.state}: {status.reason}", file=sys.stderr)
        return None
    calibrated = first.calibrated if first and first.step == 2 else None
    peak_bytes = status.peak_memory_bytes
    return Record(seed, strategy, job, profile, traced, rows, peak_bytes, job_id, calibrated)


def run_cases(options: argparse.Namespace) -> None:
    client = create_client(options.address, options.ca_file)
    if not options.tokens.exists():
        write_tokens(options.tokens)
    for seed in range(options.first_seed, options.first_seed + options.cases):
        if record := run_case(client, seed, options):
            with options.records.open("ab") as file:
                file.write(msgspec.json.encode(record) + b"\n")
            predicted = record.traced.plan.predicted.step_seconds
            steps = " ".join(f"{row.step_seconds:.2f}" for row in record.rows)
            print(f"{seed} {record.strategy}: predicted {predicted:.2f} s, ran {steps}", flush=True)


def read_records(path: Path) -> list[Record]:
    return [msgspec.json.decode(line, type=Record) for line in path.read_bytes().splitlines()]


def compute_errors(record: Record) -> dict[str, float]:
    """Return the relative error of each prediction of `record`."""
    errors = {}
    plan = record.traced.plan
    clusters = {
        "at join": record.profile,
        "after earlier jobs": record.traced.cluster,
        "after step 2": record.after_two_steps or record.traced.cluster,
    }
    for label, cluster in clusters.items():
        for suffix, contention in (("", True), (", no contention", False)):
            simulated = simulate_plan(record.job, cluster, plan, contention)
            errors[label + suffix] = simulated.simulation.step_seconds / record.step_seconds - 1
    errors["step 2 repeated"] = record.rows[1].step_seconds / record.step_seconds - 1
    return errors | {"memory": plan.predicted.peak_memory_bytes / record.peak_memory_bytes - 1}


def report_errors(options: argparse.Namespace) -> None:
    columns = defaultdict(list)
    for record in read_records(options.records):
        errors = compute_errors(record)
        cells = " ".join(f"{error:+7.1%}" for error in errors.values())
        print(f"{record.seed:5} {record.strategy:9} {record.step_seconds:7.2f} s {cells}")
        for label, error in errors.items():
            columns[label].append(error)
    for label, values in columns.items():
        print(
            f"{label}: median absolute error {median(map(abs, values)):.1%} of {len(values)}, "
            f"from {min(values):+.1%} to {max(values):+.1%}"
        )


def list_reference_digests(job: Job, step_count: int) -> list[str]:
    trainer = ReferenceTrainer(job, len(os.sched_getaffinity(0)))
    return [trainer.run_step(step)[1] for step in range(1, step_count + 1)]


def verify_digests(options: argparse.Namespace) -> None:
    records = defaultdict(list)
    for record in read_records(options.records):
        records[msgspec.json.encode(record.job)].append(record)
    for group in records.values():
        expected = list_reference_digests(group[0].job, options.steps)
        for record in group:
            if (digests := [row.digest for row in record.rows[: options.steps]]) != expected:
                raise SystemExit(f"case {record.seed} has digests {digests}, expected {expected}")
            print(f"{record.seed} {record.strategy}: {len(digests)} digests equal", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = {"run": run_cases, "report": report_errors, "verify": verify_digests}
    parser.add_argument("command", choices=commands)
    parser.add_argument("records", type=Path)
    parser.add_argument("--address")
    parser.add_argument("--ca-file", type=Path)
    parser.add_argument("--tokens", type=Path, help="a path on all nodes; written if missing")
    parser.add_argument("--cases", type=int, default=32)
    parser.add_argument("--first-seed", type=int, default=100, help="rates were fitted below 100")
    parser.add_argument("--step-seconds", type=float, default=4.0, help="the longest to aim for")
    parser.add_argument("--steps", type=int, default=STEP_COUNT, help="how many to verify")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    options = parser.parse_args()
    commands[options.command](options)


if __name__ == "__main__":
    main()
