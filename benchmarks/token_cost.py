"""Extrapolate a model's core-ms a token from one layer and a part of its head, on one node.

Run it from the repository's root on idle cores, with the options of `benchmarks.step`:
`python -m benchmarks.token_cost examples/qwen3_30b_a3b/config.json --precision int8`.
The optimizer is left out. A forward product of the experts counts as long as their input gradient,
because it includes quantizing their weights once a step.
"""

import argparse
import json
import tempfile
from collections import Counter
from pathlib import Path

from benchmarks.step import (
    Profile,
    add_model_arguments,
    create_engine,
    create_job,
    start_pool,
    time_steps,
)
from soapstone.kernels import peak
from soapstone.kernels.threadpool import pool

_PARTS = {"LinearCrossEntropy": "head", "Attention": "attention", "Int8Linear": "projections"}


def sum_parts(seconds: dict[str, float], options: argparse.Namespace) -> Counter[str]:
    """Return the seconds of the whole model's parts, from the `seconds` of a `Profile`."""
    config = json.loads(options.model.read_text())
    parts: Counter[str] = Counter()
    for kind in seconds:
        operator = kind.split()[0]
        part = _PARTS.get(operator, "rest")
        if operator.endswith("Experts") and not kind.endswith("rowwise"):
            part = "experts"
            kind = kind.replace("forward", "input_gradient")
        factor = config["num_hidden_layers"] / options.layers
        if part == "head":
            factor = config["vocab_size"] / options.vocabulary_size
        parts[part] += seconds[kind] * (1 if operator == "Embedding" else factor)
    return parts


def main() -> None:
    """Print the core-ms a token of each part, and their sum."""
    parser = argparse.ArgumentParser(description=__doc__)
    add_model_arguments(parser)
    parser.set_defaults(layers=1, vocabulary_size=16384, sequence_length=2048)
    parser.set_defaults(micro_batches=8, slots=8, steps=3)
    options = parser.parse_args()
    start_pool()
    with tempfile.TemporaryDirectory() as directory:
        engine = create_engine(create_job(options, Path(directory) / "tokens.bin"), options)
        engine.run_step(1)
        profile = Profile(engine.graph)
        time_steps(engine, range(2, options.steps + 2))
        engine.close()
    thread_count = pool.get_thread_count()
    scale = 1e3 * thread_count / (options.steps * options.micro_batches * options.tokens)
    parts = sum_parts(profile.seconds, options)
    print(
        f"{thread_count} threads of {peak.measure_fma_peak(0.5) / thread_count:.0f} GFLOP/s:",
        *(f"{part} {scale * seconds:.1f}," for part, seconds in parts.most_common()),
        f"in all {scale * parts.total():.1f} core-ms a token",
    )


if __name__ == "__main__":
    main()
