"""Attributes the waits of a step, by simulating it with one constraint removed at a time.

    python -m benchmarks.wait_causes [--cluster FILE] [--plan FILE] [--summary] [job options]

By default the job is Qwen3-30B-A3B on 480 four-core machines like those of
journal/where-time-goes.md, and the strategy is searched for equal machines. The last row's slots
and owners are chosen for the actual speeds. A row takes about 30 s, because all replicas and
weight-gradient pieces are simulated.
"""

import argparse
import tempfile
from collections import Counter, defaultdict
from itertools import groupby
from pathlib import Path
from unittest.mock import patch

import msgspec
import numpy as np
from msgspec.structs import replace

from benchmarks.main_job import add_job_arguments, write_job
from soapstone.jobs.resolve import resolve_job
from soapstone.planner.assembly import Assembler
from soapstone.planner.cost.bound import compute_lower_bound
from soapstone.planner.planning import find_plan, pause_collector, simulate_plan
from soapstone.planner.problem import Problem
from soapstone.planner.simulator import folding, tasks
from soapstone.planner.simulator.step import Simulation, simulate_step
from soapstone.protocol.speed import Speed
from soapstone.spec.cluster import Cluster, Node
from soapstone.spec.cluster_file import read_cluster
from soapstone.spec.plan import Plan, Task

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


def build_cluster(node_count: int, seed: int) -> Cluster:
    """Return `node_count` typical machines, at `SPEED_QUANTILES` in the order of `seed`."""
    ranks = np.random.default_rng(seed).permutation(node_count)
    speeds = np.interp((ranks + 0.5) / node_count, *zip(*SPEED_QUANTILES.items(), strict=True))
    nodes = (
        Speed(float(speed)).scale_node(replace(TYPICAL_NODE, name=name, host=name))
        for index, speed in enumerate(speeds)
        for name in [f"machine{index}"]
    )
    return Cluster(tuple(nodes), round_trip_ms=1.5)


def load_cluster(path: Path) -> Cluster:
    """Read a cluster file, or a `Cluster` in JSON as the API returns it."""
    if path.suffix == ".json":
        return msgspec.json.decode(path.read_bytes(), type=Cluster)
    return read_cluster(path)


def replace_fields(cluster: Cluster, **fields: float) -> Cluster:
    """Return `cluster` with `fields` on every node."""
    return replace(cluster, nodes=tuple(replace(node, **fields) for node in cluster.nodes))


def equalize_speeds(cluster: Cluster) -> Cluster:
    """Return `cluster` with the median compute rate and cost of a byte on every node."""
    keys = ("gflops_per_core", "network_cpu_seconds_per_gb")
    medians = {key: float(np.median([getattr(n, key) for n in cluster.nodes])) for key in keys}
    return replace_fields(cluster, **medians)


def remove_network(cluster: Cluster) -> Cluster:
    """Return `cluster` with bytes that cost nothing."""
    return replace(replace_fields(cluster, **FREE_NETWORK), rack_uplink_gbit_s=None)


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


def count_sent_bytes(problem: Problem, simulation: Simulation) -> Counter[str]:
    """Return the bytes between hosts by kind. Those of gathered shards count as activations."""
    hardware = problem.hardware
    byte_rates = np.zeros(len(hardware.resources))
    for resources, seconds in zip(hardware.node_resources, hardware.nic_byte_seconds, strict=True):
        byte_rates[resources.nic_out] = 1 / seconds
    labels = {span.first: str(span.label) for span in simulation.background_spans}
    byte_counts = Counter[str]()
    graph = simulation.graph
    for activity, (load, seconds) in enumerate(zip(graph.loads, graph.seconds, strict=True)):
        byte_rate = byte_rates[load.resources] @ load.weights
        byte_counts[labels.get(activity, "activations")] += seconds * byte_rate
    return byte_counts


