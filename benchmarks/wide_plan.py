"""Writes the `tensor` plan with one sample a micro-batch, to measure the gain of workspaces.

python -m benchmarks.wide_plan job.toml plan.json --nodes 4 --workspaces 2
"""

import argparse
from pathlib import Path

import msgspec
from msgspec.structs import replace

from soapstone.jobs.resolve import resolve_job
from soapstone.planner.planning import build_plan, plan_job
from soapstone.spec.plan import Schedule, Stage, Strategy
from tests.support.planning import describe_cluster


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job", type=Path)
    parser.add_argument("output", type=Path)
    parser.add_argument("--nodes", type=int, required=True)
    parser.add_argument("--workspaces", type=int, required=True)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    options = parser.parse_args()
    job = resolve_job(options.job, options.set)
    cluster = describe_cluster(options.nodes)
    (stage,) = plan_job(replace(job, global_batch_size=1), cluster, "tensor").strategy.stages
    strategy = Strategy((Stage(stage.splits, stage.replicas),), job.max_sample_tokens)
    slot_counts = ((options.workspaces,),)
    schedule = Schedule(job.global_batch_size, slot_counts, workspace_count=options.workspaces)
    plan = replace(build_plan(job, cluster, strategy), schedule=schedule)
    options.output.write_bytes(msgspec.json.encode(plan))


if __name__ == "__main__":
    main()
