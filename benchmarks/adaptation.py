"""Records how a job reacts while a resource is slowed down, or while its machines lose power.

    python -m benchmarks.adaptation job.toml --address ADDRESS --seconds 300 [--without NODE...]

Apply each fault from outside during the run, and end it a few steps later. For example:

    CPU         18 busy loops on one two-core machine
    Disk        echo "MAJOR:MINOR wbps=3145728" > io.max, in the node's cgroup
    Link        tc qdisc add dev eth0 root tbf rate 100mbit burst 1mb latency 50ms
    Uplink      the same on the router between two racks
    Power loss  of every node's machine

The same job `--without` the affected nodes gives the step time to compare with. The token is read
from SOAPSTONE_TOKEN. Each event is one line of JSON, and the last line sums up each generation.
"""

import argparse
import json
import time
from contextlib import ExitStack
from itertools import groupby
from pathlib import Path
from statistics import median

from benchmarks.measure_job import compare_digests
from soapstone.cli.connection import create_client
from soapstone.client import Client
from soapstone.jobs.resolve import resolve_job

POLL_SECONDS = 0.5


def read_state(client: Client, job_id: str) -> dict:
    """Return the facts whose changes are events."""
    status = client.get_status(job_id)
    if status.is_final:
        raise SystemExit(f"job {job_id} is {status.state}: {status.reason}")
    nodes = client.list_nodes()
    slow = {
        f"{item.node.rack if resource == 'uplink' else item.node.name} {resource}"
        for item in nodes
        for resource in (item.speed.list_slow_resources() if item.speed else ())
    }
    sizes = {
        "moved_mb": status.moved_bytes // 10**6,
        "peak_memory_mb": status.peak_memory_bytes // 10**6,
    }
    return {
        "step": status.latest and [status.step, round(status.latest.step_seconds, 1)],
        "state": (status.reason or status.state)[:80],
        "slow": sorted(slow),
        "connected_count": sum(item.is_connected for item in nodes),
        "plan": status.plan_id,
    } | (sizes if status.state == "running" else {})


def record_events(client: Client, job_id: str, seconds: float) -> None:
    """Print each change of `read_state` for `seconds`."""
    start_time = time.time()
    print(json.dumps({"unix_time": start_time}))
    previous = {}
    while time.time() < start_time + seconds:
        state = read_state(client, job_id)
        changes = {key: value for key, value in state.items() if value != previous.get(key)}
        if "plan" in changes:
            plan = client.get_plan(job_id)
            changes["plan"] = {
                "nodes": plan.node_count,
                "stages": len(plan.strategy.stages),
                "step_seconds": round(plan.predicted.step_seconds, 1),
                "peak_memory_mb": plan.predicted.peak_memory_bytes // 10**6,
            }
        if changes:
            print(json.dumps({"at": round(time.time() - start_time, 1)} | changes), flush=True)
        previous |= state
        time.sleep(POLL_SECONDS)


def summarize_generations(rows: list) -> list[dict]:
    """Return the steps of each generation, and their median time without the first."""
    groups = [list(group) for _, group in groupby(rows, lambda row: row.generation)]
    return [
        {
            "steps": [group[0].metrics.step, group[-1].metrics.step],
            "nodes": group[0].node_count,
            "median_seconds": round(median(row.step_seconds for row in group[1:] or group), 2),
        }
        for group in groups
    ]


def main() -> None:
    """Run one job, and exit with status 1 if a digest differs from the reference's."""
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("job", type=Path)
    parser.add_argument("--address", required=True)
    parser.add_argument("--ca-file", type=Path)
    parser.add_argument("--seconds", type=float, required=True)
    parser.add_argument("--without", nargs="+", default=[], help="nodes to drain for the run")
    parser.add_argument("--set", action="append", default=[], help="as for `soapstone submit`")
    parser.add_argument("--reference", type=Path, help="a steps.jsonl to compare digests with")
    parser.add_argument("--digests", type=Path, help="where to write this run's, in that format")
    options = parser.parse_args()
    client = create_client(options.address, options.ca_file)
    with ExitStack() as stack:
        if options.without:
            client.set_draining(options.without, True)
            stack.callback(client.set_draining, options.without, False)
        job_id = client.submit_job(resolve_job(options.job, ["steps=200", *options.set]))
        stack.callback(client.delete_job, job_id)
        stack.callback(client.cancel_job, job_id)
        record_events(client, job_id, options.seconds)
        rows = client.get_history(job_id)
    if options.digests:
        lines = (json.dumps({"step": row.metrics.step, "digest": row.digest}) for row in rows)
        options.digests.write_text("\n".join(lines))
    digests = compare_digests(rows, options.reference) if options.reference else None
    print(json.dumps({"generations": summarize_generations(rows), "digests": digests}))
    raise SystemExit(bool(digests and digests["different_steps"]))


if __name__ == "__main__":
    main()
