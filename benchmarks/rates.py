"""Compare the time of each kind of pass with the planner's rates.

    taskset -c 0-3 python -m benchmarks.rates

One engine trains a few layers of several models with all checks. The probe that a node runs at join
follows each step, so that both see the same CPU.
"""

import argparse
import tempfile
from collections import defaultdict
from contextlib import closing
from pathlib import Path
from statistics import median

import numpy as np

from benchmarks.step import Profile, create_engine, create_job, start_pool
from soapstone.kernels import peak
from soapstone.kernels.threadpool import pool
from soapstone.spec.precision import Precision
from tests.support.planning import describe_cluster

MODELS = Path(__file__).parent / "models"
CASES = [  # (model, layers, sequence length, tokens of a micro-batch)
    ("llama_135m", 2, 256, 256),
    ("llama_135m", 1, 4096, 4096),
    ("qwen2_350m", 1, 512, 1024),
    ("llama_1b", 1, 512, 512),
    ("llama_1b", 1, 2048, 2048),
    ("sparse_1b", 1, 2048, 2048),
    ("olmoe_2b", 1, 256, 256),
    ("olmoe_2b", 1, 512, 1024),
]


def probe_node():
    """Return a node with the rates of this process's threads."""
    fp32, bf16, int8 = (peak.measure_matmul_gflops(0.1, precision=item) for item in Precision)
    cores = pool.get_thread_count()
    speedups = {"bfloat16_speedup": bf16 / fp32, "int8_speedup": int8 / fp32}
    return describe_cluster(1, cores=cores, gflops_per_core=fp32 / cores, **speedups).nodes[0]


def measure_case(profile: Profile, case: tuple, precision: Precision, step_count: int) -> dict:
    """Return the median of the measured over the predicted time, for each kind and for "all"."""
    model, layer_count, length, tokens = case
    options = argparse.Namespace(
        model=MODELS / f"{model}.json",
        layers=layer_count,
        vocabulary_size=2048,
        sequence_length=length,
        precision=precision,
        tokens=tokens,
        micro_batches=1,
        slots=1,
        steps=step_count + 1,
    )
    ratios = defaultdict(list)
    with tempfile.TemporaryDirectory() as directory:
        job = create_job(options, Path(directory) / "tokens.bin")
        with closing(create_engine(job, options)) as engine:
            for step in range(1, step_count + 2):
                profile.reset(engine.graph)
                engine.run_step(step)
                node = probe_node()
                totals = defaultdict(lambda: np.zeros(2))
                for name, works in profile.works.items():
                    predicted = sum(work.get_seconds(node, precision) for work in works)
                    for kind in (name.split()[-1], "all"):
                        totals[kind] += profile.seconds[name], predicted
                for kind, (seconds, predicted) in totals.items():
                    ratios[kind].append(seconds / predicted)
    return {kind: median(values[1:]) for kind, values in sorted(ratios.items())}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=5)
    step_count = parser.parse_args().steps
    start_pool()
    profile = Profile(None)
    for precision in Precision:
        for case in CASES:
            ratios = measure_case(profile, case, precision, step_count)
            text = ", ".join(f"{kind} {ratio:.2f}" for kind, ratio in ratios.items())
            print(f"{precision} {case}: measured over predicted: {text}", flush=True)


if __name__ == "__main__":
    main()
