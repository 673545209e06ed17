"""Print the share of one node's step that all integrity checks take together.

    taskset -c 0-15 python -m benchmarks.check_share MODEL.json --precision int8 --steps 20

One engine alternates between steps with and without the checks. Unlike the timers of check_cost.py,
that includes the checksums of activations, which kernels compute while they work. Kernels that sum
accumulators and owned state do so in both kinds of steps; fused_checksums.py times those sums.
"""

import argparse
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import patch

import numpy as np

from benchmarks.step import add_model_arguments, create_engine, create_job, start_pool
from soapstone.runtime.engine import Engine
from soapstone.runtime.integrity.activations import SlotChecksums
from soapstone.runtime.integrity.owned_chunks import OwnedChunkCheck
from soapstone.runtime.integrity.recomputation import RecomputationCheck
from soapstone.runtime.integrity.weight_copies import WeightCopyCheck


def disable_checks() -> ExitStack:
    """Return a context in which the checks do no work."""
    finish_update = OwnedChunkCheck.finish_update

    def accept_update(check, *arguments):
        check._update_checksums[0] = check._update_checksums[1]
        finish_update(check, *arguments)

    def earn_no_time(check):
        check._last_cpu_seconds = None
        return 0

    stack = ExitStack()
    for owner, name, replacement in [
        (SlotChecksums, "build_offers", lambda *_: {}),
        (SlotChecksums, "record_remainder", lambda *_: []),
        (RecomputationCheck, "_draw_attempt_count", earn_no_time),
        (OwnedChunkCheck, "compute_expected_update", lambda *_: None),
        (OwnedChunkCheck, "finish_update", accept_update),
        (WeightCopyCheck, "_verify_uses", lambda *_: 0),
    ]:
        stack.enter_context(patch.object(owner, name, replacement))
    return stack


def time_steps(engine: Engine, pair_count: int) -> np.ndarray:
    """Return a row for each pair of steps, with the seconds without the checks and with them."""
    engine.run_step(1)
    seconds = np.zeros((pair_count, 2))
    for index in range(2 * pair_count):
        pair = index // 2
        has_checks = (index + pair) % 2
        with ExitStack() if has_checks else disable_checks():
            start_time = time.perf_counter()
            engine.run_step(index + 2)
            seconds[pair, has_checks] = time.perf_counter() - start_time
    return seconds


def main() -> None:
    """Print the median times, and the pairs' median share with its 95% bootstrap interval."""
    parser = argparse.ArgumentParser(description=__doc__)
    add_model_arguments(parser)
    options = parser.parse_args()
    start_pool()
    with tempfile.TemporaryDirectory() as directory:
        engine = create_engine(create_job(options, Path(directory) / "tokens.bin"), options)
        try:
            seconds = time_steps(engine, options.steps // 2)
        finally:
            engine.close()
    shares = 1 - seconds[:, 0] / seconds[:, 1]
    medians = np.median(np.random.default_rng(0).choice(shares, (1000, len(shares))), axis=1)
    low, high = np.percentile(medians, [2.5, 97.5])
    unchecked, checked = np.median(seconds, axis=0)
    print(
        f"{options.precision}: {unchecked:.3f} s without checks, {checked:.3f} s with them,",
        f"share {np.median(shares):.2%} ({low:.2%} to {high:.2%})",
    )


if __name__ == "__main__":
    main()
