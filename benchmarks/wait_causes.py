"""Attributes the waits of a deep pipeline, by simulating it with one constraint removed at a time.

    python -m benchmarks.wait_causes

The job is Qwen3-30B-A3B on 480 four-core machines like those of journal/where-time-goes.md. The
strategy is searched for equal machines. The last row's slots and owners are chosen for the actual
speeds. A row takes about 30 s, because all replicas and weight-gradient pieces are simulated.
"""

import argparse
import tempfile
from pathlib import Path
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from benchmarks.main_job import add_job_arguments, write_job
from soapstone.jobs.resolve import resolve_job
from soapstone.planner.assembly import Assembler
from soapstone.planner.planning import find_plan, pause_collector
from soapstone.planner.problem import Problem
from soapstone.planner.simulator import folding, tasks
from soapstone.planner.simulator.step import Simulation, simulate_step
from soapstone.protocol.speed import Speed
from soapstone.spec.cluster import Cluster, Node
from soapstone.spec.plan import Task

CONFIG_PATH = Path(__file__).parents[1] / "examples/qwen3_30b_a3b/config.json"
SPEED_QUANTILES = {0.0: 0.17, 0.01: 0.42, 0.1: 0.77, 0.5: 1.0, 0.9: 1.15, 1.0: 1.25}
"""Those up to the median were measured."""

FREE_NETWORK = {"network_gbit_s": 1000.0, "network_cpu_seconds_per_gb": 0.001}
TYPICAL_NODE = Node(
    name="",
    host="",
    cores=4,
    memory_bytes=14_700_000_000,
    gflops_per_core=66.0,
    network_gbit_s=2.5,
    disk_write_mb_s=2000.0,
    disk_bytes=30 * 10**9,
    network_cpu_seconds_per_gb=10.0,
    bfloat16_speedup=1.9,
    int8_speedup=3.1,
)


def build_cluster(speeds: np.ndarray, **fields: float) -> Cluster:
    """Return a machine for each of `speeds`, with `fields` instead of the typical figures."""
    nodes = (
        Speed(float(speed)).scale_node(replace(TYPICAL_NODE, name=name, host=name, **fields))
        for index, speed in enumerate(speeds)
        for name in [f"machine{index}"]
    )
    return Cluster(tuple(nodes), round_trip_ms=1.5)


def split_step(simulation: Simulation) -> list[float]:
    """Return the step, and the mean node's tasks, fill, waits between tasks, drain and exchange."""
    starts, ends = simulation.timeline
    intervals: dict[int, list[tuple[float, float]]] = {}
    for span in simulation.executor_spans:
        for node in span.nodes if isinstance(span.label, Task) else ():
            intervals.setdefault(node, []).append((starts[span.first], ends[span.last]))
    arrays = list(map(np.array, intervals.values()))
    busy = np.mean([np.diff(array).sum() for array in arrays])
    first = np.mean([array.min() for array in arrays])
    last = np.array([array.max() for array in arrays])
    step = ends[simulation.barrier]
    between = last.mean() - first - busy
    return [step, busy, first, between, last.max() - last.mean(), step - last.max()]


def print_row(name: str, simulation: Simulation) -> None:
    cells = " | ".join(f"{seconds:.1f}" for seconds in split_step(simulation))
    print(f"| {name} | {cells} |", flush=True)


@pause_collector()
def main() -> None:
    """Print a table in Markdown."""
    parser = argparse.ArgumentParser(description=__doc__)
    add_job_arguments(parser)
    parser.set_defaults(
        config=CONFIG_PATH, precision="int8", global_batch=512, sequence_length=2048
    )
    parser.add_argument("--nodes", type=int, default=480)
    parser.add_argument("--seed", type=int, default=0, help="of the order of the speeds")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        job = resolve_job(write_job(options, Path(directory)), [])
    ranks = np.random.default_rng(options.seed).permutation(options.nodes)
    speeds = np.interp((ranks + 0.5) / options.nodes, *zip(*SPEED_QUANTILES.items(), strict=True))
    equal = np.ones(options.nodes)
    plan = find_plan(job, build_cluster(equal)).plan
    slots = tuple(tuple(10 * count for count in row) for row in plan.schedule.slots)
    unlimited = replace(plan.schedule, slots=slots)
    cases = {
        "Nothing": (build_cluster(speeds), plan.schedule),
        "The limit on slots": (build_cluster(speeds), unlimited),
        "The spread of speeds": (build_cluster(equal), plan.schedule),
        "The cost of bytes": (build_cluster(speeds, **FREE_NETWORK), plan.schedule),
        "All three": (build_cluster(equal, **FREE_NETWORK), unlimited),
        "Owners chosen for equal speeds": (build_cluster(speeds), None),
    }
    print(
        "| Removed | Step | Tasks | Fill | Between tasks | Drain | Exchange |\n" + "|---" * 7 + "|"
    )
    with (
        patch.object(folding, "get_fold_factor", return_value=1),
        patch.object(tasks, "_WEIGHT_PIECE_BUDGET", 10**9),
    ):
        for name, (cluster, schedule) in cases.items():
            problem = Problem(job, cluster, plan.snapshot_interval)
            assembler = Assembler(problem, plan.strategy, plan.schedule)
            owners = plan.list_owners()
            assembly = assembler.measure(schedule, owners) if schedule else assembler.assemble({})
            print_row(name, simulate_step(problem, assembly))


if __name__ == "__main__":
    main()
