"""Time the planner, and report the simulated quality of its plans.

    python benchmarks/planner.py [large] [mixed] [hosts] [repair]

`large` plans the 30B example, `mixed` compares strategies on machines of mixed speed, `hosts`
scales the 1.1B model over machines of four nodes, and `repair` times re-plans after lost nodes.
Planning times are measured; step times are simulated.
"""

import argparse
from pathlib import Path
from random import Random

from msgspec.structs import replace

from soapstone.jobs.resolve import resolve_job
from soapstone.planner.planning import SimulatedPlan, find_plan, plan_job, simulate_plan
from soapstone.planner.report.explain import measure_time_fractions
from soapstone.spec.cluster import Cluster, Node
from soapstone.spec.cluster_file import read_cluster
from soapstone.spec.job import Job

EXAMPLES = Path(__file__).parent.parent / "examples"
MODELS = Path(__file__).parent / "models"


def read_job(batch_size: int, sequence_length: int, model: str | None = None) -> Job:
    """Return the 30B example, or the same job with one of MODELS."""
    overrides = [f"training.global_batch_size={batch_size}", f"data.{sequence_length=}"]
    overrides += [f"model.config={(MODELS / model).resolve()}"] if model else []
    return resolve_job(EXAMPLES / "llama_30b/job.toml", overrides, reads_data=False)


def build_small_machines(speeds: list[float], cores: int) -> Cluster:
    """Return virtual machines with 4 GiB a core, whose network is slow and takes CPU time."""
    nodes = (
        Node(
            name=f"node{index}",
            host=f"host{index}",
            cores=cores,
            memory_bytes=cores << 32,
            gflops_per_core=speed,
            network_gbit_s=1.0,
            disk_write_mb_s=250.0,
            disk_bytes=10**11,
            network_cpu_seconds_per_gb=4.0,
        )
        for index, speed in enumerate(speeds)
    )
    return Cluster(tuple(nodes), round_trip_ms=1.5)


def report_plan(label: str, simulated: SimulatedPlan) -> None:
    plan = simulated.plan
    stages = simulated.plan.strategy.stages
    useful = measure_time_fractions(*simulated[1:]).useful
    print(
        f"{label:36} planned in {plan.search_seconds:5.2f} s, "
        f"step {plan.predicted.step_seconds:7.2f} s, {useful:.1%} useful, {plan.node_count} nodes, "
        f"{len(stages)} stages of width {max(stage.width for stage in stages)}",
        flush=True,
    )


def run_large() -> None:
    for node_count, batch_size, length in [
        (480, 2048, 2048),
        (470, 2048, 2048),
        (1000, 2048, 2048),
        (480, 1024, 4096),
        (480, 256, 2048),
    ]:
        cluster = read_cluster(EXAMPLES / f"cluster_{node_count}.toml")
        simulated = find_plan(read_job(batch_size, length), cluster)
        report_plan(f"30B, {node_count} nodes, {batch_size} x {length}", simulated)


def run_mixed() -> None:
    job = read_job(256, 512, "llama_1b.json")
    random = Random(0)
    for node_count, cores in [(37, 1), (23, 2)]:
        cluster = build_small_machines([random.uniform(50, 165) for _ in range(node_count)], cores)
        for name in ("search", "3d", "pipeline", "fsdp"):
            report_plan(
                f"1.1B, {node_count} x {cores} cores, {name}", find_plan(job, cluster, name)
            )


def run_hosts() -> None:
    for node_count, batch_size in [(32, 64), (32, 128), (480, 256), (480, 2048), (1000, 2048)]:
        cluster = build_small_machines([130.0] * node_count, 1)
        nodes = tuple(
            replace(node, host=f"host{index // 4}", memory_bytes=3277 << 20, network_gbit_s=2.3)
            for index, node in enumerate(cluster.nodes)
        )
        simulated = find_plan(
            read_job(batch_size, 512, "llama_1b.json"), replace(cluster, nodes=nodes)
        )
        report_plan(f"1.1B, {node_count} nodes, {batch_size} x 512", simulated)


def run_repair() -> None:
    for label, job, cluster, lost_count in [
        ("135M", read_job(32, 512, "llama_135m.json"), build_small_machines([130.0] * 8, 4), 1),
        ("30B", read_job(2048, 2048), read_cluster(EXAMPLES / "cluster_480.toml"), 10),
    ]:
        previous = find_plan(job, cluster)
        report_plan(f"{label}, {len(cluster.nodes)} nodes", previous)
        plan = previous.plan
        lost = Random(0).sample(cluster.nodes, lost_count)
        del previous
        survivors = replace(cluster, nodes=tuple(n for n in cluster.nodes if n not in lost))
        repaired = simulate_plan(job, survivors, plan_job(job, survivors, previous=plan))
        report_plan(f"{label}, repaired after losing {lost_count}", repaired)
        sizes = repaired.problem.chunk_sizes
        lost_names = {node.name for node in lost}
        old, new = ([p.nodes[owner] for owner in p.list_owners()] for p in (plan, repaired.plan))
        moved = sum(size for size, a, b in zip(sizes, old, new, strict=True) if a != b)
        orphaned = sum(size for size, a in zip(sizes, old, strict=True) if a in lost_names)
        print(f"  {moved / orphaned:.2f} times the lost nodes' share changes its owner")


def main() -> None:
    suites = {"large": run_large, "mixed": run_mixed, "hosts": run_hosts, "repair": run_repair}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("suites", nargs="*", default=list(suites), help=", ".join(suites))
    for name in parser.parse_args().suites:
        suites[name]()


if __name__ == "__main__":
    main()
