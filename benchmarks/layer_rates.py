"""Measure the rates of a cluster file on a few layers of a large model, with all allowed CPUs.

    python -m benchmarks.layer_rates examples/qwen3_30b_a3b/config.json --routes routes.npy

The vocabulary shrinks with the depth, so the head keeps its share. One engine runs whole steps,
with its integrity checks. The printed speedup is the one at which the simulator predicts their
median time. `benchmarks.trained_router` writes the routes, which replace the routers' choices.
"""

import argparse
import dataclasses
import json
import tempfile
import time
from bisect import bisect_left
from pathlib import Path
from statistics import median

import numpy as np
from msgspec.structs import replace

from benchmarks.step import create_job, start_pool
from soapstone.graph.batch import PassContext
from soapstone.graph.operator import Pass, Shard
from soapstone.graph.operators.routing import Routing
from soapstone.kernels import peak
from soapstone.kernels.threadpool import pool
from soapstone.models.build import build_graph
from soapstone.models.weights import load_initial_weights
from soapstone.planner.planning import build_plan, predict_step_seconds
from soapstone.runtime.engine import Engine
from soapstone.spec.cluster import Cluster
from soapstone.spec.job import Job
from soapstone.spec.plan import Plan, Schedule, Split, Stage, Strategy
from tests.support.mesh import create_mesh_factories
from tests.support.planning import describe_cluster


def impose_routes(experts: np.ndarray, sample_tokens: int) -> None:
    """Make each token choose a row of `experts`, by its sample and position."""
    list_passes = Routing.list_passes

    def list_imposing_passes(operator: Routing, shard: Shard) -> list[Pass]:
        forward, backward = list_passes(operator, shard)

        def run(context: PassContext, logits: np.ndarray, routes: np.ndarray) -> None:
            batch = context.batch
            rows = (batch.sample_indices * sample_tokens + batch.positions) % len(experts)

            def write_choices() -> int:
                routes[:, : experts.shape[1]] = experts[rows[batch.get_rows(shard.tokens)]]
                return 0

            forward.run(context, logits, routes)
            pool.submit_launch(write_choices)

        return [dataclasses.replace(forward, run=run), backward]

    Routing.list_passes = list_imposing_passes


def describe_node(gflops_per_core: float, speedup: float) -> Cluster:
    """Return this machine, with a disk that never delays a step."""
    return describe_cluster(
        1,
        cores=pool.get_thread_count(),
        memory_bytes=1 << 40,
        disk_write_mb_s=1e9,
        gflops_per_core=gflops_per_core,
        bfloat16_speedup=speedup,
        int8_speedup=speedup,
    )


def create_plan(job: Job, options: argparse.Namespace) -> Plan:
    """Return a plan for one node, whose weight-gradient calls cover several micro-batches."""
    splits = (Split(),) * len(build_graph(job).operators)
    strategy = Strategy((Stage(splits, ((0,),), defer_weight_gradients=True),), options.tokens)
    count = options.merged_micro_batches
    schedule = Schedule(options.micro_batches, ((count,),), weight_gradient_batch_size=count)
    return replace(build_plan(job, describe_node(100.0, 1.0), strategy), schedule=schedule)


def time_steps(job: Job, plan: Plan) -> list[float]:
    """Return the seconds of each step but the first."""
    engine = Engine(job, plan, 0, create_mesh_factories(1)[0])
    try:
        load_initial_weights(job, engine.graph, {n: s.weights for n, s in engine.states.items()})
        engine.start(0)
        times = []
        for step in range(1, job.last_step + 1):
            engine.run_step(step)
            times.append(time.perf_counter())
        return np.diff(times).tolist()
    finally:
        engine.close()


def measure_rates(options: argparse.Namespace, directory: Path) -> dict:
    """Return the measured times, and the rates that reproduce them."""
    config = json.loads(options.model.read_text())
    fraction = options.layers / config["num_hidden_layers"]
    options.model = directory / "config.json"
    vocabulary = {"vocab_size": round(fraction * config["vocab_size"] / 64) * 64}
    options.model.write_text(json.dumps(config | vocabulary))
    job = create_job(options, directory / "tokens.bin")
    plan = create_plan(job, options)
    seconds = time_steps(job, plan)
    measured_gflops = peak.measure_matmul_gflops(2.0) / pool.get_thread_count()
    # The difference to a step of twice the size leaves out the commit, which was not measured.
    double_job = replace(job, global_batch_size=2 * job.global_batch_size)
    double_schedule = replace(plan.schedule, micro_batch_count=2 * options.micro_batches)
    double_plan = replace(plan, schedule=double_schedule)

    def is_fast_enough(speedup: float) -> bool:
        node = describe_node(options.gflops_per_core or measured_gflops, speedup)
        double_seconds = predict_step_seconds(double_job, node, double_plan)
        return double_seconds - predict_step_seconds(job, node, plan) <= median(seconds)

    speedups = (np.arange(50, 1000) / 100).tolist()
    token_count = options.tokens * options.micro_batches
    return {
        "precision": options.precision,
        "core_ms_per_token_of_all_layers": [
            round(1e3 * pool.get_thread_count() * s / (token_count * fraction), 1) for s in seconds
        ],
        "measured_gflops_per_core": round(measured_gflops, 1),
        "speedup": speedups[bisect_left(speedups, True, key=is_fast_enough)],
    }


def main() -> None:
    """Print one JSON object."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path)
    parser.add_argument("--routes", type=Path)
    parser.add_argument("--layer", type=int, default=2, help="of the routes")
    parser.add_argument("--precision", choices=("fp32", "bf16", "int8"), default="int8")
    parser.add_argument("--layers", type=int, default=2)
    parser.add_argument("--sequence-length", type=int, default=2048)
    parser.add_argument("--tokens", type=int, default=2048, help="per micro-batch")
    parser.add_argument("--micro-batches", type=int, default=64, help="per step")
    parser.add_argument("--merged-micro-batches", type=int, default=8)
    parser.add_argument("--steps", type=int, default=3)
    parser.add_argument("--gflops-per-core", type=float, help="the base of the speedup")
    options = parser.parse_args()
    start_pool()
    if options.routes:
        impose_routes(np.load(options.routes)[options.layer], options.sequence_length)
    with tempfile.TemporaryDirectory() as directory:
        print(json.dumps(measure_rates(options, Path(directory))))


if __name__ == "__main__":
    main()
