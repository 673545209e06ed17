"""Train a job in several precisions and seeds, as concurrent jobs of one cluster, and compare them.

    python -m benchmarks.precision_study benchmarks/quality/scratch.toml --address URL --seeds 1 2 3

The token is read from SOAPSTONE_TOKEN. One JSON line is printed for each job when all have ended.
`gap` is its last validation loss over that of the first precision with the same seed, minus 1.
`node_hours_to_target` counts the steps until the interpolated validation loss reaches
`--target-loss`, at the job's median node-seconds a step, so faults and queueing do not count.
"""

import argparse
import itertools
import json
import statistics
import sys
import time
from contextlib import suppress
from pathlib import Path

import msgspec

from soapstone.cli.connection import create_client
from soapstone.client import ClusterUnavailableError
from soapstone.jobs.resolve import resolve_job

POLL_SECONDS = 20
LOAD_STEP_COUNT = 100


def find_target_step(losses, target_loss):
    """Return the interpolated step at which `losses` first fall to `target_loss`, or None."""
    for (step, loss), (next_step, next_loss) in itertools.pairwise(losses.items()):
        if loss > target_loss >= next_loss:
            return step + (next_step - step) * (loss - target_loss) / (loss - next_loss)
    return None


def describe_history(rows, target_loss):
    """Return the figures of one job."""
    metrics = [row.metrics for row in rows]
    losses = {item.step: item.validation_loss for item in metrics if item.validation_loss}
    node_seconds = statistics.median(row.step_seconds * row.node_count for row in rows)
    figures = {
        "validation_losses": losses,
        "node_seconds_per_step": round(node_seconds, 3),
        "generation_count": len({row.generation for row in rows}),
        "max_gradient_exponent": max(item.gradient_exponent for item in metrics),
        "digest": rows[-1].digest,
    }
    if target_loss and (step := find_target_step(losses, target_loss)):
        figures["steps_to_target"] = round(step)
        figures["node_hours_to_target"] = round(step * node_seconds / 3600, 3)
    if metrics[-1].max_expert_loads:
        recent = metrics[-LOAD_STEP_COUNT:]
        figures["max_expert_load"] = statistics.mean(max(m.max_expert_loads) for m in recent)
        figures["min_expert_load"] = statistics.mean(min(m.min_expert_loads) for m in recent)
    return figures


def wait_for_jobs(client, job_ids):
    while True:
        with suppress(ClusterUnavailableError):
            statuses = [client.get_status(job_id) for job_id in job_ids]
            print(*(f"{s.state} {s.step}" for s in statuses), sep=", ", file=sys.stderr, flush=True)
            if all(status.is_final for status in statuses):
                return
        time.sleep(POLL_SECONDS)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("job", type=Path)
    parser.add_argument("--address", required=True)
    parser.add_argument("--ca-file", type=Path)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--precisions", nargs="+", default=["bf16", "int8"])
    parser.add_argument("--target-loss", type=float)
    parser.add_argument("--output", type=Path, help="a directory for the jobs' histories")
    options = parser.parse_args()
    client = create_client(options.address, options.ca_file)
    job_ids = {}
    for seed, precision in itertools.product(options.seeds, options.precisions):
        settings = [*options.set, f"seed={seed}", f"training.precision={precision}"]
        job_ids[seed, precision] = client.submit_job(resolve_job(options.job, settings))
    wait_for_jobs(client, job_ids.values())
    base_losses = {}
    for (seed, precision), job_id in job_ids.items():
        status = client.get_status(job_id)
        result = {"job_id": job_id, "seed": seed, "precision": precision, "state": status.state}
        rows = client.get_history(job_id)
        if options.output:
            (options.output / f"{job_id}.json").write_bytes(msgspec.json.encode(rows))
        if status.state == "finished":
            loss = rows[-1].metrics.validation_loss
            if precision == options.precisions[0]:
                base_losses[seed] = loss
            elif seed in base_losses:
                result["gap"] = loss / base_losses[seed] - 1
            result |= describe_history(rows, options.target_loss)
        print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
