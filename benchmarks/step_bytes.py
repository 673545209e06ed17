"""Counts the bytes that workers send each other in a step, in bfloat16 and int8 under one plan.

Run from the repository root: python -m benchmarks.step_bytes job.toml [--nodes 4] [--steps 4]
The engines run on threads of this process. The count is that of the last step but one, with the
weights that follow it, and without the commit.
"""

import argparse
from collections import Counter
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from soapstone.jobs.resolve import resolve_job
from soapstone.planner.planning import plan_job
from soapstone.spec.job import Job
from soapstone.spec.plan import Plan
from soapstone.spec.precision import Precision
from soapstone.transport.mesh import Mesh
from tests.support.engines import build_cluster, run_engines


def count_step_bytes(job: Job, plan: Plan) -> int:
    """Return the bytes that all nodes send while node 0 is in the last step but one."""
    byte_counts: Counter[int] = Counter()
    steps = [0]
    send = Mesh.send

    def count_message(mesh: Mesh, peer: int, lane: int, header: bytes, *rest: Any) -> None:
        byte_counts[steps[-1]] += len(header) + sum(view.nbytes for view in (*rest, ())[0])
        send(mesh, peer, lane, header, *rest)

    Mesh.send = count_message
    run_engines(job, plan, before_step=lambda node, _, step: node or steps.append(step))
    Mesh.send = send
    return byte_counts[job.last_step - 1]


def main() -> None:
    """Print one line for each strategy."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job", type=Path)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--steps", type=int, default=4)
    parser.add_argument("--strategies", nargs="+", default=["data", "fsdp", "pipeline", "tensor"])
    options = parser.parse_args()
    job = replace(resolve_job(options.job), last_step=options.steps, validation=None)
    for strategy in options.strategies:
        plan = plan_job(
            replace(job, precision=Precision.BFLOAT16), build_cluster(options.nodes), strategy
        )
        wide_bytes, narrow_bytes = (
            count_step_bytes(replace(job, precision=precision), plan)
            for precision in (Precision.BFLOAT16, Precision.INT8)
        )
        sizes = f"bf16 {wide_bytes / 1e6:.1f} MB  int8 {narrow_bytes / 1e6:.1f} MB"
        print(f"{strategy:8}  {sizes}  {narrow_bytes / wide_bytes:.0%}", flush=True)


if __name__ == "__main__":
    main()
