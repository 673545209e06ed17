"""Plans a job for a cluster file, loses nodes, and prints the figures of journal/scale-results.md.

    python benchmarks/projection.py examples/llama_30b/job.toml examples/cluster_480.toml

Step times are simulated. Transfer times are the busiest node's bytes over its link or disk rate.
Only the planner's CPU times and the plan's size are measured.
"""

import argparse
import json
import random
import time
from collections import Counter
from math import comb
from pathlib import Path

import msgspec

from soapstone.controller.replication.placement import COPY_COUNT
from soapstone.jobs.resolve import resolve_job
from soapstone.planner.cost.durability import get_written_bytes_per_element
from soapstone.planner.cost.rates import STATE_BYTES_PER_ELEMENT
from soapstone.planner.planning import plan_job, simulate_plan
from soapstone.planner.report.explain import measure_time_fractions
from soapstone.planner.workload import get_step_tokens
from soapstone.protocol.encoding import compress_broadcast
from soapstone.spec.cluster_file import read_cluster

DAY_SECONDS = 86400


def time_planner(job, cluster, previous=None):
    """Return a simulated plan, and its figures."""
    started_at = time.process_time()
    planned = plan_job(job, cluster, previous=previous)
    cpu_seconds = time.process_time() - started_at
    result = simulate_plan(job, cluster, planned)
    plan = result.plan
    tokens_per_second = get_step_tokens(job) / plan.predicted.step_seconds
    return result, {
        "planner_cpu_seconds": cpu_seconds,
        "computing_node_count": plan.node_count,
        "stage_count": len(plan.strategy.stages),
        "replicas_by_width": sorted({(len(s.replicas), s.width) for s in plan.strategy.stages}),
        "time_fractions": msgspec.to_builtins(measure_time_fractions(*result[1:])),
        "owner_count": len({owner for _, owner in plan.owners}),
        "plan_bytes": len(compress_broadcast(plan)),
        "step_seconds": plan.predicted.step_seconds,
        "lower_bound_seconds": plan.predicted.lower_bound_seconds,
        "job_days": plan.predicted.job_seconds / DAY_SECONDS,
        "tokens_per_second": tokens_per_second,
        "tokens_in_three_weeks": tokens_per_second * 21 * DAY_SECONDS,
        "peak_memory_bytes": plan.predicted.peak_memory_bytes,
    }


def describe_commit(result, node):
    """Return the cost of a commit on the busiest node, whose partner is assumed equally busy."""
    element_bytes = get_written_bytes_per_element(result.problem.job, result.plan.snapshot_interval)
    owned_bytes = element_bytes * max(result.assembly.owned_elements)
    day_bytes = COPY_COUNT * owned_bytes * DAY_SECONDS / result.plan.predicted.step_seconds
    return {
        "snapshot_interval": result.plan.snapshot_interval,
        "total_bytes": COPY_COUNT * element_bytes * sum(result.assembly.owned_elements),
        "link_seconds": 8e-9 * owned_bytes / node.network_gbit_s,
        "disk_seconds": 1e-6 * COPY_COUNT * owned_bytes / node.disk_write_mb_s,
        "drive_writes_per_day": day_bytes / node.disk_bytes,
    }


def describe_reshard(before, after, node):
    """Count the state that changes its owner. Disks are assumed to read as fast as they write."""
    old, new = ([r.plan.nodes[owner] for owner in r.assembly.owners] for r in (before, after))
    survivors = set(after.plan.nodes)
    lost_bytes = 0
    received = Counter()
    for size, old_owner, new_owner in zip(before.problem.chunk_sizes, old, new, strict=True):
        lost_bytes += STATE_BYTES_PER_ELEMENT * size * (old_owner not in survivors)
        received[new_owner] += STATE_BYTES_PER_ELEMENT * size * (old_owner != new_owner)
    owned_bytes = STATE_BYTES_PER_ELEMENT * max(before.assembly.owned_elements)
    return {
        "lost_owned_bytes": lost_bytes,
        "moved_bytes": received.total(),
        "busiest_receiver_bytes": max(received.values()),
        # A lost owner's partner reads its own chunks and serves that owner's.
        "busiest_holder_seconds": max(
            1e-6 * COPY_COUNT * owned_bytes / node.disk_write_mb_s,
            8e-9 * owned_bytes / node.network_gbit_s,
        ),
    }


def compute_pause_probability(node_count, lost_count):
    """Return the chance that random simultaneous losses include both nodes of a holder pair."""
    pair_count = node_count // 2
    return 1 - comb(pair_count, lost_count) * 2**lost_count / comb(2 * pair_count, lost_count)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("job", type=Path)
    parser.add_argument("cluster", type=Path)
    parser.add_argument("--lost-nodes", type=int, default=10)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    arguments = parser.parse_args()
    job = resolve_job(arguments.job, arguments.set)
    cluster = read_cluster(arguments.cluster)
    before, figures = time_planner(job, cluster)
    print("plan", json.dumps(figures), flush=True)
    print("commit", json.dumps(describe_commit(before, cluster.nodes[0])))
    if not arguments.lost_nodes:
        return
    lost = set(random.Random(0).sample(cluster.nodes, arguments.lost_nodes))
    remaining = cluster.select_nodes([node for node in cluster.nodes if node not in lost])
    after, figures = time_planner(job, remaining, before.plan)
    print("repair", json.dumps(figures))
    print("reshard", json.dumps(describe_reshard(before, after, cluster.nodes[0])))
    counts = range(2, arguments.lost_nodes + 1)
    chances = {count: compute_pause_probability(len(cluster.nodes), count) for count in counts}
    print("pause_probability", json.dumps(chances))


if __name__ == "__main__":
    main()
