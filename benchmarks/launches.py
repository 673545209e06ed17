"""Time each kernel launch of one node's step by itself, and sum the times by operator and kernel.

The options are those of `benchmarks/step.py`, which divides a step less finely. Each launch ends
before Python prepares the next, so the sum of the lines excludes Python.
"""

import argparse
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any
from unittest.mock import patch

from benchmarks.step import add_model_arguments, create_engine, create_job, start_pool
from soapstone.kernels import peak
from soapstone.kernels.threadpool.pool import PoolJob, ThreadPool
from soapstone.program.instructions import Compute
from soapstone.runtime.engine import Engine
from soapstone.runtime.interpreter import Interpreter


def time_launches(engine: Engine, steps: range) -> tuple[Counter[str], Counter[str]]:
    """Return the seconds and the number of the launches of `steps`, by pass and kernel."""
    seconds: Counter[str] = Counter()
    counts: Counter[str] = Counter()
    passes = ["outside passes"]
    start_job = ThreadPool.start_job
    execute = Interpreter._execute

    def run_job(pool: ThreadPool, job: PoolJob) -> None:
        start_time = time.perf_counter()
        start_job(pool, job)
        pool.finish_job(job)
        name = f"{passes[-1]}: {job.name.rpartition('.')[2]}"
        seconds[name] += time.perf_counter() - start_time
        counts[name] += 1

    def execute_named(interpreter: Interpreter, bindings: Any, item: Any, launches: Any) -> None:
        passes.append(type(item).__name__)
        if isinstance(item, Compute):
            operator = engine.graph.operators[item.operator]
            passes[-1] = f"{type(operator).__name__} {item.work.phase.name.lower()}"
        execute(interpreter, bindings, item, launches)
        passes.pop()

    with (
        patch.object(ThreadPool, "start_job", run_job),
        patch.object(Interpreter, "_execute", execute_named),
    ):
        for step in steps:
            engine.run_step(step)
    return seconds, counts


def main() -> None:
    """Parse the command line and print the profile."""
    parser = argparse.ArgumentParser(description=__doc__)
    add_model_arguments(parser)
    parser.add_argument("--lines", type=int, default=30, help="of the profile")
    options = parser.parse_args()
    start_pool()
    with tempfile.TemporaryDirectory() as directory:
        engine = create_engine(create_job(options, Path(directory) / "tokens.bin"), options)
        engine.run_step(1)
        seconds, counts = time_launches(engine, range(2, options.steps + 2))
        engine.close()
    for name, total in seconds.most_common(options.lines):
        print(f"{1e3 * total / options.steps:6.1f} ms {counts[name] // options.steps:4} {name}")
    gops = peak.measure_fma_peak(0.5, precision=options.precision)
    print(f"{1e3 * seconds.total() / options.steps:.0f} ms in all; the peak is {gops:.0f} GOP/s")


if __name__ == "__main__":
    main()
