"""Compare the input tokens/s of the main job with and without a loss mask, in alternating runs.

    python -m benchmarks.masked_rate --nodes 2 --cores 2

It takes the options of `benchmarks.main_job`. Runs of 64 tokens are masked with probability 1/2.
"""

import shutil
import statistics
import tempfile
from pathlib import Path

import numpy as np

from benchmarks.main_job import measure_job, parse_arguments

ROUND_COUNT = 6
RUN_TOKENS = 64


def main() -> None:
    options = parse_arguments()
    token_count = options.steps * options.global_batch * options.sequence_length + 1
    flags = np.random.default_rng(0).integers(2, size=token_count // RUN_TOKENS + 1, dtype=np.uint8)
    rates: dict[str, list[float]] = {"plain": [], "masked": []}
    with tempfile.TemporaryDirectory() as root:
        for name in rates:
            Path(root, name).mkdir()
        flags.repeat(RUN_TOKENS)[:token_count].tofile(Path(root, "masked/tokens.bin.loss"))
        for index in range(ROUND_COUNT):
            for name in sorted(rates, reverse=index % 2 == 1):
                rates[name].append(measure_job(options, Path(root, name))["tokens_per_second"])
                shutil.rmtree(Path(root, name, "train"))
                print(f"{name}: {rates[name][-1]} tokens/s", flush=True)
    ratio = statistics.median(rates["masked"]) / statistics.median(rates["plain"])
    print(f"the masked job's median is {ratio:.1%} of the plain job's")


if __name__ == "__main__":
    main()
