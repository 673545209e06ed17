"""Writes a hand-made pipeline of one-node replicas, to measure one scheduling option at a time.

    python -m benchmarks.pipeline_plan job.toml plan.json --stages 7x6:4 2:4 --slices 4 4 2 2

A stage `6:4` has six blocks (an attention or an MLP with its residual) on the next four nodes, and
`7x` repeats it. The first stage also has the embedding, and the last the head. With a fractional
node count, the node at the boundary is a replica of both stages.
"""

import argparse
from fractions import Fraction
from itertools import accumulate, chain, pairwise, repeat
from math import ceil, floor
from pathlib import Path

import msgspec
from msgspec.structs import replace

from soapstone.jobs.resolve import resolve_job
from soapstone.models.build import build_graph
from soapstone.planner.planning import build_plan, simulate_plan
from soapstone.spec.plan import Split, Stage, Strategy
from tests.support.planning import describe_cluster


def parse_stages(words):
    """Return the block count and the node count of each stage."""
    stages = []
    for word in words:
        repeat_count, _, sizes = word.rpartition("x")
        block_count, node_count = sizes.split(":")
        stages += [(int(block_count), Fraction(node_count))] * int(repeat_count or 1)
    return stages


def build_stages(graph, sizes):
    block_counts, node_counts = zip(*sizes, strict=True)
    ends = [i + 1 for i, op in enumerate(graph.operators) if op.name.endswith(".residual")]
    cuts = [0, *(ends[count - 1] for count in accumulate(block_counts[:-1])), len(graph.operators)]
    bounds = pairwise(accumulate(node_counts, initial=0))
    return tuple(
        Stage(
            (Split(),) * (stop - start),
            tuple((node,) for node in range(floor(first), ceil(last))),
            defer_weight_gradients=True,
        )
        for (start, stop), (first, last) in zip(pairwise(cuts), bounds, strict=True)
    )


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("job", type=Path)
    parser.add_argument("output", type=Path)
    parser.add_argument("--stages", nargs="+", required=True)
    parser.add_argument("--slots", type=int, nargs="+", default=[16], help="the last one repeats")
    parser.add_argument("--embedding-last", action="store_true", help="on the last stage's nodes")
    parser.add_argument("--slices", type=int, nargs="*", default=[])
    parser.add_argument("--memory-gb", type=float, default=7.1, help="of each node")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    options = parser.parse_args()
    job = resolve_job(options.job, options.set)
    stages = build_stages(build_graph(job), parse_stages(options.stages))
    if options.embedding_last:
        first = replace(stages[0], splits=stages[0].splits[1:])
        stages = (replace(stages[-1], splits=(Split(),)), first, *stages[1:])
    cluster = describe_cluster(
        stages[-1].replicas[-1][0] + 1,
        cores=2,
        memory_bytes=int(options.memory_gb * 1e9),
        network_gbit_s=1.5,
        network_cpu_seconds_per_gb=7.0,
    )
    plan = build_plan(job, cluster, Strategy(stages, job.max_sample_tokens))
    slot_counts = zip(chain(options.slots, repeat(options.slots[-1])), stages, strict=False)
    schedule = replace(
        plan.schedule,
        slot_counts=tuple((count,) * len(stage.replicas) for count, stage in slot_counts),
        forward_slice_counts=tuple(options.slices),
    )
    plan = simulate_plan(job, cluster, replace(plan, schedule=schedule)).plan
    options.output.write_bytes(msgspec.json.encode(plan))
    print(plan.predicted, f"{len(plan.twin_groups)} groups of twins")


if __name__ == "__main__":
    main()