def print_summary(plan: Plan, problem: Problem, simulation: Simulation) -> None:
    """Print the plan's shape, and the bytes and CPU time of `simulation`."""
    shapes = groupby(f"{len(stage.replicas)}x{stage.width}" for stage in plan.strategy.stages)
    print(
        f"\n{len(plan.strategy.stages)} stages (replicas x width: "
        + ", ".join(f"{len(list(run))} of {shape}" for shape, run in shapes)
        + f"), {plan.schedule.micro_batch_count} micro-batches of "
        f"{plan.strategy.micro_batch_tokens} tokens, {plan.strategy.gradient_exchange} exchange, "
        f"a snapshot every {plan.snapshot_interval} steps, searched in {plan.search_seconds:.0f} s"
    )
    print(
        f"Predicted {plan.predicted.step_seconds:.1f} s; {simulation.step_seconds:.1f} s in full, "
        f"with drift and the commit; limit {compute_lower_bound(problem).seconds:.1f} s"
    )
    byte_counts = count_sent_bytes(problem, simulation)
    kinds = ", ".join(f"{kind} {count / 1e9:.1f}" for kind, count in byte_counts.most_common())
    print(f"Sent {byte_counts.total() / 1e9:.1f} GB: {kinds}")
    busy_seconds = defaultdict(list)
    for resource, seconds in zip(problem.hardware.resources, simulation.busy_seconds, strict=True):
        busy_seconds[resource.kind].append(seconds)
    cells = (f"{kind} {np.mean(s):.1f}/{max(s):.1f}" for kind, s in busy_seconds.items())
    print(f"Busy seconds, mean/most: {', '.join(cells)}")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_job_arguments(parser)
    parser.set_defaults(
        config=CONFIG_PATH, precision="int8", global_batch=512, sequence_length=2048
    )
    add = parser.add_argument
    add("--nodes", type=int, default=480)
    add("--seed", type=int, default=0, help="of the order of the speeds")
    add(
        "--cluster", type=Path, help="TOML or JSON, instead of --nodes; the search knows its speeds"
    )
    add("--plan", type=Path, help="a plan in JSON, instead of a search")
    add("--save-plan", type=Path)
    add("--summary", action="store_true", help="simulate only the first row")
    return parser.parse_args()


@pause_collector()
def main() -> None:
    """Print a table in Markdown, and a summary of its first row."""
    options = parse_arguments()
    with tempfile.TemporaryDirectory() as directory:
        job = resolve_job(write_job(options, Path(directory)), [])
    if options.cluster:
        planned = cluster = load_cluster(options.cluster)
    else:
        cluster = build_cluster(options.nodes, options.seed)
        planned = equalize_speeds(cluster)
    if options.plan:
        given = msgspec.json.decode(options.plan.read_bytes(), type=Plan)
        plan, problem, *_ = simulate_plan(job, planned, given)
    else:
        plan, problem, *_ = find_plan(job, planned)
    if options.save_plan:
        options.save_plan.write_bytes(msgspec.json.encode(plan))
    if options.cluster:
        cluster = problem.hardware.cluster
    slots = tuple(tuple(10 * count for count in row) for row in plan.schedule.slots)
    unlimited = replace(plan.schedule, slots=slots)
    cases = [
        ("Nothing", cluster, plan.schedule),
        ("The limit on slots", cluster, unlimited),
        ("The spread of speeds", equalize_speeds(cluster), plan.schedule),
        ("The cost of bytes", remove_network(cluster), plan.schedule),
        ("All three", remove_network(equalize_speeds(cluster)), unlimited),
        ("Owners chosen for equal speeds", cluster, None),
    ]
    print(
        "| Removed | Step | Tasks | Fill | Between tasks | Drain | Exchange |\n" + "|---" * 7 + "|"
    )
    results = []
    with (
        patch.object(folding, "get_fold_factor", return_value=1),
        patch.object(tasks, "_WEIGHT_PIECE_BUDGET", 10**9),
    ):
        for name, cluster, schedule in cases[: 1 if options.summary else None]:
            problem = Problem(job, cluster, plan.snapshot_interval)
            assembler = Assembler(problem, plan.strategy, plan.schedule)
            owners = plan.list_owners()
            assembly = assembler.measure(schedule, owners) if schedule else assembler.assemble({})
            print_row(name, simulation := simulate_step(problem, assembly))
            results = results or [problem, simulation]
    print_summary(plan, *results)


if __name__ == "__main__":
    main()
