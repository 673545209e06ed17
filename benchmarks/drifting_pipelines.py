"""Simulates searched pipelines on nodes whose speeds differ at random from the planned ones.

    python -m benchmarks.drifting_pipelines

The job is the 1.1B model on 32 two-core machines like those of journal/cluster-runs.md. Each figure
is the time of the kernels alone over the mean simulated step.
"""

import argparse
import copy
import tempfile
from pathlib import Path
from statistics import fmean

import numpy as np

from benchmarks.main_job import MODELS, add_job_arguments, write_job
from soapstone.jobs.resolve import resolve_job
from soapstone.planner.assembly import Assembler, Assembly
from soapstone.planner.cost.hardware import Hardware
from soapstone.planner.planning import find_plan
from soapstone.planner.problem import Problem
from soapstone.planner.search.staggering import build_staggered_pipeline
from soapstone.planner.simulator.step import simulate_step
from soapstone.spec.cluster import Cluster, Node

DEVIATIONS = (0.0, 0.12, 0.2)


def draw_cluster(node_count: int, deviation: float, seed: int = 0) -> Cluster:
    """Return nodes with log-normal speeds, whose sum does not depend on `deviation`."""
    factors = np.random.default_rng(seed).lognormal(0, deviation, node_count)
    return Cluster(
        tuple(
            Node(
                name=f"node{index}",
                host=f"host{index}",
                rack=None,
                cores=2,
                memory_bytes=7 * 10**9,
                gflops_per_core=143 * float(factor),
                network_gbit_s=3.0,
                disk_write_mb_s=3000.0,
                disk_bytes=7 * 10**9,
                network_cpu_seconds_per_gb=7.0,
                round_trip_ms=1.5,
                int8_speedup=2.9,
            )
            for index, factor in enumerate(factors / factors.mean())
        )
    )


def simulate_draw(problem: Problem, assembly: Assembly, deviation: float, seed: int) -> float:
    """Return the step of `assembly` on one draw of speeds."""
    drifted = copy.copy(problem)
    cluster = draw_cluster(len(problem.hardware), deviation, seed)
    drifted.hardware = Hardware(cluster, problem.job.precision)
    return simulate_step(drifted, assembly).step_seconds


def main() -> None:
    """Print a table in Markdown."""
    parser = argparse.ArgumentParser(description=__doc__)
    add_job_arguments(parser)
    parser.set_defaults(config=MODELS / "llama_1b.json", global_batch=64)
    parser.add_argument("--nodes", type=int, default=32)
    parser.add_argument("--draws", type=int, default=8)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        job = resolve_job(write_job(options, Path(directory)), [])
        plan, problem, *_ = find_plan(job, draw_cluster(options.nodes, 0.0))
    sample_seconds = problem.hardware.get_seconds(0, problem.sample_work)
    kernel_seconds = sample_seconds * options.global_batch / options.nodes
    print("| Plan | Stages | " + " | ".join(f"Deviation {d:.0%}" for d in DEVIATIONS) + " |")
    print("|---" * (2 + len(DEVIATIONS)) + "|")
    staggered = build_staggered_pipeline(problem, plan.strategy)
    regular = [("Regular", staggered)] if staggered else []
    for name, strategy in [("Searched for exact speeds", plan.strategy), *regular]:
        assembly = Assembler(problem, strategy).assemble({})
        cells = []
        for deviation in DEVIATIONS:
            seeds = range(options.draws if deviation else 1)
            seconds = fmean(simulate_draw(problem, assembly, deviation, seed) for seed in seeds)
            cells.append(f"{seconds:.1f} s, {kernel_seconds / seconds:.1%}")
        print(f"| {name} | {len(strategy.stages)} | " + " | ".join(cells) + " |")


if __name__ == "__main__":
    main()
