"""Injects random, overlapping faults into local clusters, and checks P1 to P5 on each record.

Run from the repository root: python -m benchmarks.fault_campaign --directory DIR
Each seed is one cluster of 3 etcd members, 3 controllers and 3 to 6 nodes, with one job at a time.
With --shared it has 8 to 12 nodes on 3 to 6 hosts, and two or three jobs at a time. With
--corruption it also gets flipped bits and read errors, and --faults-per-cluster counts only those.
With --slow and without --corruption, a node has a slow disk, one a slow CPU, and one slow links.
With --phases it has 8 nodes, and faults and one-way partitions strike at breakpoints of a step.
With --mixed it also has masks, wide replicas, several commit streams, backups to S3, flipped bits,
restores, churn, SIGTERM to many nodes and partitions from etcd.
Without any of these three, each seed ends with the loss of two hosts' disks at once.
The files of a seed that fails stay in DIR. The last line of standard output is one JSON object.
"""

import argparse
import json
import random
import shutil
import sys
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from functools import partial
from pathlib import Path

from soapstone.spec.precision import Precision
from tests.support.faults import checker
from tests.support.faults.campaign import run_campaign
from tests.support.faults.corruption_campaign import CORRUPTION_KINDS, run_corruption_campaign
from tests.support.faults.history import read_events
from tests.support.faults.launcher import Launcher
from tests.support.faults.mixed_campaign import run_mixed_campaign
from tests.support.faults.phase_campaign import run_phase_campaign
from tests.support.faults.shared_campaign import run_shared_campaign
from tests.support.jobs import FAMILY_CONFIGS, TINY_CONFIGS


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--directory", type=Path, required=True)
    add("--first-seed", type=int, default=1)
    add("--clusters", type=int, default=12)
    add("--faults-per-cluster", type=int, default=45)
    add("--snapshot-every", type=int, nargs="+", default=[1, 1, 3, 8], help="each seed draws one")
    add("--parallel", type=int, default=6, help="clusters that run at the same time")
    add("--slow", action="store_true", help="lasting slowdowns beside the faults")
    add(
        "--families",
        nargs="+",
        choices=FAMILY_CONFIGS,
        default=list(TINY_CONFIGS),
        help="not with --shared",
    )
    add("--precision", type=Precision, choices=list(Precision), help="not with --shared")
    add = parser.add_mutually_exclusive_group().add_argument
    add("--shared", action="store_true", help="concurrent jobs, in both precisions and formats")
    add("--corruption", action="store_true", help="flipped bits, in both precisions and formats")
    add("--phases", action="store_true", help="losses at breakpoints, on plans that keep work")
    add("--mixed", action="store_true", help="--phases with more features and kinds of faults")
    return parser.parse_args()


def add_summaries(summaries: list[dict]) -> dict:
    """Return the totals of `summaries`, and their longest stall."""
    return {
        **{
            key: sum(summary[key] for summary in summaries)
            for key in ("job_count", "step_count", "recovery_count")
        },
        **{
            key: sum((Counter(summary[key]) for summary in summaries), Counter())
            for key in ("faults", "plans", "requests", "failed_requests")
        },
        "longest_stall_seconds": max(summary["longest_stall_seconds"] for summary in summaries),
    }


def run_seed(options: argparse.Namespace, seed: int) -> dict:
    """Run one cluster's campaign, and return the summary of its records."""
    directory, error = options.directory.absolute() / f"seed{seed}", None
    interval = random.Random(f"interval {seed}").choice(options.snapshot_every)
    try:
        with nullcontext() if options.mixed else Launcher() as launcher:
            if options.shared:
                run_shared_campaign(
                    launcher,
                    directory,
                    seed,
                    options.faults_per_cluster,
                    is_extended=True,
                    is_slow=options.slow,
                )
            elif options.corruption:
                run_corruption_campaign(
                    launcher,
                    directory,
                    seed,
                    options.faults_per_cluster,
                    options.families,
                    options.precision,
                )
            elif options.mixed:
                run_mixed_campaign(directory, seed, options.faults_per_cluster)
            elif options.phases:
                run_phase_campaign(launcher, directory, seed, options.faults_per_cluster, interval)
            else:
                run_campaign(
                    launcher,
                    directory,
                    seed,
                    options.faults_per_cluster,
                    interval,
                    is_extended=True,
                    is_slow=options.slow,
                    families=options.families,
                    precision=options.precision or Precision.FLOAT32,
                )
    except Exception:
        error = traceback.format_exc()
    if error and not any(directory.rglob("record.jsonl")):
        raise RuntimeError(f"seed {seed} did not start: {error}")
    records = [checker.Record(read_events(path)) for path in directory.rglob("record.jsonl")]
    summaries = [checker.summarize_record(record) for record in records]
    summary = add_summaries(summaries) | {"faults": summaries[0]["faults"]}  # Each has all faults.
    print(f"seed {seed}: {error or 'passed'} {json.dumps(summary)}", file=sys.stderr, flush=True)
    if error is None:
        shutil.rmtree(directory)
    return summary | {"seed": seed, "has_failed": error is not None}


def main() -> None:
    options = parse_arguments()
    seeds = range(options.first_seed, options.first_seed + options.clusters)
    with ProcessPoolExecutor(options.parallel) as executor:
        summaries = list(executor.map(partial(run_seed, options), seeds))
    report = add_summaries(summaries)
    report["fault_count"] = report["faults"].total()
    report["corruption_count"] = sum(report["faults"][kind] for kind in CORRUPTION_KINDS)
    report["failed_seeds"] = [summary["seed"] for summary in summaries if summary["has_failed"]]
    print(json.dumps(report))
    sys.exit(bool(report["failed_seeds"]))


if __name__ == "__main__":
    main()
