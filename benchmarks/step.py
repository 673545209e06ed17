"""Time the training step of one node, without commits, and split it by operator and phase.

Each line also has the planner's prediction, from the speeds that a node measures when it joins.

Run it from the repository's root on idle cores:
`taskset -c 0-7 python -m benchmarks.step benchmarks/models/llama_135m.json`.
"""

import argparse
import json
import os
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from soapstone.data.dataset import freeze_dataset
from soapstone.graph.graph import Graph
from soapstone.kernels import peak
from soapstone.kernels.constants import ARITHMETIC_VERSION
from soapstone.kernels.jit import loading
from soapstone.kernels.threadpool import pool
from soapstone.models.build import build_graph
from soapstone.models.config import get_default_blocks
from soapstone.models.weights import load_initial_weights
from soapstone.node.speed_probe import measure_sustained
from soapstone.planner.cost import rates
from soapstone.program.instructions import Compute
from soapstone.runtime.engine import Engine
from soapstone.runtime.interpreter import Interpreter
from soapstone.spec.cluster import Node
from soapstone.spec.job import Job, Model
from soapstone.spec.plan import Plan, Prediction, Schedule, Split, Stage, Strategy
from soapstone.spec.precision import Precision
from tests.support.engines import build_cluster
from tests.support.mesh import create_mesh_factories


class Profile:
    """The seconds, product FLOPs and modelled work of the interpreter's instructions, by kind.

    Each instruction is timed to its end, so the interpreter does not overlap kernels here.
    """

    def __init__(self, graph: Graph) -> None:
        self.reset(graph)
        execute = Interpreter._execute

        def execute_timed(interpreter: Interpreter, *arguments: Any) -> None:
            start = time.perf_counter()
            execute(interpreter, *arguments)
            interpreter.stream.finish_launches()
            self._record_instruction(arguments[1], len(arguments[0]), time.perf_counter() - start)

        Interpreter._execute = execute_timed

    def reset(self, graph: Graph) -> None:
        """Reset all figures, and profile an engine of `graph` from now on."""
        self.seconds: dict[str, float] = defaultdict(float)
        self.flops: dict[str, float] = defaultdict(float)
        self.works: dict[str, list[rates.Work]] = defaultdict(list)
        self._graph = graph

    def _record_instruction(self, instruction: Any, batch_count: int, seconds: float) -> None:
        kind = type(instruction).__name__
        if isinstance(instruction, Compute):
            operator = self._graph.operators[instruction.operator]
            work = instruction.work
            kind = f"{type(operator).__name__} {work.phase.name.lower()} {work.cost.kind}"
            self.flops[kind] += batch_count * work.cost.flops * (work.cost.kind != "rowwise")
            self.works[kind] += [rates.get_pass_work(work)] * batch_count
        self.seconds[kind] += seconds


def create_job(options: argparse.Namespace, token_path: Path) -> Job:
    """Return a job on Zipf-distributed tokens, which are written to `token_path`."""
    config = json.loads(options.model.read_text())
    if options.layers:
        config["num_hidden_layers"] = options.layers
    if options.vocabulary_size:
        config["vocab_size"] = options.vocabulary_size
    vocabulary_size = config["vocab_size"]
    length = options.sequence_length
    (np.random.default_rng(0).zipf(1.1, 10**6) % vocabulary_size).astype("u4").tofile(token_path)
    token_block, feature_block = get_default_blocks(config, length)
    return Job(
        name="step",
        seed=1,
        last_step=2 * options.steps + 1,
        model=Model(config),
        data=freeze_dataset(
            [str(token_path)], "uint32", length, "concatenate", None, vocabulary_size
        ),
        global_batch_size=options.micro_batches * options.tokens // length,
        token_block=token_block,
        feature_block=feature_block,
        arithmetic_version=ARITHMETIC_VERSION,
        gradient_version=3,
        precision=options.precision,
    )


def create_engine(job: Job, options: argparse.Namespace) -> Engine:
    """Return a started engine that runs all of `job` on one node."""
    graph = build_graph(job)
    count = options.micro_batches
    splits = (Split(),) * len(graph.operators)
    stage = Stage(splits, ((0,),), defer_weight_gradients=options.slots > 1)
    plan = Plan(
        nodes=("node",),
        node_count=1,
        strategy=Strategy((stage,), options.tokens),
        schedule=Schedule(count, ((options.slots,),), ((1.0,),)),
        owners=((len(graph.chunks), 0),),
        predicted=Prediction(0, 0, 0),
        search_seconds=0,
    )
    engine = Engine(job, plan, 0, create_mesh_factories(1)[0])
    load_initial_weights(job, engine.graph, {n: s.weights for n, s in engine.state.chunks.items()})
    engine.start(0)
    return engine


