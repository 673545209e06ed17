"""Compare the input tokens/s of the main job with and without a loss mask.

    python -m benchmarks.masked_rate --nodes 2 --cores 2 --steps 16

It takes the options of `benchmarks.main_job`. Runs of 64 tokens are masked with probability 1/2.
Both jobs share the same cores at the same time, so that a change of the cores' speed affects both.
"""

import shutil
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.main_job import measure_job, parse_arguments, read_steps

ROUND_COUNT = 3
RUN_TOKENS = 64


def compute_rate_ratio(plain: Path, masked: Path) -> float:
    """Return the ratio of the steps that `masked` and `plain` have trained while both ran."""
    times = [[s["committed_at"] for s in read_steps(path / "train")] for path in (plain, masked)]
    span = max(item[1] for item in times), min(item[-2] for item in times)
    plain_count, masked_count = (np.ptp(np.interp(span, item, range(len(item)))) for item in times)
    return masked_count / plain_count


def main() -> None:
    options = parse_arguments()
    token_count = options.steps * options.global_batch * options.sequence_length + 1
    flags = np.random.default_rng(0).integers(2, size=token_count // RUN_TOKENS + 1, dtype=np.uint8)
    with tempfile.TemporaryDirectory() as root, ThreadPoolExecutor() as executor:
        directories = plain, masked = Path(root, "plain"), Path(root, "masked")
        for directory in directories:
            directory.mkdir()
        flags.repeat(RUN_TOKENS)[:token_count].tofile(masked / "tokens.bin.loss")
        for _ in range(ROUND_COUNT):
            list(executor.map(partial(measure_job, options), directories))
            print(f"masked: {compute_rate_ratio(plain, masked):.1%} of the plain rate", flush=True)
            for directory in directories:
                shutil.rmtree(directory / "train")


if __name__ == "__main__":
    main()