def time_steps(engine: Engine, steps: range) -> tuple[float, float | None]:
    """Return the seconds that `steps` take, and the last one's loss."""
    start_time = time.perf_counter()
    losses = [engine.run_step(step).loss for step in steps]
    return time.perf_counter() - start_time, losses[-1]


def report_steps(engine: Engine, options: argparse.Namespace, node: Node) -> None:
    """Print the parts of some steps, and the mean time of as many steps without the profile."""
    engine.run_step(1)
    seconds, _ = time_steps(engine, range(2, options.steps + 2))
    profile = Profile(engine.graph)
    profiled_seconds, loss = time_steps(engine, range(options.steps + 2, 2 * options.steps + 2))
    profile.seconds["Optimizer and interpreter"] = profiled_seconds - sum(profile.seconds.values())
    peak_flops = 1e9 * peak.measure_fma_peak(0.5)
    for kind in sorted(profile.seconds, key=lambda kind: -profile.seconds[kind])[: options.lines]:
        share = profile.flops[kind] / profile.seconds[kind] / peak_flops
        milliseconds = 1e3 * profile.seconds[kind] / options.steps
        seconds_list = [work.get_seconds(node, options.precision) for work in profile.works[kind]]
        prediction = f"{1e3 * sum(seconds_list) / options.steps:.0f}" if seconds_list else "-"
        suffix = f", {share:.0%} of peak" if share else ""
        print(f"{milliseconds:7.1f} ms ({prediction}) {kind}{suffix}")
    token_count = options.steps * options.micro_batches * options.tokens
    print(
        f"{pool.get_thread_count()} threads: {1e3 * seconds / options.steps:.0f} ms",
        f"({1e3 * profiled_seconds / options.steps:.0f} with the profile),",
        f"{token_count / seconds:.0f} tokens/s,",
        f"{sum(profile.flops.values()) / seconds / peak_flops:.1%} of the float32 peak of",
        f"{peak_flops / 1e9:.0f} GFLOP/s, loss {loss}",
    )


def add_model_arguments(parser: argparse.ArgumentParser) -> None:
    """Add the options of `create_job` and `create_engine`."""
    parser.add_argument("model", type=Path, help="a config.json")
    parser.add_argument("--layers", type=int, help="override the model's layer count")
    parser.add_argument("--vocabulary-size", type=int, help="override the model's")
    parser.add_argument("--sequence-length", type=int, default=512)
    parser.add_argument("--tokens", type=int, default=2048, help="per micro-batch")
    parser.add_argument("--micro-batches", type=int, default=2, help="per step")
    parser.add_argument("--slots", type=int, default=1, help="more defer the weight gradients")
    parser.add_argument("--steps", type=int, default=2)
    parser.add_argument("--precision", type=Precision, choices=list(Precision), default="fp32")


def start_pool() -> None:
    """Load the kernels, and start one thread on each allowed CPU."""
    loading.load_kernels()
    cores = sorted(os.sched_getaffinity(0))
    pool.start_threads(len(cores), cores)


def measure_node() -> Node:
    """Return a node with the speeds of the allowed CPUs, and print them."""
    loading.load_kernels()
    core_count = len(os.sched_getaffinity(0))
    speed = msgspec.structs.asdict(measure_sustained(core_count))
    print(", ".join(f"{key} = {value:.2f}" for key, value in speed.items()))
    return msgspec.structs.replace(build_cluster(1).nodes[0], cores=core_count, **speed)


def main() -> None:
    """Parse the command line and print the profile."""
    parser = argparse.ArgumentParser(description=__doc__)
    add_model_arguments(parser)
    parser.add_argument("--lines", type=int, default=18, help="of the profile")
    options = parser.parse_args()
    node = measure_node()
    start_pool()
    with tempfile.TemporaryDirectory() as directory:
        engine = create_engine(create_job(options, Path(directory) / "tokens.bin"), options)
        try:
            report_steps(engine, options, node)
        finally:
            engine.close()


if __name__ == "__main__":
    main()
